"""Records in the turn log that say which conversations have received exactly a given history.

A history that only one dialogue can have produced identifies that dialogue's conversation. Usually
the `PromptLog` of its last turn says so. A history has a log of its own only if it is shared, if
that prompt log is full, or if it is a legacy one.
"""

import asyncio
import hashlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import Any

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import UNSET

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.prompt_log import PromptLog, PromptLogs, build_prompt_key
from stickymoe.dialogues.record_writer import RecordWriter
from stickymoe.dialogues.request_claims import (
    Claim,
    ClaimLog,
    Position,
    build_claim_key,
    get_request_tag,
)
from stickymoe.dialogues.storage.record_keys import build_dialogue_key, build_record_key
from stickymoe.dialogues.suffix_index import (
    SuffixIndex,
    compute_prompt_digests,
    compute_suffix_digests,
)
from stickymoe.lru import LruCache
from stickymoe.schema import Exchange
from stickymoe.turn_log.service import DialogueLog, TurnLog

VIEW_CACHE_BYTES = 8 << 20
VIEW_OVERHEAD_BYTES = 4096
LATEST_DIALOGUE_CAPACITY = 20_000


@dataclass(frozen=True)
class History:
    """A conversation's text, and its owner."""

    tenant: Tenant
    user_keys: tuple[str, ...]
    system: str | None
    exchanges: tuple[Exchange, ...]

    def build_key(self) -> str:
        return build_record_key(self.tenant.name, "history-v1", *self._list_values())

    def build_prompt_key(self) -> str:
        *earlier, last = self.exchanges
        return build_prompt_key(
            self.tenant.name, self.user_keys, self.system, earlier, last.message
        )

    def compute_suffix_digests(self) -> list[bytes]:
        return compute_suffix_digests(self.user_keys, self.exchanges)

    def create_cipher(self) -> AESSIV:
        """Return a cipher whose key is known only to someone who has the whole text."""
        secret = msgspec.msgpack.encode(("token-ids-v1", self.tenant.name, self._list_values()))
        return AESSIV(hashlib.sha256(secret).digest())

    def _list_values(self) -> list[object]:
        texts = [(exchange.message, exchange.reply) for exchange in self.exchanges]
        return [self.system, texts, *self.user_keys]


class SharedEntry(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """Fixes the history's token ids, so that no deletion changes the replies that follow it.

    The ids would spell the replies, and this entry outlives the dialogues, so they are encrypted.
    """

    dialogue_id: str
    token_count: int
    encrypted_ids: bytes


_decode_entry = msgspec.msgpack.Decoder(Position | SharedEntry).decode
_decode_reply_ids = msgspec.msgpack.Decoder(dict[int, list[int]]).decode


@dataclass(frozen=True)
class HistoryRecord:
    history: History
    turns: tuple[Position, ...] = ()
    """The first saved turns that ended the history. They may have been deleted."""
    shared_entry: SharedEntry | None = None
    is_exclusive: bool = False
    request_tag: str = ""
    """Identifies the request of `first_turn`, if the history is exclusive."""

    @property
    def first_turn(self) -> Position | None:
        return self.turns[0] if self.turns else None


@dataclass(frozen=True)
class SavedPrefix:
    """Leading exchanges with their sampled token ids, and the part of a cache that covers them."""

    exchanges: tuple[Exchange, ...] = ()
    dialogue_id: str | None = None
    token_count: int = 0


@dataclass(frozen=True)
class _HistoryLogs:
    history: History
    key: str
    view: DialogueLog
    prompt_log: PromptLog

    def decode_record(self) -> HistoryRecord:
        entries: dict[type, Any] = {
            type(entry): entry for entry in map(_decode_entry, self.view.payloads)
        }
        request_tags = self.prompt_log.find_turns(self.key)
        first_reply = next(iter(request_tags), None)
        turns = tuple(filter(None, (entries.get(Position), first_reply)))
        # A second reply's `SharedEntry` is missing if its request ended between the two writes.
        is_repeated = bool(entries) or len(request_tags) > 1
        if (
            first_reply is None
            or is_repeated
            or self.prompt_log.has_unknown_reply(first_reply.dialogue_id)
        ):
            return HistoryRecord(self.history, turns, entries.get(SharedEntry))
        request_tag = request_tags[first_reply]
        return HistoryRecord(self.history, turns, is_exclusive=True, request_tag=request_tag)


PrefixReader = Callable[[Tenant, Position], Awaitable[SavedPrefix]]


class HistoryIndex:
    """Each method raises UnavailableError without a quorum."""

    def __init__(self, turn_log: TurnLog, writer: RecordWriter) -> None:
        self.turn_log = turn_log
        self._writer = writer
        self._prompt_logs = PromptLogs(turn_log, writer)
        self._suffixes = SuffixIndex(turn_log, writer)
        # Writers that share a view do not preempt each other's ballots.
        self._views = LruCache[DialogueLog](VIEW_CACHE_BYTES)
        self._latest_dialogue_ids = LruCache[str](LATEST_DIALOGUE_CAPACITY)

    def open_claim_log(self, tenant: Tenant, idempotency_key: bytes) -> ClaimLog:
        if not idempotency_key:
            return ClaimLog(None)
        key = build_claim_key(tenant.name, idempotency_key)
        return ClaimLog(self.turn_log.open_dialogue(key))

    async def read_record(self, history: History) -> HistoryRecord:
        """Read linearizably. Only a shared record is final, and so needs no round trip."""
        if not history.exchanges:
            return HistoryRecord(history)
        logs = self._open_logs(history)
        if (record := logs.decode_record()).shared_entry is not None:
            return record
        *earlier, last = history.exchanges
        digests = compute_prompt_digests(history.user_keys, earlier, last.message)
        dialogue_ids, streams = await asyncio.gather(
            self._read_logs(logs),
            self._prompt_logs.stream_suffixes.read_matches(history.tenant.name, digests),
        )
        # The prompt log has the outcomes of its own streams. Any other may have sent this reply.
        logged_ids = logs.prompt_log.collect_dialogue_ids()
        dialogue_ids.update(
            stream.dialogue_id
            for stream in streams
            if stream.digests != digests or stream.dialogue_id not in logged_ids
        )
        record = logs.decode_record()
        # Another conversation's client may have trimmed or stripped its history to this one.
        other_ids = dialogue_ids.difference(turn.dialogue_id for turn in record.turns)
        return replace(record, is_exclusive=False) if other_ids else record

    def list_alternative_turns(self, history: History) -> list[Position]:
        """Return turns that replied to the last message of `history`, as of `read_record`."""
        return self._prompt_logs.open_log(history.build_prompt_key()).list_distinct_replies()

    async def may_have_started(self, history: History, message: str, claim: Claim) -> bool:
        """Return False if the keyed request for `message` has not run at `claim.position`."""
        key = build_prompt_key(
            history.tenant.name, history.user_keys, history.system, history.exchanges, message
        )
        prompt_log = self._prompt_logs.open_log(key)
        await prompt_log.read_entries()
        return (prompt_log.is_full and claim.may_have_unlisted_stream) or prompt_log.has_stream(
            claim.get_turn_position().dialogue_id, get_request_tag(claim.request_id)
        )

    async def refresh_logs(self, history: History) -> None:
        """Afterwards, `add_turn` for a recorded turn needs neither a ballot nor disk space."""
        await self._read_logs(self._open_logs(history))

    async def add_turn(
        self, history: History, position: Position, read_prefix: PrefixReader, request_tag: str = ""
    ) -> HistoryRecord:
        """Record that the conversation of `position` has received `history`."""
        logs = self._open_logs(history)
        self._latest_dialogue_ids.put(logs.key, position.dialogue_id)
        writes = []
        if position not in logs.prompt_log.find_turns(logs.key):
            writes.append(logs.prompt_log.add_reply(logs.key, position, request_tag))
        if request_tag:
            writes.append(self.add_suffixes(history, position.dialogue_id))
        await asyncio.gather(*writes)
        while (record := logs.decode_record()).shared_entry is None and record.turns != (position,):
            index, prefix = len(logs.view.payloads), SavedPrefix()
            entry: Position | SharedEntry = position
            if record.turns:
                for turn in (*record.turns, position):
                    if (prefix := await read_prefix(history.tenant, turn)).exchanges:
                        break
                entry = _create_shared_entry(history, position.dialogue_id, prefix)
            await self._writer.insert_entry(
                logs.key, logs.view, entry, index + 1, updates_view=True
            )
        self._retain_view(logs.key, logs.view)
        return record

    async def add_suffixes(self, history: History, dialogue_id: str) -> None:
        """Afterwards, no other dialogue has `history` or a suffix of it exclusively."""
        digests = history.compute_suffix_digests()
        await self._suffixes.add_turn(history.tenant.name, digests, dialogue_id)

    async def restore_shared_prefix(self, record: HistoryRecord) -> SavedPrefix:
        """Return a shared history's token ids, with the newest known dialogue that produced it."""
        history, entry = record.history, record.shared_entry
        assert entry is not None
        reply_ids = _decode_reply_ids(history.create_cipher().decrypt(entry.encrypted_ids, None))
        exchanges = tuple(
            Exchange(exchange.message, exchange.reply, reply_ids.get(index, UNSET))
            for index, exchange in enumerate(history.exchanges)
        )
        first_id = None if record.first_turn is None else record.first_turn.dialogue_id
        latest_id = self._latest_dialogue_ids.get(history.build_key())
        dialogue_ids = list(dict.fromkeys(filter(None, (latest_id, entry.dialogue_id, first_id))))
        keys = (
            build_dialogue_key(history.tenant.name, dialogue_id) for dialogue_id in dialogue_ids
        )
        homes = await asyncio.gather(*map(self.turn_log.find_home, keys))
        live_id = next(itertools.compress(dialogue_ids, homes), None)
        return SavedPrefix(exchanges, live_id, entry.token_count)

    async def _read_logs(self, logs: _HistoryLogs) -> set[str]:
        """Update `logs`, and return the ids of the dialogues with a history that ends alike."""
        tenant_name, digests = logs.history.tenant.name, logs.history.compute_suffix_digests()
        dialogue_ids, _, _ = await asyncio.gather(
            self._suffixes.read_dialogue_ids(tenant_name, digests),
            logs.view.read(),
            logs.prompt_log.read_entries(),
        )
        self._retain_view(logs.key, logs.view)
        return dialogue_ids

    def _open_logs(self, history: History) -> _HistoryLogs:
        key = history.build_key()
        view = self._views.get(key) or self.turn_log.open_dialogue(key)
        self._retain_view(key, view)
        return _HistoryLogs(
            history, key, view, self._prompt_logs.open_log(history.build_prompt_key())
        )

    def _retain_view(self, key: str, view: DialogueLog) -> None:
        self._views.put(key, view, VIEW_OVERHEAD_BYTES + sum(map(len, view.payloads)))


def _create_shared_entry(history: History, dialogue_id: str, prefix: SavedPrefix) -> SharedEntry:
    reply_ids = {
        index: exchange.reply_token_ids
        for index, exchange in enumerate(prefix.exchanges)
        if exchange.reply_token_ids is not UNSET
    }
    encrypted_ids = history.create_cipher().encrypt(msgspec.msgpack.encode(reply_ids), None)
    return SharedEntry(dialogue_id, prefix.token_count, encrypted_ids)


def is_record_key(key: str) -> bool:
    """Return whether the log named `key` holds a record instead of a dialogue's turns."""
    return "#" in key
