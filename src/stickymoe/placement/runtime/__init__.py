"""Applies placements to running nodes."""
