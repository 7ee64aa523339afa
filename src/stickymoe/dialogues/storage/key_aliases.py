"""Converts the idempotency keys that releases through 8a7cc97 bound in a log of their own.

An alias occupies slot 0 of the dialogue that the key names today, and points to the saved turn.
"""

import re
from collections.abc import Sequence

import msgspec

from stickymoe.dialogues.keys import (
    build_dialogue_key,
    get_tenant_name,
)
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.dialogues.storage.request_ids import Position, derive_dialogue_id, get_request_tag
from stickymoe.turn_log.service import TurnLog

# A turn's payload begins with a MessagePack array header, which is never this byte.
_ALIAS_PREFIX = b"\xc1"


class KeyAlias(msgspec.Struct, frozen=True, array_like=True):
    position: Position | None
    """None if the release did not record it, as 4ef07f7 did not until a later one replayed it."""
    request_id: str = ""
    request_digest: str = ""
    """Without `position`, identifies the request for `ReleasedTurnLocator`."""


class ReleasedPosition(msgspec.Struct, array_like=True, tag=1):
    dialogue_id: str
    index: int


class _Claim(msgspec.Struct, array_like=True, tag=1):
    request_digest: str
    request_id: str
    position: ReleasedPosition | None = None
    is_pinned: bool = False
    attempt_id: str = ""
    is_released: bool = False


def is_alias(payloads: Sequence[bytes]) -> bool:
    return bool(payloads) and payloads[0].startswith(_ALIAS_PREFIX)


def has_first_turn(payloads: Sequence[bytes], request_tag: str | None) -> bool:
    """Return whether slot 0 holds a turn, and that has `request_tag` unless this is None."""
    if not payloads or is_alias(payloads):
        return False
    return request_tag is None or request_tag == get_first_request_tag(payloads)


def get_first_request_tag(payloads: Sequence[bytes]) -> str:
    return get_request_tag(decode_record(payloads[0]).origin.request_id)


def decode_alias(payloads: Sequence[bytes]) -> KeyAlias:
    return msgspec.msgpack.decode(payloads[0].removeprefix(_ALIAS_PREFIX), type=KeyAlias)


async def convert_claim(turn_log: TurnLog, record_key: str) -> None:
    """Write the alias of `record_key` if it is a claim. Idempotent. Raises RetryableError."""
    claim_log = turn_log.open_dialogue(record_key)
    await claim_log.read()
    if not claim_log.payloads or (alias := _decode_claim(claim_log.payloads[-1])) is None:
        return
    tenant_name = get_tenant_name(record_key)
    if alias.position is not None:
        target = turn_log.open_dialogue(build_dialogue_key(tenant_name, alias.position.dialogue_id))
        await target.read()
        if not target.is_deleted and not _holds_request(target.payloads, alias):
            return  # The request was never saved, so its key is free.
    view = turn_log.open_dialogue(build_dialogue_key(tenant_name, derive_dialogue_id(record_key)))
    await view.read()
    await view.append(0, _ALIAS_PREFIX + msgspec.msgpack.encode(alias))


def _holds_request(payloads: Sequence[bytes], alias: KeyAlias) -> bool:
    assert alias.position is not None
    payloads = payloads[alias.position.turn_index :]
    return bool(payloads) and decode_record(payloads[0]).origin.request_id == alias.request_id


def _decode_claim(payload: bytes) -> KeyAlias | None:
    """Return None for a claim that was given up, and for any other kind of index record."""
    if re.fullmatch(b"[0-9a-f]{32}", payload):
        return KeyAlias(None, request_digest=payload.decode())
    try:
        claim = msgspec.msgpack.decode(payload, type=_Claim)
    except msgspec.DecodeError:
        return None
    if claim.is_released:
        return None
    if claim.position is not None:
        return KeyAlias(
            Position(claim.position.dialogue_id, claim.position.index), claim.request_id
        )
    if not claim.request_id:
        return KeyAlias(None, request_digest=claim.request_digest)
    return KeyAlias(Position(claim.request_id, 0), claim.request_id)
