"""Prompt segments that peers compute."""
