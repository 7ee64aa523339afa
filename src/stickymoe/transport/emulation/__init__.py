"""Emulated delay, bandwidth and loss between sites."""
