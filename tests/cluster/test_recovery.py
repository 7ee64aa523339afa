"""Saved turns survive killed processes."""

import asyncio

import pytest

from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology

REQUEST = TurnRequest(message="Tell me about tides.", max_tokens=40, ignore_eos=True)


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        yield cluster


async def test_saved_turns_survive_killing_every_node(cluster):
    dialogue_ids = [f"dialogue-{number}" for number in range(12)]

    async def put_turns(client, index):
        requests = {name: TurnRequest(message=name, max_tokens=6) for name in dialogue_ids}
        turns = await asyncio.gather(
            *(client.put_turn(name, index, request) for name, request in requests.items())
        )
        return [(turn.reply, turn.state_digest) for turn in turns]

    async with cluster.connect() as client:
        replies = [await put_turns(client, index) for index in range(2)]
        await cluster.restart(*cluster.sites)
        dialogues = await asyncio.gather(*map(client.get_dialogue, dialogue_ids))
        for dialogue, *expected in zip(dialogues, *replies, strict=True):
            assert [(turn.reply, turn.state_digest) for turn in dialogue.turns] == expected
        assert await put_turns(client, 1) == replies[1]
        await put_turns(client, 2)
        assert_equal_to_reference(await asyncio.gather(*map(client.get_dialogue, dialogue_ids)))


async def test_dialogue_resumes_after_its_home_is_killed(cluster):
    async with cluster.connect() as client:
        first = await client.put_turn("resumed", 0, REQUEST)
        warm = await client.put_turn("resumed", 1, REQUEST)
        assert warm.home == first.home and warm.usage.cached_tokens > 0
        cluster.kill(first.home)
        rebuilt = await client.put_turn("resumed", 2, REQUEST)
        dialogue = await client.get_dialogue("resumed")
    assert first.home not in (rebuilt.home, *rebuilt.saved_on)
    assert [turn.reply for turn in dialogue.turns] == [first.reply, warm.reply, rebuilt.reply]
    assert_equal_to_reference([dialogue])


async def test_rolling_restart_fails_no_turn_of_a_retrying_client(cluster):
    async def restart_each_site():
        for site in cluster.sites:
            await cluster.stop(site)
            assert "exited with status 0" in cluster.local.collect_exits(cluster.local.nodes)[0]
            await cluster.restart(site)
            await cluster.wait_until_caught_up()

    replies = []
    async with cluster.connect() as client, asyncio.TaskGroup() as tasks:
        restarts = tasks.create_task(restart_each_site())
        while not restarts.done():
            request = TurnRequest(message="next", max_tokens=8)
            replies.append((await client.put_turn("rolling", len(replies), request)).reply)
            await asyncio.sleep(0.1)
        dialogue = await client.get_dialogue("rolling")
    assert [turn.reply for turn in dialogue.turns] == replies
    assert_equal_to_reference([dialogue], backend="fast")
