"""Identifies an OpenAI request, and fixes where it is saved for all attempts with its key.

A request is saved either at the next position of its conversation's dialogue, or as turn 0 of a
dialogue whose id is the request's. The log of an idempotency key holds the states of that choice:

    position ---> no position            another request is running or saved there
        |              ^
        +--> proposed -+                 a home may have appended it, and another turn is saved

A retry pins the claim before it runs the request. An attempt that applied nothing releases its
claim unless it is pinned, and the key is then free for any request.
"""

import contextlib
import re
import secrets

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.storage.contended_append import propose_entry
from stickymoe.dialogues.storage.record_keys import build_record_key, compute_digest
from stickymoe.errors import TurnConflictError, UnavailableError
from stickymoe.turn_log.service import DialogueLog

REQUEST_ID_PREFIX = "o"
# Earlier releases continued with a hexadecimal digit, and put no request tag in a response's id.
TAGGED_REQUEST_ID_PREFIX = "ot"
REQUEST_ID_PATTERN = re.compile("o[0-9a-ft][0-9a-f]{30}")
REQUEST_TAG_LENGTH = 12
USER_TAG_LENGTH = 8
SOURCE_TAG_LENGTH = 8
# Bounds the log of a key whose request is refused repeatedly. The key then stays bound.
MAX_RELEASABLE_ENTRY_COUNT = 128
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
    """Empty in a legacy record, which has no position either until its first replay."""
    position: Position | None = None
    is_pinned: bool = False
    attempt_id: str = ""
    """Identifies the only attempt that may use the claim without pinning it."""
    is_released: bool = False
    may_be_proposed: bool = True
    """If False, the turn can never be saved at `position` without another update of the claim."""
    previous_request_tag: str | None = None
    """Identifies the turn before `position`. A retry may no longer find it by its history."""
    may_have_unlisted_stream: bool = True
    """If False, the turn has started at `position` only if its `PromptLog` lists it."""

    def get_turn_position(self) -> Position:
        return self.position or Position(self.request_id, 0)

    def derive_seed(self) -> int:
        return int(compute_digest(self.request_id)[:SEED_HEX_DIGITS], 16)


def build_claim_key(tenant_name: str, idempotency_key: bytes) -> str:
    return build_record_key(tenant_name, "idempotency-v1", idempotency_key)


def create_request_id(user_keys: tuple[str, ...], source_id: str = "") -> str:
    """Return a random dialogue id of 32 characters, which ends with a hash of `user_keys`.

    A hash of `source_id` precedes that, so an erasure knows a branch's source after its deletion.
    """
    source_tag = compute_source_tag(source_id or secrets.token_hex())
    prefix = TAGGED_REQUEST_ID_PREFIX + secrets.token_hex(7) + source_tag
    return _append_user_tag(prefix, user_keys)


def compute_source_tag(source_id: str) -> str:
    return compute_digest(source_id)[:SOURCE_TAG_LENGTH]


def get_source_tag(dialogue_id: str) -> str:
    """The result is arbitrary unless a request with a `previous_response_id` created the id."""
    return dialogue_id[:-USER_TAG_LENGTH][-SOURCE_TAG_LENGTH:]


def get_request_tag(request_id: str) -> str:
    """Return the part of a response's id that distinguishes requests for the same position."""
    if not request_id.startswith(TAGGED_REQUEST_ID_PREFIX):
        return ""
    return request_id.removeprefix(TAGGED_REQUEST_ID_PREFIX)[:REQUEST_TAG_LENGTH]


def is_legacy_id(dialogue_id: str) -> bool:
    """A legacy id is the hash of a request, so any number of conversations may have received it."""
    return not dialogue_id.startswith(REQUEST_ID_PREFIX)


def may_extend_dialogue(dialogue_id: str, user_keys: tuple[str, ...]) -> bool:
    """Return False for a legacy dialogue, and for one that other end users started."""
    return not is_legacy_id(dialogue_id) and (not user_keys or has_user_tag(dialogue_id, user_keys))


def has_user_tag(dialogue_id: str, user_keys: tuple[str, ...]) -> bool:
    """Return whether the request that started the dialogue named exactly `user_keys`."""
    return dialogue_id == _append_user_tag(dialogue_id[:-USER_TAG_LENGTH], user_keys)


def _append_user_tag(prefix: str, user_keys: tuple[str, ...]) -> str:
    return prefix + compute_digest(prefix, user_keys)[:USER_TAG_LENGTH]


class ClaimLog:
    """One attempt's view of its claim. `view` is None without an idempotency key."""

    def __init__(self, view: DialogueLog | None) -> None:
        self._view = view

    def get_claim(self) -> Claim | None:
        """Return the latest state that this attempt has seen."""
        payloads = [] if self._view is None else self._view.payloads
        return _decode_claim(payloads[-1]) if payloads else None

    async def read_claim(self) -> Claim | None:
        """Needs neither a ballot nor disk space."""
        if self._view is not None:
            await self._view.read()
        return self.get_claim()

    async def acquire_claim(self, proposal: Claim) -> Claim:
        """Return a claim that the attempt of `proposal` may use, or a different request's."""
        claim = self.get_claim()
        while True:
            is_same_request = claim is not None and claim.request_digest == proposal.request_digest
            if claim is None or (claim.is_released and not is_same_request):
                claim = proposal
            elif claim.is_released:
                claim = replace(claim, attempt_id=proposal.attempt_id, is_released=False)
            elif not is_same_request or claim.is_pinned or claim.attempt_id == proposal.attempt_id:
                return claim
            else:
                claim = replace(claim, is_pinned=True)
            claim = await self.update_claim(claim)

    async def mark_proposed(self, request_id: str) -> None:
        """Precedes the home's append. Raises TurnConflictError if the position was given up."""
        await self._set_flag(request_id, "may_be_proposed")

    async def mark_unlisted_stream(self, request_id: str) -> None:
        """Replaces the entry that a full `PromptLog` refused. Raises as `mark_proposed` does."""
        await self._set_flag(request_id, "may_have_unlisted_stream")

    async def _set_flag(self, request_id: str, field_name: str) -> None:
        assert self._view is not None
        await self._view.take_over()
        claim = self.get_claim()
        while claim and claim.request_id == request_id and claim.position and not claim.is_released:
            if getattr(claim, field_name):
                return
            claim = await self.update_claim(replace(claim, **{field_name: True}))
        raise TurnConflictError("another attempt of this request has branched")

    async def restore_claim(self, saved: Claim) -> None:
        """Bind the key to a turn that survived a data loss, unless it already names that turn."""
        claim, position = await self.read_claim(), saved.get_turn_position()
        while not (
            claim
            and not claim.is_released
            and (claim.request_id, claim.get_turn_position()) == (saved.request_id, position)
        ):
            claim = await self.update_claim(saved)

    async def release_claim(self, attempt_id: str) -> None:
        """Unbind the key, after the attempt `attempt_id` has applied nothing."""
        claim = self.get_claim()
        if self._view is None or claim is None or claim.is_pinned or claim.attempt_id != attempt_id:
            return
        if len(self._view.payloads) < MAX_RELEASABLE_ENTRY_COUNT:
            await self.try_update_claim(replace(claim, is_released=True))

    async def try_update_claim(self, claim: Claim) -> None:
        """Has no effect after a concurrent update, and may have none without a quorum."""
        assert self._view is not None
        with contextlib.suppress(UnavailableError):
            await self._view.append(len(self._view.payloads), msgspec.msgpack.encode(claim))

    async def update_claim(self, claim: Claim) -> Claim:
        """Return `claim`, or else the state that a concurrent attempt has written."""
        if self._view is None:
            return claim
        await propose_entry(self._view, len(self._view.payloads), claim)
        return _decode_claim(self._view.payloads[-1])


def _decode_claim(payload: bytes) -> Claim:
    if payload.isascii():
        return Claim(payload.decode(), request_id="")
    return msgspec.msgpack.decode(payload, type=Claim)
