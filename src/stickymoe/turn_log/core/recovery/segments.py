"""Compares and copies the keys of one segment."""

from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Iterable
from functools import reduce
from operator import xor
from typing import Protocol, TypeVar

from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.messages import LogSuffix, ResponseT
from stickymoe.turn_log.core.ranges import PAGE_HEAD_COUNT
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    Entry,
    Head,
    compute_head_checksum,
    get_last_digest,
    link_entries,
)
from stickymoe.turn_log.core.recovery.inventory import Inventory, SourceFile
from stickymoe.turn_log.core.recovery.merge import KeyMerge, Version, merge_versions
from stickymoe.turn_log.core.recovery.messages import (
    MAIN_FILE,
    SEGMENT_COUNT,
    ListFileHeads,
    ReadLogs,
    RecoveryRequest,
    WriteLogs,
)
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY, UNKNOWN_SHARD_MAP

ResultT = TypeVar("ResultT")

_DAMAGED_HEAD = Head(digest=b"damaged")
_MAP_SEGMENT = UNKNOWN_SHARD_MAP.get_shard(SHARD_MAP_KEY)


class SilentNodeError(UnavailableError):
    """A node has neither answered nor refused a request."""


class RecoveryEnvironment(Protocol):
    async def call(self, node: str, request: RecoveryRequest[ResponseT]) -> ResponseT:
        """Raises UnavailableError, which names `node`."""

    async def gather(self, awaitables: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
        """The first error cancels the others."""


class SegmentMerger:
    def __init__(
        self, environment: RecoveryEnvironment, inventory: Inventory, segment: int
    ) -> None:
        self.damaged_files = set[SourceFile]()
        """Those with a version of some key that no file can read."""
        self._environment = environment
        self._inventory = inventory
        self._segment = segment
        self._digests = {
            file: file.summary.segment_digests[segment]
            for file in inventory.files
            if segment in file.summary.segment_digests
        }
        self._heads: dict[SourceFile, dict[str, Head]] = {}
        self._versions: dict[str, list[Version]] = {}
        self._damaged_copies = set[tuple[SourceFile, str]]()

    def is_uniform(self) -> bool:
        """Return whether all files with keys in the segment have the same ones."""
        shard = self._segment * self._inventory.shard_map.shard_count // SEGMENT_COUNT
        if any(shard in file.expired_shards for file in self._digests):
            return False
        return len(set(self._digests.values())) <= 1 and self._segment != _MAP_SEGMENT

    async def merge_keys(self) -> dict[str, KeyMerge]:
        """Omits the logs of the shard map, which end with their timeline."""
        sources = {digest: file for file, digest in self._digests.items()}
        listings = await self._environment.gather(map(self._list_heads, sources.values()))
        heads_by_digest = dict(zip(sources, listings, strict=True))
        self._heads = {file: heads_by_digest[digest] for file, digest in self._digests.items()}
        versions = defaultdict[str, dict[tuple[bool, bytes], Version]](dict)
        for file, heads in self._heads.items():
            for key, head in heads.items():
                if not (
                    key.startswith(SHARD_MAP_KEY) or self._inventory.is_obsolete(file, key, head)
                ):
                    version = versions[key].setdefault((head.is_purged, head.digest), Version())
                    version.heads[file] = head
        self._versions = {key: list(items.values()) for key, items in versions.items()}
        compared = [
            (key, version)
            for key, items in self._versions.items()
            if len(items) > 1
            for version in items
            if version.head.length
        ]
        async for page in self._read_versions(compared, needs_payloads=False):
            for version, log in page:
                version.entries = log.entries
        return self._merge_versions(self._versions)

    def _merge_versions(self, keys: Iterable[str]) -> dict[str, KeyMerge]:
        return {
            key: merge_versions(self._inventory, key, self._versions[key])
            for key in keys
            if self._versions[key]
        }

    async def _list_heads(self, file: SourceFile) -> dict[str, Head]:
        heads: dict[str, Head] = {}
        while True:
            request = ListFileHeads(file.name, self._segment, next(reversed(heads), None))
            page = await self._environment.call(file.node, request)
            heads.update(page.heads)
            if page.is_last:
                return heads

    async def _read_versions(
        self, items: list[tuple[str, Version]], needs_payloads: bool
    ) -> AsyncIterator[list[tuple[Version, LogSuffix]]]:
        """Yield pages of whole logs, each joined from the intact entries of its version's files.

        A version with an entry that no file can read is cut before that entry, and not yielded.
        """
        unread = {version: (key, list(version.heads)) for key, version in items}
        intact = defaultdict[Version, list[Entry]](list)
        while unread:
            _, (file, *_) = next(iter(unread.values()))
            versions = [version for version, (_, files) in unread.items() if file in files]
            keys = [unread[version][0] for version in versions[:PAGE_HEAD_COUNT]]
            request, page = ReadLogs(file.name, keys, needs_payloads), []
            logs = await self._environment.call(file.node, request)
            for version, log in zip(versions, logs, strict=False):
                (key, files), head = unread[version], version.head
                files.remove(file)
                # Otherwise the file is not frozen, and the key has changed.
                if is_unchanged := log.head.digest == self._heads[file][key].digest:
                    intact[version] += log.entries
                    if len(log.entries) < log.head.length:
                        self._damaged_copies.add((file, key))
                entries = link_entries(intact[version])[: head.length]
                if get_last_digest(entries) == head.digest:
                    page.append((version, LogSuffix(key, head, 0, entries)))
                elif files:
                    continue
                elif is_unchanged:
                    self._truncate_version(key, version, entries)
                else:
                    self._versions[key].remove(version)
                del unread[version], intact[version]
            yield page

    def _truncate_version(self, key: str, version: Version, entries: list[Entry]) -> None:
        """`entries` precede another one, so they are decided, and valid under any ballot."""
        self.damaged_files.update(version.heads)
        if len(entries) >= version.head.length or not entries:
            self._versions[key].remove(version)
            return
        version.entries = [replace(entry, payload=entry.payload[:1]) for entry in entries]
        version.heads = {
            file: replace(head, length=len(entries), digest=entries[-1].digest)
            for file, head in version.heads.items()
        }

    async def copy_keys(self, attempt: int, members: Iterable[str], may_lose_keys: bool) -> int:
        """Make the main file of each of `members` equal to the merge, and return its digest."""
        files = {file.node: file for file in self._digests if file.name == MAIN_FILE}
        if self.is_uniform() and (not self._digests or files.keys() >= set(members)):
            return next(iter(self._digests.values()), 0)
        merges = await self.merge_keys()
        stored = {node: dict(self._heads[files[node]]) if node in files else {} for node in members}

        async def write_logs(logs: list[LogSuffix]) -> None:
            requests = {node: _select_writes(heads, logs) for node, heads in stored.items()}
            await self._environment.gather(
                self._environment.call(node, WriteLogs(attempt, items))
                for node, items in requests.items()
                if items
            )

        while missing := [
            (key, merge.winner)
            for key, merge in merges.items()
            if merge.head.length
            and any(
                heads.get(key, EMPTY_HEAD).digest != merge.head.digest for heads in stored.values()
            )
        ]:
            async for page in self._read_versions(missing, needs_payloads=True):
                for file, key in self._damaged_copies:  # Their equal heads must not skip the write.
                    if files.get(file.node) is file and file.node in stored:
                        stored[file.node][key] = _DAMAGED_HEAD
                self._damaged_copies.clear()
                await write_logs(
                    [LogSuffix(log.key, merges[log.key].head, 0, log.entries) for _, log in page]
                )
            if self.damaged_files and not may_lose_keys:
                raise UsageError(
                    f"{describe_damage(self.damaged_files)}; give them up with --accept-data-loss"
                )
            merges = self._merge_versions(merges)
        heads = dict.fromkeys(set[str]().union(*stored.values()), EMPTY_HEAD)
        heads |= {key: merge.head for key, merge in merges.items()}
        logs = [LogSuffix(key, head, head.length, []) for key, head in heads.items()]
        for offset in range(0, len(logs), PAGE_HEAD_COUNT):
            await write_logs(logs[offset : offset + PAGE_HEAD_COUNT])
        return reduce(
            xor, (compute_head_checksum(key, item.head) for key, item in merges.items()), 0
        )


def describe_damage(files: Iterable[SourceFile]) -> str:
    labels = ", ".join(sorted(file.label for file in files))
    return f"every copy of some turns is damaged, in {labels}"


def _select_writes(stored: dict[str, Head], logs: list[LogSuffix]) -> list[LogSuffix]:
    """Return the logs that differ from the heads in `stored`, and update those."""
    writes = []
    for log in logs:
        if (head := stored.get(log.key, EMPTY_HEAD)) != log.head:
            has_entries = head.digest == log.head.digest
            writes.append(LogSuffix(log.key, log.head, log.head.length, []) if has_entries else log)
            stored[log.key] = log.head
    return writes
