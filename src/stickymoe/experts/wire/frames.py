"""The payloads of expert frames.

A request holds `row_count` quantized input rows, then their float32 gate weights, then their int16
expert ids, with -1 for calls sent elsewhere. A response holds one int32 partial sum per row,
bit-packed to the width of the largest, because responses are most of the traffic.
"""

import numpy as np

from stickymoe.experts.exchange.channel import (
    HEADER_BYTES,
    MAX_HEADER_DURATION_NS,
    Channel,
    FrameHeader,
    append_frame,
    can_append_frame,
    get_next_output_frame,
)
from stickymoe.experts.exchange.state import Calls, Exchange, ExpertBatch, Request
from stickymoe.kernels.bit_packing import (
    WORD_BITS,
    count_packed_bytes,
    find_bit_count,
    pack_bits,
    unpack_bits,
)
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer, get_address

PROTOCOL_VERSIONS = range(3, 4)
"""A connection uses the highest version that both nodes have. For a rolling upgrade, a release that
changes a frame keeps the previous release's version in this range.
"""

REQUEST = np.uint8(1)
RELAY_REQUEST = np.uint8(2)
"""A request whose receiver forwards the calls that it cannot compute."""
REFUSAL = np.uint8(4)
PROBE = np.uint8(5)
"""Measures a peer that gets no requests. `request_id` is the time at which it was sent."""
PROBE_RESPONSE = np.uint8(6)
KV_FRAGMENT = np.uint8(7)
"""The next bytes of a `KvStream`, in rows of `KV_ROW_BYTES`."""
KV_ROW_BYTES = 1024
_RESPONSE_KIND_OFFSET = 32
"""The kind of a response is this plus the bit count of its sums."""


@kernel
def is_response(kind: np.uint8) -> bool:
    return bool(_RESPONSE_KIND_OFFSET < kind <= _RESPONSE_KIND_OFFSET + WORD_BITS)


@kernel
def get_frame_bytes(exchange: Exchange, kind: np.uint8, row_count: int) -> int:
    row_bytes = 0
    if kind in (REQUEST, RELAY_REQUEST):
        row_bytes = exchange.input_row_bytes + 6 * exchange.top_k
    elif is_response(kind):
        bit_count = int(kind) - _RESPONSE_KIND_OFFSET
        return HEADER_BYTES + count_packed_bytes(row_count * exchange.hidden_size, bit_count)
    elif kind == KV_FRAGMENT:
        row_bytes = KV_ROW_BYTES
    return (HEADER_BYTES + row_count * row_bytes + 7) & -8


@kernel
def queue_frame(
    exchange: Exchange,
    channel: Channel,
    kind: np.uint8,
    request_id: int,
    layer: int,
    row_count: int,
    flush_ns: int,
) -> int:
    """Queue a frame, to be sent by `flush_ns`. Return its payload's address, or 0 without room."""
    byte_count = get_frame_bytes(exchange, kind, row_count)
    if not can_append_frame(channel, byte_count):
        return 0
    frame = get_next_output_frame(channel)
    frame.kind = kind
    frame.request_id = request_id
    frame.layer = np.uint8(layer)
    frame.row_count = np.uint16(row_count)
    frame.byte_count = np.int32(byte_count)
    append_frame(channel, frame, exchange.now_ns)
    channel.flush_ns = min(channel.flush_ns, flush_ns)
    exchange.next_flush_ns = min(exchange.next_flush_ns, flush_ns)
    exchange.statistics.sent_frames += 1
    exchange.statistics.sent_bytes += byte_count
    return int(get_address(frame)) + HEADER_BYTES


@kernel
def queue_empty_frame(
    exchange: Exchange, channel: Channel, kind: np.uint8, request_id: int
) -> None:
    zero = int(np.int64(0))  # A literal would compile a second copy of `queue_frame`.
    queue_frame(exchange, channel, kind, request_id, zero, zero, exchange.now_ns)


@kernel
def map_calls(exchange: Exchange, calls: Calls, payload: Pointer[np.uint8], row_count: int) -> None:
    """Point `calls` at the sections of a request payload."""
    calls.row_count = row_count
    calls.inputs = payload
    calls.topk_weights = cast_pointer(payload + row_count * exchange.input_row_bytes, np.float32)
    calls.topk_ids = cast_pointer(calls.topk_weights + row_count * exchange.top_k, np.int16)


@kernel
def pack_request(exchange: Exchange, request: Request, target: Calls) -> None:
    """Copy the rows that `request` calls to `target`, masking their other calls."""
    source = request.batch.calls
    top_k, row_bytes = exchange.top_k, exchange.input_row_bytes
    target.row_count = request.row_count
    for index in range(request.row_count * top_k):
        target.topk_ids[index] = -1
        target.topk_weights[index] = 0
    target_row = previous_row = -1
    for position in range(request.call_count):
        call = request.call_indices[position]
        row, rank = divmod(call, top_k)
        if row != previous_row:
            previous_row = row
            target_row += 1
            copy_elements(
                target.inputs + target_row * row_bytes, source.inputs + row * row_bytes, row_bytes
            )
        target.topk_ids[target_row * top_k + rank] = source.topk_ids[call]
        target.topk_weights[target_row * top_k + rank] = source.topk_weights[call]


@kernel
def unpack_request(exchange: Exchange, frame: FrameHeader, target: Calls) -> bool:
    """Copy the payload of `frame` to `target`. Return whether every expert id is in range."""
    source = exchange.frame_calls
    target.row_count = int(frame.row_count)
    map_calls(exchange, source, cast_pointer(frame, np.uint8) + HEADER_BYTES, target.row_count)
    copy_elements(target.inputs, source.inputs, source.row_count * exchange.input_row_bytes)
    is_valid = True
    for call in range(source.row_count * exchange.top_k):
        target.topk_weights[call] = source.topk_weights[call]
        target.topk_ids[call] = source.topk_ids[call]
        is_valid &= source.topk_ids[call] < exchange.num_experts
    return is_valid


@kernel
def queue_response(exchange: Exchange, channel: Channel, batch: ExpertBatch, flush_ns: int) -> int:
    """Queue the sums of a served batch if `channel` has room. Return the frame's byte count."""
    request_id, row_count = batch.origin_request_id, batch.calls.row_count
    value_count = row_count * exchange.hidden_size
    bit_count = find_bit_count(batch.sums, value_count)
    kind = np.uint8(_RESPONSE_KIND_OFFSET + bit_count)
    payload = queue_frame(exchange, channel, kind, request_id, batch.layer, row_count, flush_ns)
    if payload:
        pack_bits(batch.sums, value_count, bit_count, cast_pointer(payload, np.uint32))
        exchange.has_responses = True
        frame = cast_pointer(payload - HEADER_BYTES, FrameHeader)[0]
        queue_ns = exchange.now_ns - batch.start_ns - batch.compute_ns
        frame.request_link_ns = np.int32(batch.request_link_ns)
        frame.request_late_ns = np.int32(min(batch.request_late_ns, MAX_HEADER_DURATION_NS))
        frame.peer_queue_ns = np.int32(min(queue_ns, MAX_HEADER_DURATION_NS))
        frame.peer_compute_ns = np.int32(min(batch.compute_ns, MAX_HEADER_DURATION_NS))
    return get_frame_bytes(exchange, kind, row_count)


@kernel
def unpack_response(exchange: Exchange, frame: FrameHeader) -> Pointer[np.int32]:
    """Return the sums of `frame`, which stay valid until the next call."""
    words = cast_pointer(get_address(frame) + HEADER_BYTES, np.uint32)
    bit_count = int(frame.kind) - _RESPONSE_KIND_OFFSET
    unpack_bits(words, int(frame.row_count) * exchange.hidden_size, bit_count, exchange.frame_sums)
    return exchange.frame_sums
