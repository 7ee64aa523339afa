import asyncio
import itertools
import time

import numpy as np

from stickymoe.bench.load.server_usage import fetch_counters
from stickymoe.bench.report.json_report import compute_top5_expert_share
from stickymoe.client import NodeClient, create_session
from stickymoe.schema import TurnRequest
from stickymoe.slo import MAX_GAP_S, MAX_SLOWEST_TENTH_GAP_S
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_topology
from tests.support.placement import REPLICATING_SITE_FIELDS

STREAM_COUNT = 20
EXPERT_COUNT = 24 * 64
# Planning precedes the first visible change, and further experts move after it.
CHANGE_MARGIN_S = 2.0


async def fetch_placement(cluster):
    """Return every (site, layer, expert), and check each site's limits."""
    placement = set()
    for site in cluster.sites:
        experts = (await cluster.get_status(site))["experts"]
        layer_counts = list(map(len, experts.values()))
        assert sum(layer_counts) <= REPLICATING_SITE_FIELDS["expert_slots"]
        assert max(layer_counts) <= REPLICATING_SITE_FIELDS["max_experts_per_layer"]
        placement |= {(site, layer, expert) for layer in experts for expert in experts[layer]}
    return placement


async def observe_placement_change(cluster):
    """Return the time of the first change, `CHANGE_MARGIN_S` later. Checks coverage throughout."""
    previous, change_time = await fetch_placement(cluster), None
    async with asyncio.timeout(180):
        while change_time is None or time.monotonic() < change_time + CHANGE_MARGIN_S:
            await asyncio.sleep(0.1)
            current = await fetch_placement(cluster)
            # One sample reads the sites at different times, so it alone can miss a moving expert.
            assert len({item[1:] for item in previous | current}) == EXPERT_COUNT
            if change_time is None and current != previous:
                change_time = time.monotonic()
            previous = current
    return change_time


def summarize_gaps(gaps_s):
    """Return the largest gap and the mean of the slowest tenth."""
    gaps_s = sorted(gaps_s, reverse=True) or [0.0]
    return np.array([gaps_s[0], np.mean(gaps_s[: len(gaps_s) // 10 + 1])])


async def test_streams_stay_exact_and_within_their_gap_budget_while_placement_changes(tmp_path):
    topology = create_topology(3, REPLICATING_SITE_FIELDS, {"rtt_ms": 1})
    dialogue_indices, dialogues, gaps = itertools.count(), [], []

    async def stream_turn(index):
        request = TurnRequest(message="aab " * 25, max_tokens=256, ignore_eos=True, seed=index)
        times = []
        await client.put_turn(f"d{index}", 0, request, lambda _: times.append(time.monotonic()))
        gaps.extend(zip(times[1:], np.diff(times), strict=True))
        dialogues.append(await client.get_dialogue(f"d{index}"))

    async def stream_turns():
        while not change.done():
            await stream_turn(next(dialogue_indices))

    with run_cluster(tmp_path, topology) as cluster:
        async with create_session() as session:
            # This client makes one attempt, so an expert without a replica fails the test.
            client = NodeClient(session, cluster.nodes[0].url, cluster.api_key, TIMEOUT_S)
            async with asyncio.TaskGroup() as tasks:
                change = tasks.create_task(observe_placement_change(cluster))
                for _ in range(STREAM_COUNT):
                    tasks.create_task(stream_turns())
            counters = await fetch_counters(session, cluster.local.description)
    routing_counts = np.sum([node.routing_counts for node in counters], axis=0)
    assert compute_top5_expert_share(routing_counts.tolist()) >= 0.28
    start_time = change.result() - CHANGE_MARGIN_S
    earlier = summarize_gaps(gap_s for end_time, gap_s in gaps if end_time < start_time)
    later = summarize_gaps(gap_s for end_time, gap_s in gaps if end_time >= start_time)
    # A machine that is near the SLO without any change is compared with itself instead.
    assert (later <= np.maximum([MAX_GAP_S, MAX_SLOWEST_TENTH_GAP_S], 3 * earlier)).all()
    assert_equal_to_reference(dialogues)
