import asyncio
import contextlib
import dataclasses
import itertools
import math
import random
import time

import numpy as np
import pytest

from stickymoe.engine.load_control import prefill_planning
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.load_control.prefill_split import PrefillNode, Segment, split_prefill
from stickymoe.engine.parallel_prefill import client as segment_client
from stickymoe.engine.parallel_prefill import server as segment_server
from stickymoe.engine.parallel_prefill.messages import COMPUTE_SEGMENT, SegmentRequest
from stickymoe.errors import InvalidRequestError, UnavailableError
from stickymoe.kv_cache.transfer import CacheTransfer
from tests.support.configs import create_topology
from tests.support.engines import (
    EXPERT_SHAPE,
    MODEL,
    assert_matches_reference,
    create_next_request,
    create_request,
    start_engines,
)
from tests.support.kv_caches import evict_from_memory
from tests.support.transports import start_services
from tests.support.waiting import wait_until

COSTS = TurnCosts(MODEL.config)
HOME = PrefillNode("home", 1.0, 0.1)
PEERS = [PrefillNode(f"peer-{index}", 1.0, 0.1, 0.003, 1e-5, True) for index in range(4)]


def find_end_position(start_position, work_s):
    positions = itertools.count(start_position)
    return next(end for end in positions if COSTS.estimate_prefill_s(start_position, end) > work_s)


@pytest.mark.parametrize(("work_s", "peer_count"), [(0.1, 0), (0.3, 1), (0.9, 4)])
def test_only_the_peers_that_are_needed_and_sufficient_are_used(work_s, peer_count):
    end_position = find_end_position(5000, work_s)
    assert len(split_prefill(COSTS, 5000, end_position, HOME, PEERS)) == peer_count


@pytest.mark.parametrize(
    ("work_s", "expected_names"), [(0.4, {"near-0", "near-1"}), (0.9, {"near-0", "near-1", "far"})]
)
def test_another_site_is_used_only_if_the_homes_own_does_not_suffice(work_s, expected_names):
    peers = [PrefillNode("far", 2.0, 0.1, 0.003, 1e-5, is_remote=True)]
    peers += [PrefillNode(f"near-{index}", 0.9, 0.1, 0.0002, 1e-6) for index in range(2)]
    segments = split_prefill(COSTS, 5000, find_end_position(5000, work_s), HOME, peers)
    assert {segment.node for segment in segments} == expected_names


def test_a_prompt_that_one_node_cannot_have_in_flight_is_split_however_fast_it_is():
    home = PrefillNode("home", 100.0, 0.15)
    peers = [PrefillNode(f"near-{index}", 100.0, 0.15, 0.0002, 1e-6) for index in range(3)]
    assert [len(split_prefill(COSTS, 0, end, home, peers)) for end in (4000, 6000)] == [0, 1]


@pytest.mark.parametrize(("work_s", "peer_count"), [(0.05, 0), (0.5, 1)])
def test_a_site_whose_passes_are_slow_splits_only_a_long_prompt(work_s, peer_count):
    home = HOME._replace(expert_wait_s=0.26)
    peers = [PrefillNode(f"near-{index}", 1.0, 0.26, 0.0002, 1e-6) for index in range(3)]
    end_position = find_end_position(5000, work_s)
    assert len(split_prefill(COSTS, 5000, end_position, home, peers)) == peer_count


def test_far_home_computes_only_the_last_token():
    far_home = HOME._replace(expert_wait_s=0.45, needs_peers=True)
    assert split_prefill(COSTS, 5000, 5100, far_home, PEERS) == (Segment("peer-0", 5000, 5099),)


@pytest.mark.parametrize("expert_wait_s", [0.21, 0.26, 0.4])
def test_short_prompt_stays_at_a_congested_home(expert_wait_s):
    home = HOME._replace(expert_wait_s=expert_wait_s)
    assert split_prefill(COSTS, 5000, 5100, home, PEERS) == ()


@pytest.mark.parametrize(("transfer_s_per_token", "peer_count"), [(1e-5, 4), (1e-4, 1), (1e-3, 0)])
def test_late_prompt_uses_the_peers_that_save_more_time_than_their_kv_takes(
    transfer_s_per_token, peer_count
):
    peers = [peer._replace(transfer_s_per_token=transfer_s_per_token) for peer in PEERS]
    assert len(split_prefill(COSTS, 5000, find_end_position(5000, 4.0), HOME, peers)) == peer_count


def test_homes_own_part_grows_smoothly_with_the_message():
    durations_s = []
    for end_position in range(6000, 22_000, 250):
        segments = split_prefill(COSTS, 5000, end_position, HOME, PEERS)
        assert all(item.end_position - item.start_position <= 4096 for item in segments)
        durations_s.append(COSTS.estimate_prefill_s(segments[-1].end_position, end_position))
    assert all(later < 1.6 * earlier for earlier, later in itertools.pairwise(durations_s))


def test_long_message_takes_the_slack_of_decode_but_a_rebuild_does_not():
    planner = prefill_planning.PrefillPlanner(MODEL.config, lambda: HOME, list)
    message, rebuild = (
        planner.plan_range(0, 16_000, True, prefill_planning.PrefillQueue("", is_rebuild))
        for is_rebuild in (False, True)
    )
    assert message.schedule.deadline_horizon_ns == 120_000_000
    assert rebuild.schedule.deadline_horizon_ns > 3600e9


def test_thin_links_are_not_used():
    peers = [peer._replace(transfer_s_per_token=1e-4) for peer in PEERS]
    assert split_prefill(COSTS, 5000, find_end_position(5000, 0.3), HOME, peers) == ()


def test_fastest_peer_is_chosen_before_the_nearest():
    peers = [PEERS[0]._replace(speed=0.2, rtt_s=0.002), PEERS[1]]
    (segment,) = split_prefill(COSTS, 5000, find_end_position(5000, 0.3), HOME, peers)
    assert segment.node == "peer-1"


def test_segment_of_a_long_prompt_yields_to_a_shorter_prompt_of_its_own_size():
    planner = prefill_planning.PrefillPlanner(MODEL.config, lambda: HOME, list)
    positions = 5000, find_end_position(5000, 0.15)
    segment = planner.plan_range(*positions, has_waiting_user=True, min_prompt_work_s=0.8)
    prompt = planner.plan_range(*positions, has_waiting_user=True)
    assert prompt.schedule.deadline_ns < segment.schedule.deadline_ns < time.monotonic_ns()


def test_segments_are_consecutive_and_leave_the_last_token():
    rng = random.Random(0)
    split_count = 0
    for _ in range(2000):
        start_position = rng.choice([0, rng.randrange(20_000)])
        end_position = start_position + int(2 ** rng.uniform(0, 13))
        home, *peers = (
            node._replace(
                speed=rng.uniform(0.05, 8),
                expert_wait_s=rng.uniform(0, 0.5),
                needs_peers=rng.random() < 0.5,
            )
            for node in [HOME, *PEERS]
        )
        segments = split_prefill(COSTS, start_position, end_position, home, peers)
        split_count += bool(segments)
        for segment in segments:
            assert start_position == segment.start_position < segment.end_position < end_position
            start_position = segment.end_position
    assert split_count > 500


@contextlib.asynccontextmanager
async def start_splitting_engines(root, monkeypatch, timeout_s=60.0, topology=None):
    """Yield engines that give a random segment of each prompt to each of the other nodes."""
    rng = random.Random(1)

    def split_randomly(_costs, start_position, end_position, _home, peers):
        cuts = sorted(rng.sample(range(start_position + 1, end_position), len(peers)))
        ranges = itertools.pairwise([start_position, *cuts])
        return tuple(Segment(peer.name, *item) for peer, item in zip(peers, ranges, strict=True))

    monkeypatch.setattr(prefill_planning, "split_prefill", split_randomly)
    monkeypatch.setattr(prefill_planning, "_MAX_INTERACTIVE_PREFILL_S", 60.0)
    monkeypatch.setattr(prefill_planning, "_MAX_INTERACTIVE_BACKLOG_S", 60.0)
    monkeypatch.setattr(segment_client, "_MAX_BACKLOG_S", 60.0)
    monkeypatch.setattr(segment_client, "SEGMENT_TIMEOUT_S", timeout_s)
    monkeypatch.setattr(segment_server, "SEGMENT_TIMEOUT_S", timeout_s)
    async with start_engines(root, topology, replica_count=2) as nodes:
        await nodes[0].engine.segment_client.refresh_offers()
        yield nodes
        await wait_until(lambda: not any(node.kv_cache.get_usage().lease_count for node in nodes))
        assert not any(node.kv_cache.get_usage().cache_count for node in nodes[1:])


def count_prefills(node):
    statistics = node.engine.get_statistics()
    return statistics["parallel_prefills"], statistics["failed_parallel_prefills"]


@pytest.mark.parametrize("is_announced", [False, True])
async def test_a_peer_with_a_backlog_gets_no_segment(tmp_path, monkeypatch, is_announced):
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, peer, other):
        client, planner = home.engine.segment_client, peer.engine._reservations.planner
        plan = dataclasses.replace(planner.plan_range(0, 30_000, False), duration_s=600)
        planner.start_plan(plan)
        if not is_announced:
            await client.refresh_offers()
        monkeypatch.setattr(client, "_refresh_s", math.inf)
        await wait_until(lambda: [node.name for node in client.list_peers()] == [other.name])
        planner.finish_plan(plan)
        await client.refresh_offers()
        assert len(client.list_peers()) == 2


async def test_a_short_backlog_lowers_a_peers_speed(tmp_path, monkeypatch):
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, peer, *_):
        client = home.engine.segment_client
        monkeypatch.setattr(client, "_refresh_s", math.inf)
        speeds = {node.name: node.speed for node in client.list_peers()}
        peer.engine.segment_server.notify_clients(59)

        def list_slowed_peers():
            return [node.name for node in client.list_peers() if node.speed < speeds[node.name] / 2]

        await wait_until(lambda: list_slowed_peers() == [peer.name])


async def test_replies_match_reference(tmp_path, monkeypatch):
    async def run_dialogue(home, message_lengths):
        request = create_request(str(message_lengths), message_lengths[0])
        turns = [(request, await home.generate(request))]
        for length in message_lengths[1:]:
            request = create_next_request(*turns[-1], length)
            turns.append((request, await home.generate(request)))
        return turns

    dialogues = [(3, 242, 3), (245, 600), (1500, 40)]
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, *peers):
        histories = await asyncio.gather(*(run_dialogue(home, item) for item in dialogues))
        assert count_prefills(home) == (7, 0)
        assert all(peer.engine.get_statistics()["prefill_tokens"] for peer in peers)
    for request, result in itertools.chain(*histories):
        assert_matches_reference(request, result)


@pytest.mark.parametrize("is_healed", [False, True])
async def test_home_recomputes_after_lost_frames(tmp_path, monkeypatch, is_healed):
    request = create_request("key", 1200)
    async with start_splitting_engines(tmp_path, monkeypatch, timeout_s=3.0) as (home, peer, _):
        generation = asyncio.create_task(home.generate(request))
        link = home.transport.get_link_state(peer.transport.config.site.name)
        link.is_blocked = True
        streams = home.engine.dispatcher.exchange.kv_streams
        indices = home.engine.dispatcher.exchange.open_kv_streams

        def has_lost_a_frame():
            open_streams = [streams[indices.values[index]] for index in range(indices.count)]
            return any(item.channel.link.is_blocked and item.output.layer for item in open_streams)

        await wait_until(has_lost_a_frame)
        link.is_blocked = not is_healed
        result = await generation
        assert count_prefills(home) == (1, 1)
    assert_matches_reference(request, result)


@pytest.mark.parametrize("copy_state", ["intact", "damaged", "other_history"])
@pytest.mark.parametrize("prompt_length", [700, 757])
async def test_peers_with_a_copy_read_the_context_from_their_disks(
    tmp_path, monkeypatch, copy_state, prompt_length
):
    """The cache of the longer prompt ends with a whole block."""
    request = create_request("key", prompt_length)
    async with start_splitting_engines(tmp_path, monkeypatch) as nodes:
        home, *peers = nodes
        next_request = create_next_request(request, await home.generate(request), 300)
        if copy_state == "other_history":
            await home.generate(create_request("key", prompt_length, seed=1))
        transfers = [CacheTransfer(node.kv_cache, node.transport) for node in nodes]
        async with start_services(transfers):
            for peer in peers:
                assert await transfers[0].send_cache(peer.name, "key", is_standby=True)
        if copy_state == "other_history":
            await home.generate(request)
        await evict_from_memory(home.kv_cache)
        if copy_state == "damaged":
            (path,) = peers[0].transport.config.data_dir.rglob("*.kv")
            path.write_bytes(bytes(path.stat().st_size))
        result = await home.generate(next_request)
        assert count_prefills(home)[1] == (copy_state == "damaged")
        assert bool(peers[0].kv_cache.get_usage().loaded_bytes) == (copy_state == "intact")
        assert bool(peers[0].kv_cache.count_tokens("key")) == (copy_state != "damaged")
        for peer in peers:
            peer.kv_cache.drop("key")
    assert_matches_reference(next_request, result)


@pytest.mark.parametrize("tier", ["disk", "damaged_disk"])
async def test_segments_follow_a_cache_that_is_still_loading(tmp_path, monkeypatch, tier):
    request = create_request("key", 700)
    async with start_splitting_engines(tmp_path, monkeypatch, timeout_s=3.0) as (home, _, _):
        request = create_next_request(request, await home.generate(request), 300)
        await evict_from_memory(home.kv_cache)
        if tier == "damaged_disk":
            (path,) = tmp_path.rglob("*.kv")
            path.write_bytes(bytes(path.stat().st_size))
        result = await home.generate(request)
        assert count_prefills(home)[0] == 2
        assert (home.kv_cache.get_usage().loaded_bytes > 0) == (tier != "damaged_disk")
    assert result.num_cached_tokens == (0 if tier == "damaged_disk" else 711)
    assert_matches_reference(request, result)


async def test_background_segments_match_reference(tmp_path, monkeypatch):
    request = create_request("key", 900)
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, *_):
        monkeypatch.setattr(prefill_planning, "_MAX_INTERACTIVE_PREFILL_S", 1e-9)
        result = await home.generate(request)
        assert count_prefills(home) == (1, 0)
    assert_matches_reference(request, result)


async def test_home_computes_a_segment_that_is_refused(tmp_path, monkeypatch):
    request = create_request("key", 600)
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, peer, _):
        monkeypatch.setattr(peer.kv_cache, "acquire", lambda *_arguments: None)
        result = await home.generate(request)
        assert count_prefills(home) == (1, 1)
    assert_matches_reference(request, result)


async def test_abort_frees_the_leases_of_peers_and_keeps_a_valid_cache(tmp_path, monkeypatch):
    request = create_request("key", 1500, max_tokens=200)
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, peer, _):
        generation = home.engine.submit(request, lambda _token_ids: None)
        await wait_until(lambda: peer.engine.get_statistics()["prefill_tokens"])
        generation.abort()
        with pytest.raises(UnavailableError, match="aborted"):
            await generation.wait()
        request = create_request("key", 10, request.prompt_token_ids)
        result = await home.generate(request)
    assert_matches_reference(request, result)


@pytest.mark.parametrize(
    "request_fields", [(0, [-1]), (0, [MODEL.config.vocab_size]), (32_768, [65])]
)
async def test_invalid_segment_is_refused(tmp_path, request_fields):
    async with start_engines(tmp_path) as (home, peer, _):
        request = SegmentRequest(1, *request_fields)
        with pytest.raises(InvalidRequestError):
            await home.transport.call_stream(peer.name, COMPUTE_SEGMENT, request, print)


async def test_offer_of_a_removed_peer_is_dropped_before_the_next_refresh(tmp_path):
    async with start_engines(tmp_path) as (home, removed, other):
        client = home.engine.segment_client
        await client.refresh_offers()
        assert {peer.name for peer in client.list_peers()} == {removed.name, other.name}
        home.engine.dispatcher.set_peer_experts(removed.name, None)
        assert [peer.name for peer in client.list_peers()] == [other.name]


async def test_streams_carry_no_kv_of_a_blocks_previous_owner(tmp_path, monkeypatch):
    request = create_request("key", 20)
    async with start_splitting_engines(tmp_path, monkeypatch) as nodes:
        pools = [node.kv_cache.pool[:, :8] for node in nodes]
        for marker, pool in enumerate(pools, 1):
            pool.fill(marker)
        with monkeypatch.context() as patch:
            patch.setattr(prefill_planning, "split_prefill", lambda *_: ())
            request = create_next_request(request, await nodes[0].generate(request), 20)
        for next_request in request, create_request("other-key", 20):
            assert_matches_reference(next_request, await nodes[0].generate(next_request))
            for own_marker, pool in enumerate(pools, 1):
                markers = {item for item in (1, 2, 3) if bytes([item]) * 256 in pool.tobytes()}
                assert markers == {own_marker}
        assert count_prefills(nodes[0]) == (2, 0)


async def test_a_failure_of_a_prefill_peers_expert_site_discards_the_cache(tmp_path, monkeypatch):
    async with start_splitting_engines(tmp_path, monkeypatch) as (home, *peers):
        for peer in peers:
            peer.kv_cache.set_peer_sites(peer.kv_cache.peer_sites | {"far"})
        await home.generate(create_request("key", 100, max_tokens=1))
        assert home.engine.discard_suspect_caches({"other": 1}) == 0
        assert home.engine.discard_suspect_caches({"other": 1, "far": 1}) == 1


async def test_expert_sites_include_those_that_computed_segments(tmp_path, monkeypatch):
    async with start_splitting_engines(tmp_path, monkeypatch) as nodes:
        for node in nodes:
            node.engine.dispatcher.set_local_experts(np.ones(EXPERT_SHAPE, np.bool_))
        result = await nodes[0].generate(create_request("key", 100, max_tokens=1))
    assert result.expert_sites == ("edge-1", "edge-2", "edge-3")


async def test_the_sites_other_nodes_and_one_node_of_each_other_site_compute_segments(
    tmp_path, monkeypatch
):
    topology, request = create_topology(3, {"node_count": 2}), create_request("key", 900)
    async with start_splitting_engines(tmp_path, monkeypatch, topology=topology) as nodes:
        home, sibling, *_ = nodes
        for node in nodes:
            node.engine.dispatcher.set_local_experts(np.ones(EXPERT_SHAPE, np.bool_))
        home.engine.dispatcher.set_peer_experts(sibling.name, np.zeros(EXPERT_SHAPE, np.bool_))
        await home.engine.segment_client.refresh_offers()
        assert_matches_reference(request, await home.generate(request))
        assert home.engine.get_statistics()["failed_parallel_prefills"] == 0
        counts = [node.engine.get_statistics()["prefill_tokens"] for node in nodes]
    assert sum(counts) == 900 and counts[1] > 0
    assert sum(map(bool, counts[2:4])) == sum(map(bool, counts[4:])) == 1
