"""Mirrors, the choice of a turn's node, and moves between sites."""

import asyncio
import math
import random
import time

import pytest

from stickymoe.errors import BusyError
from stickymoe.turn_log.service import DialogueLog
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, set_token_gap, verify_history
from tests.support.waiting import wait_until

KEY, MESSAGE = "alice/a", "x" * 1000


@pytest.fixture
async def cluster(tmp_path, timeouts):
    async with run_dialogue_cluster(
        tmp_path, create_topology(3, {"node_count": 2}), timeouts
    ) as running:
        yield running


async def start_mirrored_dialogue(cluster):
    """Return the home, its mirror and a node of another site."""
    home = cluster.nodes[0]
    mirror = cluster.get_mirror(KEY, home)
    other = next(node for node in cluster.nodes if node.site not in (home.site, mirror.site))
    await home.put_turn("a", 0, MESSAGE)
    await wait_until(lambda: KEY in mirror.engine.caches)
    return home, mirror, other


def count_requests(*nodes):
    return [len(node.engine.requests) for node in nodes]


@pytest.mark.parametrize("entry_index", range(3))
async def test_turns_follow_the_faster_node_and_rebuild_nothing(cluster, monkeypatch, entry_index):
    monkeypatch.setattr("stickymoe.dialogues.home.standby.MAX_REBUILD_TOKENS", 500)
    home, mirror, _ = nodes = await start_mirrored_dialogue(cluster)
    entry = nodes[entry_index]
    await set_token_gap(cluster, home, 0.1)
    assert (await entry.put_turn("a", 1, MESSAGE)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [1, 1]
    assert [node.dialogues.get_status()["active_dialogues"] for node in (home, mirror)] == [0, 1]
    await wait_until(lambda: home.caches.count_tokens(KEY) > 2000)

    await set_token_gap(cluster, home, 0)
    await entry.put_turn("a", 2)
    assert count_requests(home, mirror) == [1, 2]
    await set_token_gap(cluster, mirror, 0.1)
    assert (await entry.put_turn("a", 3)).usage.cached_tokens > 2000
    assert count_requests(home, mirror) == [2, 2]
    await verify_history(entry, "a", 4)


async def test_busy_nodes_mirror_only_long_caches(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.standby.MAX_REBUILD_TOKENS", 3000)
    monkeypatch.setattr("stickymoe.dialogues.balancing.balancer.SATURATION_TIME_CONSTANT_S", 0.2)
    home, mirror, _ = await start_mirrored_dialogue(cluster)
    for node in home, mirror:
        await set_token_gap(cluster, node, 0.09)
    await home.put_turn("a", 1, MESSAGE)
    assert not home.dialogues.home._standby._pending_token_counts
    assert mirror.caches.count_tokens(KEY) < 2000
    await home.put_turn("a", 2, MESSAGE)
    await wait_until(lambda: mirror.caches.count_tokens(KEY) > 3000)


async def test_no_turn_is_offered_to_a_mirror_that_did_not_get_the_last_one(cluster, monkeypatch):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    (sibling,) = (node for node in cluster.nodes if node.site == other.site and node is not other)
    monkeypatch.setattr(home.dialogues.balancer, "mirrors_short_caches", lambda _mirror: False)
    await other.put_turn("a", 1)
    await wait_until(lambda: not sibling.dialogues._hints.is_mirrored(KEY))
    await set_token_gap(cluster, home, 0.1)
    await sibling.put_turn("a", 2)
    assert not mirror.dialogues.get_turn_counts()["offered_turns"]
    await set_token_gap(cluster, home, 0.15)
    assert (await sibling.put_turn("a", 3)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [3, 1]


async def test_a_node_reports_the_turns_that_enter_at_it(cluster):
    home, _, other = await start_mirrored_dialogue(cluster)
    await other.put_turn("a", 1)
    await wait_until(lambda: other.dialogues.balancer._create_report().entry_rate > 0)
    assert not cluster.get_mirror(KEY, home).dialogues.balancer._create_report().entry_rate


@pytest.mark.parametrize("cause", ["missing_cache", "refusal"])
async def test_a_mirror_that_cannot_serve_at_once_leaves_the_turn_to_the_home(cluster, cause):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    if cause == "refusal":
        mirror.engine.refusal = BusyError("full")
    else:
        mirror.engine.drop_cache(KEY)
    await set_token_gap(cluster, home, 0.1)
    assert (await other.put_turn("a", 1)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [2, 0]


async def test_a_duplicate_joins_its_turn_at_a_home_that_has_become_slow(cluster, timeouts):
    timeouts.dialogues.mirror_release_s = 30
    home, mirror, other = await start_mirrored_dialogue(cluster)
    home.engine.token_limit = 3
    original = other.put_turn("a", 1)
    await original.wait_for_tokens(3)
    await set_token_gap(cluster, home, 0.1)
    duplicate = other.put_turn("a", 1)
    await duplicate.wait_for_tokens(3)
    home.engine.token_limit = math.inf
    assert (await original).reply == (await duplicate).reply
    assert (await duplicate).home == home.site and count_requests(home) == [2]
    assert not mirror.dialogues.home.is_home_of(KEY) and mirror.caches.list_standby_keys() == [KEY]


async def test_a_mirror_starts_before_its_log_read_and_streams_after_it(cluster, monkeypatch):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    await set_token_gap(cluster, home, 0.1)
    read_event, read_log = asyncio.Event(), DialogueLog.read

    async def read_after_event(view):
        await read_event.wait()
        return await read_log(view)

    monkeypatch.setattr(DialogueLog, "read", read_after_event)
    turn = other.put_turn("a", 1)
    await wait_until(lambda: mirror.engine.requests)
    assert turn.token_count == 0
    read_event.set()
    assert (await turn).usage.cached_tokens > 1000 and count_requests(home, mirror) == [1, 1]


async def test_a_mirror_with_a_wrong_history_leaves_the_turn_to_the_home(cluster):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    mirror.caches.histories[KEY] = {1: mirror.caches.get_history(KEY, 1)[:-1]}
    await set_token_gap(cluster, home, 0.1)
    await other.put_turn("a", 1)
    assert count_requests(home, mirror) == [2, 1]
    await verify_history(other, "a", 2)


async def test_a_slow_copy_delays_the_next_to_a_node_that_was_unavailable(cluster, monkeypatch):
    home, mirror, _ = await start_mirrored_dialogue(cluster)
    send_cache, start_times_s = home.copier.send_cache, []

    async def send_slowly(*arguments):
        start_times_s.append(time.monotonic())
        await asyncio.sleep(0.2)
        return await send_cache(*arguments)

    monkeypatch.setattr(home.copier, "send_cache", send_slowly)
    with monkeypatch.context() as patch:
        patch.setattr(
            home.dialogues.balancer, "is_available", lambda node: node != mirror.config.name
        )
        await home.put_turn("a", 1)
        await wait_until(lambda: home.dialogues.home._standby._refill_end_times_s)
    await wait_until(lambda: start_times_s)
    await home.put_turn("a", 2)
    await wait_until(lambda: len(start_times_s) == 2)
    assert start_times_s[1] - start_times_s[0] > 0.45
    await wait_until(lambda: mirror.caches.count_tokens(KEY) == home.caches.count_tokens(KEY))


async def test_a_crashed_homes_dialogue_resumes_at_its_mirror(cluster):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    await home.stop()
    assert (await other.put_turn("a", 1)).usage.cached_tokens > 1000
    assert count_requests(mirror) == [1]


async def test_a_lost_homes_short_dialogue_avoids_a_busy_mirror_and_is_preferred(
    cluster, monkeypatch
):
    monkeypatch.setattr("stickymoe.dialogues.balancing.balancer.SATURATION_TIME_CONSTANT_S", 0.2)
    home, mirror, other = await start_mirrored_dialogue(cluster)
    await set_token_gap(cluster, mirror, 0.09)
    monkeypatch.setattr(other.dialogues.balancer, "select_home", lambda *_: other.config.name)
    await home.stop()
    await wait_until(lambda: not other.dialogues.balancer.is_available(home.config.name))
    assert (await other.put_turn("a", 1)).usage.cached_tokens > 1000
    await other.put_turn("a", 2)
    assert [request.is_displaced for request in other.engine.requests] == [True, False]


async def test_a_home_that_has_lost_its_cache_fetches_the_mirror(cluster):
    home, mirror, _ = await start_mirrored_dialogue(cluster)
    home.engine.drop_cache(KEY)
    assert (await home.put_turn("a", 1)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [2, 0]


async def test_a_restarted_node_keeps_its_mirrors(cluster):
    _, mirror, _ = await start_mirrored_dialogue(cluster)
    caches = dict(mirror.engine.caches)
    await mirror.stop()
    await mirror.start(caches)
    await wait_until(lambda: mirror.caches.list_standby_keys() == [KEY])


async def test_deletion_reaches_the_mirror(cluster):
    *_, other = await start_mirrored_dialogue(cluster)
    await other.client.delete_dialogue("a")
    await wait_until(lambda: not any(node.engine.caches for node in cluster.nodes))


async def test_a_drained_node_hands_its_dialogues_to_their_mirrors(cluster):
    home, mirror, _ = await start_mirrored_dialogue(cluster)
    home.dialogues.drainer.set_draining(True)
    await wait_until(lambda: not home.dialogues.drainer.get_status().remaining_dialogues)
    assert mirror.dialogues.home.is_home_of(KEY) and home.caches.list_standby_keys() == [KEY]


@pytest.mark.parametrize("cause", ["refusal", "slowness"])
async def test_a_mirror_fetches_its_cache_from_a_home_that_cannot_serve_the_turn(cluster, cause):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    mirror.engine.drop_cache(KEY)
    if cause == "refusal":
        home.engine.refusal = BusyError("full")
    else:
        await set_token_gap(cluster, home, 0.15)
    assert (await other.put_turn("a", 1)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [1, 1]
    counts = mirror.dialogues.get_turn_counts()
    assert (counts["missing_mirrors"], counts["fetched_caches"]) == (1, 1)
    await verify_history(other, "a", 2)


async def test_a_turn_that_home_and_mirror_refuse_runs_at_a_third_node(cluster):
    home, mirror, other = await start_mirrored_dialogue(cluster)
    home.engine.refusal = mirror.engine.refusal = BusyError("full")
    await set_token_gap(cluster, home, 0.1)
    assert (await other.put_turn("a", 1)).usage.cached_tokens > 1000
    assert cluster.count_generations() == 2 and not home.dialogues.home.is_home_of(KEY)
    await wait_until(lambda: other.dialogues.get_turn_counts()["fallback_turns"] == 1)
    await verify_history(other, "a", 2)


async def test_a_refused_turn_tries_one_other_node_and_keeps_its_home(cluster):
    home, _, other = await start_mirrored_dialogue(cluster)
    cluster.configure_engines(refusal=BusyError("full", 7))
    with pytest.raises(BusyError, match="full") as error:
        await other.put_turn("a", 1)
    assert error.value.retry_after_s == 7
    assert sum(node.dialogues.get_turn_counts()["offered_turns"] for node in cluster.nodes) == 1
    assert [node for node in cluster.nodes if node.caches.has_primary_cache(KEY)] == [home]


async def test_a_slow_node_moves_idle_dialogues_and_tells_their_entry_site(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.capacity.moves.MOVED_FRACTION", 1.0)
    home, mirror, _ = await start_mirrored_dialogue(cluster)
    entry = cluster.nodes[1]
    home.engine.token_gap_s = mirror.engine.token_gap_s = 5.0
    await wait_until(lambda: entry.dialogues._hints.get_home(KEY) not in (None, home.config.name))
    assert (await entry.put_turn("a", 1)).usage.cached_tokens > 1000
    assert count_requests(home, mirror) == [1, 0]
    assert entry.dialogues.get_turn_counts()["redirects"] == 0


async def test_siblings_share_their_hints(cluster):
    home, _, other = await start_mirrored_dialogue(cluster)
    await other.put_turn("a", 1)
    (sibling,) = (node for node in cluster.nodes if node.site == other.site and node is not other)
    await wait_until(lambda: sibling.dialogues._hints.get_home(KEY) == home.config.name)


@pytest.mark.parametrize("seed", range(2))
async def test_duplicates_apply_once_while_the_faster_node_changes(cluster, monkeypatch, seed):
    rng = random.Random(seed)
    monkeypatch.setattr(
        "stickymoe.capacity.mirrors.prefers_mirror", lambda *_: index == 1 or rng.random() < 0.5
    )
    for index in range(26):
        entries = rng.sample(cluster.nodes, 1 + 2 * (index % 2 and index > 1))
        events = await asyncio.gather(
            *(node.put_turn("a", index, max_tokens=2) for node in entries)
        )
        assert len({(event.reply, event.state_digest) for event in events}) == 1
        if index == 0:  # A mirror that lags redirects its turn, so only turn 1 switches for sure.
            await wait_until(lambda: sum(KEY in node.engine.caches for node in cluster.nodes) == 2)
    await verify_history(cluster.nodes[0], "a", 26)
    assert sum(node.dialogues.get_turn_counts()["mirror_turns"] for node in cluster.nodes)
