"""Opens, closes, reads and writes the channels of an exchange.

Callers hold `exchange.lock`. Reading and writing release it around their system calls.

A frame on an emulated link would wake its receiver twice: when it arrives and when it is due. While
frames are frequent, such channels are read at the second kind of wakeup only, and at least once
per `min_hold_ns`, so that each frame is read before it is due (journal/worker-wakeups.md).
"""

import numpy as np

from stickymoe.experts.exchange.channel import Channel, compact_queue, transfer_bytes
from stickymoe.experts.exchange.state import NEVER_NS, WAKEUP_KEY, Exchange
from stickymoe.native.atomic import acquire_contended_lock, release_lock, try_acquire_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, remove_index
from stickymoe.native.libc import eventfd_read, eventfd_write, get_monotonic_ns, usleep
from stickymoe.native.pointer import Pointer
from stickymoe.native.poller import (
    Poller,
    collect_events,
    get_event_key,
    register_reader,
    unregister_reader,
    wait_until_readable,
)

_MIN_POLL_INTERVAL_NS = 60_000
_SEND_RETRY_NS = 500_000
_MAX_LOCK_SPIN_NS = 2_000_000
"""Outlasts a preempted holder, since sleeping waiters wake one by one (journal/variants.md)."""


@kernel
def lock_exchange(exchange: Exchange) -> None:
    if try_acquire_lock(exchange.lock):
        exchange.now_ns = get_monotonic_ns()
    else:
        start_ns = get_monotonic_ns()
        acquire_contended_lock(exchange.lock, _MAX_LOCK_SPIN_NS)
        exchange.now_ns = get_monotonic_ns()
        exchange.statistics.contended_lock_acquisitions += 1
        exchange.statistics.lock_wait_ns += exchange.now_ns - start_ns
    exchange.statistics.lock_acquisitions += 1


@kernel
def _update_poll_interval(exchange: Exchange) -> None:
    min_hold_ns, has_urgent_channel = NEVER_NS, False
    for position in range(exchange.open_channels.count):
        hold_ns = exchange.channels[exchange.open_channels.values[position]].hold_ns
        has_urgent_channel |= hold_ns == 0
        min_hold_ns = min(min_hold_ns, hold_ns or NEVER_NS)
    exchange.min_hold_ns = 0 if min_hold_ns == NEVER_NS else min_hold_ns
    interval_ns = 0 if has_urgent_channel else exchange.min_hold_ns
    exchange.poll_interval_ns = max(interval_ns, _MIN_POLL_INTERVAL_NS)


@kernel
def close_channel(exchange: Exchange, channel: Channel) -> None:
    """Stop using `channel`. The next timer run reroutes its requests; Python closes the socket."""
    if channel.is_open:
        channel.is_open = False
        channel.generation += 1
        unregister_reader(exchange.poller, channel.fd)
        if channel.hold_ns == 0:
            unregister_reader(exchange.urgent_poller, channel.fd)
        remove_index(exchange.open_channels, channel.index)
        _update_poll_interval(exchange)
        exchange.next_timer_ns = 0
        eventfd_write(exchange.wakeup_fd, 1)


@kernel
def attach_channel(exchange: Exchange, channel: Channel) -> None:
    """From Python: start using a channel whose session and link are set."""
    lock_exchange(exchange)
    channel.input.start = channel.input.end = channel.output.start = channel.output.end = 0
    channel.last_delivery_ns = 0
    channel.flush_ns = NEVER_NS
    channel.is_open = True
    append_index(exchange.open_channels, channel.index)
    register_reader(exchange.poller, channel.fd, channel.index)
    if channel.hold_ns == 0:
        register_reader(exchange.urgent_poller, channel.fd, channel.index)
    _update_poll_interval(exchange)
    release_lock(exchange.lock)


@kernel
def detach_channel(exchange: Exchange, channel: Channel) -> None:
    """From Python: close `channel`, and wait out any non-blocking call on its session."""
    lock_exchange(exchange)
    close_channel(exchange, channel)
    while channel.is_sending or channel.is_receiving:
        release_lock(exchange.lock)
        usleep(10)
        lock_exchange(exchange)
    release_lock(exchange.lock)


@kernel
def _send_output(exchange: Exchange, channel: Channel) -> None:
    queue = channel.output
    data, pending_bytes = queue.data + queue.start, queue.end - queue.start
    channel.is_sending = True
    channel.last_flush_ns = exchange.now_ns
    channel.flush_ns = NEVER_NS
    release_lock(exchange.lock)
    sent_bytes = transfer_bytes(channel, data, pending_bytes, True)
    lock_exchange(exchange)
    channel.is_sending = False
    exchange.statistics.socket_writes += 1
    if sent_bytes < 0:
        close_channel(exchange, channel)
        return
    queue.start += sent_bytes
    channel.sent_bytes += sent_bytes
    compact_queue(queue)
    if sent_bytes < pending_bytes:
        channel.flush_ns = exchange.now_ns + _SEND_RETRY_NS


@kernel
def flush_channels(exchange: Exchange) -> None:
    """Write the output that is due."""
    exchange.next_flush_ns = NEVER_NS
    # In reverse: a channel that closes meanwhile then shifts none past the cursor.
    for position in range(exchange.open_channels.count - 1, -1, -1):
        channel = exchange.channels[exchange.open_channels.values[position]]
        if channel.flush_ns == NEVER_NS or channel.is_sending or not channel.is_open:
            continue
        if channel.flush_ns <= exchange.now_ns:
            _send_output(exchange, channel)
        exchange.next_flush_ns = min(exchange.next_flush_ns, channel.flush_ns)


@kernel
def _receive_input(exchange: Exchange, channel: Channel) -> None:
    if channel.is_receiving:
        return
    queue = channel.input
    compact_queue(queue)
    channel.is_receiving = True
    release_lock(exchange.lock)
    byte_count = transfer_bytes(channel, queue.data + queue.end, queue.capacity - queue.end, False)
    lock_exchange(exchange)
    channel.is_receiving = False
    if byte_count < 0:
        close_channel(exchange, channel)
    else:
        queue.end += byte_count
        channel.received_bytes += byte_count
        exchange.next_delivery_ns = 0


@kernel
def plan_poll(exchange: Exchange, deadline_ns: int) -> tuple[bool, int]:
    """Return whether an idle worker watches every channel, and until when, up to `deadline_ns`."""
    if exchange.next_delivery_ns > exchange.now_ns + 2 * exchange.min_hold_ns:
        return True, deadline_ns
    if exchange.now_ns >= exchange.last_poll_ns + _MIN_POLL_INTERVAL_NS:
        return True, exchange.now_ns
    return False, min(deadline_ns, exchange.last_poll_ns + exchange.min_hold_ns)


@kernel
def _read_events(exchange: Exchange, events: Pointer[np.int32], event_count: int) -> None:
    for event_index in range(event_count):
        key = get_event_key(events, event_index)
        if key != WAKEUP_KEY and exchange.channels[key].is_open:
            _receive_input(exchange, exchange.channels[key])


@kernel
def read_channels(exchange: Exchange, events: Pointer[np.int32]) -> None:
    """Read every readable channel. Any number of threads may call this at once."""
    exchange.last_poll_ns = exchange.now_ns
    release_lock(exchange.lock)
    event_count = collect_events(exchange.poller, events)
    lock_exchange(exchange)
    _read_events(exchange, events, event_count)


@kernel
def poll_channels(
    exchange: Exchange, watched: Poller, events: Pointer[np.int32], timeout_ns: int
) -> int:
    """Read every readable channel, unless `watched` has no input for a positive `timeout_ns`.

    One thread at a time may call this, and only it resets `wakeup_fd`. Return the time asleep.
    """
    start_ns = exchange.now_ns
    release_lock(exchange.lock)
    should_read = timeout_ns <= 0 or wait_until_readable(watched, timeout_ns)
    event_count = collect_events(exchange.poller, events) if should_read else 0
    for event_index in range(event_count):
        if get_event_key(events, event_index) == WAKEUP_KEY:
            eventfd_read(exchange.wakeup_fd, exchange.poller.timeout)
    lock_exchange(exchange)
    sleep_ns = exchange.now_ns - start_ns if timeout_ns > 0 else 0
    if should_read or watched.epoll_fd == exchange.poller.epoll_fd:
        exchange.last_poll_ns = exchange.now_ns
    _read_events(exchange, events, event_count)
    return sleep_ns
