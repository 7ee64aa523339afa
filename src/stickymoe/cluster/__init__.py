"""Provisioning of node credentials and configuration, and local process supervision."""
