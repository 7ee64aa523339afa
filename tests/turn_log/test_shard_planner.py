"""Properties of the first shard map and of each sequence of changes."""

import random
from collections import Counter
from pathlib import Path

import pytest
from xxhash import xxh3_64_hexdigest

from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError
from stickymoe.turn_log.core.shard_map import SHARD_COUNT, Location, get_bucket
from stickymoe.turn_log.core.shard_planner import create_shard_map, plan_next_map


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


def apply_all_steps(shard_map, targets, lost=()):
    """Return the final map and the number of replaced replicas."""
    move_count = 0
    while planned := plan_next_map(shard_map, targets, lost, is_caught_up=True):
        assert planned.version == shard_map.version + 1 < 100
        assert count_distinct(planned, "site") == {3}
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

    mean_load = 3 * SHARD_COUNT / len(nodes)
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
        plan_next_map(shard_map, {name: nodes[name] for name in "ab"}, (), True)
    with pytest.raises(UsageError, match="only copies"):
        plan_next_map(shard_map, {name: nodes[name] for name in "abc"}, {"d", "e"}, True)
