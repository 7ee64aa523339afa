"""Hashes, and the names of the logs that hold dialogues and index records."""

import hashlib

import msgspec


def compute_digest(*values: object) -> str:
    """Return a collision-resistant hash of `values`, which is also a valid dialogue id."""
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:32]


def build_dialogue_key(tenant_name: str, dialogue_id: str) -> str:
    """Return the name of a dialogue's log and cache. Tenant names contain no slash."""
    return f"{tenant_name}/{dialogue_id}"


def get_tenant_name(key: str) -> str:
    return key.partition("/")[0]


def build_record_key(tenant_name: str, *values: object) -> str:
    """No dialogue id contains `#`, so the dialogue API cannot address a record."""
    return f"{tenant_name}/#{compute_digest(tenant_name, *values)}"


def is_record_key(key: str) -> bool:
    """Return whether the log named `key` holds an index record instead of a dialogue's turns."""
    return "#" in key
