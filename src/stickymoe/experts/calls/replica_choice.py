"""Chooses a holder for each expert that a batch calls.

The batch waits for its slowest call, so first find the least latency within which every expert
can be reached. Within that bound, use as few peers as possible, because each costs two frames.
"""

import numpy as np

from stickymoe.experts.calls.node_choice import choose_nodes
from stickymoe.experts.exchange.state import LOCAL_PEER, NEVER_NS, NO_PEER, Exchange, ExpertBatch
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer

_NOT_CALLED = -1
_LATENCY_TOLERANCE_NS = 300_000


@kernel
def _price_peers(exchange: Exchange, allowed_peers: int, may_relay: bool) -> int:
    """Set each peer's `cost_ns` and `next_hop_index`. Return the mask of reachable peers."""
    reachable_peers = allowed_peers & (1 << LOCAL_PEER)
    for index in range(1, exchange.peer_count):
        if not allowed_peers >> index & 1:
            continue
        peer = exchange.peers[index]
        relay_index = peer.relay_index
        is_relayed = (
            may_relay
            and relay_index != LOCAL_PEER
            and allowed_peers >> relay_index & 1 == 1
            and exchange.channels[relay_index].is_open
        )
        peer.next_hop_index = relay_index if is_relayed else index
        next_hop = exchange.peers[peer.next_hop_index]
        peer.cost_ns = next_hop.latency_ns + next_hop.overdue_ns
        peer.cost_ns += peer.relay_latency_ns if is_relayed else 0
        if exchange.channels[peer.next_hop_index].is_open:
            reachable_peers |= 1 << index
    return reachable_peers


@kernel
def _find_cheapest_peer(exchange: Exchange, candidates: int) -> int:
    best_index, best_cost_ns = NO_PEER, NEVER_NS
    for index in range(exchange.peer_count):
        if candidates >> index & 1 and exchange.peers[index].cost_ns < best_cost_ns:
            best_index, best_cost_ns = index, exchange.peers[index].cost_ns
            if index == LOCAL_PEER:
                break
    return best_index


@kernel
def choose_replicas(
    exchange: Exchange,
    batch: ExpertBatch,
    call_indices: Pointer[np.int32],
    call_count: int,
    excluded_peers: int,
) -> int:
    """Set `exchange.expert_choices[expert]` to a peer, or `NO_PEER`, for the given calls.

    Return the expected latency of the slowest call, or `NEVER_NS` if one has no holder.
    """
    choices = exchange.expert_choices
    holders = exchange.holders + batch.layer * exchange.num_experts
    reachable = _price_peers(exchange, batch.allowed_peers & ~excluded_peers, not batch.is_served)
    candidates = choose_nodes(exchange, reachable)
    for expert in range(exchange.num_experts):
        choices[expert] = _NOT_CALLED

    bound_ns, is_covered = 0, True
    for position in range(call_count):
        expert = batch.calls.topk_ids[call_indices[position]]
        if choices[expert] == _NOT_CALLED:
            # The nodes of a site differ while they load an expert.
            options = holders[expert] & candidates or holders[expert] & reachable
            choices[expert] = _find_cheapest_peer(exchange, options)
            is_covered &= choices[expert] != NO_PEER
            if choices[expert] != NO_PEER:
                bound_ns = max(bound_ns, exchange.peers[choices[expert]].cost_ns)
    for index in range(1, exchange.peer_count):
        if exchange.peers[index].cost_ns > bound_ns + _LATENCY_TOLERANCE_NS:
            candidates &= ~(1 << index)

    used_peers = 0
    for expert in range(exchange.num_experts):
        options = holders[expert] & candidates
        if choices[expert] != _NOT_CALLED and options & (options - 1) == 0:
            used_peers |= options
    for expert in range(exchange.num_experts):
        if LOCAL_PEER < choices[expert] < NO_PEER and not used_peers >> choices[expert] & 1:
            if holders[expert] & used_peers:
                choices[expert] = _find_cheapest_peer(exchange, holders[expert] & used_peers)
            used_peers |= 1 << choices[expert]
    return bound_ns if is_covered else NEVER_NS
