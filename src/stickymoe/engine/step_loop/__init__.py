"""The compute threads: scheduling, batching and pacing, without the GIL."""
