"""Splits a prompt into segments that several nodes compute at once (journal/parallel-prefill.md).

Each node takes its segment through all layers, and needs only the KV before the segment. So the
nodes form a pipeline, and a hop between them delays the first token once, not at every layer.
"""

import functools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.step_loop.batching import MAX_CHUNKS_PER_SEQUENCE
from stickymoe.kernels.structs import MAX_BATCH_ROWS

MAX_CHUNK_S = 0.025
"""The compute time of a chunk. A node computes one chunk while its others wait for experts."""
_TARGET_LATENCY_S = 0.2
_MAX_LATENCY_S = 0.27
"""Beyond this a prompt misses the SLO anyway, so a peer must save more time than its KV takes."""
_MAX_SIBLING_LATENCY_S = 0.4
"""Within a site a split loads no link, so it is worth a smaller chance of meeting the SLO."""
_REMOTE_HOP_DELAY_S, _SIBLING_HOP_DELAY_S = 0.007, 0.003
_MAX_PASS_TOKENS = MAX_CHUNKS_PER_SEQUENCE * MAX_BATCH_ROWS
"""A node has at most so many tokens of a prompt in flight. A longer segment would complete no
layer's KV until it was half done, and stall the nodes after it."""


class PrefillNode(NamedTuple):
    """A node's prefill performance, and its link from the home."""

    name: str
    speed: float
    """Core-seconds of `TurnCosts` per second."""
    expert_wait_s: float
    """The time that a chunk waits for experts, over all layers."""
    rtt_s: float = 0.0
    transfer_s_per_token: float = 0.0
    is_remote: bool = False
    """Whether it is at another site, so that its KV shares a link with expert calls."""
    needs_peers: bool = False
    """Whether it is so far from its experts that only a single row passes them within the SLO."""
    tokens_per_pass: float = 1.0


class Segment(NamedTuple):
    node: str
    start_position: int
    end_position: int


def split_prefill(
    costs: TurnCosts,
    start_position: int,
    end_position: int,
    home: PrefillNode,
    peers: Sequence[PrefillNode],
) -> tuple[Segment, ...]:
    """Return the peers' consecutive segments. The home computes the rest, at least one token.

    Each peer gets a copy of the KV. So the fewest that reach the target latency are used, and those
    of other sites only if the home's own do not suffice.
    """
    positions = range(start_position, end_position)
    estimate_latency_s = functools.partial(_estimate_latency_s, costs, positions)

    def rank_nodes(nodes: list[PrefillNode]) -> tuple[float, ...]:
        if (latency_s := estimate_latency_s(nodes)) > _get_max_latency_s(nodes):
            return 1, latency_s + end_position * sum(node.transfer_s_per_token for node in nodes)
        remote_count = sum(node.is_remote for node in nodes)
        return 0, max(latency_s, _TARGET_LATENCY_S), remote_count, len(nodes)

    # Where the wait for experts dominates, sending KV would add to the traffic that causes it.
    wait_bound_s = 0.0 if home.needs_peers else home.expert_wait_s + MAX_CHUNK_S
    if estimate_latency_s([home]) <= max(wait_bound_s, _TARGET_LATENCY_S):
        return ()
    siblings = [peer for peer in peers if not peer.is_remote]
    # A home that is far from its experts does best to compute only the last token.
    searches = [([], peers)] if home.needs_peers else [([home], siblings), ([home], peers)]
    options = [
        nodes
        for last_nodes, candidates in searches
        for nodes in _add_peers(last_nodes, candidates, estimate_latency_s)
    ]
    nodes = min([[home], *options], key=rank_nodes)
    segments = _divide_positions(costs, range(start_position, end_position - 1), nodes)
    return tuple(
        item
        for item in segments
        if item.node != home.name and item.end_position > item.start_position
    )


def _divide_positions(
    costs: TurnCosts, positions: range, nodes: list[PrefillNode]
) -> list[Segment]:
    """Give each node a segment of equal duration, but all except the last at most one pass."""
    segments, start = [], positions.start
    for index, node in enumerate(nodes[:-1]):
        share = node.speed / sum(later.speed for later in nodes[index:])
        work_s = share * costs.estimate_prefill_s(start, positions.stop)
        end = min(costs.find_end_position(start, work_s), start + _MAX_PASS_TOKENS)
        segments.append(Segment(node.name, start, end))
        start = end
    return [*segments, Segment(nodes[-1].name, start, positions.stop)]


def _get_max_latency_s(nodes: list[PrefillNode]) -> float:
    return _MAX_LATENCY_S if any(node.is_remote for node in nodes) else _MAX_SIBLING_LATENCY_S


def _add_peers(
    nodes: list[PrefillNode],
    peers: Sequence[PrefillNode],
    estimate_latency_s: Callable[[list[PrefillNode]], float],
) -> Iterator[list[PrefillNode]]:
    """Prepend the peer that gains the most to `nodes`, repeatedly, and yield each result."""
    while options := [[peer, *nodes] for peer in peers if peer not in nodes]:
        nodes = min(options, key=estimate_latency_s)
        yield nodes


def _estimate_latency_s(costs: TurnCosts, positions: range, nodes: list[PrefillNode]) -> float:
    segments = _divide_positions(costs, positions, nodes)
    compute_s = max(
        costs.estimate_prefill_s(item.start_position, item.end_position) / node.speed
        for item, node in zip(segments, nodes, strict=True)
    )
    pass_count = math.ceil((positions.stop - segments[-1].start_position) / _MAX_PASS_TOKENS)
    chunk_s = pass_count * max(node.expert_wait_s for node in nodes) + min(compute_s, MAX_CHUNK_S)
    transfer_s = positions.stop * max(node.transfer_s_per_token for node in nodes)
    hops_s = [
        node.rtt_s + (_REMOTE_HOP_DELAY_S if node.is_remote else _SIBLING_HOP_DELAY_S)
        for node in nodes
        if node.rtt_s
    ]
    return max(compute_s, chunk_s, transfer_s) + max(hops_s, default=0) + sum(hops_s)
