"""Expert placement: planning, latency forecasts and live rebalancing."""
