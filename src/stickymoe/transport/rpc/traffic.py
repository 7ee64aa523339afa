"""The bytes that this process has sent to other nodes, but for those of expert connections."""

from collections import Counter

sent_byte_counts = Counter[str]()
"""By `sent_PURPOSE_bytes`, without the overhead of TLS and TCP."""
