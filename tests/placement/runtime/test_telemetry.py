from types import SimpleNamespace

import pytest

from stickymoe.placement.runtime.telemetry import Telemetry
from tests.support.configs import create_topology
from tests.support.placement import MODEL_CONFIG, RecordingDispatcher

PEERS = {f"edge-{number}": [f"edge-{number}-0"] for number in (2, 3, 4)}
NODES = [node for (node,) in PEERS.values()]


@pytest.fixture
def dispatcher():
    return RecordingDispatcher(on_local_change=None)


@pytest.fixture
def telemetry(dispatcher):
    topology = create_topology(4, link_fields={"rtt_ms": 3})
    view = SimpleNamespace(topology=topology, site=topology.sites[0], model_config=MODEL_CONFIG)
    return Telemetry(view, dispatcher, lambda node: 0.02 if node == "edge-4-0" else 0.0035)


def record_latencies(telemetry, dispatcher, latencies_s, sample_count=1):
    dispatcher.peer_latencies_s = dict(zip(NODES, latencies_s, strict=True))
    for _ in range(sample_count):
        telemetry.record_sample(PEERS, elapsed_s=3)


def test_routing_counts_decay(telemetry, dispatcher):
    dispatcher.routing_counts[0, 0] = 1000
    telemetry.record_sample(PEERS, elapsed_s=3)
    dispatcher.routing_counts[0, 1] = 1000
    telemetry.record_sample(PEERS, elapsed_s=20)
    assert telemetry.routing_counts[0, :3] == pytest.approx([500, 1000, 0])


def test_only_a_large_deviation_overrides_the_configured_round_trip(telemetry):
    telemetry.record_sample(PEERS, elapsed_s=3)
    assert telemetry.rtts_s == {"edge-4": 0.02}


@pytest.mark.parametrize(("emulate_links", "expected"), [(True, {}), (False, {"edge-2": 0.001})])
def test_only_a_real_link_can_be_faster_than_configured(dispatcher, emulate_links, expected):
    topology = create_topology(3, link_fields={"rtt_ms": 5}, emulate_links=emulate_links)
    view = SimpleNamespace(topology=topology, site=topology.sites[0], model_config=MODEL_CONFIG)
    telemetry = Telemetry(view, dispatcher, lambda _node: 0.001)
    telemetry.record_sample({"edge-2": ["edge-2-0"]}, elapsed_s=3)
    assert telemetry.rtts_s == expected


def test_slow_pings_are_ignored_while_expert_calls_are_fast(telemetry, dispatcher):
    record_latencies(telemetry, dispatcher, [0.004, 0.004, 0.004])
    assert telemetry.rtts_s == {}


def test_only_a_lasting_delay_overrides_the_round_trip(telemetry, dispatcher):
    record_latencies(telemetry, dispatcher, [0.004, 0.004, 0.004])
    record_latencies(telemetry, dispatcher, [0.004, 0.004, 0.03], sample_count=3)
    assert telemetry.rtts_s == {}
    record_latencies(telemetry, dispatcher, [0.004, 0.004, 0.03], sample_count=10)
    assert telemetry.rtts_s == {"edge-4": 0.02}


def test_only_a_lasting_latency_is_a_site_delay(telemetry, dispatcher):
    dispatcher.peer_min_latencies_s = dict.fromkeys(NODES, 0.003)
    record_latencies(telemetry, dispatcher, [1.0, 0.003, 0.003], sample_count=2)
    assert telemetry.node_delays_s["edge-2-0"] == pytest.approx(0.997)
    assert telemetry.site_delays_s["edge-2"] == 0
    record_latencies(telemetry, dispatcher, [0.013, 0.003, 0.003])
    assert telemetry.site_delays_s["edge-2"] == pytest.approx(0.01)


def test_a_site_is_as_fast_as_its_best_candidate(telemetry, dispatcher):
    dispatcher.peer_latencies_s = {"edge-2-0": 0.05, "edge-2-1": 0.004}
    for _ in range(4):
        telemetry.record_sample({"edge-2": ["edge-2-0", "edge-2-1"]}, elapsed_s=3)
    assert telemetry.site_delays_s == {"edge-2": pytest.approx(0.0005)}


def test_a_peer_without_new_responses_has_no_delay(telemetry, dispatcher):
    record_latencies(telemetry, dispatcher, [0.04, 0.004, 0.02], sample_count=5)
    dispatcher.peer_min_latencies_s = {"edge-2-0": None}
    record_latencies(telemetry, dispatcher, [0.04, 0.004, 0.02])
    assert telemetry.site_delays_s["edge-2"] == 0


def test_a_node_that_delays_every_ping_but_not_every_call_has_a_delay(telemetry, dispatcher):
    dispatcher.peer_min_latencies_s = {"edge-4-0": 0.0035}
    record_latencies(telemetry, dispatcher, [0.004, 0.004, 0.012], sample_count=4)
    assert telemetry.rtts_s == {}
    assert telemetry.site_delays_s["edge-4"] == pytest.approx(0.0085)
