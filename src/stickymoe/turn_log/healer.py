"""Replaces the replicas of nodes that stay unreachable, unwritable or full, and returns them later.

It takes the steps of `stickymoe rebalance`, which are safe whatever their goal. So a wrong
suspicion or a second healer costs only copies. It never chooses between histories.
"""

import asyncio
import logging
import math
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
from stickymoe.turn_log.disk_space import DiskSpaceSurvey, can_absorb_nodes, can_take_share
from stickymoe.turn_log.statistics import DiskSpace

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
        space_survey: DiskSpaceSurvey,
        locations: Mapping[str, Location],
        replace_after_s: float,
    ) -> None:
        self._goal_refusal: str | None = None
        self._space_refusal: str | None = None
        self._space_survey = space_survey
        self._spaces: dict[str, DiskSpace] = {}
        self._spaces_poll_count = math.inf  # The age of `_spaces`.
        # A node that is being emptied has room again before its last shard has left.
        self._emptied_nodes: set[str] = set()
        self._environment = environment
        self._membership = membership
        self._abstentions = abstentions
        self._locations = locations
        self._interval_s = min(MAX_POLL_INTERVAL_S, replace_after_s / MIN_POLLS_PER_TIMEOUT)
        # Times are counts of polls, so a pause of this process counts as only one.
        self._timeout_poll_count = replace_after_s / self._interval_s
        self._failed_poll_counts = Counter[str]()
        self._working_poll_counts = Counter[str]()
        self._full_poll_counts = Counter[str]()
        self._map_version = self._unchanged_poll_count = 0
        self._is_healing = False
        self._settled_goal: tuple[int, RebalanceGoal] | None = None

    @property
    def refusal(self) -> str | None:
        """Why this node cannot replace some failed or full node."""
        return self._goal_refusal or self._space_refusal

    async def heal_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._interval_s)
            async with contain_failure("heal the turn log"):
                self._observe_nodes()
                if (goal := await self._select_goal()) is None:
                    self._is_healing, self._goal_refusal = False, None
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
        full_nodes = set(filter(self._abstentions.is_full, working_nodes))
        self._full_poll_counts = _count_poll(self._full_poll_counts, full_nodes)
        self._spaces_poll_count += 1
        is_unchanged = shard_map.version == self._map_version
        self._unchanged_poll_count = self._unchanged_poll_count + 1 if is_unchanged else 0
        self._map_version = shard_map.version

    async def _select_goal(self) -> RebalanceGoal | None:
        shard_map, timeout_count = self._environment.shard_map, self._timeout_poll_count
        members = shard_map.get_members(shard_map.log_key)
        first_member = next((node for node in members if node in self._working_poll_counts), None)
        if first_member != self._environment.name and not self._is_healing:
            self._space_refusal = None
            return None
        holders = shard_map.locations.keys()
        lost = {node for node in holders if self._failed_poll_counts[node] >= timeout_count}
        returned = {
            node
            for node in set(shard_map.target_nodes) - holders
            if self._working_poll_counts[node] > RETURN_FRACTION * timeout_count
            and node not in self._full_poll_counts
        }
        full = {node for node in holders if self._full_poll_counts[node] >= timeout_count}
        if full or returned:
            await self._update_spaces()
        returned = {node for node in returned if can_take_share(node, holders, self._spaces)}
        self._select_emptied_nodes(full, holders - lost)
        is_abandoned = (
            self._unchanged_poll_count >= timeout_count and shard_map.count_moving_shards()
        )
        if not (lost or returned or self._emptied_nodes or is_abandoned or self._is_healing):
            return None
        nodes = ((holders - lost - self._emptied_nodes) | returned) & self._locations.keys()
        return RebalanceGoal({node: self._locations[node] for node in nodes}, (), lost, True)

    async def _update_spaces(self) -> None:
        if self._spaces_poll_count >= RETURN_FRACTION * self._timeout_poll_count:
            self._spaces = await self._space_survey.fetch_spaces(self._working_poll_counts.keys())
            self._spaces_poll_count = 0

    def _select_emptied_nodes(self, full_nodes: set[str], holders: set[str]) -> None:
        """The others need room, or the shards would fill one disk after another."""
        self._emptied_nodes &= holders if self._is_healing else full_nodes
        self._space_refusal = None
        if new_nodes := full_nodes - self._emptied_nodes:
            if can_absorb_nodes(
                new_nodes, holders - full_nodes - self._emptied_nodes, self._spaces
            ):
                self._emptied_nodes |= new_nodes
            else:
                self._space_refusal = (
                    f"the other disks lack room for the logs of {sorted(new_nodes)}"
                )

    async def _advance_goal(self, goal: RebalanceGoal) -> None:
        """It continues a change that it has begun, unless the map's log has no quorum."""
        was_healing, self._is_healing = self._is_healing, False
        try:
            with suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(REBALANCE_STEP_TIMEOUT_S):
                    status = await advance_shard_map(self._environment, goal)
                self._goal_refusal = None
                self._is_healing = status.has_quorum and not status.is_complete
                if status.is_complete:
                    self._settled_goal = status.map_version, goal
                if self._is_healing != was_healing:
                    message = "turn log heals" if self._is_healing else "turn log stops healing"
                    logger.warning(message, extra={"lost_nodes": sorted(goal.lost)})
        except UsageError as error:
            self._settled_goal, self._goal_refusal = (self._map_version, goal), str(error)
            logger.warning("turn log cannot heal", extra={"reason": self.refusal})


def _count_poll(poll_counts: Counter[str], nodes: set[str]) -> Counter[str]:
    """Return for each of `nodes` how many polls in a row have named it."""
    return Counter({node: poll_counts[node] + 1 for node in nodes})
