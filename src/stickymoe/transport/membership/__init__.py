"""Failure detection, gossip and detection of slow nodes."""
