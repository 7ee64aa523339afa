"""Properties of the first shard map and of each sequence of changes."""

import random
from collections import Counter
from itertools import permutations
from pathlib import Path

import pytest
from xxhash import xxh3_64_hexdigest

from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError
from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.lost_nodes import check_lost_nodes
from stickymoe.turn_log.core.messages import ReplicaReport
from stickymoe.turn_log.core.shard_map import (
    DEFAULT_SHARD_COUNT,
    Location,
    get_bucket,
)
from stickymoe.turn_log.core.shard_planner import create_shard_map, plan_next_map
from stickymoe.turn_log.core.shard_state import Role, ShardReport


def load_nodes(scenario):
    topology = load_topology(Path(__file__).parents[2] / "scenarios" / f"{scenario}.toml")
    return {
        f"{site.name}-{index}": Location(site.name, site.zone)
        for site in topology.sites
        for index in range(site.node_count)
    }


def count_shards(shard_map):
    return Counter(node for replicas in shard_map.shards.values() for node in replicas.members)


def count_distinct(shard_map, attribute):
    return {
        len({getattr(shard_map.locations[node], attribute) for node in replicas.members})
        for replicas in shard_map.shards.values()
    }


def create_ready_reports(shard_map, lost=()):
    shards = dict.fromkeys(shard_map.shards, ShardReport(Role.VOTER, True, NO_GENERATION, {}))
    return {
        node: ReplicaReport(node, 1, shard_map.version, shards, [], False, None)
        for node in shard_map.locations.keys() - lost
    }


def apply_all_steps(shard_map, targets, lost=()):
    """Return the final map and the number of replaced replicas."""
    move_count = 0
    while planned := plan_next_map(shard_map, targets, lost, create_ready_reports(shard_map, lost)):
        assert planned.version == shard_map.version + 1
        assert planned.log_index < 100
        assert count_distinct(planned, "site") == {shard_map.replica_count}
        for shard, replicas in planned.shards.items():
            added = set(replicas.members) - set(shard_map.shards[shard].members)
            assert len(added) <= 1
            assert added <= set(replicas.joining)
            move_count += len(added)
        shard_map = planned
    return shard_map, move_count


@pytest.mark.parametrize("scenario", ["one-metro", "two-metros", "dunmere"])
def test_first_map_uses_distinct_zones_and_is_stable(scenario):
    nodes = load_nodes(scenario)
    shard_map = create_shard_map(nodes)

    assert count_distinct(shard_map, "zone") == {3}
    assert count_shards(shard_map).keys() == nodes.keys()
    assert shard_map == create_shard_map(dict(reversed(nodes.items())))
    assert apply_all_steps(shard_map, nodes) == (shard_map, 0)


def count_mean_peers(shard_map):
    pairs = {pair for item in shard_map.shards.values() for pair in permutations(item.members, 2)}
    return len(pairs) / len(shard_map.locations)


@pytest.mark.parametrize("scenario", ["one-metro", "two-metros", "dunmere"])
def test_five_replicas_are_at_five_sites(scenario):
    nodes = load_nodes(scenario)
    shard_map = create_shard_map(nodes, replica_count=5)

    assert count_distinct(shard_map, "site") == {5}
    assert count_distinct(shard_map, "zone") == {
        min(5, len({item.zone for item in nodes.values()}))
    }
    assert count_shards(shard_map).keys() == nodes.keys()
    assert apply_all_steps(shard_map, nodes) == (shard_map, 0)


def test_five_replicas_add_no_peers_in_a_large_cluster():
    nodes = load_nodes("dunmere")
    assert count_mean_peers(create_shard_map(nodes, replica_count=5)) <= count_mean_peers(
        create_shard_map(nodes)
    )


def test_replica_groups_survive_site_changes():
    nodes = load_nodes("dunmere")
    initial_nodes = {node: item for node, item in nodes.items() if item.site != "edge-a1"}
    lost = {node for node, item in nodes.items() if item.site in ("edge-a2", "edge-b1")}
    targets = {node: item for node, item in nodes.items() if node not in lost}
    first_map = create_shard_map(initial_nodes, replica_count=5)
    check_lost_nodes(first_map, lost)

    shard_map, _ = apply_all_steps(first_map, targets, lost)

    assert lost and shard_map.locations == targets
    assert (
        len({frozenset(item.members) for item in shard_map.shards.values()})
        <= shard_map.shard_count // 4
    )
    assert max(loads := count_shards(shard_map).values()) - min(loads) <= 8


def test_first_map_and_key_hash_are_frozen():
    shards = create_shard_map(load_nodes("two-metros")).shards.values()
    members = " ".join(node for replicas in shards for node in replicas.members)

    assert xxh3_64_hexdigest(members.encode()) == "ae49dfa8f975818b"
    assert get_bucket("tenant/dialogue") == 1500


def test_adding_a_site_moves_little_more_than_its_share():
    nodes = load_nodes("dunmere")
    initial_nodes = {
        node: location for node, location in nodes.items() if location.site != "edge-a1"
    }

    shard_map, move_count = apply_all_steps(create_shard_map(initial_nodes), nodes)

    mean_load = 3 * DEFAULT_SHARD_COUNT / len(nodes)
    assert all(abs(load - mean_load) < 2 for load in count_shards(shard_map).values())
    assert move_count < 1.2 * 4 * mean_load


@pytest.mark.parametrize("seed", range(8))
def test_random_change_ends_on_the_targets(seed):
    rng = random.Random(seed)
    sites = [Location(f"site-{index}", f"zone-{rng.randrange(4)}") for index in range(8)]
    nodes = {f"{site.site}-{index}": site for site in sites for index in range(rng.randint(1, 3))}
    old_sites = rng.sample(sites, rng.randint(3, 6))
    new_sites = rng.sample([site for site in sites if site != old_sites[0]], rng.randint(3, 6))
    initial_nodes, targets, lost = (
        {node: site for node, site in nodes.items() if site in selected}
        for selected in (old_sites, new_sites, old_sites[: seed % 2])
    )

    shard_map, _ = apply_all_steps(create_shard_map(initial_nodes), targets, lost)

    assert shard_map.locations == targets
    assert count_distinct(shard_map, "zone") == {min(3, len({site.zone for site in new_sites}))}


def test_impossible_targets_are_refused():
    nodes = {name: Location(name, "zone") for name in "abcde"}
    shard_map = create_shard_map(nodes)

    with pytest.raises(UsageError, match="at least 3 sites"):
        plan_next_map(shard_map, {name: nodes[name] for name in "ab"}, (), {})
    with pytest.raises(UsageError, match="only copies"):
        check_lost_nodes(shard_map, {"d", "e"})
