"""The name of a dialogue's log, which also names its KV cache."""

from collections.abc import Iterable
from typing import NewType

DialogueKey = NewType("DialogueKey", str)
"""`TENANT/ID`. Unlike an id, a digest or the key of an index record, which are plain strings."""


def build_dialogue_key(tenant_name: str, dialogue_id: str) -> DialogueKey:
    """Tenant names contain no slash."""
    return DialogueKey(f"{tenant_name}/{dialogue_id}")


def parse_dialogue_key(name: str) -> DialogueKey | None:
    """Return None for the name of an index record, or of a cache for a peer's prefill segment."""
    return DialogueKey(name) if "/" in name and "#" not in name else None


def parse_dialogue_keys(names: Iterable[str]) -> list[DialogueKey]:
    return list(filter(None, map(parse_dialogue_key, names)))


def get_tenant_name(key: str) -> str:
    """Also accepts the key of an index record."""
    return key.partition("/")[0]


def get_dialogue_id(key: DialogueKey) -> str:
    return key.partition("/")[2]
