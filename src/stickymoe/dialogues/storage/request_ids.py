"""The ids of an OpenAI request, and of the one-turn dialogue that saves it.

    no Idempotency-Key:   dialogue id = request id = "ot" + random digits
    Idempotency-Key:      dialogue id = "ok" + hash(key), request id = "ot" + hash(key, request)

So all attempts with one key compete for one log slot, and equal request ids identify a retry.
A stopped request leaves that slot to the next one. So the public id, which clients see, appends
the request's tag to such a dialogue id, and names nothing once another request holds the slot.
"""

import re
import secrets
from typing import NamedTuple

from stickymoe.dialogues.storage.record_keys import build_record_key, compute_digest

_REQUEST_ID_PREFIX = "ot"
_KEYED_ID_PREFIX = "ok"
_ID_HEX_DIGITS = 30
# 5d0fafb continued with a hexadecimal digit, and put no request tag in a response's id.
OPENAI_DIALOGUE_ID_PATTERN = re.compile("o[0-9a-fkt][0-9a-f]{30}")
_REQUEST_TAG_LENGTH = 12
_KEYED_PUBLIC_ID_PATTERN = re.compile("(ok[0-9a-f]{30})([0-9a-f]{12})?")
# A JSON parser that reads numbers as doubles keeps 52 bits exactly.
_SEED_HEX_DIGITS = 13


class Position(NamedTuple):
    """The address of a turn."""

    dialogue_id: str
    turn_index: int


def create_request_id() -> str:
    return _REQUEST_ID_PREFIX + secrets.token_hex(_ID_HEX_DIGITS // 2)


def create_attempt_id() -> int:
    return secrets.randbits(63)


def derive_request_id(dialogue_id: str, request_digest: str) -> str:
    return _REQUEST_ID_PREFIX + compute_digest(dialogue_id, request_digest)[:_ID_HEX_DIGITS]


def build_claim_key(tenant_name: str, idempotency_key: bytes) -> str:
    """Return the hash of the key, as the name of the log in which releases bound it."""
    return build_record_key(tenant_name, "idempotency-v1", idempotency_key)


def derive_dialogue_id(claim_key: str) -> str:
    return _KEYED_ID_PREFIX + claim_key[-_ID_HEX_DIGITS:]


def derive_seed(request_id: str) -> int:
    return int(compute_digest(request_id)[:_SEED_HEX_DIGITS], 16)


def build_public_id(dialogue_id: str, request_tag: str) -> str:
    is_keyed = _KEYED_PUBLIC_ID_PATTERN.fullmatch(dialogue_id) is not None
    return dialogue_id + request_tag if is_keyed else dialogue_id


def parse_public_id(public_id: str) -> tuple[str, str | None]:
    """Return the dialogue id, and the request tag that turn 0 must have, or None for any."""
    if (match := _KEYED_PUBLIC_ID_PATTERN.fullmatch(public_id)) is None:
        return public_id, None
    return match[1], match[2] or ""


def get_request_tag(request_id: str) -> str:
    """Return the part of a response's id that distinguishes requests for the same position."""
    if not request_id.startswith(_REQUEST_ID_PREFIX):
        return ""
    return request_id.removeprefix(_REQUEST_ID_PREFIX)[:_REQUEST_TAG_LENGTH]
