"""Framed, non-blocking TLS connections that kernels read and write without the GIL.

Python performs the handshake (`connector.py`) and lends the OpenSSL session to a `Channel`.
`transfer_bytes` makes system calls and runs outside the exchange's lock; every other
function runs inside it. A frame is a `FrameHeader` and a payload, padded to a multiple of 8 bytes.
"""

import socket

import numpy as np

from stickymoe.native.atomic import acquire_lock, release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements, set_socket_option
from stickymoe.native.pointer import Pointer, cast_pointer
from stickymoe.native.struct import Struct
from stickymoe.transport.emulation.link_emulator import LinkState, schedule_frame
from stickymoe.transport.sessions.openssl import transfer_session_bytes

_TLS_RECORD_BYTES = 16_384
_TCP_CORK = int(socket.IPPROTO_TCP), socket.TCP_CORK


class FrameHeader(Struct):
    delivery_ns: int
    """When the link emulator delivers the frame, on the sender's clock; 0 means at once."""
    request_id: int
    byte_count: np.int32
    """The size of the whole frame."""
    row_count: np.uint16
    layer: np.uint8
    kind: np.uint8
    call_count: np.uint16
    """Set in requests only."""
    link_ns: np.int32
    """The emulated delay of this frame. The remaining fields are set in responses only."""
    request_link_ns: np.int32
    request_late_ns: np.int32
    peer_queue_ns: np.int32
    peer_compute_ns: np.int32


MAX_HEADER_DURATION_NS = 2**31 - 1
HEADER_BYTES = FrameHeader.size_bytes


class ByteQueue(Struct):
    data: Pointer[np.uint8]
    capacity: int
    start: int
    end: int


class Channel(Struct):
    index: int
    is_inbound: bool
    """Whether the peer dialled. Requests arrive on inbound channels, responses on the others."""
    node_index: int
    """The peer's index in `NodeConfig.nodes`."""
    generation: int
    """Counts the connections that have used this struct."""
    is_open: bool
    is_sending: bool
    is_receiving: bool
    fd: int
    session_address: int
    session_lock: Pointer[np.int64]
    link: LinkState
    clock_offset_ns: int
    hold_ns: int
    """The least time for which the link emulator holds a received frame; 0 if it may be due."""
    last_delivery_ns: int
    last_flush_ns: int
    flush_ns: int
    """When the queued output must be written."""
    sent_bytes: int
    received_bytes: int
    """Both count since Python last set them to 0."""
    input: ByteQueue
    output: ByteQueue


@kernel
def compact_queue(queue: ByteQueue) -> None:
    """Move the unconsumed bytes to the front when that costs no more than was consumed."""
    byte_count = queue.end - queue.start
    if byte_count <= queue.start:
        copy_elements(queue.data, queue.data + queue.start, byte_count)
        queue.start = 0
        queue.end = byte_count


@kernel
def can_append_frame(channel: Channel, byte_count: int) -> bool:
    return channel.is_open and channel.output.end + byte_count <= channel.output.capacity


@kernel
def get_next_output_frame(channel: Channel) -> FrameHeader:
    frame: FrameHeader = cast_pointer(channel.output.data + channel.output.end, FrameHeader)[0]
    return frame


@kernel
def append_frame(channel: Channel, frame: FrameHeader, now_ns: int) -> None:
    """Queue the filled-in result of `get_next_output_frame`. A blocked link drops it."""
    if not channel.link.is_blocked:
        frame.delivery_ns = schedule_frame(
            channel.link, now_ns, int(frame.byte_count), channel.last_delivery_ns
        )
        frame.link_ns = np.int32(min(max(frame.delivery_ns - now_ns, 0), MAX_HEADER_DURATION_NS))
        channel.last_delivery_ns = frame.delivery_ns
        channel.output.end += int(frame.byte_count)


@kernel
def transfer_bytes(channel: Channel, data: Pointer[np.uint8], limit: int, is_send: bool) -> int:
    """Send or receive until the socket would block. Return the byte count, or -1 on failure."""
    acquire_lock(channel.session_lock)
    # OpenSSL writes each record by itself, which would end a packet and wake the receiver.
    is_corked = is_send and limit > _TLS_RECORD_BYTES
    if is_corked:
        set_socket_option(channel.fd, *_TCP_CORK, 1)
    byte_count = transfer_session_bytes(channel.session_address, data, limit, is_send)
    if is_corked:
        set_socket_option(channel.fd, *_TCP_CORK, 0)
    release_lock(channel.session_lock)
    return byte_count
