"""HTTP connections, limits and response framing for all routes."""
