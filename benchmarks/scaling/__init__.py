"""Tools for runs of many nodes on several machines (journal/scaling.md)."""
