"""Moves dialogues and their KV caches between homes."""
