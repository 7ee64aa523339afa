"""Formats of the turns and index records in the turn log."""
