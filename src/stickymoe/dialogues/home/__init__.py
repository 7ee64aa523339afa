"""A turn at its home: history, generation and commit."""
