import threading

import pytest

from stickymoe.transport.membership import speed_monitor
from stickymoe.transport.membership.speed_monitor import CpuMeter, SpeedMonitor
from tests.support.configs import create_topology
from tests.support.transports import start_memberships, start_services, start_transports
from tests.support.waiting import wait_until

FIRST = "edge-1-0"
CHECK_COUNT = 3 * speed_monitor.RECOVERY_CHECK_COUNT


class FakeMeter(CpuMeter):
    def __init__(self):
        super().__init__(1)
        self.speed, self.usage = 1.0, 0.0
        self.next_speeds = []
        self.sample_count = self.probe_count = 0

    def get_usage(self, _start_clocks):
        self.sample_count += 1
        return self.usage

    def measure_speed(self):
        self.probe_count += 1
        return self.next_speeds.pop(0) if self.next_speeds else self.speed

    def measure_thread_speed(self):
        return self.speed

    async def wait_for_probes(self, count):
        expected_count = self.probe_count + count
        await wait_until(lambda: self.probe_count >= expected_count)


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Yield four nodes' meters and views, and the list of nodes that the last view saw as slow."""
    monkeypatch.setattr(speed_monitor, "_MAX_TIMER_DELAY_S", -1)
    monkeypatch.setattr(speed_monitor, "_MIN_SYMPTOM_DURATION_S", 0.02)
    monkeypatch.setattr(speed_monitor, "get_aligned_delay_s", lambda _interval_s: 0.01)
    monkeypatch.setattr(speed_monitor, "_ANSWER_TIMEOUT_S", 1.0)
    for name in (
        "MIN_BACKOFF_S",
        "MAX_BACKOFF_S",
        "RECOVERY_CHECK_INTERVAL_S",
        "SLOW_CHECK_INTERVAL_S",
    ):
        monkeypatch.setattr(speed_monitor, name, 0.01)
    async with (
        start_transports(tmp_path, create_topology(4)) as transports,
        start_memberships(transports) as views,
    ):
        meters, slow_nodes = [FakeMeter() for _ in views], []

        def record_change(node, _is_alive):
            if views[-1].is_slow(node):
                slow_nodes.append(node)

        views[-1].subscribe_liveness(record_change)
        async with start_services(list(map(SpeedMonitor, transports, views, meters))):
            yield meters, views, slow_nodes


async def test_slow_node_is_known_to_all_until_it_has_clearly_recovered(cluster):
    meters, views, slow_nodes = cluster
    meters[0].speed = 0.1
    await wait_until(lambda: all(view.is_slow(FIRST) for view in views))
    assert all(view.is_alive(FIRST) and not view.is_available(FIRST) for view in views)
    meters[0].next_speeds = [1.0] * (speed_monitor.RECOVERY_CHECK_COUNT - 1)
    meters[0].speed = 0.4
    await meters[0].wait_for_probes(CHECK_COUNT)
    assert views[0].is_slow(FIRST)
    meters[0].speed = 0.6
    await wait_until(lambda: all(view.is_available(FIRST) for view in views))
    assert slow_nodes == [FIRST]


@pytest.mark.parametrize(
    "speeds",
    [
        (0.4, 1, 1, 1),
        (0.05, 0.05, 0.05, 0.05),
        (0.2, 0.5, 0.5, 0.5),
        (0.1, 0.1, 0.1, 1),
        (0.01, 0.2, 0.2, 0.2),
    ],
    ids=["noisy-machine", "all-starved", "all-noisy", "one-faster-peer", "unevenly-starved"],
)
async def test_node_is_not_slow_unless_two_peers_are_far_faster(cluster, speeds):
    meters, _, slow_nodes = cluster
    for meter, speed in zip(meters, speeds, strict=True):
        meter.speed = speed
    await meters[0].wait_for_probes(CHECK_COUNT)
    assert slow_nodes == []


async def test_a_stall_that_ends_during_the_comparison_is_ignored(cluster):
    meters, _, slow_nodes = cluster
    for meter in meters[1:]:
        meter.usage, meter.sample_count = 0.9, 0
    await wait_until(lambda: all(meter.sample_count > CHECK_COUNT for meter in meters[1:]))
    meters[0].next_speeds = [0.01, 1.0] * CHECK_COUNT
    await wait_until(lambda: not meters[0].next_speeds)
    assert slow_nodes == []


async def test_last_probe_corrects_a_first_one_that_was_too_high(cluster):
    meters, views, _ = cluster
    meters[0].measure_speed = lambda: (
        0.1 if threading.current_thread() is threading.main_thread() else 0.4
    )
    await wait_until(lambda: views[0].is_slow(FIRST))


async def test_busy_node_is_never_probed(cluster):
    meters, views, _ = cluster
    busy_meter = meters[1]
    busy_meter.usage, busy_meter.sample_count = 0.9, 0
    await wait_until(lambda: busy_meter.sample_count > CHECK_COUNT)
    probe_count, meters[0].speed = busy_meter.probe_count, 0.1
    await wait_until(lambda: views[0].is_slow(FIRST))
    assert busy_meter.probe_count == probe_count


async def test_node_is_no_longer_slow_once_its_faster_peers_are_gone(cluster):
    meters, views, _ = cluster
    meters[0].speed = 0.1
    await wait_until(lambda: views[0].is_slow(FIRST))
    for view in views[1:3]:
        await view.close()
    await wait_until(lambda: not views[0].is_slow(FIRST))


def test_a_thread_that_holds_the_gil_does_not_lower_the_speed():
    stop_event = threading.Event()

    def hold_gil():
        while not stop_event.is_set():
            pass

    def measure_best_speed():
        return max(meter.measure_speed() for _ in range(3))

    meter, thread = CpuMeter(8), threading.Thread(target=hold_gil)
    idle_speed = measure_best_speed()
    thread.start()
    busy_speed = measure_best_speed()
    stop_event.set()
    thread.join()
    assert busy_speed > idle_speed / speed_monitor.PEER_SPEED_RATIO


async def test_node_that_is_too_starved_to_keep_its_connections_becomes_slow(cluster):
    meters, views, _ = cluster
    views[0]._transport.set_blocked_sites(["edge-2", "edge-3", "edge-4"])
    await wait_until(lambda: not any(views[0].is_alive(f"edge-{index}-0") for index in (2, 3, 4)))
    meters[0].speed = 0.05
    await meters[0].wait_for_probes(CHECK_COUNT)
    assert views[0].is_slow(FIRST)


async def test_isolated_node_on_a_busy_machine_is_not_slow(cluster):
    meters, views, _ = cluster
    views[0]._transport.set_blocked_sites(["edge-2", "edge-3", "edge-4"])
    await wait_until(lambda: not any(views[0].is_alive(f"edge-{index}-0") for index in (2, 3, 4)))
    meters[0].speed, meters[0].usage = 0.2, 0.3
    await meters[0].wait_for_probes(3)
    assert not views[0].is_slow(FIRST)


async def test_stalled_loop_asks_peers_that_seem_dead(cluster, monkeypatch):
    meters, views, _ = cluster
    for view in views[1:3]:
        await view.close()
    await wait_until(lambda: not any(views[0].is_alive(f"edge-{index}-0") for index in (2, 3)))
    meters[0].speed = 0.2
    monkeypatch.setattr(speed_monitor, "_MIN_BACKLOG_DELAY_S", -1)
    monkeypatch.setattr(speed_monitor, "_MIN_STALL_DELAY_S", -1)
    await wait_until(lambda: views[0].is_slow(FIRST))
    assert [view.is_saturated for view in views] == [True, False, False, False]
    meters[0].speed = meters[0].usage = 1.0
    await wait_until(lambda: not views[0].is_slow(FIRST) and not views[0].is_saturated)


async def test_probes_that_compete_after_a_pause_saturate_no_node(cluster, monkeypatch):
    meters, views, _ = cluster
    for meter in meters:
        meter.speed, meter.measure_thread_speed, meter.sample_count = 0.2, lambda: 0.8, 0
    monkeypatch.setattr(speed_monitor, "_MIN_BACKLOG_DELAY_S", -1)
    monkeypatch.setattr(speed_monitor, "_MIN_STALL_DELAY_S", -1)
    await wait_until(lambda: all(meter.sample_count for meter in meters))
    assert not any(view.is_saturated for view in views)


async def test_saturation_is_noticed_while_a_check_waits_for_peers(cluster, monkeypatch):
    meters, views, _ = cluster
    monkeypatch.setattr(speed_monitor, "_ANSWER_TIMEOUT_S", 600)
    views[0]._transport.set_blocked_sites(["edge-2", "edge-3", "edge-4"])
    meters[0].next_speeds = [0.2]
    await wait_until(lambda: not meters[0].next_speeds)
    meters[0].speed = 0.2
    monkeypatch.setattr(speed_monitor, "_MIN_BACKLOG_DELAY_S", -1)
    monkeypatch.setattr(speed_monitor, "_MIN_STALL_DELAY_S", -1)
    await wait_until(lambda: views[0].is_saturated)
