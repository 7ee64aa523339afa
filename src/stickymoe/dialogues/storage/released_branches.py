"""The index of the branches that release 4ef07f7 saved, by their request without its context.

A branch's id is a hash of the idempotency key and the whole history. The log lacks the key, and a
retry may lack the history. So the index gives a retry the candidates to try its key on.
"""

import re
from collections.abc import Sequence

from stickymoe.dialogues.keys import DialogueKey, get_dialogue_id, get_tenant_name
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.storage.records import collect_user_keys, decode_record
from stickymoe.model.chat_input import to_turn
from stickymoe.schema import Turn

_RELEASED_ID_PATTERN = re.compile("[0-9a-f]{32}")


def build_branch_key(tenant_name: str, turn: Turn) -> str:
    """Return the name of the trie. It omits `max_tokens`, which was saved after its default."""
    sampling = turn.temperature, turn.top_p, turn.seed, turn.stop or ()
    return build_record_key(tenant_name, "branch-v1", turn.message, sampling)


def list_index_keys(key: DialogueKey, payloads: Sequence[bytes]) -> set[str]:
    """Return the names of the tries that must list the dialogue."""
    index_keys = collect_user_keys(payloads)
    if payloads and _RELEASED_ID_PATTERN.fullmatch(get_dialogue_id(key)):
        record = decode_record(payloads[0])
        if not record.model.name and (turn := to_turn(record.turn_input)).history:
            index_keys.add(build_branch_key(get_tenant_name(key), turn))
    return index_keys
