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


class LinkState(Struct):
    """The direction from this node to one remote site.

    Each of the local site's `sender_count` nodes gets an equal share of the bandwidth: a frame
    is serialized at the full rate, but occupies this node's share `sender_count` times as long.
    """

    is_emulated: bool
    is_blocked: bool
    rtt_ns: int
    jitter_ns: int
    ns_per_byte: float
    sender_count: int
    loss_probability: float
    busy_until_ns: int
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
    start_ns = max(now_ns, link.busy_until_ns)
    link.busy_until_ns = start_ns + serialization_ns * link.sender_count
    delay_ns = (link.rtt_ns + 1) // 2 + int(_draw_uniform(link) * link.jitter_ns)
    if _draw_uniform(link) >= (1.0 - link.loss_probability) ** packet_count:
        delay_ns += 2 * link.rtt_ns
    release_lock(link.lock)
    return max(start_ns + serialization_ns + delay_ns, previous_delivery_ns)
