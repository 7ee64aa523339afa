"""Which node mirrors a dialogue, and which of the two runs a turn."""

from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.capacity.mirrors import (
    MAX_SWITCH_GAIN,
    MIN_SWITCH_GAIN,
    PAIRING_COUNT,
    can_replace_lost_home,
    create_mirror_map,
    is_short_cache_mirrored,
    prefers_mirror,
)
from stickymoe.capacity.selection import LoadReport
from stickymoe.config.topology import load_topology
from tests.support.configs import create_topology

AVERAGE = LoadReport(core_count=2, saturation=0.7, mean_saturation=0.7)
KEYS = [f"tenant/{number}" for number in range(2000)]
DUNMERE = load_topology(Path(__file__).parents[2] / "scenarios" / "dunmere.toml")


def list_mirrors(topology, can_copy=lambda *_: True):
    """Return each node's site, and each node's mirror for each of 200 keys."""
    sites = {
        f"{site.name}-{index}": site for site in topology.sites for index in range(site.node_count)
    }
    mirror_map = create_mirror_map(topology, sites, can_copy)
    return sites, {node: [mirror_map.get_mirror(key, node) for key in KEYS[:200]] for node in sites}


def test_a_mirror_is_mirrored_by_its_home():
    _, mirrors = list_mirrors(DUNMERE)
    for home, nodes in mirrors.items():
        assert all(node != home == mirrors[node][index] for index, node in enumerate(nodes))


def test_a_sites_mirrors_spread_over_near_nodes_of_other_zones():
    sites, mirrors = list_mirrors(DUNMERE)
    pairs = [(sites[home], sites[node]) for home, nodes in mirrors.items() for node in nodes]
    assert sum(site is other for site, other in pairs) < 0.02 * len(pairs)
    assert sum(site.zone == other.zone for site, other in pairs) < 0.2 * len(pairs)
    assert sum(DUNMERE.get_link(a.name, b.name).rtt_ms for a, b in pairs) < 16 * len(pairs)
    assert all(PAIRING_COUNT / 2 < len(set(nodes)) <= PAIRING_COUNT for nodes in mirrors.values())


def test_a_new_site_changes_few_mirrors():
    links = tuple(link for link in DUNMERE.links if "region-h" not in link.between)
    _, before = list_mirrors(replace(DUNMERE, sites=DUNMERE.sites[:-1], links=links))
    _, after = list_mirrors(DUNMERE)
    is_kept = Counter(
        a == b for node in before for a, b in zip(before[node], after[node], strict=True)
    )
    assert is_kept[False] < 0.15 * is_kept.total()


@pytest.mark.parametrize("node_count", [2, 3])
def test_mirrors_stay_in_the_site_if_its_links_are_too_slow(node_count):
    sites, mirrors = list_mirrors(create_topology(3, {"node_count": node_count}), lambda *_: False)
    for home, nodes in mirrors.items():
        assert all(node != home and sites[node] is sites[home] for node in nodes)


@pytest.mark.parametrize("fields", [{"node_count": 1}, {"node_count": 2, "kv_disk_mib": 0}])
def test_a_single_node_or_one_without_a_disk_has_no_mirror(fields):
    _, mirrors = list_mirrors(create_topology(3, fields))
    assert all(set(nodes) == {None} for nodes in mirrors.values())


@pytest.mark.parametrize(
    ("home_changes", "mirror_changes", "extra_rtt_ms", "expected_share"),
    [
        ({}, {}, 0, 0),
        ({"saturation": 0.7 + MIN_SWITCH_GAIN}, {}, 0, 0),
        ({"saturation": 0.7 + (MIN_SWITCH_GAIN + MAX_SWITCH_GAIN) / 2}, {}, 0, 0.5),
        ({"saturation": 1.1}, {}, 0, 1),
        ({"saturation": 0.8}, {}, 50, 0),
        ({}, {}, -100, 1),
        ({"saturation": 0.9}, {}, 50, 1),
        ({}, {"saturation": 0.9}, -100, 0),
        ({"saturation": 1.1}, {"is_overloaded": True}, 0, 0),
        ({"saturation": 1.1}, {"is_draining": True}, 0, 0),
        ({"saturation": 1.1}, {"has_expert_coverage": False}, 0, 0),
        ({"is_overloaded": True}, {}, 0, 1),
        ({"is_overloaded": True, "saturation": 1.01}, {"saturation": 0.99}, 0, 0),
        ({"is_draining": True}, {}, 0, 1),
        ({"saturation": 1.02}, {"saturation": 0.94}, 0, 0),
        ({"saturation": 1.3}, {"saturation": 0.94}, 0, 1),
    ],
)
def test_share_of_turns_that_run_at_the_mirror(
    home_changes, mirror_changes, extra_rtt_ms, expected_share
):
    home, mirror = replace(AVERAGE, **home_changes), replace(AVERAGE, **mirror_changes)
    share = sum(prefers_mirror(key, home, mirror, extra_rtt_ms) for key in KEYS) / len(KEYS)
    assert share == pytest.approx(expected_share, rel=0.1)


@pytest.mark.parametrize(
    ("home_changes", "mirror_saturation", "is_mirrored"),
    [
        ({}, 0.7, True),
        ({}, 0.8, False),
        ({"saturation": 0.9}, 0.8, False),
        ({"saturation": 1.1}, 0.8, True),
        ({"saturation": 1.1}, 0.9, False),
    ],
)
def test_a_short_cache_is_copied_to_an_idle_mirror_or_one_that_gets_the_next_turn(
    home_changes, mirror_saturation, is_mirrored
):
    mirror = replace(AVERAGE, mean_saturation=mirror_saturation)
    assert is_short_cache_mirrored(replace(AVERAGE, **home_changes), mirror) == is_mirrored


def test_large_experts_have_every_cache_mirrored():
    report = replace(AVERAGE, saturation=0.9, mean_saturation=0.9, stream_gap_s=0.08)
    assert is_short_cache_mirrored(report, report) and can_replace_lost_home(report)
