"""Decides which turns a node runs, and where dialogues live. Free of I/O and clocks."""
