"""Load reports and home selection."""
