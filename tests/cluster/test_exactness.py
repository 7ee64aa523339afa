"""Replies of real clusters equal the NumPy reference."""

import asyncio
import random
import string

import pytest

from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_topology

MESSAGE_LENGTHS = (1, 17, 100, 253, 254, 255, 600, 1100)


def generate_text(seed, length):
    return "".join(random.Random(seed).choices(string.ascii_lowercase + " ", k=length))


async def run_dialogue(client, message_length):
    dialogue_id = f"length-{message_length}"
    requests = [
        TurnRequest(message=generate_text(message_length, message_length), max_tokens=12),
        TurnRequest(message="é歪🙂", max_tokens=12, temperature=0),
        TurnRequest(message="more", max_tokens=12, top_p=0.8, seed=message_length, ignore_eos=True),
    ]
    replies = []
    for index, request in enumerate(requests):
        replies.append((await client.put_turn(dialogue_id, index, request)).reply)
    dialogue = await client.get_dialogue(dialogue_id)
    assert [turn.reply for turn in dialogue.turns] == replies
    return dialogue


@pytest.mark.parametrize(
    ("site_count", "site_fields"),
    [
        pytest.param(3, {"expert_slots": 1536, "max_experts_per_layer": None}, id="all-local"),
        pytest.param(4, {"expert_slots": 384, "max_experts_per_layer": 32}, id="one-copy"),
        pytest.param(3, {"node_count": 2, "cores_per_node": 2}, id="several-nodes-and-threads"),
    ],
)
async def test_concurrent_dialogues_equal_the_reference(tmp_path, site_count, site_fields):
    with run_cluster(tmp_path, create_topology(site_count, site_fields)) as cluster:
        async with cluster.connect() as client:
            dialogues = await asyncio.gather(
                *(run_dialogue(client, length) for length in MESSAGE_LENGTHS)
            )
    assert_equal_to_reference(dialogues)


@pytest.mark.parametrize("backend", ["fast", pytest.param("numpy", marks=pytest.mark.slow)])
async def test_dialogue_of_32000_tokens_equals_the_reference(tmp_path, backend):
    with run_cluster(tmp_path) as cluster:
        async with cluster.connect(silence_timeout_s=TIMEOUT_S) as client:
            for index, length in enumerate((20_000, 12_000, 100)):
                message = generate_text(index, length)
                request = TurnRequest(message=message, max_tokens=8, ignore_eos=True)
                turn = await client.put_turn("long", index, request)
            dialogue = await client.get_dialogue("long")
    assert turn.usage.prompt_tokens > turn.usage.cached_tokens > 32_000
    assert_equal_to_reference([dialogue], backend)
