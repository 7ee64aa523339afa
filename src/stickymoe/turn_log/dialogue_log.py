"""One caller's view of one key's log."""

from collections.abc import Awaitable, Callable, Collection
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from stickymoe.errors import RequestTooLargeError
from stickymoe.turn_log.core.entry_reader import HistoryLostError
from stickymoe.turn_log.core.records import TOMBSTONE, Entry, get_last_digest
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.shared_proposer import (
    EMPTY_SNAPSHOT,
    LogSnapshot,
    Operation,
    SharedProposer,
)
from stickymoe.turn_log.sqlite_store import MAX_ENTRY_COUNT

MAX_DIALOGUE_BYTES = 16 << 20
REVOCATION_PREFIX = b"\xc1revoked:"


class HistoryToken(NamedTuple):
    """Identifies the first `length` payloads of a log, and the last recovery."""

    length: int
    digest: bytes
    recovery_version: int


def is_revocation(entry: Entry) -> bool:
    return entry.payload.startswith(REVOCATION_PREFIX)


class DialogueLog:
    """One caller's view of a dialogue's log. Keep it between turns; drop it at any time.

    Methods are safe to cancel, transfer only entries that the node lacks, and raise
    UnavailableError without a quorum within `timeout_s`.
    """

    def __init__(self, shared: SharedProposer, environment: NodeEnvironment) -> None:
        self._shared = shared
        self._proposer = shared.proposer
        self._environment = environment
        self._snapshot = EMPTY_SNAPSHOT

    @property
    def timeout_s(self) -> float:
        return self._environment.timeouts.operation_s

    @property
    def payloads(self) -> list[bytes]:
        """The decided payloads seen by this view's calls.

        The list only grows, until a deletion or a recovery empties it.
        """
        entries = self._get_snapshot().entries
        return [entry.payload for entry in entries[len(self.revoked_labels) :]]

    @property
    def revoked_labels(self) -> list[str]:
        """Those of `revoke`. Their entries precede all payloads, and have no index."""
        entries = takewhile(is_revocation, self._get_snapshot().entries)
        return [entry.payload.removeprefix(REVOCATION_PREFIX).decode() for entry in entries]

    @property
    def is_deleted(self) -> bool:
        return self._get_snapshot().is_deleted

    @property
    def saved_on(self) -> list[str]:
        """A quorum of sites that have confirmed having all of `payloads` on disk."""
        return self._get_snapshot().saved_on

    @property
    def home(self) -> str | None:
        """The home hint (a node name) seen by the last operation."""
        return self._get_snapshot().home

    @property
    def has_full_replica(self) -> bool:
        """Whether the last votes showed a full disk. `take_over` needs a quorum without."""
        return bool(self._proposer.full_replicas)

    @property
    def promised_at_s(self) -> float:
        """The Unix time of the latest ballot in the last votes, by its proposer's clock."""
        return self._proposer.highest_promise.time_s

    def get_history_token(self) -> HistoryToken:
        return self._create_history_token(self._get_snapshot().entries)

    def check_history(self, token: HistoryToken) -> None:
        """Raise UnavailableError if any log may have lost entries since `get_history_token`."""
        if token != self._create_history_token(self._get_snapshot().entries[: token.length]):
            raise HistoryLostError

    async def read(self) -> bool:
        """Update the view linearizably. Returns whether it was already current."""
        return await self._run_operation(self._proposer.read)

    async def take_over(self) -> bool:
        """Like `read`, and make this node the proposer and the hinted home.

        One round trip: a prepare the first time, afterwards a ballot confirmation without fsync.
        """
        return await self._run_operation(self._proposer.take_over)

    async def append(self, index: int, payload: bytes, labels: Collection[str] = ()) -> bool:
        """Decide slot `index` (at most `len(payloads)`). Returns whether it holds `payload`.

        If one of `labels` is revoked, it returns False and may leave the slot free.
        After a cancellation or any error but BusyError, `payload` may still be decided later.
        """
        if not payload or payload.startswith(REVOCATION_PREFIX):
            raise ValueError("payload is empty, like a tombstone, or begins like a revocation")
        byte_count = len(payload) + sum(map(len, self.payloads[:index]))
        if byte_count > MAX_DIALOGUE_BYTES or index >= MAX_ENTRY_COUNT - 1:
            raise RequestTooLargeError(
                f"a dialogue of {index + 1} turns and {byte_count} bytes exceeds the limit of "
                f"{MAX_ENTRY_COUNT - 1} turns or {MAX_DIALOGUE_BYTES} bytes"
            )
        return await self._decide_index(index, payload, labels)

    async def revoke(self, label: str) -> None:
        """Refuse every `append` with `label`, unless the log gets a payload first."""
        await self._decide_index(0, REVOCATION_PREFIX + label.encode(), [label])

    async def delete(self) -> None:
        """Decide a tombstone and purge the payloads, also if the log is empty."""
        await self._run_operation(self._proposer.delete)

    async def delete_if_length(self, length: int) -> bool:
        """Delete the log unless slot `length` gets a payload first. Returns `is_deleted`."""
        await self._decide_index(length, TOMBSTONE, ())
        return self.is_deleted

    async def _decide_index(self, index: int, payload: bytes, labels: Collection[str]) -> bool:
        """A revocation that wins the slot moves index 0 to the next one."""
        while set(revoked_labels := self.revoked_labels).isdisjoint(labels):
            is_own = await self._decide_slot(len(revoked_labels) + index, payload)
            if len(self.revoked_labels) <= len(revoked_labels):
                return is_own
        return False

    async def _decide_slot(self, index: int, payload: bytes) -> bool:
        entries = self._get_snapshot().entries
        if self.is_deleted:
            return False
        if not 0 <= index <= len(entries):
            raise ValueError(f"index={index} is not in the range 0..{len(entries)}")
        if index == len(entries):
            await self._update_view(partial(self._shared.decide_slot, entries, payload))
        if self.is_deleted:
            return False
        decided = self._get_snapshot().entries[index : index + 1]
        if not decided or decided[0].parent_digest != get_last_digest(entries[:index]):
            raise HistoryLostError
        return decided[0].payload == payload

    def _run_operation(self, operation: Operation) -> Awaitable[bool]:
        return self._update_view(partial(self._shared.run_operation, operation))

    async def _update_view(
        self, run_with_timeout: Callable[[float], Awaitable[LogSnapshot]]
    ) -> bool:
        previous = self._get_snapshot()
        snapshot = await run_with_timeout(self.timeout_s)
        while not self._shared.is_valid(snapshot):
            if not snapshot.is_deleted:
                raise HistoryLostError
            # Some tombstones have expired during the operation, and this one may be among them.
            snapshot = await self._shared.run_operation(self._proposer.read, self.timeout_s)
        self._snapshot = current = max(self._snapshot, snapshot, key=lambda item: item.sequence)
        has_same_entries = get_last_digest(previous.entries) == get_last_digest(current.entries)
        return has_same_entries and previous.is_deleted == current.is_deleted

    def _get_snapshot(self) -> LogSnapshot:
        return self._snapshot if self._shared.is_valid(self._snapshot) else EMPTY_SNAPSHOT

    def _create_history_token(self, entries: list[Entry]) -> HistoryToken:
        recovery_version = self._environment.shard_map.get_recovery_version()
        return HistoryToken(len(entries), get_last_digest(entries), recovery_version)
