"""Checks that a node computes the right bits: at its start, and for as long as it runs."""
