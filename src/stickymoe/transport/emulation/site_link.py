"""The event loop's view of the link to one site: emulator state and pacing of fragments."""

import asyncio
import ctypes
import mmap
import random
import time

import numpy as np

from stickymoe.config.node_config import NodeConfig
from stickymoe.config.topology import Topology
from stickymoe.native.atomic import create_lock
from stickymoe.native.pointer import Pointer
from stickymoe.transport.emulation.link_emulator import PACKET_BYTES, LinkState
from stickymoe.transport.emulation.timer import PreciseTimer

_FRAGMENT_DURATION_NS = 500_000
_MAX_FRAGMENT_BYTES = 60_000
_MAX_FRAGMENT_UTILIZATION = 0.9
_SAME_SITE_FRAGMENT_BYTES = 120 << 10
"""Larger buffers cost page faults, and so more CPU time per byte (journal/event-loop.md)."""


def create_link_state(topology: Topology, local_site: str, remote_site: str) -> LinkState:
    link = topology.get_link(local_site, remote_site)
    return LinkState(
        is_emulated=topology.emulate_links and local_site != remote_site,
        rtt_ns=round(link.rtt_ms * 1e6),
        # One direction carries all the jitter, which makes it uniform on the round trip.
        jitter_ns=round(link.jitter_ms * 1e6) if local_site < remote_site else 0,
        ns_per_byte=8000 / link.bandwidth_mbps,
        sender_count=topology.get_site(local_site).node_count,
        loss_probability=link.loss_percent / 100,
        random_state=random.getrandbits(64),
        lock=create_lock(),
    )


class SharedLinkStates:
    """A node's `LinkState` for each site, in memory that its forked processes share.

    The locks are not shared, so a process that is killed blocks no other. Two processes that
    schedule frames within the same microsecond may then occupy the link only once.
    """

    def __init__(self, config: NodeConfig) -> None:
        sites = config.topology.sites
        memory = mmap.mmap(-1, len(sites) * LinkState.size_bytes)
        base_address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        self._states: dict[str, LinkState] = {}
        for index, site in enumerate(sites):
            state = create_link_state(config.topology, config.address.site, site.name)
            address = base_address + index * LinkState.size_bytes
            ctypes.memmove(address, state.address, LinkState.size_bytes)
            state.address = address
            # A struct keeps the owners of its pointers alive, and so the mapping too.
            state.lock = Pointer(state.lock.address, np.int64, owner=memory)
            self._states[site.name] = state

    def get_state(self, site: str) -> LinkState:
        return self._states[site]


class SiteLink:
    """Shared by all connections to one site. Plain attributes mirror the slower struct fields."""

    def __init__(self, state: LinkState) -> None:
        self.state = state
        self.is_emulated = state.is_emulated
        self.is_blocked = False
        self._ns_per_byte = state.ns_per_byte * state.sender_count
        self.fragment_bytes = _SAME_SITE_FRAGMENT_BYTES
        if self._ns_per_byte:
            fragment_bytes = int(_FRAGMENT_DURATION_NS / self._ns_per_byte)
            self.fragment_bytes = min(max(fragment_bytes, PACKET_BYTES), _MAX_FRAGMENT_BYTES)
        # Connection setup and a round trip with a loss in each direction.
        self.max_response_delay_s = (7 * state.rtt_ns + state.jitter_ns) / 1e9
        self._next_fragment_ns = 0
        self._fragment_lock = asyncio.Lock()

    def set_blocked(self, is_blocked: bool) -> None:
        self.is_blocked = self.state.is_blocked = is_blocked

    async def reserve_fragment(self, timer: PreciseTimer) -> None:
        """Wait until the previous fragment has left the link. Senders alternate in FIFO order.

        Any other frame then waits for at most one fragment, whatever the size of the payloads.
        """
        async with self._fragment_lock:
            start_ns = max(self._next_fragment_ns, self.state.busy_until_ns)
            if start_ns > time.monotonic_ns():
                await timer.sleep_until(start_ns)
            interval_ns = self.fragment_bytes * self._ns_per_byte / _MAX_FRAGMENT_UTILIZATION
            self._next_fragment_ns = time.monotonic_ns() + int(interval_ns)
