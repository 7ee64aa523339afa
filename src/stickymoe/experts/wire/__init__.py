"""Connections and frames for expert calls and KV streams."""
