"""Admin routes and metrics."""
