import asyncio
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stickymoe.transport.emulation.link_emulator import schedule_frame
from stickymoe.transport.emulation.site_link import create_link_state
from stickymoe.transport.emulation.timer import PreciseTimer
from stickymoe.transport.rpc.clock import ClockOffset
from tests.support.configs import create_topology

MS = 1_000_000


def create_link(sites=("edge-1", "edge-2"), node_count=1, **link_fields):
    link = create_link_state(create_topology(3, {"node_count": node_count}, link_fields), *sites)
    link.random_state = 1
    return link


def sample_delays(link, byte_count):
    send_times_ns = range(0, 20_000 * 100 * MS, 100 * MS)
    return np.array([schedule_frame(link, now, byte_count, 0) - now for now in send_times_ns])


def test_nothing_is_delayed_without_emulation_or_within_a_site():
    topology = create_topology(emulate_links=False)
    assert schedule_frame(create_link_state(topology, "edge-1", "edge-2"), 5, 100, 0) == 0
    assert schedule_frame(create_link(("edge-1", "edge-1")), 5, 100, 0) == 0


def test_jitter_is_uniform_on_the_round_trip():
    directions = [("edge-1", "edge-2"), ("edge-2", "edge-1")]
    rtts = sum(sample_delays(create_link(sites, rtt_ms=4, jitter_ms=1), 0) for sites in directions)
    assert rtts.min() >= 4 * MS
    quantiles = np.quantile(rtts / MS, [0, 0.1, 0.5, 0.9, 1])
    assert quantiles == pytest.approx([4, 4.1, 4.5, 4.9, 5], abs=0.02)


@pytest.mark.parametrize(
    ("byte_count", "packet_count"), [(1, 1), (1500, 1), (1501, 2), (30_000, 20)]
)
def test_loss_is_per_packet_and_costs_two_round_trips(byte_count, packet_count):
    delays = sample_delays(create_link(rtt_ms=4, loss_percent=5), byte_count) - 8 * byte_count
    assert set(delays) == {2 * MS, 10 * MS}
    assert (delays > 2 * MS).mean() == pytest.approx(1 - 0.95**packet_count, rel=0.1)


def test_delayed_frame_holds_back_only_its_own_connection():
    link = create_link(rtt_ms=4)
    assert schedule_frame(link, 0, 0, 10 * MS) == 10 * MS
    assert schedule_frame(link, 0, 0, 0) == 2 * MS


@pytest.mark.parametrize("node_count", [1, 2, 4])
def test_threads_and_nodes_share_the_bandwidth(node_count):
    """Only a burst's first 4 ms get more than the node's share: 1 ms per sibling."""
    link = create_link(node_count=node_count, rtt_ms=0, bandwidth_mbps=100)
    with ThreadPoolExecutor(4) as executor:
        deliveries = sorted(executor.map(lambda _: schedule_frame(link, 0, 1250, 0), range(5000)))
    assert deliveries[40:] == [100_000 * count * node_count for count in range(41, 5001)]
    assert deliveries[:40] == [
        100_000 * max(count, count * node_count - 10 * (node_count - 1)) for count in range(1, 41)
    ]


@pytest.mark.parametrize("node_count", [2, 4])
@pytest.mark.parametrize("frame_bytes", [1000, 50_000, 1_000_000])
@pytest.mark.parametrize("ns_per_sent_byte", [0, 8])
def test_simultaneous_bursts_stay_within_the_bandwidth(node_count, frame_bytes, ns_per_sent_byte):
    """Each node sends 1 MB to a link of 8 ns per byte, at once or at the link's rate."""
    links = [create_link(node_count=node_count, rtt_ms=0) for _ in range(node_count)]
    deliveries = np.sort([
        schedule_frame(link, offset * ns_per_sent_byte, frame_bytes, 0)
        for link in links
        for offset in range(0, 1_000_000, frame_bytes)
    ])  # fmt: skip
    expected = 8 * frame_bytes * np.arange(1, len(deliveries) + 1)
    assert (expected - deliveries).max() <= (node_count - 1) * MS
    assert deliveries[-1] >= expected[-1]


@pytest.mark.parametrize("node_count", [2, 4])
@pytest.mark.parametrize(
    ("utilization", "max_mean_ratio", "max_p99_ratio"),
    [(0.3, 1.2, 1.6), (0.6, 1.5, 2.6), (0.8, 2.3, 3.5)],
)
def test_delays_are_no_shorter_than_in_one_shared_queue(
    node_count, utilization, max_mean_ratio, max_p99_ratio
):
    """They are longer on a busy link, where a node's random bursts exceed its share."""
    rng, frame_count = np.random.default_rng(1), 60_000
    sizes = rng.lognormal(np.log(15_000), 0.8, frame_count).astype(int)
    times_ns = np.cumsum(rng.exponential(8 * sizes.mean() / utilization, frame_count)).astype(int)
    senders = rng.integers(node_count, size=frame_count)
    shared_link = create_link(rtt_ms=0)
    links = [create_link(node_count=node_count, rtt_ms=0) for _ in range(node_count)]
    frames = list(zip(senders.tolist(), times_ns.tolist(), sizes.tolist(), strict=True))
    expected = [schedule_frame(shared_link, now, size, 0) - now for _, now, size in frames]
    delays = [schedule_frame(links[sender], now, size, 0) - now for sender, now, size in frames]
    assert 1 <= np.mean(delays) / np.mean(expected) < max_mean_ratio
    assert 1 <= np.percentile(delays, 99) / np.percentile(expected, 99) < max_p99_ratio


async def test_timer_fires_in_order_and_never_early():
    timer, fired = PreciseTimer(), []
    rng = random.Random(0)
    deadlines = [time.monotonic_ns() + rng.randrange(-MS, 50 * MS) for _ in range(500)]
    for deadline in deadlines:
        timer.call_at(deadline, lambda due=deadline: fired.append((due, time.monotonic_ns())))
    await timer.sleep_until(max(deadlines))
    timer.close()
    await asyncio.wait_for(timer.sleep_until(2**62), 10)
    assert [deadline for deadline, _ in fired] == sorted(deadlines)
    assert all(fired_ns >= deadline for deadline, fired_ns in fired)


@pytest.mark.parametrize("drift_ppm", [-50, 0, 50])
@pytest.mark.parametrize("initial_offset_ns", [-(10**12), 0, 10**15])
def test_clock_offset_follows_drift_through_queueing_delays(initial_offset_ns, drift_ppm):
    def get_offset_ns(local_ns):
        return initial_offset_ns + (local_ns - 10**13) * drift_ppm // 10**6

    rng = random.Random(0)
    local, remote = ClockOffset(), ClockOffset()
    for index, sent_ns in enumerate(range(10**13, 10**13 + 300_000 * MS, 100 * MS)):
        arrival_ns = sent_ns + MS + int(rng.expovariate(1 / MS))
        return_ns = arrival_ns + MS + int(rng.expovariate(1 / MS))
        remote_ns = arrival_ns + get_offset_ns(arrival_ns)
        remote.add_sample(sent_ns, remote_ns, local.lower_bound_ns)
        local.add_sample(remote_ns, return_ns, remote.lower_bound_ns)
        if index > 20:
            is_same_clock = initial_offset_ns == drift_ppm == 0
            # Near zero, any offset within the one-way delay is taken for a shared clock.
            tolerance_ns = 0 if is_same_clock else MS // 3 if initial_offset_ns else 2 * MS
            assert abs(local.offset_ns - get_offset_ns(return_ns)) <= tolerance_ns
