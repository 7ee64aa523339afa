"""The dialogues of each end user, as a hash trie whose buckets are short logs in the turn log.

A dialogue joins the first bucket on its hash's path that is not full. So no log grows without
bound, a full bucket is never written again, and the writes for a busy user spread over many logs.
Homes forward each write to one replica of its bucket, so that their ballots do not compete.
"""

import asyncio
import contextlib
import copy
import itertools
from collections.abc import AsyncIterator, Collection, Iterable
from dataclasses import dataclass, replace

import msgspec

from stickymoe.dialogues.keys import (
    DialogueKey,
    get_dialogue_id,
)
from stickymoe.dialogues.storage.contended_append import propose_entry
from stickymoe.dialogues.storage.index_rebuild import RebuildProgress
from stickymoe.dialogues.storage.private_ids import (
    PRIVATE_ID_PATTERN,
    build_marker_key,
    list_marker_keys,
)
from stickymoe.dialogues.storage.record_keys import build_record_key, compute_digest
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.lru import LruCache
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog, TurnLog

# Both values are part of the stored format.
BUCKET_CAPACITY = 32
PATH_DIGITS = "01234567"
VIEW_CACHE_CAPACITY = 1024

# Takes a user key, a bucket path and a dialogue id. Returns False if the bucket is full.
INSERT_ID = Method("dialogues.insert_user_dialogue", tuple[str, str, str], bool)

# Dialogue ids, or the number of leading dialogues in the bucket that are known to be deleted.
_decode_entry = msgspec.msgpack.Decoder(list[str] | int).decode


def build_user_keys(tenant_name: str, users: Iterable[str | None]) -> tuple[str, ...]:
    """Return the trie names of the given identifiers. Only these hashes are stored."""
    return tuple(sorted({build_record_key(tenant_name, "user-v1", user) for user in users if user}))


@dataclass(frozen=True)
class Bucket:
    path: str
    view: DialogueLog
    mark_offset: int = 0
    """Added to each erased count. A recovery or an expiry raises it: either can free an id."""
    is_offset_confirmed: bool = False
    """Otherwise the erased counts are ignored."""

    def list_dialogue_ids(self) -> list[str]:
        entries = map(_decode_entry, self.view.payloads)
        return [*itertools.chain(*(entry for entry in entries if isinstance(entry, list)))]

    def list_unerased_entries(self) -> list[tuple[int, str]]:
        """Return the index and id of each dialogue that no finished erasure covers."""
        erased_count = self.count_erased_ids() if self.is_offset_confirmed else 0
        return list(enumerate(self.list_dialogue_ids()))[erased_count:]

    def count_erased_ids(self) -> int:
        entries = map(_decode_entry, self.view.payloads)
        marks = (entry - self.mark_offset for entry in entries if isinstance(entry, int))
        return max([0, *marks])

    async def mark_erased(self) -> None:
        """Let later operations skip the present ids. May have no effect, as on a full disk."""
        payload = msgspec.msgpack.encode(self.mark_offset + len(self.list_dialogue_ids()))
        with contextlib.suppress(UnavailableError):
            await self.view.append(len(self.view.payloads), payload)


class UserIndex:
    """Each method raises UnavailableError without a quorum."""

    def __init__(self, turn_log: TurnLog) -> None:
        self._turn_log = turn_log
        # Writers that share a view do not preempt each other's ballots.
        self._views = LruCache[DialogueLog](VIEW_CACHE_CAPACITY)
        self._pending_ids: list[tuple[DialogueLog, str]] = []
        self._proposals: dict[DialogueLog, asyncio.Future[UnavailableError | None]] = {}
        self._peers: tuple[Transport, Membership] | None = None

    def connect_peers(self, transport: Transport, membership: Membership) -> None:
        """Forward writes, and serve those of other nodes. Call it before `transport.start()`."""
        self._peers = transport, membership
        transport.register(INSERT_ID, self._serve_insertion)

    async def add_dialogue(self, user_keys: Collection[str], dialogue_key: DialogueKey) -> None:
        """Idempotent. A turn may be saved only after this returns."""
        dialogue_id = get_dialogue_id(dialogue_key)
        await asyncio.gather(
            *map(self._write_marker, list_marker_keys(user_keys, dialogue_key)),
            *(self._insert_id(user_key, dialogue_id) for user_key in user_keys),
        )

    async def is_chosen_id(self, tenant_name: str, public_id: str) -> bool:
        """Return whether any client secret has sent a first turn to `public_id`."""
        if PRIVATE_ID_PATTERN.fullmatch(public_id):  # No secret may affect another's ids.
            return False
        await RebuildProgress(self._turn_log).wait_until_complete()
        marker = self._turn_log.open_dialogue(build_marker_key(tenant_name, public_id))
        await marker.read()
        return bool(marker.payloads)

    async def read_buckets(
        self, user_key: str, start_path: str = ""
    ) -> AsyncIterator[list[Bucket]]:
        """Yield groups of siblings, ordered by `get_bucket_order`, from `start_path`'s onward.

        The groups of its ancestors come first.
        """
        rebuild = RebuildProgress(self._turn_log)
        await rebuild.wait_until_complete()
        first_period, is_confirmed = self._turn_log.shard_map.first_period, False
        mark_offset = (rebuild.version + first_period) * BUCKET_CAPACITY
        pending_groups = [[""]]
        while pending_groups:
            buckets = [
                Bucket(path, self._turn_log.open_dialogue(user_key + path), mark_offset)
                for path in pending_groups.pop()
            ]
            await asyncio.gather(*(bucket.view.read() for bucket in buckets))
            rebuild.check_version()
            if not is_confirmed and any(bucket.count_erased_ids() for bucket in buckets):
                is_confirmed = await self._turn_log.confirm_first_period(first_period)
            pending_groups += (
                [bucket.path + digit for digit in PATH_DIGITS]
                for bucket in reversed(buckets)
                if len(bucket.list_dialogue_ids()) == BUCKET_CAPACITY
                and bucket.path >= start_path[:-1][: len(bucket.path)]
            )
            yield [replace(bucket, is_offset_confirmed=is_confirmed) for bucket in buckets]

    async def _write_marker(self, marker_key: str) -> None:
        marker = self._turn_log.open_dialogue(marker_key)
        await marker.read()  # Many end users may choose one id, and a read preempts no writer.
        if not marker.payloads:
            await propose_entry(marker, 0, True)

    async def _insert_id(self, user_key: str, dialogue_id: str) -> None:
        remaining_hash = int(compute_digest(dialogue_id), 16)
        path = ""
        while not (
            await self._forward_insertion(user_key, path, dialogue_id)
            or await self._insert_into_bucket(user_key, path, dialogue_id)
        ):
            remaining_hash, digit = divmod(remaining_hash, len(PATH_DIGITS))
            path += PATH_DIGITS[digit]

    async def _forward_insertion(self, user_key: str, path: str, dialogue_id: str) -> bool:
        """Return whether another node has put `dialogue_id` in the bucket."""
        bucket = self._open_shared_bucket(user_key, path)
        if self._peers is None or len(bucket.list_dialogue_ids()) >= BUCKET_CAPACITY:
            return False
        transport, membership = self._peers
        members = self._turn_log.shard_map.get_members(user_key + path)
        writer = next(filter(membership.is_available, members), transport.config.name)
        if writer != transport.config.name:
            with contextlib.suppress(RetryableError):
                request = user_key, path, dialogue_id
                # After a timeout, every node would compete with the writer that is already late.
                if await transport.call_stream(writer, INSERT_ID, request, lambda _item: None):
                    return True
                await bucket.view.read()  # Learns without a ballot that the bucket is full.
        return False

    async def _serve_insertion(self, _peer: str, request: tuple[str, str, str]) -> bool:
        return await self._insert_into_bucket(*request)

    async def _insert_into_bucket(self, user_key: str, path: str, dialogue_id: str) -> bool:
        """Returns False if the bucket is full."""
        bucket = self._open_shared_bucket(user_key, path)
        while dialogue_id not in (dialogue_ids := bucket.list_dialogue_ids()):
            if len(dialogue_ids) >= BUCKET_CAPACITY:
                return False
            await self._propose_pending_ids(bucket, dialogue_id)
        return True

    async def _propose_pending_ids(self, bucket: Bucket, dialogue_id: str) -> None:
        """Propose one entry for all turns that wait for `bucket`, or await a running proposal."""
        self._pending_ids.append((bucket.view, dialogue_id))
        try:
            if (proposal := self._proposals.get(bucket.view)) is None:
                await self._run_proposal(bucket)
            elif (error := await asyncio.shield(proposal)) is not None:
                raise copy.copy(error)
        finally:
            self._pending_ids.remove((bucket.view, dialogue_id))

    async def _run_proposal(self, bucket: Bucket) -> None:
        proposal = self._proposals[bucket.view] = asyncio.get_running_loop().create_future()
        failure = None
        try:
            await asyncio.sleep(0)  # The previous proposal's other waiters add their ids.
            stored_ids = bucket.list_dialogue_ids()
            pending_ids = {item for view, item in self._pending_ids if view is bucket.view}
            new_ids = list(pending_ids.difference(stored_ids))[: BUCKET_CAPACITY - len(stored_ids)]
            if new_ids:
                await propose_entry(bucket.view, len(bucket.view.payloads), new_ids)
        except UnavailableError as error:
            failure = copy.copy(error)
            raise
        finally:
            del self._proposals[bucket.view]
            proposal.set_result(failure)

    def _open_shared_bucket(self, user_key: str, path: str) -> Bucket:
        key = user_key + path
        view = self._views.get(key) or self._turn_log.open_dialogue(key)
        self._views.put(key, view)
        return Bucket(path, view)


def get_bucket_order(path: str) -> tuple[str, str]:
    return path[:-1], path
