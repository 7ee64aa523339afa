"""Carries a turn between its entry node and its home, and turns its events into a reply."""
