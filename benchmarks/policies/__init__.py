"""Runs a workload on a variant of a topology: other policies, limits, node sizes or links."""
