"""Admission, cost forecasts, and the policies that depend on load."""
