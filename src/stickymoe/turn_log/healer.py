"""Replaces the replicas of nodes that stay unreachable or unwritable, and returns them later.

It takes the steps of `stickymoe rebalance`, which are safe whatever their goal. So a wrong
suspicion or a second healer costs only copies. It never chooses between histories.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.tasks import contain_failure
from stickymoe.transport.membership.service import Membership
from stickymoe.turn_log.abstentions import Abstentions
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.reconfiguration import (
    REBALANCE_STEP_TIMEOUT_S,
    RebalanceGoal,
    advance_shard_map,
)
from stickymoe.turn_log.core.shard_map import Location

logger = logging.getLogger(__name__)

MAX_POLL_INTERVAL_S = 2.0
MIN_POLLS_PER_TIMEOUT = 10
# Of `replace_after_s`: how long a replaced node must work before it gets shards again.
RETURN_FRACTION = 0.1


class Healer:
    """Every node observes the others. The first working member of the map's log acts."""

    def __init__(
        self,
        environment: Environment,
        membership: Membership,
        abstentions: Abstentions,
        locations: Mapping[str, Location],
        replace_after_s: float,
    ) -> None:
        self.refusal: str | None = None
        """Why this node cannot replace the failed nodes."""
        self._environment = environment
        self._membership = membership
        self._abstentions = abstentions
        self._locations = locations
        self._interval_s = min(MAX_POLL_INTERVAL_S, replace_after_s / MIN_POLLS_PER_TIMEOUT)
        # Times are counts of polls, so a pause of this process counts as only one.
        self._timeout_poll_count = replace_after_s / self._interval_s
        self._failed_poll_counts = Counter[str]()
        self._working_poll_counts = Counter[str]()
        self._map_version = self._unchanged_poll_count = 0
        self._is_healing = False
        self._settled_goal: tuple[int, RebalanceGoal] | None = None

    async def heal_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._interval_s)
            async with contain_failure("heal the turn log"):
                self._observe_nodes()
                if (goal := self._select_goal()) is None:
                    self._is_healing, self.refusal = False, None
                elif self._settled_goal != (self._map_version, goal):
                    await self._advance_goal(goal)

    def _observe_nodes(self) -> None:
        shard_map = self._environment.shard_map
        nodes = self._locations.keys() | shard_map.locations.keys()
        working_nodes = {
            node
            for node in self._locations
            if self._membership.is_alive(node) and not self._abstentions.is_unwritable(node)
        }
        self._working_poll_counts = _count_poll(self._working_poll_counts, working_nodes)
        self._failed_poll_counts = _count_poll(self._failed_poll_counts, nodes - working_nodes)
        is_unchanged = shard_map.version == self._map_version
        self._unchanged_poll_count = self._unchanged_poll_count + 1 if is_unchanged else 0
        self._map_version = shard_map.version

    def _select_goal(self) -> RebalanceGoal | None:
        shard_map, timeout_count = self._environment.shard_map, self._timeout_poll_count
        members = shard_map.get_members(shard_map.log_key)
        first_member = next((node for node in members if node in self._working_poll_counts), None)
        if first_member != self._environment.name and not self._is_healing:
            return None
        holders = shard_map.locations.keys()
        lost = {node for node in holders if self._failed_poll_counts[node] >= timeout_count}
        returned = {
            node
            for node in set(shard_map.target_nodes) - holders
            if self._working_poll_counts[node] > RETURN_FRACTION * timeout_count
        }
        is_abandoned = (
            self._unchanged_poll_count >= timeout_count and shard_map.count_moving_shards()
        )
        if not (lost or returned or is_abandoned or self._is_healing):
            return None
        nodes = ((holders - lost) | returned) & self._locations.keys()
        return RebalanceGoal({node: self._locations[node] for node in nodes}, (), lost, True)

    async def _advance_goal(self, goal: RebalanceGoal) -> None:
        """It continues a change that it has begun, unless the map's log has no quorum."""
        was_healing, self._is_healing = self._is_healing, False
        try:
            with suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(REBALANCE_STEP_TIMEOUT_S):
                    status = await advance_shard_map(self._environment, goal)
                self.refusal = None
                self._is_healing = status.has_quorum and not status.is_complete
                if status.is_complete:
                    self._settled_goal = status.map_version, goal
                if self._is_healing != was_healing:
                    message = "turn log heals" if self._is_healing else "turn log stops healing"
                    logger.warning(message, extra={"lost_nodes": sorted(goal.lost)})
        except UsageError as error:
            self._settled_goal, self.refusal = (self._map_version, goal), str(error)
            logger.warning("turn log cannot heal", extra={"reason": self.refusal})


def _count_poll(poll_counts: Counter[str], nodes: set[str]) -> Counter[str]:
    """Return for each of `nodes` how many polls in a row have named it."""
    return Counter({node: poll_counts[node] + 1 for node in nodes})
