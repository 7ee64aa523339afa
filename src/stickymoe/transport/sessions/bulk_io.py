"""The kernel of a bulk connection's thread: it sends one message, and receives the next.

A message is the sizes of its metadata and payload as two int64, and then both.
"""

import select
import socket

import numpy as np

from stickymoe.native.atomic import acquire_lock, release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.job_threads import return_job, take_job
from stickymoe.native.libc import declare_function, get_monotonic_ns, usleep
from stickymoe.native.pointer import Pointer, cast_pointer
from stickymoe.native.struct import Struct
from stickymoe.transport.emulation.link_emulator import LinkState, schedule_frame
from stickymoe.transport.sessions.openssl import transfer_session_bytes

HEADER_BYTES = 16

_MAX_LINK_UTILIZATION = 0.9
_MAX_CATCH_UP_NS = 1_000_000
"""A thread that wakes up late may make up for this much of the link's time."""
_POLLIN, _POLLOUT = select.POLLIN, select.POLLOUT
_IPPROTO_TCP, _TCP_CORK = socket.IPPROTO_TCP, socket.TCP_CORK

_poll = declare_function("poll")
_setsockopt = declare_function("setsockopt")


class LinkPacer(Struct):
    """Shared by the bulk connections to one site. Another frame waits for one fragment at most."""

    link: LinkState
    fragment_bytes: int
    """0 within a site, where nothing is paced."""
    next_fragment_ns: int
    lock: Pointer[np.int64]


class BulkExchange(Struct):
    fd: int
    session_address: int
    pacer: LinkPacer
    header: Pointer[np.uint8]
    """The metadata follows it. Both directions use these bytes and `payload`."""
    max_metadata_bytes: int
    payload: Pointer[np.uint8]
    max_payload_bytes: int
    has_output: bool
    timeout_ms: int
    """For each wait for the socket."""
    response_timeout_ms: int
    """For the first byte of the received message."""
    delivery_ns: int
    arguments: Pointer[np.int32]
    """Room for a `struct pollfd`."""
    is_complete: bool


@kernel
def _sleep_until(time_ns: int) -> None:
    delay_ns = time_ns - get_monotonic_ns()
    while delay_ns > 0:
        usleep(min(delay_ns // 1000 + 1, 100_000))
        delay_ns = time_ns - get_monotonic_ns()


@kernel
def _transfer_bytes(
    exchange: BulkExchange, data: Pointer[np.uint8], byte_count: int, is_send: bool, timeout_ms: int
) -> bool:
    while True:
        count = transfer_session_bytes(exchange.session_address, data, byte_count, is_send)
        if count < 0 or exchange.pacer.link.is_blocked:
            return False
        if count == byte_count:
            return True
        data += count
        byte_count -= count
        exchange.arguments[0] = exchange.fd
        exchange.arguments[1] = _POLLOUT if is_send else _POLLIN
        if _poll(exchange.arguments, 1, timeout_ms) == 0:
            return False


@kernel
def _set_cork(exchange: BulkExchange, is_corked: bool) -> None:
    """While it is set, the TLS records of 16 KiB share packets."""
    exchange.arguments[0] = is_corked
    _setsockopt(exchange.fd, _IPPROTO_TCP, _TCP_CORK, exchange.arguments, 4)


@kernel
def _reserve_fragment(exchange: BulkExchange, byte_count: int) -> None:
    """Wait until the link is free, and occupy it."""
    pacer, link = exchange.pacer, exchange.pacer.link
    acquire_lock(pacer.lock)
    start_ns = max(pacer.next_fragment_ns, link.busy_until_ns)
    _sleep_until(start_ns)
    start_ns = max(start_ns, get_monotonic_ns() - _MAX_CATCH_UP_NS)
    duration_ns = byte_count * link.ns_per_byte * link.sender_count
    pacer.next_fragment_ns = start_ns + int(duration_ns / _MAX_LINK_UTILIZATION)
    release_lock(pacer.lock)
    exchange.delivery_ns = schedule_frame(link, start_ns, byte_count, exchange.delivery_ns)


@kernel
def _send_part(
    exchange: BulkExchange, data: Pointer[np.uint8], byte_count: int, is_last: bool
) -> bool:
    """The link emulator's delay is applied here, to the message's last fragment."""
    fragment_bytes = exchange.pacer.fragment_bytes or max(byte_count, 1)
    for offset in range(0, byte_count, fragment_bytes):
        count = min(fragment_bytes, byte_count - offset)
        if exchange.pacer.fragment_bytes:
            _reserve_fragment(exchange, count)
        if is_last and offset + count == byte_count:
            _sleep_until(exchange.delivery_ns)
        if exchange.pacer.link.is_blocked:
            return False
        _set_cork(exchange, True)
        if not _transfer_bytes(exchange, data + offset, count, True, exchange.timeout_ms):
            return False
        if is_last or exchange.pacer.fragment_bytes:
            _set_cork(exchange, False)
    return True


@kernel
def _send_message(exchange: BulkExchange) -> bool:
    sizes = cast_pointer(exchange.header, np.int64)
    if not _send_part(exchange, exchange.header, HEADER_BYTES + sizes[0], sizes[1] == 0):
        return False
    return _send_part(exchange, exchange.payload, sizes[1], True)


@kernel
def _receive_message(exchange: BulkExchange) -> bool:
    header, timeout_ms = exchange.header, exchange.timeout_ms
    if not _transfer_bytes(exchange, header, HEADER_BYTES, False, exchange.response_timeout_ms):
        return False
    sizes = cast_pointer(header, np.int64)
    if not 0 <= sizes[0] <= exchange.max_metadata_bytes:
        return False
    if not 0 <= sizes[1] <= exchange.max_payload_bytes:
        return False
    if not _transfer_bytes(exchange, header + HEADER_BYTES, sizes[0], False, timeout_ms):
        return False
    return _transfer_bytes(exchange, exchange.payload, sizes[1], False, timeout_ms)


@kernel
def serve_bulk_exchanges(request_fd: int, result_fd: int, address: Pointer[np.int64]) -> None:
    while take_job(request_fd, address):
        exchange = cast_pointer(address[0], BulkExchange)[0]
        is_sent = not exchange.has_output or _send_message(exchange)
        exchange.is_complete = is_sent and _receive_message(exchange)
        return_job(result_fd, address)
