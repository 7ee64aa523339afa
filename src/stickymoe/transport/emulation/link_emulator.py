"""The model of a wide-area link: delay, jitter, bandwidth and loss.

The sender stamps each frame with its delivery time and writes it at once. The receiver holds it
until then, so the emulated delay includes the real path's. The event loop and the compiled
expert channel share one `LinkState` per remote site.
"""

import numpy as np

from stickymoe.native.atomic import acquire_lock, release_lock
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct

PACKET_BYTES = 1500
SIBLING_DELAY_NS = 50_000_000
"""The mean time from a frame to the imaginary frames that it causes. Far above a queue's wait."""
BURST_CREDIT_NS = 1_000_000
"""A frame may leave this much earlier, per sibling, than this node's share of the link allows."""
MAX_CREDITED_BACKLOG_NS = 4_000_000
"""A frame behind a longer serialization time of this node's own frames has no such credit."""


class LinkState(Struct):
    """The direction from this node to one remote site.

    The local site's `sender_count` nodes share one queue, but cannot see each other's frames. So
    each node fills its own copy of the queue with imaginary frames, as if every sibling sent as
    much as it does, at independent times. Siblings may instead send at the same times, so a burst
    is also limited to the node's equal share of the bandwidth (journal/link-emulator.md).
    """

    is_emulated: bool
    is_blocked: bool
    rtt_ns: int
    jitter_ns: int
    ns_per_byte: float
    sender_count: int
    loss_probability: float
    busy_until_ns: int
    """The time up to which this node's frames occupy its share."""
    queue_end_ns: int
    """The time up to which they and the imaginary frames occupy the whole link."""
    sibling_time_ns: int
    """The time up to which imaginary frames have been queued."""
    sibling_work_ns: float
    """The serialization time of the imaginary frames that have yet to arrive."""
    sibling_frame_ns: float
    """That of one of them: the mean weighted by size, which gives the same mean wait."""
    pending_prefill_ns: int
    """The transfer time of this node's unanswered prefill requests: see `experts.congestion`."""
    random_state: np.uint64
    lock: Pointer[np.int64]


@inline_kernel
def _draw_uniform(link: LinkState) -> float:
    """Return a value in [0, 1) from the high bits of Knuth's MMIX congruential generator."""
    state = link.random_state * np.uint64(6364136223846793005) + np.uint64(1442695040888963407)
    link.random_state = state
    return float(state >> np.uint64(11)) / 2.0**53


@inline_kernel
def _queue_sibling_frames(link: LinkState, end_ns: int) -> None:
    """Queue the imaginary frames that arrive before `end_ns`."""
    time_ns = link.sibling_time_ns
    while link.sibling_work_ns >= 1:
        frame_ns = min(link.sibling_frame_ns, link.sibling_work_ns)
        mean_interval_ns = SIBLING_DELAY_NS * frame_ns / link.sibling_work_ns
        time_ns -= int(mean_interval_ns * np.log(1 - _draw_uniform(link)))
        if time_ns >= end_ns:
            break
        link.queue_end_ns = max(link.queue_end_ns, time_ns) + int(frame_ns)
        link.sibling_work_ns -= frame_ns
    link.sibling_time_ns = max(link.sibling_time_ns, end_ns)


@inline_kernel
def _add_sibling_work(link: LinkState, serialization_ns: int) -> None:
    work_ns = serialization_ns * (link.sender_count - 1)
    if work_ns:
        link.sibling_work_ns += work_ns
        weight = work_ns / link.sibling_work_ns
        link.sibling_frame_ns += weight * (serialization_ns - link.sibling_frame_ns)


@inline_kernel
def _reserve_share(link: LinkState, now_ns: int, serialization_ns: int) -> int:
    """Return the earliest time at which this node's share lets the frame leave."""
    link.busy_until_ns = max(now_ns, link.busy_until_ns) + serialization_ns * link.sender_count
    if link.busy_until_ns - now_ns > MAX_CREDITED_BACKLOG_NS * link.sender_count:
        return link.busy_until_ns
    return link.busy_until_ns - BURST_CREDIT_NS * (link.sender_count - 1)


@kernel
def schedule_frame(link: LinkState, now_ns: int, byte_count: int, previous_delivery_ns: int) -> int:
    """Return the delivery time of a frame on the sender's clock, or 0 without emulation.

    `previous_delivery_ns` is the result for the previous frame of the same connection, which
    this frame cannot overtake. Thread-safe.
    """
    if not link.is_emulated:
        return 0
    serialization_ns = int(np.ceil(byte_count * link.ns_per_byte))
    packet_count = (byte_count + PACKET_BYTES - 1) // PACKET_BYTES
    acquire_lock(link.lock)
    _queue_sibling_frames(link, now_ns)
    link.queue_end_ns = max(now_ns, link.queue_end_ns) + serialization_ns
    _add_sibling_work(link, serialization_ns)
    departure_ns = max(link.queue_end_ns, _reserve_share(link, now_ns, serialization_ns))
    delay_ns = (link.rtt_ns + 1) // 2 + int(_draw_uniform(link) * link.jitter_ns)
    if _draw_uniform(link) >= (1.0 - link.loss_probability) ** packet_count:
        delay_ns += 2 * link.rtt_ns
    release_lock(link.lock)
    return max(departure_ns + delay_ns, previous_delivery_ns)
