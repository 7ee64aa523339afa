"""Bounds the requests in flight: by the size of their pool, and by each link's bandwidth.

Heartbeats and log writes queue behind expert frames, so one long prompt must not fill a link.
"""

from stickymoe.experts.exchange.state import PEER_SLOT_COUNT, Exchange, Request
from stickymoe.native.compiler import kernel
from stickymoe.transport.emulation.link_emulator import LinkState

MAX_LINK_BACKLOG_NS = 150_000_000
SUM_BYTES = 4
"""The most that one partial sum adds to a response, which is larger than its request."""


@kernel
def _add_pending_time(exchange: Exchange, link: LinkState, duration_ns: int) -> None:
    limit_ns = link.rtt_ns + MAX_LINK_BACKLOG_NS
    exchange.congested_link_count -= link.pending_prefill_ns > limit_ns
    link.pending_prefill_ns += duration_ns
    exchange.congested_link_count += link.pending_prefill_ns > limit_ns


@kernel
def reserve_link(exchange: Exchange, request: Request) -> int:
    """Record a sent request. Return the time to transfer it and the prefill requests before it."""
    link = request.link = request.channel.link
    byte_count = request.row_count * exchange.hidden_size * SUM_BYTES
    transfer_ns = int(byte_count * link.ns_per_byte * link.sender_count)
    total_ns = link.pending_prefill_ns + transfer_ns
    if not (request.batch.is_decode or request.batch.is_served):
        request.reserved_ns = transfer_ns
        _add_pending_time(exchange, link, transfer_ns)
    return total_ns


@kernel
def release_link(exchange: Exchange, request: Request) -> None:
    if request.reserved_ns:
        _add_pending_time(exchange, request.link, -request.reserved_ns)
        request.reserved_ns = 0


@kernel
def can_dispatch(exchange: Exchange, is_decode: bool) -> bool:
    """Whether a home batch may start. It leaves some requests for peers and for reissues."""
    reserved_count = PEER_SLOT_COUNT + exchange.local_job_count + exchange.request_capacity // 8
    has_requests = exchange.free_requests.count >= reserved_count
    return has_requests and (is_decode or exchange.congested_link_count == 0)
