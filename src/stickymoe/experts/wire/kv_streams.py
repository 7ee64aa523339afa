"""Exchanges ranges of a sequence's KV with a peer, layer by layer, on an expert connection.

A layer's blocks are sent as soon as `kv_lengths` covers them, in short frames that are paced below
the link's rate, so an expert frame waits for at most one. Frames have consecutive ids: after a lost
one no other is accepted, and the stream's owner times out.
"""

import numpy as np

from stickymoe.experts.exchange.channel import HEADER_BYTES, Channel, FrameHeader
from stickymoe.experts.exchange.state import NEVER_NS, Exchange, KvRange, KvStream
from stickymoe.experts.wire.frames import KV_FRAGMENT, KV_ROW_BYTES, queue_frame
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.native.atomic import fetch_and_add
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer

MIN_BYTE_NS = 0.8
"""Paces a stream within a site at 10 Gbit/s, because expert frames share the network interface."""
_FRAGMENT_NS = 400_000
_MAX_FRAGMENT_ROWS = 63
_MAX_LINK_UTILIZATION = 0.85
_SEND_RETRY_NS = 1_000_000


@kernel
def _count_pending_bytes(stream: KvStream, kv_range: KvRange, token_count: int) -> int:
    """Count the layer's remaining bytes in the blocks that `token_count` tokens complete."""
    end_block = token_count // BLOCK_SIZE
    if token_count >= kv_range.end_position:
        end_block = -(-kv_range.end_position // BLOCK_SIZE)
    block_count = end_block - kv_range.start_position // BLOCK_SIZE
    return block_count * stream.block_bytes - kv_range.offset


@kernel
def _copy_fragment(
    stream: KvStream, kv_range: KvRange, payload: Pointer[np.uint8], row_count: int
) -> bool:
    """Copy the next rows between the pool and `payload`. Return whether they end their layer."""
    layer_kv = stream.kv_pool + kv_range.layer * stream.layer_bytes
    block_table = stream.block_table + kv_range.start_position // BLOCK_SIZE
    for _ in range(row_count):
        block_index, block_offset = divmod(kv_range.offset, stream.block_bytes)
        row = layer_kv + block_table[block_index] * stream.block_bytes + block_offset
        if kv_range.is_input:
            copy_elements(row, payload, KV_ROW_BYTES)
        else:
            copy_elements(payload, row, KV_ROW_BYTES)
        payload += KV_ROW_BYTES
        kv_range.offset += KV_ROW_BYTES
    kv_range.frame_id += 1
    if _count_pending_bytes(stream, kv_range, kv_range.end_position) > 0:
        return False
    kv_range.layer += 1
    kv_range.offset = 0
    return True


@kernel
def _send_fragment(exchange: Exchange, stream: KvStream) -> int:
    """Queue the stream's next frame if it is due. Return when to call again."""
    output, channel = stream.output, stream.channel
    is_connected = channel.is_open and channel.generation == stream.channel_generation
    if output.layer == exchange.num_layers or not is_connected:
        return NEVER_NS
    token_count = stream.kv_lengths[output.layer]
    pending_bytes = _count_pending_bytes(stream, output, token_count)
    if pending_bytes <= 0 and token_count < output.end_position:
        return NEVER_NS
    if exchange.now_ns < stream.send_ns:
        return stream.send_ns
    row_ns = KV_ROW_BYTES * max(channel.link.ns_per_byte * channel.link.sender_count, MIN_BYTE_NS)
    max_row_count = max(1, int(min(_FRAGMENT_NS / row_ns, _MAX_FRAGMENT_ROWS)))
    row_count, now_ns = min(pending_bytes // KV_ROW_BYTES, max_row_count), exchange.now_ns
    # A peer that does not read must not fill the queue that expert frames share.
    if channel.output.end > channel.output.capacity // 2:
        return now_ns + _SEND_RETRY_NS
    byte_count = row_count * KV_ROW_BYTES
    payload = queue_frame(
        exchange, channel, KV_FRAGMENT, output.frame_id, output.layer, row_count, byte_count, now_ns
    )
    if not payload:
        return NEVER_NS
    _copy_fragment(stream, output, cast_pointer(payload, np.uint8), row_count)
    # Workers look at a stream only between tasks, so it may make up for one late fragment.
    stream.send_ns = max(stream.send_ns, now_ns - _FRAGMENT_NS)
    stream.send_ns += int(row_count * row_ns / _MAX_LINK_UTILIZATION)
    return stream.send_ns


@kernel
def send_fragments(exchange: Exchange) -> None:
    """Queue at most one frame per stream, and set `next_fragment_ns`."""
    exchange.next_fragment_ns = NEVER_NS
    for position in range(exchange.open_kv_streams.count):
        stream = exchange.kv_streams[exchange.open_kv_streams.values[position]]
        exchange.next_fragment_ns = min(exchange.next_fragment_ns, _send_fragment(exchange, stream))


@kernel
def receive_fragment(exchange: Exchange, channel: Channel, frame: FrameHeader) -> bool:
    """Store a frame if a stream expects it. Return False if it lies outside the stream's range."""
    for position in range(exchange.open_kv_streams.count):
        stream = exchange.kv_streams[exchange.open_kv_streams.values[position]]
        kv_range, layer, row_count = stream.input, int(frame.layer), int(np.int64(frame.row_count))
        if kv_range.frame_id != frame.request_id:
            continue
        pending_bytes = _count_pending_bytes(stream, kv_range, kv_range.end_position)
        if layer != kv_range.layer or row_count * KV_ROW_BYTES > pending_bytes:
            return False
        stream.channel = channel
        stream.channel_generation = channel.generation
        payload = cast_pointer(frame, np.uint8) + HEADER_BYTES
        if _copy_fragment(stream, kv_range, payload, row_count):
            # A thread that reads earlier positions from disk adds its own count.
            token_count = kv_range.end_position - kv_range.start_position
            fetch_and_add(stream.kv_lengths + layer, token_count)
        break
    return True
