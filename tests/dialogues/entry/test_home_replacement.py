"""A home that cannot serve a turn is replaced, and a node that cannot serve reports that."""

import pytest
from msgspec.structs import replace

from stickymoe.config.policies import Policies
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.service import TurnLog
from tests.support.configs import create_nearest_home_topology, create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


@pytest.mark.parametrize("entry_index", [0, 1])
async def test_a_home_is_replaced_after_any_unavailable_error(cluster, entry_index):
    home, entry = cluster.nodes[0], cluster.nodes[entry_index]
    assert (await home.put_turn("d", 0)).home == home.site
    home.engine.refusal = UnavailableError("an error that no report shows")
    assert (await entry.put_turn("d", 1)).home != home.site
    await verify_history(entry, "d", 2)


async def test_the_replacement_is_at_another_site(tmp_path):
    topology = create_nearest_home_topology(3, {"node_count": 2})
    async with run_dialogue_cluster(tmp_path, topology) as cluster:
        home, sibling = cluster.nodes[:2]
        assert (await home.put_turn("d", 0)).home == sibling.site
        home.engine.refusal = sibling.engine.refusal = UnavailableError("a partition of the site")
        assert (await home.put_turn("d", 1)).home != home.site


async def test_a_home_that_reaches_only_one_voter_is_replaced(cluster):
    home, peer, entry = cluster.nodes
    assert (await home.put_turn("d", 0)).home == home.site
    peer.transport.set_blocked_sites([home.site])
    await home.stop()
    await home.start()
    await wait_until(
        lambda: (
            home.membership.is_alive(entry.config.name)
            and entry.membership.is_alive(home.config.name)
            and entry.dialogues.balancer.has_expert_coverage(home.config.name)
        )
    )
    await entry.put_turn("d", 1)
    await verify_history(entry, "d", 2)


async def test_a_fenced_home_is_replaced(cluster, monkeypatch):
    home, entry, _ = cluster.nodes
    assert (await home.put_turn("d", 0)).home == home.site
    monkeypatch.setattr(TurnLog, "is_fenced", property(lambda log: log is home.log))
    assert (await entry.put_turn("d", 1)).home != home.site
    await verify_history(entry, "d", 2)


async def test_nodes_with_different_selection_policies_agree_on_a_home(cluster):
    entry, home, _ = cluster.nodes
    await entry.stop()
    topology = replace(entry.config.topology, policies=Policies(home_selection="per_turn"))
    entry.config = replace(entry.config, topology=topology)
    await entry.start()
    await cluster.wait_until_converged()
    for number in range(20):
        await home.put_turn(f"d{number}", 0)
        await entry.put_turn(f"d{number}", 1)
        await verify_history(entry, f"d{number}", 2)


async def test_the_nearest_policy_skips_a_draining_site(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        entry = cluster.nodes[0]
        entry.dialogues.drainer.set_draining(True)
        assert (await entry.put_turn("d", 0, max_tokens=1)).home != entry.site
        assert not entry.engine.requests


async def test_a_draining_node_declines_a_new_dialogue_that_has_a_cache(cluster, monkeypatch):
    """A stale report selects it, and the turn's prefill ends before the quorum read."""
    node = cluster.nodes[0]
    balancer, select_home = node.dialogues.balancer, node.dialogues.balancer.select_home

    def select_local_first(key, index, excluded_nodes):
        return select_home(key, index, excluded_nodes) if excluded_nodes else node.config.name

    monkeypatch.setattr(balancer, "select_home", select_local_first)
    monkeypatch.setattr(node.caches, "has_primary_cache", lambda _key: True)
    balancer.set_draining(True)
    assert (await node.put_turn("d", 0)).home != node.site


async def test_only_an_isolated_node_reports_an_outage(cluster):
    isolated, peer, _ = cluster.nodes
    isolated.set_isolated(True)
    await wait_until(isolated.dialogues.describe_outage)
    with pytest.raises(UnavailableError, match="quorum of only 0 of 16"):
        isolated.dialogues.raise_if_unable_to_serve()
    await wait_until(lambda: not peer.membership.is_alive(isolated.config.name))
    await wait_until(lambda: peer.dialogues.describe_outage() is None)
    isolated.set_isolated(False)
    await wait_until(lambda: isolated.dialogues.describe_outage() is None)


async def test_some_unavailable_shards_are_no_outage(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(5)) as cluster:
        node, lost_nodes = cluster.nodes[0], cluster.nodes[3:]
        for lost in lost_nodes:
            await lost.stop()
        await wait_until(
            lambda: not any(node.membership.is_alive(n.config.name) for n in lost_nodes)
        )
        await wait_until(lambda: node.dialogues.describe_outage() is None)


async def test_missing_experts_are_an_outage_only_at_every_home(cluster):
    entry, *others = cluster.nodes
    entry.forecast = None
    await wait_until(lambda: not entry.dialogues.balancer.report.has_expert_coverage)
    await wait_until(lambda: entry.dialogues.describe_outage() is None)
    for node in others:
        node.forecast = None
    await wait_until(lambda: "expert" in (entry.dialogues.describe_outage() or ""))
