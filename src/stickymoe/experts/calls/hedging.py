"""Timers: hedging, rerouting and failure of late requests, and probes of unused peers."""

from stickymoe.experts.calls.dispatch import (
    RETRY_DELAY_NS,
    dispatch_calls,
    finish_batch,
    free_request,
    is_request_stale,
)
from stickymoe.experts.calls.node_choice import record_sent_frame
from stickymoe.experts.calls.replica_choice import choose_replicas
from stickymoe.experts.exchange.state import NEVER_NS, NO_PEER, Exchange, Request
from stickymoe.experts.wire.frames import PROBE, queue_empty_frame
from stickymoe.native.compiler import kernel

BATCH_TIMEOUT_NS = 8_000_000_000
"""A batch whose calls have no answer for this long fails, and its turns end as `unavailable`."""
_MAX_OVERDUE_NS = 200_000_000
"""Limits the backoff, so that a batch has many attempts within its timeout."""
_TIMER_RESOLUTION_NS = 1_000_000
_PROBE_INTERVAL_NS = 200_000_000
_CANDIDATE_PROBE_INTERVAL_NS = 50_000_000
"""For a peer whose site is being called at another node."""


@kernel
def reissue_request(exchange: Exchange, request: Request) -> None:
    """Dispatch the calls of `request` again, to other peers, unless that has been done."""
    was_reissued = request.is_reissued
    request.is_reissued = True
    if was_reissued or is_request_stale(request):
        return
    batch = request.batch
    # A first attempt never fails its batch: this node may have been paused since it was sent.
    if exchange.now_ns - batch.start_ns > BATCH_TIMEOUT_NS and request.sent_ns > batch.start_ns:
        batch.has_failed = True
        finish_batch(exchange, batch)
        return
    excluded_peers = 0
    if request.peer_index != NO_PEER:
        excluded_peers = request.excluded_peers | 1 << request.peer_index
    dispatch_calls(exchange, batch, request.call_indices, request.call_count, excluded_peers)


@kernel
def _postpone_hedge(exchange: Exchange, request: Request) -> bool:
    """Move `hedge_ns` to when `request` is as old as the latency of its calls' other holders.

    The first response to a hedge makes `request` stale, and the batch then waits for the slowest.
    Return whether that time is in the future.
    """
    excluded_peers = request.excluded_peers | 1 << request.peer_index
    latency_ns = NEVER_NS
    if not is_request_stale(request):
        latency_ns = choose_replicas(
            exchange, request.batch, request.call_indices, request.call_count, excluded_peers
        )
    request.hedge_ns = min(request.sent_ns + latency_ns, request.timeout_ns)
    return request.hedge_ns > exchange.now_ns


@kernel
def _must_wait_for_peer(exchange: Exchange, request: Request) -> bool:
    """Whether a reissue could only queue a copy behind `request`, which is still in transit.

    A connection delivers in order, so the answer to a later frame shows that `request` is not.
    If another node of the site is overdue too, their link is the probable cause.
    """
    batch, peer_index = request.batch, request.peer_index
    if (
        not request.is_sent
        or is_request_stale(request)
        or exchange.peers[peer_index].answered_sent_ns > request.sent_ns
        or exchange.now_ns - batch.start_ns > BATCH_TIMEOUT_NS
    ):
        return False
    excluded_peers = 1 << peer_index
    for index in range(1, exchange.peer_count):
        if exchange.peers[index].overdue_ns:
            excluded_peers |= exchange.peers[peer_index].site_peers & 1 << index
    calls, call_count = request.call_indices, request.call_count
    return choose_replicas(exchange, batch, calls, call_count, excluded_peers) == NEVER_NS


@kernel
def _check_request(exchange: Exchange, request: Request) -> int:
    """Reissue `request` if it is late or its connection is gone. Return when to check again."""
    now_ns = exchange.now_ns
    if request.is_reissued:
        return now_ns + RETRY_DELAY_NS
    is_lost = request.channel.generation != request.channel_generation
    if now_ns < request.hedge_ns and not is_lost:
        return request.hedge_ns
    if request.peer_index != NO_PEER:
        peer = exchange.peers[request.peer_index]
        if peer.last_response_ns < request.sent_ns + peer.latency_ns:
            peer.overdue_ns = min(max(peer.overdue_ns, now_ns - request.sent_ns), _MAX_OVERDUE_NS)
        if now_ns >= request.timeout_ns or is_lost:
            if not is_lost and _must_wait_for_peer(exchange, request):
                request.hedge_ns = now_ns + RETRY_DELAY_NS
                return request.hedge_ns
            exchange.statistics.timed_out_requests += 1
        elif exchange.hedge_credit < 1:
            return request.timeout_ns
        elif _postpone_hedge(exchange, request):
            return request.hedge_ns
        else:
            exchange.hedge_credit -= 1
            exchange.statistics.hedged_requests += 1
    reissue_request(exchange, request)
    return now_ns + RETRY_DELAY_NS


@kernel
def _probe_unused_peers(exchange: Exchange) -> None:
    now_ns, called_peers = exchange.now_ns, 0
    for index in range(1, exchange.peer_count):
        is_called = now_ns - exchange.peers[index].last_request_ns < _CANDIDATE_PROBE_INTERVAL_NS
        called_peers |= is_called << index
    for index in range(1, exchange.peer_count):
        peer, channel = exchange.peers[index], exchange.channels[index]
        is_candidate = peer.site_peers & called_peers
        interval_ns = _CANDIDATE_PROBE_INTERVAL_NS if is_candidate else _PROBE_INTERVAL_NS
        if (
            channel.is_open
            and now_ns - max(peer.last_response_ns, peer.last_probe_ns) > interval_ns
        ):
            peer.last_probe_ns = now_ns
            record_sent_frame(peer, now_ns)
            queue_empty_frame(exchange, channel, PROBE, now_ns)


@kernel
def run_timers(exchange: Exchange) -> None:
    """Check every remote request, and set `next_timer_ns`. An idle node has no timer."""
    exchange.next_timer_ns = NEVER_NS
    # In reverse, because a step removes its own entry and appends new ones.
    for position in range(exchange.remote_requests.count - 1, -1, -1):
        request = exchange.requests[exchange.remote_requests.values[position]]
        was_never_sent = request.peer_index == NO_PEER and request.is_reissued
        if was_never_sent or (exchange.now_ns >= request.timeout_ns and is_request_stale(request)):
            free_request(exchange, request)
        else:
            due_ns = max(_check_request(exchange, request), exchange.now_ns + _TIMER_RESOLUTION_NS)
            exchange.next_timer_ns = min(exchange.next_timer_ns, due_ns)
    _probe_unused_peers(exchange)
