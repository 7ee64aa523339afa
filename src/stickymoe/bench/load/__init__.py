"""Load generation and fault injection."""
