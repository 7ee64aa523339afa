"""Admission, batching and the compiled step loop of a node."""
