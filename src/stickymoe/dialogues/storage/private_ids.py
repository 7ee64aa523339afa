"""The ids of the dialogues that client secrets create: an end user's prefix, and the chosen id.

A marker record shows that some secret has chosen an id. It names neither the end user nor the
dialogue, so it is written once, however many end users choose that id.
"""

import re
from collections.abc import Iterable

from stickymoe.dialogues.keys import DialogueKey, get_dialogue_id, get_tenant_name
from stickymoe.dialogues.storage.record_keys import build_record_key

_PREFIX_DIGITS = 24
PRIVATE_ID_PATTERN = re.compile(rf"u[0-9a-f]{{{_PREFIX_DIGITS}}}-[A-Za-z0-9_-]{{1,128}}")


def build_private_prefix(user_key: str) -> str:
    return f"u{user_key[-_PREFIX_DIGITS:]}-"


def build_marker_key(tenant_name: str, chosen_id: str) -> str:
    return build_record_key(tenant_name, "chosen-id-v1", chosen_id)


def list_marker_keys(user_keys: Iterable[str], key: DialogueKey) -> list[str]:
    """Return none unless `key` is private to one of `user_keys`."""
    dialogue_id = get_dialogue_id(key)
    return [
        build_marker_key(get_tenant_name(key), dialogue_id.removeprefix(prefix))
        for prefix in filter(dialogue_id.startswith, map(build_private_prefix, user_keys))
    ]
