"""Gossips the shards on which a live replica does not vote, so that `/health` can count quorums."""

import asyncio
import time
from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure
from stickymoe.timeouts import LogTimeouts
from stickymoe.transport.membership.service import Membership, Topic
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import DEFAULT_SHARD_COUNT
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.replica_worker import ReplicaWorker

POLL_INTERVAL_S = 0.25

_ABSTENTIONS = Topic("turn_log.abstentions", bytes)
_IS_FULL = Topic("turn_log.is_full", bool)
_ALL_SHARDS_MASK = (1 << DEFAULT_SHARD_COUNT) - 1
# The extra bit tells a failed disk from a log that opens, is frozen or catches up on every shard.
_UNWRITABLE_MASK = _ALL_SHARDS_MASK << 1 | 1


class Abstentions:
    def __init__(
        self, membership: Membership, worker: ReplicaWorker, timeouts: LogTimeouts
    ) -> None:
        self._membership = membership
        self._worker = worker
        self._timeouts = timeouts

    def get_shard_mask(self, node: str) -> int:
        """Bit `shard` is set if `node` does not vote on it."""
        return int.from_bytes(self._membership.get_value(_ABSTENTIONS, node) or b"")

    def is_unwritable(self, node: str) -> bool:
        return self.get_shard_mask(node) == _UNWRITABLE_MASK

    def is_full(self, node: str) -> bool:
        return bool(self._membership.get_value(_IS_FULL, node))

    async def publish_periodically(self) -> None:
        last_voting_s = time.monotonic()
        while True:
            if not (self._worker.status.catching_up_shards or self._abstains_on_all_shards()):
                last_voting_s = time.monotonic()
            async with contain_failure("publish turn log abstentions"):
                if self._worker.status.is_full != self.is_full(self._worker.name):
                    self._membership.publish(_IS_FULL, self._worker.status.is_full)
                with suppress(UnavailableError):
                    is_lasting = (
                        time.monotonic() - last_voting_s > self._timeouts.abstention_delay_s
                    )
                    mask = await self._read_shard_mask() if is_lasting else 0
                    encoded = mask.to_bytes(DEFAULT_SHARD_COUNT // 8 + 1).lstrip(b"\0")
                    self._membership.publish(_ABSTENTIONS, encoded)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _abstains_on_all_shards(self) -> bool:
        """The shard map is also unknown while the log opens."""
        status = self._worker.status
        return bool(status.write_error) or status.is_frozen or not status.shard_map.shards

    async def _read_shard_mask(self) -> int:
        if self._abstains_on_all_shards():
            return _UNWRITABLE_MASK if self._worker.status.write_error else _ALL_SHARDS_MASK
        return await self._worker.run_job(_compute_shard_mask)


def _compute_shard_mask(replica: Replica) -> int:
    roles = {shard: replica.shards[shard].role for shard in replica.catching_up}
    return sum(1 << shard for shard, role in roles.items() if role is not Role.PARTIAL_VOTER)
