"""Assigns each dialogue a second node, and chooses between the two (journal/partners.md)."""

import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from stickymoe.capacity.selection import (
    MAX_HEALTHY_SATURATION,
    MIN_SATURATION,
    OVERLOAD_SATURATION,
    RTT_SCALE_MS,
    LoadReport,
    draw_uniform,
)
from stickymoe.config.topology import Site, Topology

PAIRING_COUNT = 8
"""A slow or lost node's turns spread over about this many others. Each costs a connection."""
SAME_ZONE_COST_MS, SAME_SITE_COST_MS = 15.0, 50.0
"""Such nodes share their bursts, their expert servers and their failures."""
# The share of a home's turns that go to their mirrors rises from 0 to 1 between these differences
# in saturation. Reports are seconds old, so a single threshold would overshoot.
MIN_SWITCH_GAIN, MAX_SWITCH_GAIN = 0.03, 0.12
SATURATION_PER_RTT_MS = 0.006
"""A far home delays the first token as a longer pass does, and its tokens share fewer frames."""


class MirrorMap:
    """Pairs the nodes off in `PAIRING_COUNT` ways, one of which each key selects.

    So a mirror that becomes the home is mirrored by the former home, and no cache moves.
    """

    def __init__(self, nodes: Sequence[str], costs_ms: NDArray[np.float64]) -> None:
        """`costs_ms` is a symmetric matrix. Pairs with lower costs are more probable."""
        self._pairings: list[dict[str, str]] = []
        for index in range(PAIRING_COUNT if len(nodes) > 1 else 0):
            scores = _draw_pair_scores(nodes, index) - costs_ms / RTT_SCALE_MS
            partners = (nodes[partner] for partner in _match_pairs(scores))
            self._pairings.append(dict(zip(nodes, partners, strict=True)))

    def get_mirror(self, key: str, home: str) -> str | None:
        if not self._pairings:
            return None
        return self._pairings[int(draw_uniform(key, "mirror") * len(self._pairings))].get(home)


def create_mirror_map(
    topology: Topology, sites_by_node: Mapping[str, Site], can_copy: Callable[[Site, Site], bool]
) -> MirrorMap:
    """Pair the nodes that have a disk and a sibling, so that each has one that it can copy to."""

    def get_cost_ms(site: Site, other: Site) -> float:
        if site is other:
            return SAME_SITE_COST_MS
        rtt_ms = topology.get_link(site.name, other.name).rtt_ms
        cost_ms = rtt_ms + SAME_ZONE_COST_MS * (site.zone == other.zone)
        return cost_ms if can_copy(site, other) else math.inf

    sites = [site for site in topology.sites if site.kv_disk_mib and site.node_count > 1]
    site_indices = {site.name: index for index, site in enumerate(sites)}
    nodes = sorted(node for node, site in sites_by_node.items() if site.name in site_indices)
    if not (nodes and topology.policies.mirrors):
        return MirrorMap([], np.empty((0, 0)))
    costs_ms = np.array([[get_cost_ms(site, other) for other in sites] for site in sites])
    indices = [site_indices[sites_by_node[node].name] for node in nodes]
    return MirrorMap(nodes, costs_ms[np.ix_(indices, indices)])


def prefers_mirror(
    turn_key: str, home: LoadReport, mirror: LoadReport, extra_rtt_ms: float
) -> bool:
    """Return whether a turn runs at its mirror, which is `extra_rtt_ms` farther from its entry."""
    if mirror.eligibility[:2] != home.eligibility[:2]:
        return mirror.eligibility > home.eligibility
    if home.is_overloaded and mirror.has_room:
        return True
    gain = home.saturation - mirror.saturation
    # A busy entry site also relays, so a preference for it would make it the first to refuse turns.
    if max(home.saturation, mirror.saturation) < MAX_HEALTHY_SATURATION:
        gain -= SATURATION_PER_RTT_MS * extra_rtt_ms
    share = (gain - MIN_SWITCH_GAIN) / (MAX_SWITCH_GAIN - MIN_SWITCH_GAIN)
    if mirror.is_overloaded or (mirror.saturation > OVERLOAD_SATURATION and share < 1):
        return False
    return draw_uniform(turn_key, "") < share


def mirrors_every_cache(mirror: LoadReport) -> bool:
    """Return whether `mirror` has time to spare, or copies cost nothing beside large experts."""
    return mirror.mean_saturation <= MIN_SATURATION + MIN_SWITCH_GAIN or mirror.stream_gap_s > 0


def is_short_cache_mirrored(home: LoadReport, mirror: LoadReport) -> bool:
    """Return whether a cache that is quick to rebuild is worth its copy after a turn.

    Between busy nodes it is only if `mirror` has room, and will get the next turn. Other
    differences in saturation are evened out by the long caches.
    """
    gain = home.saturation - mirror.mean_saturation
    return mirrors_every_cache(mirror) or (gain >= MAX_SWITCH_GAIN and mirror.has_room)


def can_replace_lost_home(mirror: LoadReport) -> bool:
    """A lost site has few partners, so its turns scatter over all nodes if those are busy."""
    return mirrors_every_cache(mirror) and all(mirror.eligibility[:2]) and not mirror.is_overloaded


def _draw_pair_scores(nodes: Sequence[str], seed: int) -> NDArray[np.float64]:
    """Return symmetric Gumbel noise. A pair's value does not depend on the other nodes."""
    hashes = np.array(
        [xxhash.xxh64_intdigest(node.encode(), seed) | 1 for node in nodes], np.uint64
    )
    uniform = ((np.outer(hashes, hashes) >> np.uint64(12)) + 0.5) / 2**52
    return -np.log(-np.log(uniform))


def _match_pairs(scores: NDArray[np.float64]) -> list[int]:
    """Match greedily, so that a new node changes few pairs. A node left over gets its best."""
    np.fill_diagonal(scores, -np.inf)
    partners = scores.argmax(axis=1)
    unmatched = np.arange(len(scores))
    while len(unmatched):
        remaining_scores = scores[np.ix_(unmatched, unmatched)]
        best, has_partner = remaining_scores.argmax(1), np.isfinite(remaining_scores.max(1))
        is_mutual = has_partner & (best[best] == np.arange(len(best)))
        partners[unmatched[is_mutual]] = unmatched[best[is_mutual]]
        unmatched = unmatched[has_partner & ~is_mutual]
    return list(map(int, partners))
