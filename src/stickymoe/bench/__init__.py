"""Load generator, history checker and SLO report."""
