"""Finds sites that fail repeatedly (journal/hot-experts.md).

A very slow node misses heartbeats, and is declared dead and alive every few seconds. Planning for
each change would move experts back to it, and its own view of the group is equally unreliable.
"""

import math
import time

from stickymoe.placement.neighborhood import Neighborhood


class FlapDetector:
    """A site flaps while each of its nodes has failed twice within the last `window_s`."""

    def __init__(self, neighborhood: Neighborhood, window_s: float) -> None:
        self._neighborhood, self._window_s = neighborhood, window_s
        self._last_failure_times: dict[str, float] = {}
        self._expiry_times: dict[str, float] = {}

    def record_failure(self, node: str) -> None:
        self._expiry_times[node] = self._last_failure_times.get(node, -math.inf) + self._window_s
        self._last_failure_times[node] = time.monotonic()

    def find_flapping_sites(self) -> frozenset[str]:
        """Return none if half of the group appears to flap, because this node is then the cause."""
        neighborhood, now = self._neighborhood, time.monotonic()
        nodes = {node for node, expiry_time in self._expiry_times.items() if now < expiry_time}
        sites = frozenset(
            site.name
            for site in neighborhood.group
            if nodes.issuperset(neighborhood.get_node_names(site))
        )
        return sites if 2 * len(sites) < len(neighborhood.group) else frozenset()
