"""Takeover, stale homes, shutdown and draining."""

import asyncio
import contextlib
import math
import random

import pytest

from stickymoe.config.policies import Policies
from stickymoe.dialogues.balancing.balancer import LOAD_TOPIC
from stickymoe.errors import BusyError, RetryableError, TurnConflictError, UnavailableError
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


@pytest.mark.parametrize("fault", ["crash", "partition"])
async def test_relayed_stream_continues_on_a_new_home(cluster, fault):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 5
    turn = entry.put_turn("d", 1)
    await turn.wait_for_tokens(5)
    if fault == "crash":
        await home.stop()
    else:
        home.set_isolated(True)
    assert (await turn).home != home.site
    await verify_history(entry, "d", 2)
    await cluster.wait_until_idle()


async def test_returning_home_streams_nothing_stale_and_does_not_pull_back(cluster):
    old_home, entry, _ = cluster.nodes
    for dialogue_id in ("conflict", "next"):
        await old_home.put_turn(dialogue_id, 0)
    old_home.set_isolated(True)
    await entry.put_turn("conflict", 1)
    new_site = (await entry.put_turn("next", 1)).home
    old_home.set_isolated(False)
    await cluster.wait_until_converged()
    stale = old_home.put_turn("conflict", 1, "different")
    with pytest.raises(TurnConflictError):
        await stale
    assert not stale.events
    assert (await old_home.put_turn("next", 2)).home == new_site
    assert "alice/next" not in old_home.engine.caches
    await verify_history(old_home, "next", 3)


async def test_isolated_home_answers_nothing_without_a_quorum(cluster):
    home = cluster.nodes[0]
    for number in range(7):
        await home.put_turn(f"d{number}", 0)
    home.set_isolated(True)
    turns = [
        home.put_turn("d0", 1),
        home.put_turn("d1", 0),
        home.put_turn("d2", 0, "different"),
        home.put_turn("d3", 3),
        home.put_turn("d4", 1, max_tokens=10**6),
    ]
    requests = [*turns, home.client.get_dialogue("d5"), home.client.delete_dialogue("d6")]
    outcomes = await asyncio.gather(*requests, return_exceptions=True)
    assert {type(outcome) for outcome in outcomes} == {UnavailableError}
    assert not any(turn.events for turn in turns)


async def test_home_without_a_quorum_is_replaced_if_the_entry_node_has_one(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(4)) as cluster:
        home, entry, *others = cluster.nodes
        dialogue_id = next(
            f"d{number}"
            for number in range(100)
            if entry.config.name not in home.log.shard_map.get_members(f"alice/d{number}")
        )
        assert (await home.put_turn(dialogue_id, 0)).home == home.site
        await home.admin.set_blocked_sites(node.site for node in others)
        await wait_until(lambda: not any(home.membership.is_alive(n.config.name) for n in others))
        assert (await entry.put_turn(dialogue_id, 1)).home != home.site
        await verify_history(entry, dialogue_id, 2)


async def test_refused_rebuild_keeps_its_new_home_after_the_old_one_restarts(cluster):
    old_home, *others = cluster.nodes
    await old_home.put_turn("d", 0)
    await old_home.stop()
    await wait_until(lambda: not others[0].membership.is_alive(old_home.config.name))
    cluster.configure_engines(refusal=BusyError("rebuild budget"))
    with pytest.raises(BusyError):
        await others[0].put_turn("d", 1)
    (new_home,) = [node for node in others if node.dialogues.home.list_dialogues()]
    await old_home.start()
    await cluster.wait_until_converged()
    cluster.configure_engines(refusal=None)
    assert (await old_home.put_turn("d", 1)).home == new_home.site


async def test_busy_after_an_unknown_outcome_is_reported_as_unavailable(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 0
    turn = entry.put_turn("d", 1)
    await wait_until(lambda: home.engine.running_count)
    cluster.configure_engines(refusal=BusyError("rebuild budget"))
    await home.stop()
    with pytest.raises(UnavailableError, match="replacement is busy"):
        await turn


async def test_an_error_at_every_home_is_returned_after_one_replacement(cluster):
    home = cluster.nodes[0]
    await home.put_turn("d", 0)
    cluster.configure_engines(refusal=UnavailableError("no replica"))
    with pytest.raises(UnavailableError, match="no replica"):
        await home.put_turn("other", 0)
    assert home.dialogues.get_turn_counts()["home_failures"] == 1
    for node in cluster.nodes[1:]:
        node.engine.refusal = None
    home.forecast = None
    await wait_until(lambda: not home.dialogues.balancer.report.has_expert_coverage)
    assert (await home.put_turn("d", 1)).home != home.site


async def test_home_without_experts_is_replaced_despite_a_stale_report(cluster, monkeypatch):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    monkeypatch.setattr(home.membership, "publish", lambda *_arguments: None)
    home.engine.refusal, home.forecast = UnavailableError("no replica"), None
    await wait_until(lambda: not home.dialogues.balancer.report.has_expert_coverage)
    assert (await entry.put_turn("d", 1)).home != home.site


@pytest.mark.parametrize("full_count", [1, 2])
async def test_a_warm_home_streams_only_if_two_replicas_have_space(
    tmp_path, monkeypatch, full_count
):
    async with run_dialogue_cluster(tmp_path) as cluster:  # A full replica logs an error.
        home = cluster.nodes[0]
        await home.put_turn("d", 0)
        full_stores = [node.log._worker.store for node in cluster.nodes[:full_count]]
        monkeypatch.setattr(SqliteStore, "is_full", property(lambda store: store in full_stores))
        for node in cluster.nodes[:full_count]:  # A real `is_full` changes only during a batch.
            await node.log._worker.run_job(lambda _replica: None)
        turn = home.put_turn("d", 1)
        if full_count == 1:
            await turn
        else:
            with pytest.raises(UnavailableError):
                await turn
            assert turn.token_count == 0
        await verify_history(home, "d", 3 - full_count)


async def test_cache_of_an_unreachable_home_is_purged_when_it_returns(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.set_isolated(True)
    await entry.client.delete_dialogue("d")
    home.set_isolated(False)
    await wait_until(lambda: not home.engine.caches)


async def test_graceful_stop_finishes_running_turns_and_redirects_new_ones(cluster):
    home, entry, _ = cluster.nodes
    for dialogue_id in ("local", "relayed", "idle"):
        await home.put_turn(dialogue_id, 0, "x" * 300)
    home.engine.token_limit = 5
    turns = [home.put_turn("local", 1), entry.put_turn("relayed", 1)]
    for turn in turns:
        await turn.wait_for_tokens(5)
    stop_task = asyncio.create_task(home.stop(is_graceful=True))
    await wait_until(lambda: home.dialogues.balancer.report.is_draining)
    await wait_until(
        lambda: all(node.dialogues.balancer.is_draining(home.config.name) for node in cluster.nodes)
    )
    redirected_turn = await entry.put_turn("idle", 1)
    assert redirected_turn.home != home.site and redirected_turn.usage.cached_tokens > 300
    home.engine.token_limit = math.inf
    assert [turn.home for turn in await asyncio.gather(*turns)] == [home.site] * 2
    await stop_task


async def test_new_dialogue_avoids_a_busy_entry_node(cluster):
    entry = cluster.nodes[0]
    entry.engine.refusal = BusyError("overloaded")
    assert (await entry.put_turn("d", 0)).home != entry.site
    assert not entry.dialogues.home.list_dialogues()


async def test_new_dialogue_avoids_an_entry_node_that_misses_the_slo(cluster):
    entry = cluster.nodes[0]
    entry.forecast.meets_slo = False
    await cluster.wait_until_converged()
    assert (await entry.put_turn("d", 0)).home != entry.site


async def test_new_dialogue_avoids_an_entry_node_that_needs_prefill_peers(cluster):
    far, *near = cluster.nodes
    far.forecast.needs_prefill_peers = True
    for node in near:
        node.dialogues.balancer.committed_load.record("long", 10**8)
    await wait_until(lambda: not far.dialogues.balancer.report.meets_slo)
    assert (await far.put_turn("d", 0)).home != far.site


async def test_node_that_needs_prefill_peers_is_a_home_if_no_other_meets_the_slo(cluster):
    far, *near = cluster.nodes
    far.forecast.needs_prefill_peers = True
    for node in near:
        node.forecast.meets_slo = False
    names = [node.config.name for node in cluster.nodes]
    await wait_until(
        lambda: not any(far.membership.get_value(LOAD_TOPIC, name).meets_slo for name in names)
    )
    assert (await far.put_turn("d", 0)).home == far.site


async def test_per_turn_policy_changes_the_home(tmp_path):
    topology = create_topology(policies=Policies(home_selection="per_turn"))
    async with run_dialogue_cluster(tmp_path, topology) as cluster:
        entry = cluster.nodes[0]
        assert len({(await entry.put_turn("d", index)).home for index in range(20)}) == 3
        await verify_history(entry, "d", 20)


@pytest.mark.parametrize(("bandwidth_mbps", "recomputed_count"), [(1000, 0), (10, 6)])
async def test_drain_moves_caches_by_the_faster_method(tmp_path, bandwidth_mbps, recomputed_count):
    topology = create_topology(link_fields={"bandwidth_mbps": bandwidth_mbps})
    async with run_dialogue_cluster(tmp_path, topology) as cluster:
        source = cluster.nodes[0]
        for number in range(6):
            await source.put_turn(f"d{number}", 0)
        arguments = ("drain", source.site, "--cluster", tmp_path)
        result = await asyncio.to_thread(run_command, *arguments)
        assert "is drained: 6 dialogues moved, 0 remaining" in result.stdout
        assert cluster.count_generations() == 6 + recomputed_count
        assert not source.engine.caches
        for number in range(6):
            turn = await source.put_turn(f"d{number}", 1)
            assert turn.home != source.site and turn.usage.cached_tokens >= 19
        assert (await source.put_turn("while-draining", 0)).home != source.site
        await asyncio.to_thread(run_command, *arguments, "--cancel")
        assert (await source.put_turn("after-cancel", 0)).home == source.site


async def test_drain_waits_for_a_running_turn(cluster, tmp_path):
    source = cluster.nodes[0]
    source.engine.token_limit = 5
    turn = source.put_turn("d", 0)
    await turn.wait_for_tokens(5)
    arguments = ("drain", source.site, "--cluster", tmp_path, "--timeout", "0")
    assert (await asyncio.to_thread(run_command, *arguments)).returncode == 1
    source.engine.token_limit = math.inf
    assert (await turn).home == source.site
    await wait_until(lambda: not source.dialogues.home.list_dialogues())
    assert (await source.put_turn("d", 1)).usage.cached_tokens == 19
    result = await asyncio.to_thread(run_command, "drain", "nowhere", "--cluster", tmp_path)
    assert_usage_error(result, "nowhere")


async def test_turns_are_served_when_every_node_is_draining(cluster):
    for node in cluster.nodes:
        node.dialogues.drainer.set_draining(True)
    await cluster.wait_until_converged()
    await cluster.nodes[0].put_turn("d", 0)


@pytest.mark.parametrize("seed", range(3))
async def test_histories_survive_duplicates_disconnects_and_moves(cluster, seed):
    rng = random.Random(seed)

    async def send_attempt(dialogue_id, index):
        turn = rng.choice(cluster.nodes).put_turn(dialogue_id, index, rng.choice("ab"))
        with contextlib.suppress(RetryableError, TurnConflictError, TimeoutError):
            return await asyncio.wait_for(turn, rng.choice([rng.uniform(0, 0.1), None]))

    async def run_dialogue(dialogue_id):
        replies = []
        while len(replies) < 8:
            rng.choice(cluster.nodes).dialogues.drainer.set_draining(rng.random() < 0.3)
            attempts = [send_attempt(dialogue_id, len(replies)) for _ in range(3)]
            confirmed = {turn.reply for turn in await asyncio.gather(*attempts) if turn}
            assert len(confirmed) <= 1
            replies.extend(confirmed)
        turns = await verify_history(rng.choice(cluster.nodes), dialogue_id, 8)
        assert [turn.reply for turn in turns] == replies

    await asyncio.gather(*(run_dialogue(f"d{number}") for number in range(12)))
    await cluster.wait_until_idle()
