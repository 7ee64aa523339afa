"""Typed configuration: topology, policies, keys, node files and cluster.json."""
