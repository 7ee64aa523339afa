import random
from collections import Counter

import pytest
from msgspec.structs import replace

from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S, CommittedLoad
from stickymoe.dialogues.balancing.selection import (
    LoadReport,
    select_new_home,
    select_replacement_home,
)

AVERAGE = LoadReport(core_count=2, committed_tokens_per_core=1e6, utilization=0.7)
KEYS = [f"tenant/{number}" for number in range(2000)]


def create_reports(node_count=4, **changes_by_node):
    names = [f"n{number}" for number in range(node_count)]
    return {name: replace(AVERAGE, **changes_by_node.get(name, {})) for name in names}


def count_new_homes(reports, get_rtt_ms=lambda node: 2):
    return Counter(select_new_home(key, "n0", reports, get_rtt_ms) for key in KEYS)


def test_entry_node_with_headroom_does_not_relay():
    assert set(count_new_homes(create_reports(n1={"committed_tokens_per_core": 0.95e6}))) == {"n0"}
    reports = {"n0": LoadReport(2, committed_tokens_per_core=1e5), "n1": LoadReport(2)}
    assert set(count_new_homes(reports)) == {"n0"}


@pytest.mark.parametrize(
    "changes",
    [
        {"committed_tokens_per_core": 1.3e6},
        {"utilization": 0.9},
        {"cache_fraction": 0.95},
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


def test_overflow_prefers_near_nodes_and_reaches_far_ones_when_needed():
    get_rtt_ms = {"n0": 0, "n1": 2, "n2": 40, "n3": 50_000}.get
    reports = create_reports(n0={"utilization": 1.0})
    assert count_new_homes(reports, get_rtt_ms)["n1"] > 0.8 * len(KEYS)
    reports |= {"n1": reports["n0"], "n2": reports["n0"]}
    assert set(count_new_homes(reports, get_rtt_ms)) == {"n3"}


def test_slo_forecast_is_ignored_if_no_node_meets_it():
    reports = dict.fromkeys(["n0", "n1"], replace(AVERAGE, meets_slo=False))
    assert set(count_new_homes(reports)) == {"n0"}


def test_displaced_dialogues_scatter_by_cores_and_move_minimally():
    idle = {"committed_tokens_per_core": 0, "utilization": 0}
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
            home = select_new_home(str(rng.random()), entry_node, stale_reports, lambda node: 5)
            home_counts[home] += 1
            entry_counts[entry_node] += 1
            relayed_count += home != entry_node
        stale_reports = reports
        reports = {node: LoadReport(2, home_counts[node] * 6000) for node in nodes}
    assert max(home_counts.values()) < 1.1 * 600
    assert relayed_count < 1.3 * sum(max(count - 600, 0) for count in entry_counts.values())


def test_committed_load_counts_each_active_dialogue_once():
    now = 0
    load = CommittedLoad(lambda: now)
    for key in ("renewed", "expired", "removed"):
        load.record(key, 100)
    load.remove("removed")
    assert (load.dialogue_count, load.context_tokens) == (2, 200)
    now += ACTIVE_WINDOW_S + 1
    load.record("renewed", 700)
    load.remove_expired()
    assert (load.dialogue_count, load.context_tokens) == (1, 700)


def test_committed_load_expires_a_dialogue_that_was_recorded_as_idle():
    now = 0
    load = CommittedLoad(lambda: now)
    load.record("recent", 100)
    load.record("idle", 200, idle_s=ACTIVE_WINDOW_S - 1)
    now += 2
    load.remove_expired()
    assert load.context_tokens == 100
