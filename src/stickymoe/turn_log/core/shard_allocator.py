"""Chooses the nodes of a shard: distinct sites, then distinct zones, then equal load."""

import bisect
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from xxhash import xxh3_64_intdigest

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.shard_map import Location, ReplicaSet


class ShardAllocator:
    """Keeps the target nodes sorted by their number of shards."""

    def __init__(
        self,
        targets: Mapping[str, Location],
        locations: Mapping[str, Location],
        replica_sets: Iterable[ReplicaSet],
        replica_count: int,
    ) -> None:
        sites = sorted({location.site for location in targets.values()})
        if len(sites) < replica_count:
            raise UsageError(
                f"the turn log needs at least {replica_count} sites, got {sites}; first add sites "
                "with `stickymoe init --change-sites`, and start their nodes"
            )
        self.targets = targets
        self._target_sites = {(location.site, location.zone) for location in targets.values()}
        self._locations = locations
        self._loads = Counter(
            node for replicas in replica_sets for node in replicas.planned_members
        )
        self._queue = sorted(self._get_sort_key(node) for node in targets)

    def _get_sort_key(self, node: str) -> tuple[int, int, str]:
        # Ties are reshuffled at each load, which spreads a node's shards over many peers.
        load = self._loads[node]
        return load, xxh3_64_intdigest(f"{node}/{load}".encode()), node

    def add_load(self, node: str, shard_count: int) -> None:
        if node in self.targets:
            self._queue.remove(self._get_sort_key(node))
            self._loads[node] += shard_count
            bisect.insort(self._queue, self._get_sort_key(node))

    def _count_zone_peers(self, node: str, others: Collection[str]) -> int:
        return sum(self._locations[node].zone == self._locations[other].zone for other in others)

    def select_node(self, others: Collection[str]) -> str:
        """Return the least loaded node outside the sites of `others`, in their least used zone."""
        sites = {self._locations[other].site for other in others}
        zone_counts = Counter(self._locations[other].zone for other in others)
        zones = {zone for site, zone in self._target_sites if site not in sites}
        min_count = min(zone_counts[zone] for zone in zones)
        return next(
            node
            for _, _, node in self._queue
            if self._locations[node].site not in sites
            and zone_counts[self._locations[node].zone] == min_count
        )

    def compute_gain(
        self, old: str, new: str, others: Collection[str], shard_count: int
    ) -> tuple[int, int, int]:
        """Return a value above (0, 0, 0) if `new` should replace `old` in `shard_count` shards."""
        return (
            old not in self.targets,
            self._count_zone_peers(old, others) - self._count_zone_peers(new, others),
            self._loads[old] - self._loads[new] - shard_count,
        )
