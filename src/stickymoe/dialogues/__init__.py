"""Turn lifecycle, relay to the home node, home selection and draining."""
