"""The log of one prompt: the requests that began to stream a reply to it, and the saved replies.

A client can resend a reply as soon as it has the text, even if the turn is never saved. So a stream
is recorded before its first token, and may hold any reply until its request has saved one.
"""

import asyncio
from collections.abc import Sequence

import msgspec

from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.record_writer import RecordWriter, insert_locally
from stickymoe.dialogues.request_claims import Position, get_request_tag, has_user_tag
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.storage.records import decode_context, resolve_user_keys
from stickymoe.dialogues.suffix_index import StreamSuffixIndex, compute_prompt_digests
from stickymoe.lru import LruCache
from stickymoe.model.chat_input import to_turn
from stickymoe.schema import Exchange
from stickymoe.turn_log.service import DialogueLog, TurnLog

# Part of the stored format. A full log stands for any number of further streams and replies.
MAX_ENTRY_COUNT = 9
LOG_CACHE_CAPACITY = 1024


class _StreamEntry(msgspec.Struct, frozen=True, array_like=True, tag=1):
    dialogue_id: str
    request_tag: str = ""
    """Empty for a request of an earlier release."""


class _ReplyEntry(msgspec.Struct, frozen=True, array_like=True, tag=2):
    dialogue_id: str
    index: int
    history_key: str
    request_tag: str = ""


_decode_entry = msgspec.msgpack.Decoder(_StreamEntry | _ReplyEntry).decode


def build_prompt_key(
    tenant_name: str,
    user_keys: tuple[str, ...],
    system: str | None,
    history: Sequence[Exchange],
    message: str,
) -> str:
    texts = [text for exchange in history for text in (exchange.message, exchange.reply)]
    return build_record_key(tenant_name, "prompt-v1", system, [*texts, message], user_keys)


class PromptLog:
    """Each coroutine raises UnavailableError without a quorum."""

    def __init__(self, key: str, view: DialogueLog, writer: RecordWriter) -> None:
        self._key = key
        self._view = view
        self._writer = writer

    @property
    def is_full(self) -> bool:
        return len(self._view.payloads) >= MAX_ENTRY_COUNT

    async def read_entries(self) -> None:
        if not self.is_full:
            await self._view.read()

    def find_turns(self, history_key: str) -> dict[Position, str]:
        """Return the request tag of each saved turn that completes the prompt to `history_key`."""
        return {
            Position(entry.dialogue_id, entry.index): entry.request_tag
            for entry in self._list_entries()
            if isinstance(entry, _ReplyEntry) and entry.history_key == history_key
        }

    def list_distinct_replies(self) -> list[Position]:
        """Return the last saved turn with each reply text."""
        positions = {
            entry.history_key: Position(entry.dialogue_id, entry.index)
            for entry in self._list_entries()
            if isinstance(entry, _ReplyEntry)
        }
        return list(positions.values())

    def has_unknown_reply(self, owner_id: str) -> bool:
        """Return whether a dialogue other than `owner_id` may have streamed an unlisted reply."""
        entries = self._list_entries()
        saved_tags = {entry.request_tag for entry in entries if isinstance(entry, _ReplyEntry)}
        return self.is_full or any(
            not entry.request_tag or entry.request_tag not in saved_tags
            for entry in entries
            if isinstance(entry, _StreamEntry) and entry.dialogue_id != owner_id
        )

    def collect_dialogue_ids(self) -> set[str]:
        return {entry.dialogue_id for entry in self._list_entries()}

    def has_stream(self, dialogue_id: str, request_tag: str) -> bool:
        return _StreamEntry(dialogue_id, request_tag) in self._list_entries()

    async def add_stream(self, dialogue_id: str, request_tag: str) -> bool:
        """Returns False if the log is too full to list the stream."""
        entry = _StreamEntry(dialogue_id, request_tag)
        return await self._writer.insert_entry(self._key, self._view, entry, MAX_ENTRY_COUNT)

    async def add_reply(self, history_key: str, position: Position, request_tag: str) -> None:
        entry = _ReplyEntry(position.dialogue_id, position.index, history_key, request_tag)
        if position.index:  # Conversations with an equal prompt branch, and so save only turn 0.
            await insert_locally(self._view, entry, MAX_ENTRY_COUNT)
        else:
            await self._writer.insert_entry(
                self._key, self._view, entry, MAX_ENTRY_COUNT, updates_view=True
            )

    def _list_entries(self) -> list[_StreamEntry | _ReplyEntry]:
        return list(map(_decode_entry, self._view.payloads))


class PromptLogs:
    """Keeps recent views: a full log needs no round trip, and local writers share one ballot."""

    def __init__(self, turn_log: TurnLog, writer: RecordWriter) -> None:
        self._writer = writer
        self._turn_log = turn_log
        self._logs = LruCache[PromptLog](LOG_CACHE_CAPACITY)
        self.stream_suffixes = StreamSuffixIndex(turn_log, writer)

    def open_log(self, key: str) -> PromptLog:
        log = self._logs.get(key) or PromptLog(key, self._turn_log.open_dialogue(key), self._writer)
        self._logs.put(key, log)
        return log

    async def add_stream(self, call: TurnCall, payloads: Sequence[bytes]) -> bool:
        """Record the start of the turn `call`, which follows the saved turns `payloads`.

        Returns False if its prompt log is too full to list it.
        """
        tenant_name, _, dialogue_id = call.key.partition("/")
        system, history = _decode_turn_context(call, payloads)
        user_keys = resolve_user_keys(call.origin.user_keys, payloads)
        key = build_prompt_key(
            tenant_name, user_keys, system, history, call.turn_input.messages[-1].content
        )
        log, request_tag = self.open_log(key), get_request_tag(call.origin.request_id)
        suffix_writes = (
            self.stream_suffixes.add_turn(tenant_name, digests, dialogue_id)
            for digests in compute_stream_digests(call, payloads)
        )
        is_listed, _ = await asyncio.gather(
            log.add_stream(dialogue_id, request_tag), asyncio.gather(*suffix_writes)
        )
        return is_listed


def compute_stream_digests(call: TurnCall, payloads: Sequence[bytes]) -> list[list[bytes]]:
    """A client may resend the history with or without the end users that `call` inherits."""
    _, history = _decode_turn_context(call, payloads)
    saved_keys = call.origin.user_keys
    # The origin of a branch already has the inherited end users.
    sent_keys = () if has_user_tag(call.origin.request_id, ()) else saved_keys
    return [
        compute_prompt_digests(user_keys, history, call.turn_input.messages[-1].content)
        for user_keys in {sent_keys, resolve_user_keys(saved_keys, payloads)}
    ]


def _decode_turn_context(
    call: TurnCall, payloads: Sequence[bytes]
) -> tuple[str | None, tuple[Exchange, ...]]:
    turn_input = to_turn(call.turn_input)
    return decode_context(payloads) if payloads else (turn_input.system, turn_input.history or ())
