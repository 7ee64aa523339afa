"""The payloads of expert frames.

A request holds `row_count` quantized input rows, then `call_count` float32 gate weights, then as
many uint16 call codes: twice the expert id, plus 1 for a row's first call. A response holds one
byte per row, and then each row's int32 partial sums, bit-packed to that width.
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
    count_packed_bytes,
    find_bit_counts,
    pack_bits,
    unpack_bits,
)
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import cast_pointer, get_address

PROTOCOL_VERSIONS = range(4, 5)
"""A connection uses the highest version that both nodes have. For a rolling upgrade, a release that
changes a frame keeps the previous release's version in this range.
"""

REQUEST = np.uint8(1)
RELAY_REQUEST = np.uint8(2)
"""A request whose receiver forwards the calls that it cannot compute."""
RESPONSE = np.uint8(3)
REFUSAL = np.uint8(4)
PROBE = np.uint8(5)
"""Measures a peer that gets no requests. `request_id` is the time at which it was sent."""
PROBE_RESPONSE = np.uint8(6)
KV_FRAGMENT = np.uint8(7)
"""The next bytes of a `KvStream`, in rows of `KV_ROW_BYTES`."""
KV_ROW_BYTES = 1024
_CALL_BYTES = 6


@kernel
def _align_bytes(byte_count: int) -> int:
    return (byte_count + 7) & -8


@kernel
def _count_request_bytes(exchange: Exchange, row_count: int, call_count: int) -> int:
    return row_count * exchange.input_row_bytes + call_count * _CALL_BYTES


@kernel
def is_header_valid(exchange: Exchange, frame: FrameHeader) -> bool:
    """A response's exact size depends on its payload, so `unpack_response` checks it."""
    row_count, payload_bytes = int(np.int64(frame.row_count)), frame.byte_count - HEADER_BYTES
    if row_count > exchange.max_row_count or frame.layer >= exchange.num_layers:
        return False
    if frame.kind == RESPONSE:
        packed_bytes = payload_bytes - _align_bytes(row_count)
        max_bytes = 4 * row_count * exchange.hidden_size
        return bool(0 <= packed_bytes <= max_bytes and packed_bytes % 8 == 0)
    expected_bytes = row_count * KV_ROW_BYTES * (frame.kind == KV_FRAGMENT)
    if frame.kind in (REQUEST, RELAY_REQUEST):
        expected_bytes = _count_request_bytes(exchange, row_count, int(np.int64(frame.call_count)))
    return bool(payload_bytes == _align_bytes(expected_bytes))


@kernel
def queue_frame(
    exchange: Exchange,
    channel: Channel,
    kind: np.uint8,
    request_id: int,
    layer: int,
    row_count: int,
    payload_bytes: int,
    flush_ns: int,
) -> int:
    """Queue a frame, to be sent by `flush_ns`. Return its payload's address, or 0 without room."""
    byte_count = HEADER_BYTES + _align_bytes(payload_bytes)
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
    queue_frame(exchange, channel, kind, request_id, zero, zero, zero, exchange.now_ns)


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
def queue_request(exchange: Exchange, request: Request, flush_ns: int) -> bool:
    """Return whether the request's channel had room."""
    source, row_bytes, call_count = (
        request.batch.calls,
        exchange.input_row_bytes,
        request.call_count,
    )
    payload = queue_frame(
        exchange,
        request.channel,
        RELAY_REQUEST if request.is_relayed else REQUEST,
        request.request_id,
        request.batch.layer,
        request.row_count,
        _count_request_bytes(exchange, request.row_count, call_count),
        flush_ns,
    )
    if not payload:
        return False
    cast_pointer(payload - HEADER_BYTES, FrameHeader)[0].call_count = np.uint16(call_count)
    inputs = cast_pointer(payload, np.uint8)
    weights = cast_pointer(inputs + request.row_count * row_bytes, np.float32)
    codes, previous_row = cast_pointer(weights + call_count, np.uint16), -1
    for position in range(call_count):
        call = request.call_indices[position]
        row = call // exchange.top_k
        weights[position] = source.topk_weights[call]
        codes[position] = 2 * source.topk_ids[call] + (row != previous_row)
        if row != previous_row:
            copy_elements(inputs, source.inputs + row * row_bytes, row_bytes)
            inputs, previous_row = inputs + row_bytes, row
    return True


@kernel
def unpack_request(exchange: Exchange, frame: FrameHeader, target: Calls) -> bool:
    """Copy the payload of `frame` to `target`. Return whether its calls fit the model and rows."""
    top_k, call_count = exchange.top_k, int(np.int64(frame.call_count))
    row_count = target.row_count = int(np.int64(frame.row_count))
    inputs = cast_pointer(frame, np.uint8) + HEADER_BYTES
    copy_elements(target.inputs, inputs, row_count * exchange.input_row_bytes)
    weights = cast_pointer(inputs + row_count * exchange.input_row_bytes, np.float32)
    codes = cast_pointer(weights + call_count, np.uint16)
    for call in range(row_count * top_k):
        target.topk_ids[call] = -1
    row, rank = -1, 0
    for position in range(call_count):
        expert, is_first = divmod(int(np.int64(codes[position])), 2)
        row, rank = row + is_first, 0 if is_first else rank + 1
        if not 0 <= row < row_count or rank >= top_k or expert >= exchange.num_experts:
            return False
        target.topk_ids[row * top_k + rank] = expert
        target.topk_weights[row * top_k + rank] = weights[position]
    return True


@kernel
def queue_response(exchange: Exchange, channel: Channel, batch: ExpertBatch, flush_ns: int) -> int:
    """Queue the sums of a served batch if `channel` has room. Return the frame's byte count."""
    row_count, size, bit_counts = batch.calls.row_count, exchange.hidden_size, exchange.bit_counts
    find_bit_counts(batch.sums, row_count, size, bit_counts)
    byte_count = _align_bytes(row_count) + count_packed_bytes(bit_counts, row_count, size)
    request_id, layer = batch.origin_request_id, batch.layer
    payload = queue_frame(
        exchange, channel, RESPONSE, request_id, layer, row_count, byte_count, flush_ns
    )
    if payload:
        copy_elements(cast_pointer(payload, np.uint8), bit_counts, row_count)
        words = cast_pointer(payload + _align_bytes(row_count), np.uint32)
        pack_bits(batch.sums, row_count, size, bit_counts, words)
        frame = cast_pointer(payload - HEADER_BYTES, FrameHeader)[0]
        queue_ns = exchange.now_ns - batch.start_ns - batch.compute_ns
        frame.request_link_ns = np.int32(batch.request_link_ns)
        frame.request_late_ns = np.int32(min(batch.request_late_ns, MAX_HEADER_DURATION_NS))
        frame.peer_queue_ns = np.int32(min(queue_ns, MAX_HEADER_DURATION_NS))
        frame.peer_compute_ns = np.int32(min(batch.compute_ns, MAX_HEADER_DURATION_NS))
    return HEADER_BYTES + byte_count


@kernel
def unpack_response(exchange: Exchange, frame: FrameHeader) -> bool:
    """Write the sums of `frame` to `exchange.frame_sums`. Return whether its size fits them."""
    row_count, size = int(np.int64(frame.row_count)), exchange.hidden_size
    bit_counts = cast_pointer(frame, np.uint8) + HEADER_BYTES
    packed_bytes = frame.byte_count - HEADER_BYTES - _align_bytes(row_count)
    if packed_bytes != count_packed_bytes(bit_counts, row_count, size):
        return False
    words = cast_pointer(bit_counts + _align_bytes(row_count), np.uint32)
    unpack_bits(words, row_count, size, bit_counts, exchange.frame_sums)
    return True
