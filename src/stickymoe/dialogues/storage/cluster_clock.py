"""Unix time as the median of three sites' clocks, so that one wrong clock has no effect.

Peers' clocks are sampled in the background, and kept as offsets from the local monotonic clock,
which a step of the local wall clock does not change. A hypervisor's pause can stop both local
clocks, so a time that is saved or deletes data comes from new samples (journal/retention.md).
"""

import asyncio
import contextlib
import itertools
import statistics
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.overlay import select_neighbors
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

GET_TIME: Method[None, float] = Method("dialogues.get_time", type(None), float)
GET_TIME_TIMEOUT_S = 2.0
SAMPLE_INTERVAL_S = 2.0
PEER_SITE_COUNT = 2
TIMESTAMP_TIMEOUT_S = 5.0
TIMESTAMP_RETRY_DELAY_S = 0.1
AGREEMENT_TOLERANCE_S = 0.1
HEDGE_MARGIN_S = 0.01
NO_PEER_MESSAGE = "no other site is reachable to confirm the time"


class _Sample(NamedTuple):
    """Bounds on a peer's Unix time minus the local monotonic time. They differ by a round trip."""

    min_offset_s: float
    max_offset_s: float


class ClusterClock:
    def __init__(
        self, transport: Transport, membership: Membership, read_local_clock: Callable[[], float]
    ) -> None:
        config = transport.config
        neighbors = select_neighbors(config.address, config.nodes, config.topology)
        peers = (node for node in config.nodes if node.site != config.address.site)
        get_link = partial(config.topology.get_link, config.address.site)
        # Neighbors have open connections, and each turn waits for the nearest one.
        self._peers = sorted(
            peers, key=lambda node: (node.name not in neighbors, get_link(node.site).rtt_ms)
        )
        self._transport = transport
        self._membership = membership
        self._read_local_clock = read_local_clock
        self._samples_by_site: dict[str, _Sample] = {}
        transport.register(GET_TIME, self._serve_time)

    def get_time(self) -> float:
        """Return the median clock without any I/O. Of only two clocks, it is the later one."""
        return statistics.median_high(self._estimate_times(self._samples_by_site.values()))

    async def create_timestamp(self) -> float:
        """Return a time that one slow clock cannot make early. Raises UnavailableError.

        This asks the nearest peer, and a second one only if that is late or disagrees.
        """
        deadline = time.monotonic() + TIMESTAMP_TIMEOUT_S
        while (timeout_s := deadline - time.monotonic()) > 0:
            if samples := await self._sample_until_agreement(timeout_s):
                return statistics.median_high(self._estimate_times(samples))
            await asyncio.sleep(TIMESTAMP_RETRY_DELAY_S)
        raise UnavailableError(NO_PEER_MESSAGE)

    async def fetch_confirmed_time(self) -> float:
        """Return a time that one fast clock cannot make late. Raises UnavailableError."""
        return statistics.median_low(self._estimate_times(await self._sample_peers()))

    async def sample_periodically(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await self._sample_peers()
            await asyncio.sleep(get_aligned_delay_s(SAMPLE_INTERVAL_S))

    def _estimate_times(self, samples: Iterable[_Sample]) -> list[float]:
        """Return the local time, and each peer's possible time that is nearest to it."""
        local_s, monotonic_s = self._read_local_clock(), time.monotonic()
        return [local_s] + [
            min(max(local_s, monotonic_s + sample.min_offset_s), monotonic_s + sample.max_offset_s)
            for sample in samples
        ]

    def _select_peers(self) -> dict[str, str]:
        """Return one node for each of a few other sites. Slow and dead nodes come last."""
        nodes_by_site: dict[str, str] = {}
        live_peers = (node for node in self._peers if self._membership.is_alive(node.name))
        fast_peers = (node for node in self._peers if self._membership.is_available(node.name))
        for node in itertools.chain(fast_peers, live_peers, self._peers):
            nodes_by_site.setdefault(node.site, node.name)
            if len(nodes_by_site) == PEER_SITE_COUNT:
                break
        return nodes_by_site

    async def _sample_peers(self) -> list[_Sample]:
        calls = itertools.starmap(self._sample_peer, self._select_peers().items())
        if samples := list(filter(None, await asyncio.gather(*calls))):
            return samples
        raise UnavailableError(NO_PEER_MESSAGE)

    async def _sample_until_agreement(self, timeout_s: float) -> list[_Sample]:
        """Return new samples. Two clocks that agree determine the median of three."""
        peers = list(self._select_peers().items())
        peers = [(site, node) for site, node in peers if self._membership.is_alive(node)] or peers
        calls: set[asyncio.Task[_Sample | None]] = set()
        samples: list[_Sample] = []
        try:
            while (peers or calls) and not any(map(self._agrees_with, samples)):
                hedge_delay_s = None
                if peers:
                    site, node = peers.pop(0)
                    calls.add(asyncio.create_task(self._sample_peer(site, node, timeout_s)))
                    hedge_delay_s = self._membership.get_rtt_s(node) + HEDGE_MARGIN_S
                done, calls = await asyncio.wait(
                    calls, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED
                )
                samples += filter(None, (call.result() for call in done))
        finally:
            for task in calls:
                task.cancel()
        return samples

    def _agrees_with(self, sample: _Sample) -> bool:
        local_s, peer_s = self._estimate_times([sample])
        return abs(local_s - peer_s) <= AGREEMENT_TOLERANCE_S

    async def _sample_peer(
        self, site: str, node: str, timeout_s: float = GET_TIME_TIMEOUT_S
    ) -> _Sample | None:
        """The latest samples are kept at any age: the monotonic clock drifts by seconds a day."""
        start_s = time.monotonic()
        try:
            time_s = await self._transport.call(node, GET_TIME, None, timeout_s)
        except RetryableError:
            return None
        sample = _Sample(time_s - time.monotonic(), time_s - start_s)
        others = [item for item in self._samples_by_site.items() if item[0] != site]
        self._samples_by_site = dict([(site, sample), *others][:PEER_SITE_COUNT])
        return sample

    async def _serve_time(self, _peer: str, _request: None) -> float:
        return self._read_local_clock()
