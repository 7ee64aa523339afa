"""System prompts on real node processes, through all three APIs."""

import asyncio

from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology
from tests.support.openai_clients import TurnSender, build_messages

SYSTEM = "Be brief. " * 60
SYSTEM_TOKEN_COUNT = 1 + len(SYSTEM)
TOOL = {"type": "function", "function": {"name": "get_time", "description": "Time. " * 50}}


async def test_conversations_share_their_system_prompt_until_the_last_is_deleted(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        node, dialogue_ids = cluster.nodes[0], []

        async def send_turn(*texts, endpoint="chat", system=SYSTEM, **fields):
            messages = build_messages(*texts, system=system)
            sender = TurnSender(endpoint, True, cluster.api_key)
            reply = await sender.send(node, messages, 4, max_retries=20, ignore_eos=True, **fields)
            dialogue_ids.append(reply.dialogue_id)
            return reply

        async def count_cached_tokens(*texts, **fields):
            return (await send_turn(*texts, **fields)).cached_tokens

        async with cluster.connect(node.site) as client:
            request = TurnRequest(message="hello", system=SYSTEM, max_tokens=4)
            for dialogue_id, expected in ("first", 0), ("second", SYSTEM_TOKEN_COUNT):
                event = await client.put_turn(dialogue_id, 0, request)
                assert event.usage.cached_tokens == expected
                dialogue_ids.append(dialogue_id)
            for endpoint in "chat", "responses":
                assert await count_cached_tokens("hello", endpoint=endpoint) == SYSTEM_TOKEN_COUNT
            trimmed_texts = "a later question", "its reply", "next"
            assert await count_cached_tokens(*trimmed_texts, user="ann") == SYSTEM_TOKEN_COUNT
            assert await count_cached_tokens("hello", system=SYSTEM + "It is Monday.") == 512
            assert await count_cached_tokens("hello", cache_salt="private") == 0
            assert await count_cached_tokens("hello", tools=[TOOL]) == 512
            reply = await send_turn("hello", tools=[TOOL])
            assert reply.cached_tokens == reply.prompt_tokens - len("hello") - 2

            texts = ["0"]
            for index in range(1, 20):
                texts += [(await send_turn(*texts)).text, str(index)]
            edited = await send_turn(*texts[:2], "edited")
            assert edited.cached_tokens >= edited.prompt_tokens - len("edited") - 4

            dialogues = [await client.get_dialogue(item) for item in dialogue_ids]
            for dialogue_id in dialogue_ids:
                await client.delete_dialogue(dialogue_id)

        async with asyncio.timeout(60):
            while (await cluster.get_status(node.site))["kv_cache"]["memory_used_bytes"]:
                await asyncio.sleep(0.1)
        assert await count_cached_tokens("hello") == 0
    assert_equal_to_reference(dialogues, "fast")
