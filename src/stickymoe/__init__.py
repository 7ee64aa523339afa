"""Multi-turn chat on a mixture-of-experts model spread over edge and cloud sites."""
