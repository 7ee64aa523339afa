"""Finds the turns whose history equals a given one after a client has trimmed or stripped it.

The index is a trie over a history's exchanges, last first. A turn joins the first log on its path
that is not full, with the digests of all its suffixes. So most turns need one write and one read.
A second trie holds the prompts of streams, whose text a client has before any turn is saved.
"""

from collections.abc import Sequence

import msgspec

from stickymoe.dialogues.record_writer import RecordWriter
from stickymoe.dialogues.storage.record_keys import build_record_key, compute_digest
from stickymoe.lru import LruCache
from stickymoe.schema import Exchange
from stickymoe.turn_log.service import DialogueLog, TurnLog

# These two values are part of the stored format.
MAX_SUFFIX_EXCHANGES = 16
DIGEST_BYTES = 8
VIEW_CACHE_CAPACITY = 1024
# Stands for the dialogues that found every log on their path full.
UNKNOWN_ID = ""


class _SuffixEntry(msgspec.Struct, frozen=True, array_like=True, tag=1):
    dialogue_id: str
    digests: list[bytes]


_decode_entry = msgspec.msgpack.Decoder(_SuffixEntry).decode


def compute_suffix_digests(
    user_keys: tuple[str, ...], exchanges: Sequence[Exchange]
) -> list[bytes]:
    """Return the digests of the last exchange, the last two, and so on.

    They omit the system message, which a client may trim too.
    """
    digest, digests = compute_digest(user_keys), []
    for exchange in reversed(exchanges[-MAX_SUFFIX_EXCHANGES:]):
        digest = compute_digest(digest, exchange.message, exchange.reply.strip())
        digests.append(bytes.fromhex(digest)[:DIGEST_BYTES])
    return digests


def compute_prompt_digests(
    user_keys: tuple[str, ...], history: Sequence[Exchange], message: str
) -> list[bytes]:
    return compute_suffix_digests(user_keys, (*history, Exchange(message, "")))


class SuffixIndex:
    """Each method raises UnavailableError without a quorum."""

    # Both values are part of the stored format.
    TRIE_NAME = "suffix-v1"
    MAX_ENTRY_COUNT = 4

    def __init__(self, turn_log: TurnLog, writer: RecordWriter) -> None:
        self._writer = writer
        self._turn_log = turn_log
        self._views = LruCache[DialogueLog](VIEW_CACHE_CAPACITY)

    async def add_turn(self, tenant_name: str, digests: list[bytes], dialogue_id: str) -> None:
        entry = _SuffixEntry(dialogue_id, digests)
        for digest in digests:
            key = build_record_key(tenant_name, self.TRIE_NAME, digest)
            view = self._open_view(key)
            if await self._writer.insert_entry(key, view, entry, self.MAX_ENTRY_COUNT):
                return

    async def read_dialogue_ids(self, tenant_name: str, digests: list[bytes]) -> set[str]:
        """Return the dialogues with a history that ends like `digests`, or `UNKNOWN_ID` too."""
        return {entry.dialogue_id for entry in await self.read_matches(tenant_name, digests)}

    async def read_matches(self, tenant_name: str, digests: list[bytes]) -> list[_SuffixEntry]:
        matches: list[_SuffixEntry] = []
        for digest in digests:
            view = self._open_view(build_record_key(tenant_name, self.TRIE_NAME, digest))
            if len(view.payloads) < self.MAX_ENTRY_COUNT:
                await view.read()
            entries = _list_entries(view)
            matches += (entry for entry in entries if digests[-1] in entry.digests)
            if len(entries) < self.MAX_ENTRY_COUNT:
                return matches
        return [*matches, _SuffixEntry(UNKNOWN_ID, digests)]

    def _open_view(self, key: str) -> DialogueLog:
        view = self._views.get(key) or self._turn_log.open_dialogue(key)
        self._views.put(key, view)
        return view


class StreamSuffixIndex(SuffixIndex):
    """Holds `compute_prompt_digests`. A log fills after as many streams as a `PromptLog`."""

    TRIE_NAME = "stream-suffix-v1"
    MAX_ENTRY_COUNT = 5


def _list_entries(view: DialogueLog) -> list[_SuffixEntry]:
    return list(map(_decode_entry, view.payloads))
