import asyncio
import itertools

from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_topology
from tests.support.placement import REPLICATING_SITE_FIELDS

STREAM_COUNT = 20


async def test_replies_stay_exact_while_placement_changes_under_twenty_streams(tmp_path):
    topology = create_topology(3, REPLICATING_SITE_FIELDS, {"rtt_ms": 1})
    has_changed, dialogue_indices, dialogues = asyncio.Event(), itertools.count(), []

    async def get_placement():
        placement = [(await cluster.get_status(site))["experts"] for site in cluster.sites]
        for experts in placement:
            layer_counts = list(map(len, experts.values()))
            assert sum(layer_counts) <= REPLICATING_SITE_FIELDS["expert_slots"]
            assert max(layer_counts) <= REPLICATING_SITE_FIELDS["max_experts_per_layer"]
        return placement

    async def stream_turns():
        while not has_changed.is_set():
            index = next(dialogue_indices)
            request = TurnRequest(message="aab " * 25, max_tokens=64, ignore_eos=True, seed=index)
            await client.put_turn(f"dialogue-{index}", 0, request)
            dialogues.append(await client.get_dialogue(f"dialogue-{index}"))

    async def wait_for_change(initial_placement):
        async with asyncio.timeout(180):
            while await get_placement() == initial_placement:
                await asyncio.sleep(0.2)
        has_changed.set()

    with run_cluster(tmp_path, topology) as cluster:
        async with cluster.connect() as client, asyncio.TaskGroup() as tasks:
            tasks.create_task(wait_for_change(await get_placement()))
            for _ in range(STREAM_COUNT):
                tasks.create_task(stream_turns())
    assert_equal_to_reference(dialogues)
