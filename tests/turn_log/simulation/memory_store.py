"""An in-memory store, whose snapshots serve as disk images."""

import enum
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate, pairwise
from types import MappingProxyType
from typing import NamedTuple

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.key_ranges import KeyRange, is_range_start
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.records import EMPTY_HEAD, compute_head_checksum
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY, UNKNOWN_SHARD_MAP, ShardMap, get_bucket
from stickymoe.turn_log.core.store import BucketDigests, DamagedEntriesError, DiskFullError


class DiskState(enum.Enum):
    HEALTHY = enum.auto()
    FULL = enum.auto()
    NO_PAYLOAD_SPACE = enum.auto()
    FAILED = enum.auto()


class DiskImage(NamedTuple):
    shard_map: ShardMap
    logs: dict
    fences: Mapping = MappingProxyType({})
    unreadable_slots: frozenset = frozenset()
    directory_id: int = 0
    metadata: ReplicaMetadata = ReplicaMetadata()
    quarantined: Mapping = MappingProxyType({})
    """The images of the directory's quarantined files, by name."""

    def get_log(self, key):
        """Return (head, entries)."""
        head, entries = self.logs.get(key, (EMPTY_HEAD, []))
        return EMPTY_HEAD if head.is_expired(self.shard_map.first_period) else head, entries

    def get_head(self, key):
        return self.get_log(key)[0]


EMPTY_IMAGE = DiskImage(UNKNOWN_SHARD_MAP, {})


class MemoryStore:
    has_residue = False

    def __init__(self, image):
        self.disk_state = DiskState.HEALTHY
        self.durable_image = image
        self.directory_id = image.directory_id
        self.fences = image.fences
        self.metadata = image.metadata
        self.quarantined = image.quarantined
        self.shard_map = image.shard_map
        self.digests = BucketDigests()
        self.damaged_keys = set()
        self.damaged_shards = set()
        self.unreadable_slots = frozenset()
        self._logs = {}
        self.written_heads = []
        for key, (head, entries) in image.logs.items():
            self.put_head(key, head, entries)
        self.unreadable_slots = image.unreadable_slots

    @property
    def is_full(self):
        return self.disk_state in (DiskState.FULL, DiskState.NO_PAYLOAD_SPACE)

    @property
    def write_error(self):
        return "the disk has failed" if self.disk_state is DiskState.FAILED else None

    def _check_writable(self):
        if self.write_error:
            raise UnavailableError(self.write_error)

    def damage_entry(self, key, index):
        self.unreadable_slots |= {(key, index)}

    def create_salvaged_image(self):
        image = self.durable_image
        lost_keys = self.damaged_keys | {key for key, _ in image.unreadable_slots}
        logs = {key: log for key, log in image.logs.items() if key not in lost_keys}
        for key, index in sorted(image.unreadable_slots, reverse=True):
            head, entries = image.logs[key]
            logs.pop(key, None)
            if index:
                digest = entries[index - 1].digest
                logs[key] = replace(head, length=index, digest=digest), entries[:index]
        return image._replace(logs=logs, unreadable_slots=frozenset())

    def get_head(self, key):
        head = self._logs[key][0] if key in self._logs else EMPTY_HEAD
        return EMPTY_HEAD if self._is_expired(head) else head

    def get_entries(self, key, start_index, max_bytes=math.inf):
        if self._find_unreadable_slots(key, start_index):
            self.damaged_keys.add(key)
            raise DamagedEntriesError(f"key={key} has an unreadable entry")
        entries = self._get_written_entries(key)[start_index:]
        byte_counts = list(accumulate(len(entry.payload) for entry in entries))
        return entries[: bisect_left(byte_counts, max_bytes) + 1]

    def list_intact_entries(self, key):
        entries = enumerate(self._get_written_entries(key))
        return [entry for index, entry in entries if (key, index) not in self.unreadable_slots]

    def _get_written_entries(self, key):
        return self._logs[key][1] if key in self._logs else []

    def _find_unreadable_slots(self, key, start_index):
        return {slot for slot in self.unreadable_slots if slot[0] == key and slot[1] >= start_index}

    def _list_rows(self, bucket):
        """Includes expired tombstones."""
        return sorted((key, log[0]) for key, log in self._logs.items() if get_bucket(key) == bucket)

    def _is_expired(self, head):
        return head.is_expired(self.shard_map.first_period)

    def list_heads(self, bucket, after_key, limit, key_range=None):
        _, start_key, end_key = key_range or KeyRange(0)
        return [
            (key, head)
            for key, head in self._list_rows(bucket)
            if key > after_key and start_key <= key and (end_key is None or key < end_key)
            if not self._is_expired(head)
        ][:limit]

    def list_ranges(self, bucket):
        digests, start_key = defaultdict(int), ""
        for key, head in self._list_rows(bucket):
            start_key = key if is_range_start(key) else start_key
            digests[start_key] ^= compute_head_checksum(key, head)
        return [KeyRange(digests[start], start, end) for start, end in pairwise([*digests, None])]

    def compute_tombstone_digests(self, end_period):
        digests = defaultdict(int)
        for key, (head, _) in self._logs.items():
            if head.is_expired(end_period) and not self._is_expired(head):
                digests[self.shard_map.get_shard(key)] ^= compute_head_checksum(key, head)
        return dict(digests)

    def erase_expired_keys(self, limit):
        keys = [key for key, (head, _) in self._logs.items() if self._is_expired(head)][:limit]
        for key in keys:
            self.put_head(key, EMPTY_HEAD)
        return len(keys) == limit

    def _toggle_head(self, key, head):
        if not self._is_expired(head):
            self.digests.toggle_checksum(get_bucket(key), compute_head_checksum(key, head))

    def put_head(self, key, head, last_entries=()):
        self._check_writable()
        has_payload = any(entry.payload for entry in last_entries)
        is_new_key = key not in self._logs and head != EMPTY_HEAD
        is_refused = self.disk_state is DiskState.NO_PAYLOAD_SPACE and (has_payload or is_new_key)
        if is_refused and not key.startswith(SHARD_MAP_KEY):
            raise DiskFullError("the disk is full")
        start_index = head.length - len(last_entries)
        entries = [*self._get_written_entries(key)[:start_index], *last_entries]
        self.unreadable_slots -= self._find_unreadable_slots(key, start_index)
        if start_index == 0:
            self.damaged_keys.discard(key)
        assert len(entries) == head.length, f"the log of key={key} has a gap"
        self.written_heads.append((key, head))
        if key in self._logs:
            self._toggle_head(key, self._logs.pop(key)[0])
        if head != EMPTY_HEAD:
            self._logs[key] = head, entries
            self._toggle_head(key, head)

    def commit_shard_map(self, shard_map):
        self._check_writable()
        for item in (self.shard_map, shard_map):
            self.shard_map = item
            for key, (head, _) in self._logs.items():
                self._toggle_head(key, head)
        self.commit()

    def commit_fences(self, fences):
        self._check_writable()
        self.fences = fences
        self.commit()

    def commit_metadata(self, metadata):
        self._check_writable()
        self.metadata = metadata
        self.commit()

    def commit(self):
        self.durable_image = DiskImage(
            self.shard_map,
            dict(self._logs),
            self.fences,
            self.unreadable_slots,
            self.directory_id,
            self.metadata,
            self.quarantined,
        )

    def has_uncommitted_writes(self):
        image = self.durable_image
        return (self._logs, self.unreadable_slots) != (image.logs, image.unreadable_slots)
