import random
from collections import Counter

import pytest
from msgspec.structs import replace

from stickymoe.capacity.moves import count_due_moves, select_fallback, select_move_target
from stickymoe.capacity.selection import (
    LoadReport,
    select_new_home,
    select_replacement_home,
    select_standby_nodes,
)
from stickymoe.capacity.stream_model import StreamModel
from tests.support.configs import create_topology

AVERAGE = LoadReport(
    core_count=2, committed_tokens_per_core=1e6, saturation=0.7, mean_saturation=0.7
)
KEYS = [f"tenant/{number}" for number in range(2000)]


def create_reports(node_count=4, **changes_by_node):
    names = [f"n{number}" for number in range(node_count)]
    return {name: replace(AVERAGE, **changes_by_node.get(name, {})) for name in names}


def count_new_homes(reports, get_rtt_ms=lambda node: 2 * (node != "n0")):
    return Counter(select_new_home(key, "n0", reports, get_rtt_ms) for key in KEYS)


def test_entry_node_with_headroom_does_not_relay():
    reports = create_reports(n1={"committed_tokens_per_core": 0.95e6})
    assert set(count_new_homes(reports)) == {"n0"}
    reports = {"n0": LoadReport(2, committed_tokens_per_core=1e5), "n1": LoadReport(2)}
    assert set(count_new_homes(reports)) == {"n0"}


@pytest.mark.parametrize(
    "changes",
    [
        {"committed_tokens_per_core": 1.3e6},
        {"mean_saturation": 0.9},
        {"saturation": 0.9},
        {"saturation": 0.95, "committed_tokens_per_core": 0.3e6},
        {"cache_fraction": 0.95},
        {"entry_rate": 5.0},
        {"meets_slo": False},
        {"has_expert_coverage": False},
        {"is_draining": True},
    ],
    ids=str,
)
def test_entry_node_without_headroom_spreads_new_dialogues(changes):
    counts = count_new_homes(create_reports(n0=changes))
    assert set(counts) == {"n1", "n2", "n3"}
    assert max(counts.values()) < 1.2 * min(counts.values())


@pytest.mark.parametrize("turns_per_s", [0.1, 100])
def test_a_busy_entry_node_gets_fewer_dialogues_before_its_saturation_shows_it(turns_per_s):
    rates = {f"n{number}": turns_per_s * (17 if number == 0 else 1) for number in range(4)}
    counts = Counter(dict.fromkeys(rates, 0))
    for key in KEYS:
        reports = {
            node: LoadReport(2, 1e5 * counts[node], entry_rate=rate) for node, rate in rates.items()
        }
        (entry,) = random.Random(key).choices(list(rates), list(rates.values()))
        counts[select_new_home(key, entry, reports, lambda node, entry=entry: node != entry)] += 1
    assert counts["n0"] / (len(KEYS) / 4) == pytest.approx(0.8, abs=0.03)


def test_overflow_prefers_near_nodes_and_reaches_far_ones_when_needed():
    get_rtt_ms = {"n0": 0, "n1": 2, "n2": 40, "n3": 50_000}.get
    reports = create_reports(n0={"mean_saturation": 1.0})
    assert count_new_homes(reports, get_rtt_ms)["n1"] > 0.8 * len(KEYS)
    reports |= {"n1": reports["n0"], "n2": reports["n0"]}
    assert set(count_new_homes(reports, get_rtt_ms)) == {"n3"}


def test_slo_forecast_is_ignored_if_no_node_meets_it():
    reports = dict.fromkeys(["n0", "n1"], replace(AVERAGE, meets_slo=False))
    assert set(count_new_homes(reports)) == {"n0"}


def test_displaced_dialogues_scatter_by_cores_and_move_minimally():
    idle = {"committed_tokens_per_core": 0, "mean_saturation": 0}
    reports = create_reports(10, n0=idle, n1={"core_count": 8}, n2={"meets_slo": False})
    counts = Counter(select_replacement_home(key, reports) for key in KEYS)
    assert set(counts) == set(reports) - {"n2"}
    for node, count in counts.items():
        assert 0.5 < count / (len(KEYS) * reports[node].core_count / 24) < 2
    for key in KEYS:
        home = select_replacement_home(key, create_reports(10))
        assert home in ("n9", select_replacement_home(key, create_reports(9)))


@pytest.mark.parametrize("seed", range(3))
def test_burst_of_skewed_arrivals_stays_balanced_on_stale_reports(seed):
    rng = random.Random(seed)
    nodes = list(create_reports(12))
    entry_weights = [(rank + 1) ** -0.65 for rank in range(10)]
    home_counts, entry_counts, relayed_count = Counter(), Counter(), 0
    stale_reports = reports = dict.fromkeys(nodes, LoadReport(2))
    for _second in range(60):
        for entry_node in rng.choices(nodes[:10], entry_weights, k=120):
            home = select_new_home(
                str(rng.random()),
                entry_node,
                stale_reports,
                {**dict.fromkeys(nodes, 5), entry_node: 0}.get,
            )
            home_counts[home] += 1
            entry_counts[entry_node] += 1
            relayed_count += home != entry_node
        stale_reports = reports
        reports = {node: LoadReport(2, home_counts[node] * 6000) for node in nodes}
    assert max(home_counts.values()) < 1.1 * 600
    assert relayed_count < 1.3 * sum(max(count - 600, 0) for count in entry_counts.values())


def test_a_loaded_entry_node_prefers_its_siblings_to_idler_sites():
    reports = create_reports(n0={"mean_saturation": 0.9}, n2={"committed_tokens_per_core": 0.9e6})
    assert set(count_new_homes(reports, {"n0": 0, "n1": 0, "n2": 2, "n3": 2}.get)) == {"n1"}


def test_a_node_that_misses_its_forecast_gets_dialogues_once_the_others_are_saturated():
    reports = create_reports(n1={"meets_slo": False, "committed_tokens_per_core": 0})
    assert "n1" not in count_new_homes(reports)
    for node in ("n0", "n2", "n3"):
        reports[node] = replace(reports[node], mean_saturation=1.2)
    assert set(count_new_homes(reports)) == {"n1"}


def test_a_displaced_dialogue_goes_to_its_standby_copy():
    sites = dict(zip(create_reports(10), create_topology(10).sites, strict=True))
    for key in KEYS[:200]:
        assert (
            select_replacement_home(key, create_reports(10)) == select_standby_nodes(key, sites)[0]
        )


def test_only_lasting_saturation_above_the_typical_moves_dialogues_to_a_clearly_better_node():
    saturated = {"saturation": 0.95, "mean_saturation": 0.95}
    assert count_due_moves(replace(AVERAGE, saturation=2.0), 0.7, 1000) == 0
    assert count_due_moves(replace(AVERAGE, mean_saturation=2.0), 0.7, 1000) == 0
    assert count_due_moves(replace(AVERAGE, **saturated), 0.9, 1000) == 0
    assert 0 < count_due_moves(replace(AVERAGE, **saturated), 0.7, 1000) < 10
    reports = create_reports(3, n0=saturated, n1={"mean_saturation": 0.86})
    get_rtt_ms = {"n0": 0, "n1": 2, "n2": 30}.get
    assert {select_move_target(key, "n0", reports, get_rtt_ms) for key in KEYS} == {"n2"}
    reports["n2"] = reports["n1"]
    assert select_move_target("key", "n0", reports, get_rtt_ms) is None


def test_a_refused_turn_tries_its_mirror_else_a_node_with_room_and_none_in_a_general_overload():
    reports, get_rtt_ms = create_reports(3), {"n0": 0, "n1": 2, "n2": 30}.get
    assert select_fallback("key", "n0", "n2", reports, get_rtt_ms) == "n2"
    reports["n2"] = replace(AVERAGE, is_overloaded=True)
    assert select_fallback("key", "n0", "n2", reports, get_rtt_ms) == "n1"
    reports["n1"] = replace(AVERAGE, saturation=0.95)
    assert select_fallback("key", "n0", "n2", reports, get_rtt_ms) is None
    reports = create_reports(3, n0={"saturation": 1.0}, n1={"saturation": 1.0})
    assert select_fallback("key", "n0", "n2", reports, get_rtt_ms) is None


def test_moved_dialogue_returns_to_its_entry_site():
    reports = create_reports(n0={"saturation": 1.3, "mean_saturation": 1.3})
    get_entry_rtt_ms = {"n0": 20, "n1": 20, "n2": 20, "n3": 0}.get
    targets = {select_move_target(key, "n0", reports, get_entry_rtt_ms) for key in KEYS}
    assert targets == {"n3"}


def test_a_large_model_fills_the_fastest_home_until_its_streams_are_as_slow_as_the_others():
    models = {
        "edge": StreamModel(0.06, 0.0005, 4e-7, 0.06),
        "cloud": StreamModel(0.02, 0.0005, 4e-7),
    }
    rtts_ms, homes = {"edge": 0, "cloud": 6}, []

    def forecast_gap_s(node):
        return models[node].forecast_token_gap_s(count := homes.count(node), 3000 * count, 0.0)

    for key in KEYS[:300]:
        reports = {node: LoadReport(6, stream_gap_s=forecast_gap_s(node)) for node in models}
        homes.append(select_new_home(key, "edge", reports, rtts_ms.get))
    assert set(homes[:60]) == {"cloud"}
    assert forecast_gap_s("cloud") == pytest.approx(forecast_gap_s("edge"), rel=0.3)
    idle_reports = {node: LoadReport(6, stream_gap_s=models[node].fixed_pass_s) for node in models}
    assert select_new_home(KEYS[0], "edge", idle_reports, {"edge": 0, "cloud": 200}.get) == "edge"
