"""The state of one dialogue's cache."""

import hashlib
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix
from stickymoe.model.arrays import count_common_prefix

Pool = NDArray[np.uint8]
TokenIds = NDArray[np.int32]
Checksums = NDArray[np.uint64]
PREFIX_FILE_TAG = "prefix-"


def count_blocks(token_count: int) -> int:
    return -(-token_count // BLOCK_SIZE)


def round_down_to_block(token_count: int) -> int:
    return token_count - token_count % BLOCK_SIZE


def hash_tokens(token_ids: TokenIds) -> bytes:
    """Nodes compare their caches by this. A collision could give a wrong reply."""
    return hashlib.sha256(token_ids.tobytes()).digest()


@dataclass(eq=False, slots=True)
class SpillFile:
    """The copy on disk of a cache's first `token_count` tokens. `checksums` is [block, layer]."""

    name: str
    size_bytes: int = 0
    token_count: int = 0
    checksums: Checksums = field(default_factory=lambda: np.empty((0, 0), np.uint64))
    prefix: "PrefixFile | None" = None
    """Has the first blocks, for which this file has a hole."""

    @property
    def first_own_block(self) -> int:
        return self.prefix.file.token_count // BLOCK_SIZE if self.prefix else 0

    def split_blocks(self, indices: range) -> list[range]:
        """Return the part of `indices` in each of the two files that has any."""
        count = max(self.first_own_block - indices.start, 0)
        return list(filter(None, (indices[:count], indices[count:])))


@dataclass(eq=False, slots=True)
class PrefixFile:
    """The whole blocks of a shared prefix. It is deleted with the last file that refers to it."""

    file: SpillFile
    block_hash: bytes = b""
    """That of the last block. It is unknown after a restart."""
    reference_count: int = 0


class HistoryTail(NamedTuple):
    """The history of `turn_count` turns is a cache's first `cached_count` tokens, and `token_ids`.

    It lets a mirror start a turn before it has read the log, which must then confirm it.
    """

    turn_count: int
    cached_count: int
    token_ids: list[int]


@dataclass(eq=False, slots=True)
class CacheEntry:
    """Memory and disk each hold a prefix of `token_ids`, and at least one of them holds all.

    `version` is 0 until the first lease and changes with each. Only a lease changes a block.
    """

    key: str
    token_ids: TokenIds = field(default_factory=lambda: np.empty(0, np.int32))
    block_ids: list[int] = field(default_factory=list)
    file: SpillFile | None = None
    shared_block_count: int = 0
    """Of `block_ids`, those that other caches also used when the last lease ended."""
    last_used_s: float = 0.0
    eviction_weight: float = 1.0
    version: int = 0
    is_standby: bool = False
    """A copy of another home's cache. It leaves memory once it is saved, and is discarded early."""
    mirrored_count: int = 0
    """So many tokens were in the mirror after the last transfer. It is only a hint."""
    history_tail: HistoryTail | None = None
    source_sites: frozenset[str] = frozenset()
    """The sources of the KV that this process did not compute. See `provenance.py`."""

    @property
    def saved_token_count(self) -> int:
        return self.file.token_count if self.file else 0

    @property
    def is_dirty(self) -> bool:
        return self.saved_token_count < len(self.token_ids)

    @property
    def is_resident(self) -> bool:
        return len(self.block_ids) * BLOCK_SIZE >= len(self.token_ids)

    @property
    def own_block_count(self) -> int:
        return max(0, len(self.block_ids) - self.shared_block_count)

    def add_source_sites(self, sites: frozenset[str]) -> None:
        """Entries share equal sets, each of which takes about a kilobyte."""
        self.source_sites = sites if sites >= self.source_sites else sites | self.source_sites

    def get_eviction_score(self, now_s: float) -> float:
        return (now_s - self.last_used_s) * self.eviction_weight

    def count_common_tokens(self, token_ids: TokenIds) -> int:
        return count_common_prefix(self.token_ids, token_ids)

    def count_reusable_tokens(self, prompt_token_ids: TokenIds) -> int:
        """Return the length of the common prefix, which leaves one prompt token to compute."""
        return self.count_common_tokens(prompt_token_ids[:-1])

    def set_history(self, turn_count: int, history_ids: TokenIds) -> None:
        cached_count = self.count_common_tokens(history_ids)
        if len(history_ids) - cached_count < BLOCK_SIZE:
            tail_ids = history_ids[cached_count:].tolist()
            self.history_tail = HistoryTail(turn_count, cached_count, tail_ids)

    def get_history(self, turn_count: int) -> TokenIds | None:
        tail = self.history_tail
        if tail is None or tail.turn_count != turn_count or tail.cached_count > len(self.token_ids):
            return None
        return np.append(self.token_ids[: tail.cached_count], np.array(tail.token_ids, np.int32))

    def truncate_tokens(self, token_count: int) -> None:
        self.token_ids = self.token_ids[:token_count]
        if self.file:
            self.file.token_count = min(self.file.token_count, token_count)


@dataclass(eq=False, slots=True)
class CacheLease:
    """The blocks of one turn.

    The first `num_cached_tokens` positions are valid, after a load if `needs_load` is set. Other
    caches may use the whole blocks among them, so only the later blocks may be written.
    """

    entry: CacheEntry
    block_table: NDArray[np.int32]
    num_cached_tokens: int
    prefix: SharedPrefix = NO_PREFIX
    is_dropped: bool = False
    is_file_obsolete: bool = False
    """The file is kept only for this lease's load, and is deleted at the release."""
    load_times_ns: tuple[int, int] = (0, 0)
    """From the start of an intact load to its first and its last layer."""

    @property
    def needs_load(self) -> bool:
        return not self.entry.is_resident


@dataclass(frozen=True, slots=True)
class LoadProgress:
    """Tells other threads, without the GIL, which layers of a lease are loaded."""

    kv_lengths: NDArray[np.int64]
    """Zeros, one per layer. Each becomes the lease's `num_cached_tokens` once that is true."""
    wakeup_fd: int
    """An eventfd that is written after such changes."""
