"""Records in the turn log that say which conversations have received exactly a given history.

A history that only one dialogue produced identifies that dialogue's conversation. The second
dialogue to produce it marks it as shared, for good, and later ones write nothing.
"""

import asyncio
import hashlib
import itertools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import UNSET

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.contended_append import propose_entry
from stickymoe.dialogues.record_keys import build_dialogue_key, build_record_key
from stickymoe.dialogues.request_claims import ClaimLog, Position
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

    def create_cipher(self) -> AESSIV:
        """Return a cipher whose key is known only to someone who has the whole text."""
        secret = msgspec.msgpack.encode(("token-ids-v1", self.tenant.name, self._list_values()))
        return AESSIV(hashlib.sha256(secret).digest())

    def _list_values(self) -> list[object]:
        texts = [(exchange.message, exchange.reply) for exchange in self.exchanges]
        return [self.system, texts, *self.user_keys]


class UnsavedEntry(msgspec.Struct, frozen=True, array_like=True, tag=2):
    """The last reply was streamed, but its turn did not complete. Clients resend such text."""

    dialogue_id: str


class SharedEntry(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """Fixes the history's token ids, so that no deletion changes the replies that follow it.

    The ids would spell the replies, and this entry outlives the dialogues, so they are encrypted.
    """

    dialogue_id: str
    token_count: int
    encrypted_ids: bytes


_decode_entry = msgspec.msgpack.Decoder(Position | UnsavedEntry | SharedEntry).decode
_decode_reply_ids = msgspec.msgpack.Decoder(dict[int, list[int]]).decode


@dataclass(frozen=True)
class HistoryRecord:
    history: History
    first_turn: Position | None = None
    """The first saved turn that ended the history. It may have been deleted."""
    shared_entry: SharedEntry | None = None


@dataclass(frozen=True)
class SavedPrefix:
    """Leading exchanges with their sampled token ids, and the part of a cache that covers them."""

    exchanges: tuple[Exchange, ...] = ()
    dialogue_id: str | None = None
    token_count: int = 0


PrefixReader = Callable[[Tenant, Position], Awaitable[SavedPrefix]]


class HistoryIndex:
    """Each method raises UnavailableError without a quorum."""

    def __init__(self, turn_log: TurnLog) -> None:
        self._turn_log = turn_log
        # Writers that share a view do not preempt each other's ballots.
        self._views = LruCache[DialogueLog](VIEW_CACHE_BYTES)
        self._latest_dialogue_ids = LruCache[str](LATEST_DIALOGUE_CAPACITY)

    def open_claim_log(self, tenant: Tenant, idempotency_key: bytes) -> ClaimLog:
        if not idempotency_key:
            return ClaimLog(None)
        key = build_record_key(tenant.name, "idempotency-v1", idempotency_key)
        return ClaimLog(self._turn_log.open_dialogue(key))

    async def read_record(self, history: History) -> HistoryRecord:
        """Read linearizably. Only a shared record is final, and so needs no round trip."""
        if not history.exchanges:
            return HistoryRecord(history)
        key = history.build_key()
        view = self._open_view(key)
        if _decode_record(history, view).shared_entry is None:
            await view.read()
            self._retain_view(key, view)
        return _decode_record(history, view)

    async def add_entry(
        self, history: History, entry: Position | UnsavedEntry, read_prefix: PrefixReader
    ) -> None:
        """Record that the conversation of `entry.dialogue_id` has received `history`."""
        key = history.build_key()
        view = self._open_view(key)
        self._latest_dialogue_ids.put(key, entry.dialogue_id)
        while _decode_record(history, view).shared_entry is None:
            entries = list(map(_decode_entry, view.payloads))
            if entry in entries:
                return
            proposal: object = entry
            if any(other.dialogue_id != entry.dialogue_id for other in entries):
                prefix = SavedPrefix()
                for candidate in (*entries, entry):
                    if isinstance(candidate, Position) and not prefix.exchanges:
                        prefix = await read_prefix(history.tenant, candidate)
                proposal = _create_shared_entry(history, entry.dialogue_id, prefix)
            await propose_entry(view, len(entries), proposal)
        self._retain_view(key, view)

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
        homes = await asyncio.gather(*map(self._turn_log.find_home, keys))
        live_id = next(itertools.compress(dialogue_ids, homes), None)
        return SavedPrefix(exchanges, live_id, entry.token_count)

    def _open_view(self, key: str) -> DialogueLog:
        view = self._views.get(key) or self._turn_log.open_dialogue(key)
        self._retain_view(key, view)
        return view

    def _retain_view(self, key: str, view: DialogueLog) -> None:
        self._views.put(key, view, VIEW_OVERHEAD_BYTES + sum(map(len, view.payloads)))


def _decode_record(history: History, view: DialogueLog) -> HistoryRecord:
    entries = {type(entry): entry for entry in map(_decode_entry, view.payloads)}
    return HistoryRecord(history, entries.get(Position), entries.get(SharedEntry))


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
