"""Connections, frames and typed calls between nodes."""
