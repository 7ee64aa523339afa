"""Deletion by id, by end user and by age."""
