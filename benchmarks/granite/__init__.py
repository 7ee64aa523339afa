"""Benchmarks of a real checkpoint: throughput, latency across sites and failover."""
