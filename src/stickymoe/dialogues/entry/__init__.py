"""A turn at its entry node: tenant limits, routing and failover."""
