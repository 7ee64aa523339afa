"""Identifies an OpenAI request, and fixes where it is saved for all attempts with its key.

A request is saved either at the next position of its conversation's dialogue, or as turn 0 of a
dialogue whose id is the request's. The log of an idempotency key holds the states of that choice:

    position ---> no position            only the first attempt tried it, and was refused
        |              ^
        +--> pinned ---+                 a retry may have proposed it, and another turn is saved
"""

import secrets

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.record_keys import compute_digest
from stickymoe.turn_log.service import DialogueLog

REQUEST_ID_PREFIX = "o"
USER_TAG_LENGTH = 8
# A JSON parser that reads numbers as doubles keeps 52 bits exactly.
SEED_HEX_DIGITS = 13


class Position(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The address of a turn. The tag is the format version."""

    dialogue_id: str
    index: int

    def get_successor(self) -> "Position":
        return Position(self.dialogue_id, self.index + 1)


class Claim(msgspec.Struct, frozen=True, array_like=True, tag=1):
    request_digest: str
    request_id: str
    """Empty in a legacy record, which holds only the digest."""
    position: Position | None = None
    is_pinned: bool = False

    def derive_seed(self) -> int:
        return int(compute_digest(self.request_id)[:SEED_HEX_DIGITS], 16)


def create_request_id(user_keys: tuple[str, ...]) -> str:
    """Return a random dialogue id of 32 characters, which ends with a hash of `user_keys`."""
    return _append_user_tag(REQUEST_ID_PREFIX + secrets.token_hex(12)[1:], user_keys)


def is_legacy_id(dialogue_id: str) -> bool:
    """A legacy id is the hash of a request, so any number of conversations may have received it."""
    return not dialogue_id.startswith(REQUEST_ID_PREFIX)


def may_extend_dialogue(dialogue_id: str, user_keys: tuple[str, ...]) -> bool:
    """Return False for a legacy dialogue, and for one that other end users started."""
    return not is_legacy_id(dialogue_id) and (
        not user_keys or dialogue_id == _append_user_tag(dialogue_id[:-USER_TAG_LENGTH], user_keys)
    )


def _append_user_tag(prefix: str, user_keys: tuple[str, ...]) -> str:
    return prefix + compute_digest(prefix, user_keys)[:USER_TAG_LENGTH]


class ClaimLog:
    """One attempt's view of its claim. `view` is None without an idempotency key."""

    def __init__(self, view: DialogueLog | None) -> None:
        self.is_retry = False
        self._view = view

    async def prepare_ballot(self) -> None:
        """Run the first round trip of `propose_claim`, which does not depend on the claim."""
        if self._view is not None:
            await self._view.take_over()

    async def propose_claim(self, claim: Claim) -> Claim:
        """Return `claim`, or else the latest state of an earlier attempt's."""
        if self._view is None:
            return claim
        self.is_retry = not await self._view.append(0, msgspec.msgpack.encode(claim))
        return _decode_claim(self._view.payloads[-1])

    async def pin_position(self, claim: Claim) -> Claim:
        """Precedes a retry's use of `claim.position`."""
        if not self.is_retry or claim.position is None or claim.is_pinned:
            return claim
        return await self.update_claim(replace(claim, is_pinned=True))

    async def update_claim(self, claim: Claim) -> Claim:
        """Return `claim`, or else the state that a concurrent attempt has written."""
        if self._view is None:
            return claim
        await self._view.append(len(self._view.payloads), msgspec.msgpack.encode(claim))
        return _decode_claim(self._view.payloads[-1])


def _decode_claim(payload: bytes) -> Claim:
    if payload.isascii():
        return Claim(payload.decode(), request_id="")
    return msgspec.msgpack.decode(payload, type=Claim)
