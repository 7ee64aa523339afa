"""Completes the deletions whose proposer failed between the tombstone and the purge."""

import asyncio
from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure, run_pipelined
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.records import TOMBSTONE
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.node_environment import NodeEnvironment

MAX_CONCURRENT_KEYS = 64


class TombstoneSweeper:
    def __init__(self, environment: NodeEnvironment) -> None:
        self._environment = environment

    async def sweep_periodically(self) -> None:
        """A tombstone is left to its own proposer for one interval."""
        keys = set[str]()
        while True:
            await asyncio.sleep(self._environment.timeouts.sweep_interval_s)
            async with contain_failure("complete deletions"):
                with suppress(UnavailableError):
                    previous_keys = keys
                    keys = await self._environment.run_on_replica(_list_tombstoned_keys)
                    await run_pipelined(
                        self._complete_deletion,
                        lambda _key, _result: None,
                        list(keys & previous_keys),
                        MAX_CONCURRENT_KEYS,
                    )

    async def _complete_deletion(self, key: str) -> None:
        with suppress(UnavailableError):  # The next sweep retries this key.
            await Proposer(self._environment, key).read()


def _list_tombstoned_keys(replica: Replica) -> set[str]:
    store = replica.store
    for key in list(store.tombstoned_keys):
        with suppress(DamagedEntriesError):
            entries = store.get_entries(key, store.get_head(key).decided_length)
            if not entries or entries[-1].payload != TOMBSTONE:
                store.commit()  # A rollback would restore the tombstone.
                store.tombstoned_keys.remove(key)
    return set(store.tombstoned_keys)
