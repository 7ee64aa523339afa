"""Placement algorithms, without I/O."""
