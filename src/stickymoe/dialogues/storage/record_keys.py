"""Hashes, and the names of the logs that hold index records."""

import hashlib

import msgspec


def compute_digest(*values: object) -> str:
    """Return a collision-resistant hash of `values`, which is also a valid dialogue id."""
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:32]


def build_record_key(tenant_name: str, *values: object) -> str:
    """No dialogue id contains `#`, so the dialogue API cannot address a record."""
    return f"{tenant_name}/#{compute_digest(tenant_name, *values)}"
