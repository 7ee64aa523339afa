import statistics
from collections import Counter

import pytest

from tests.support.gossip_simulation import GossipSimulation

FIRST = "edge-0-0"


def start_simulation(site_count=20, nodes_per_site=3, seed=0):
    simulation = GossipSimulation(site_count, nodes_per_site, seed)
    simulation.run_until(lambda: simulation.is_component(simulation.nodes), 3)
    simulation.run_for(1)
    return simulation


def test_silent_site_is_detected_by_every_node():
    simulation = start_simulation()
    simulation.paused_nodes = {name for name in simulation.nodes if name.startswith("edge-0-")}
    survivors = simulation.nodes.keys() - simulation.paused_nodes
    simulation.run_until(lambda: simulation.is_component(survivors), 2)
    assert {node for _, node in simulation.failure_reports} == simulation.paused_nodes


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("pause_s", "expected"), [(0.7, set()), (5, {FIRST}), (30, {FIRST})])
def test_paused_node_suspects_no_other_node(pause_s, expected, seed):
    simulation = start_simulation(12, 1, seed)
    simulation.paused_nodes = {FIRST}
    simulation.run_for(pause_s)
    simulation.paused_nodes = set()
    simulation.run_for(1)
    assert simulation.is_component(simulation.nodes)
    assert {node for _, node in simulation.failure_reports} == expected


@pytest.mark.parametrize("direction", [0, 1])
def test_one_way_partition_is_detected_on_both_sides(direction):
    simulation = start_simulation()
    side = set(list(simulation.nodes)[:15])
    rest = simulation.nodes.keys() - side
    simulation.should_drop = lambda *ends: ends[direction] in side and ends[1 - direction] in rest
    simulation.run_until(lambda: simulation.is_component(side) and simulation.is_component(rest), 3)
    simulation.should_drop = lambda *_ends: False
    simulation.run_until(lambda: simulation.is_component(simulation.nodes), 2)


def test_restart_with_an_earlier_clock_replaces_old_values():
    simulation = start_simulation()
    for value in (b"old", b"older"):
        simulation.cores[FIRST].publish("load", value)
    simulation.run_for(2)
    simulation.start_node(FIRST, first_version=0)
    simulation.cores[FIRST].publish("load", b"new")
    simulation.run_for(5)
    assert {core.get_value("load", FIRST) for core in simulation.cores.values()} == {b"new"}


def test_node_set_changes_one_node_at_a_time():
    simulation = start_simulation()
    remaining = [name for name in simulation.nodes if name != FIRST]
    for names in (remaining, list(simulation.nodes)):
        for name in remaining:
            simulation.set_known_nodes(name, names)
            simulation.run_for(0.1)
        simulation.run_for(1)
        assert simulation.is_component(names)
    assert {node for _, node in simulation.failure_reports} == {FIRST}


@pytest.mark.parametrize("seed", range(10))
def test_views_converge_after_loss_pauses_and_restarts(seed):
    simulation = start_simulation(12, 2, seed)
    rng, names = simulation.rng, list(simulation.nodes)
    simulation.should_drop = lambda *_ends: rng.random() < 0.3
    for _ in range(30):
        simulation.paused_nodes = set(rng.sample(names, 3))
        restarted = rng.choice(names)
        simulation.start_node(restarted, first_version=rng.getrandbits(50))
        simulation.run_for(rng.uniform(0, 1))
        for name in (restarted, *rng.sample(names, 8)):
            simulation.cores[name].publish("load", rng.randbytes(8))
        simulation.run_for(rng.uniform(0, 1))
    simulation.paused_nodes = set()
    simulation.should_drop = lambda *_ends: False
    simulation.run_for(6)
    assert simulation.is_component(names)
    assert all(simulation.has_spread("load", name) for name in names)


def test_message_rate_per_node_is_independent_of_the_cluster_size():
    rates = []
    for site_count in (12, 48):
        simulation = start_simulation(site_count, 4)
        simulation.message_count = 0
        simulation.run_for(2)
        rates.append(simulation.message_count / len(simulation.nodes))
    assert rates[1] < 1.15 * rates[0]


def test_urgent_value_floods_before_the_interval_of_a_large_cluster():
    simulation = start_simulation(48, 4)
    ordinary_node, urgent_node = list(simulation.nodes)[:2]
    for name in (ordinary_node, urgent_node):
        simulation.cores[name].publish("load", b"first")
        simulation.cores[name].publish("load", b"second", is_urgent=name == urgent_node)
    simulation.run_for(3.5)
    assert simulation.has_spread("load", urgent_node)
    assert not simulation.has_spread("load", ordinary_node)
    simulation.run_until(lambda: simulation.has_spread("load", ordinary_node), 5)


@pytest.mark.parametrize(("loop_delay_s", "expected"), [(0, {FIRST}), (0.8, set())])
def test_the_timeout_allows_for_the_delay_that_a_node_reports(loop_delay_s, expected):
    simulation = start_simulation(12, 1)
    simulation.cores[FIRST].loop_delay_s = loop_delay_s
    simulation.run_for(1)
    simulation.paused_nodes = {FIRST}
    simulation.run_for(3)
    assert {node for _, node in simulation.failure_reports} == expected
    simulation.run_until(lambda: simulation.is_component(simulation.nodes.keys() - {FIRST}), 7)


def test_a_flapping_node_stays_dead_for_distant_nodes_until_it_is_stable():
    simulation = start_simulation()
    for _ in range(20):
        simulation.paused_nodes = {FIRST}
        simulation.run_for(2)
        simulation.paused_nodes = set()
        simulation.run_for(2)
    report_counts = Counter(observer for observer, _ in simulation.failure_reports)
    assert statistics.median(report_counts.values()) <= 4
    simulation.run_until(lambda: simulation.is_component(simulation.nodes), 31)
