"""Validates received frames and acts on each once the emulated link has delivered it."""

import numpy as np

from stickymoe.experts.accounting import record_response
from stickymoe.experts.calls.dispatch import (
    combine_sums,
    free_request,
    is_request_stale,
    start_batch,
)
from stickymoe.experts.calls.hedging import reissue_request
from stickymoe.experts.calls.node_choice import record_answer, record_latency
from stickymoe.experts.exchange.channel import HEADER_BYTES, Channel, FrameHeader
from stickymoe.experts.exchange.state import LOCAL_PEER, NEVER_NS, PEER_SLOT_COUNT, Exchange
from stickymoe.experts.wire.frames import (
    KV_FRAGMENT,
    PROBE,
    PROBE_RESPONSE,
    REFUSAL,
    RELAY_REQUEST,
    REQUEST,
    RESPONSE,
    is_header_valid,
    queue_empty_frame,
    unpack_request,
    unpack_response,
)
from stickymoe.experts.wire.kv_streams import receive_fragment
from stickymoe.experts.wire.sockets import close_channel
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, pop_index
from stickymoe.native.pointer import cast_pointer


@kernel
def _serve_request(exchange: Exchange, channel: Channel, frame: FrameHeader) -> bool:
    if exchange.free_served_batches.count == 0:
        queue_empty_frame(exchange, channel, REFUSAL, frame.request_id)
        return True
    batch = exchange.batches[pop_index(exchange.free_served_batches)]
    if not unpack_request(exchange, frame, batch.calls):
        append_index(exchange.free_served_batches, batch.index)
        return False
    batch.layer = frame.layer
    batch.allowed_peers = -1 if frame.kind == RELAY_REQUEST else 1 << LOCAL_PEER
    batch.origin_channel = channel
    batch.origin_generation = channel.generation
    batch.origin_request_id = frame.request_id
    batch.request_link_ns = frame.link_ns
    batch.request_late_ns = batch.compute_ns = 0
    if frame.delivery_ns != 0 and channel.link.is_emulated:
        batch.request_late_ns = exchange.now_ns - frame.delivery_ns + channel.clock_offset_ns
    start_batch(exchange, batch)
    return True


@kernel
def _accept_response(exchange: Exchange, channel: Channel, frame: FrameHeader) -> bool:
    request = exchange.requests[frame.request_id % exchange.request_capacity]
    peer_index = channel.index % PEER_SLOT_COUNT
    if request.request_id != frame.request_id or request.peer_index != peer_index:
        return True
    peer = exchange.peers[peer_index]
    record_answer(exchange, peer, request.sent_ns)
    if frame.kind == REFUSAL:
        exchange.statistics.refused_requests += 1
        reissue_request(exchange, request)
        free_request(exchange, request)
        return True
    if frame.row_count != request.row_count or not unpack_response(exchange, frame):
        return False
    if not request.is_relayed:
        round_trip_ns = max(0, exchange.now_ns - request.sent_ns)
        record_latency(peer, channel.link, round_trip_ns, request.size_cost_ns)
    record_response(exchange, request, channel, frame, is_request_stale(request))
    combine_sums(exchange, request, exchange.frame_sums)
    return True


@kernel
def _handle_frame(exchange: Exchange, channel: Channel, frame: FrameHeader) -> bool:
    """Return False if the frame violates the protocol."""
    is_outbound = not channel.is_inbound
    if not is_outbound and frame.kind in (REQUEST, RELAY_REQUEST):
        return _serve_request(exchange, channel, frame)
    if is_outbound and frame.kind in (RESPONSE, REFUSAL):
        return _accept_response(exchange, channel, frame)
    if not is_outbound and frame.kind == PROBE:
        queue_empty_frame(exchange, channel, PROBE_RESPONSE, frame.request_id)
        return True
    if is_outbound and frame.kind == PROBE_RESPONSE and 0 <= frame.request_id <= exchange.now_ns:
        peer = exchange.peers[channel.index % PEER_SLOT_COUNT]
        record_answer(exchange, peer, frame.request_id)
        record_latency(peer, channel.link, exchange.now_ns - frame.request_id, int(np.int64(0)))
        return True
    return frame.kind == KV_FRAGMENT and receive_fragment(exchange, channel, frame)


@kernel
def _deliver_channel_frames(exchange: Exchange, channel: Channel) -> bool:
    queue = channel.input
    while queue.end - queue.start >= HEADER_BYTES:
        frame = cast_pointer(queue.data + queue.start, FrameHeader)[0]
        if not is_header_valid(exchange, frame):
            return False
        if queue.end - queue.start < frame.byte_count:
            break
        # `clock_offset_ns` is measured only if this node emulates the link too.
        is_emulated = frame.delivery_ns != 0 and channel.link.is_emulated
        due_ns = frame.delivery_ns - channel.clock_offset_ns
        if is_emulated and due_ns > exchange.now_ns:
            exchange.next_delivery_ns = min(exchange.next_delivery_ns, due_ns)
            break
        if is_emulated:
            exchange.statistics.emulated_frames += 1
            exchange.statistics.delivery_delay_ns += exchange.now_ns - due_ns
        queue.start += frame.byte_count
        if not channel.link.is_blocked and not _handle_frame(exchange, channel, frame):
            return False
    return True


@kernel
def deliver_frames(exchange: Exchange) -> None:
    """Handle every frame that is due, and set `next_delivery_ns`."""
    exchange.next_delivery_ns = NEVER_NS
    for position in range(exchange.open_channels.count - 1, -1, -1):
        channel = exchange.channels[exchange.open_channels.values[position]]
        if not _deliver_channel_frames(exchange, channel):
            close_channel(exchange, channel)
