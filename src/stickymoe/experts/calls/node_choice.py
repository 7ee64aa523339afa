"""Estimates each peer's latency, and chooses among the nodes of one site (journal/node-choice.md).

The nodes of a site hold the same experts, and any of them may be starved of CPU time at any moment.
No estimate uses the link emulator's timestamps or a peer's clock.
"""

from stickymoe.experts.exchange.state import NEVER_NS, NO_PEER, Exchange, Peer, Request
from stickymoe.native.compiler import kernel
from stickymoe.transport.emulation.link_emulator import LinkState

FRAME_COST_NS = 100_000
"""The CPU time that a frame costs its sender and its receiver."""
_SMOOTHING = 16
_MIN_OUTLIER_NS = 1_000_000
_TYPICAL_SUM_BYTES = 2


@kernel
def _estimate_transfer_ns(exchange: Exchange, link: LinkState, row_count: int) -> float:
    row_bytes = exchange.input_row_bytes + exchange.hidden_size * _TYPICAL_SUM_BYTES
    return row_count * row_bytes * link.ns_per_byte


@kernel
def record_sent_frame(peer: Peer, sent_ns: int) -> None:
    peer.last_sent_ns = max(peer.last_sent_ns, sent_ns)
    if peer.response_due_ns == 0:
        peer.response_due_ns = sent_ns + peer.latency_ns


@kernel
def record_sent_request(exchange: Exchange, request: Request) -> None:
    peer = exchange.peers[request.peer_index]
    transfer_ns = _estimate_transfer_ns(exchange, request.channel.link, request.row_count)
    request.size_cost_ns = int(transfer_ns) + request.call_count * exchange.call_cost_ns
    peer.pending_cost_ns += request.size_cost_ns
    peer.last_request_ns = exchange.now_ns
    record_sent_frame(peer, request.sent_ns)


@kernel
def record_answer(exchange: Exchange, peer: Peer, sent_ns: int) -> None:
    """Record that `peer` has answered the frame that was sent at `sent_ns`."""
    peer.overdue_ns = 0
    peer.answered_sent_ns = max(peer.answered_sent_ns, sent_ns)
    peer.last_response_ns = exchange.now_ns
    peer.response_due_ns = 0
    if peer.answered_sent_ns < peer.last_sent_ns:
        peer.response_due_ns = max(peer.last_sent_ns + peer.latency_ns, exchange.now_ns)


@kernel
def record_latency(peer: Peer, link: LinkState, round_trip_ns: int, size_cost_ns: int) -> None:
    """Subtracting `size_cost_ns` makes a busy peer's requests comparable with another's probes."""
    sample_ns = max(round_trip_ns - size_cost_ns, min(round_trip_ns, link.rtt_ns))
    # One retransmission or pause must not price a peer out for long, so outliers are clipped.
    error_ns = min(sample_ns - peer.latency_ns, peer.latency_ns + _MIN_OUTLIER_NS)
    peer.latency_ns += error_ns // _SMOOTHING
    peer.deviation_ns += (abs(error_ns) - peer.deviation_ns) // _SMOOTHING
    if peer.min_latency_ns == 0 or round_trip_ns < peer.min_latency_ns:
        peer.min_latency_ns = round_trip_ns


@kernel
def _estimate_wait_ns(exchange: Exchange, peer: Peer) -> int:
    """A layer waits for its slowest response, so the deviation counts like the mean."""
    silence_ns = max(exchange.now_ns - peer.response_due_ns, 0) if peer.response_due_ns else 0
    return peer.latency_ns + peer.deviation_ns + peer.pending_cost_ns + silence_ns


@kernel
def _find_best_node(exchange: Exchange, nodes: int) -> int:
    best_index, best_wait_ns = NO_PEER, NEVER_NS
    for index in range(1, exchange.peer_count):
        if nodes >> index & 1:
            next_hop = exchange.peers[exchange.peers[index].next_hop_index]
            wait_ns = _estimate_wait_ns(exchange, next_hop)
            if wait_ns < best_wait_ns:
                best_index, best_wait_ns = index, wait_ns
    return best_index


@kernel
def choose_nodes(exchange: Exchange, reachable_peers: int) -> int:
    """Return `reachable_peers`, whose `next_hop_index` is set, with one node of each site."""
    chosen_peers = reachable_peers
    for index in range(1, exchange.peer_count):
        others = exchange.peers[index].site_peers & chosen_peers
        if chosen_peers >> index & 1 and others:
            nodes = others | 1 << index
            chosen_peers = chosen_peers & ~nodes | 1 << _find_best_node(exchange, nodes)
    return chosen_peers


@kernel
def choose_copy_node(exchange: Exchange, request: Request) -> int:
    """Return another node of the site for a copy of `request`, or `NO_PEER`.

    A copy saves about the deviation of the first node's latency, and less the slower the other
    node is. It must save more than the time for which it occupies the link.
    """
    peer = exchange.peers[request.peer_index]
    index = _find_best_node(exchange, peer.site_peers)
    if request.is_relayed or not (peer.has_spare_bandwidth and exchange.channels[index].is_open):
        return NO_PEER
    other, link = exchange.peers[index], exchange.channels[index].link
    excess_ns = max(_estimate_wait_ns(exchange, other) - _estimate_wait_ns(exchange, peer), 0)
    transfer_ns = _estimate_transfer_ns(exchange, link, request.row_count) * link.sender_count
    return index if peer.deviation_ns - excess_ns // 4 > FRAME_COST_NS + transfer_ns else NO_PEER
