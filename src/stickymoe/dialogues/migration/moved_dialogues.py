"""Stops counting the dialogues that got another home while this node was paused or cut off."""

import asyncio
import time

from stickymoe.dialogues.balancing.committed_load import CommittedLoad
from stickymoe.tasks import contain_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership
from stickymoe.turn_log.service import TurnLog

POLL_INTERVAL_S = 0.5
# Peers replace a home after 1.1 s of silence.
MIN_PAUSE_S = 1.0
# Seconds before each pass. The last one follows the repair of the local replica's home hints.
PASS_DELAYS_S = (2.0, 20.0)
KEY_INTERVAL_S = 0.01


class MovedDialogueMonitor:
    def __init__(
        self, node_name: str, load: CommittedLoad, membership: Membership, turn_log: TurnLog
    ) -> None:
        self._node_name = node_name
        self._load = load
        self._turn_log = turn_log
        self._check_event = asyncio.Event()
        membership.subscribe_liveness(self._handle_liveness_change)

    async def detect_pauses(self) -> None:
        """A node that was paused sees no change of its peers' liveness."""
        while True:
            start_time = time.monotonic()
            await asyncio.sleep(get_aligned_delay_s(POLL_INTERVAL_S))
            if time.monotonic() - start_time > MIN_PAUSE_S:
                self._check_event.set()

    async def remove_moved_dialogues(self) -> None:
        """A hint may be stale, so this drops no cache. The next local turn restores the count."""
        while await self._check_event.wait():
            self._check_event.clear()
            for delay_s in PASS_DELAYS_S:
                await asyncio.sleep(delay_s)
                for key in self._load.list_keys():
                    async with contain_failure("home check"):
                        if await self._turn_log.find_home(key) not in (None, self._node_name):
                            self._load.remove(key)
                    await asyncio.sleep(KEY_INTERVAL_S)

    def _handle_liveness_change(self, _node: str, is_alive: bool) -> None:
        if is_alive:
            self._check_event.set()
