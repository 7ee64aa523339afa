"""Turns made with the SDK on real node processes verify with `stickymoe reference`."""

import asyncio
import itertools

import msgspec

from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until


async def test_turns_stops_branches_and_failover_equal_the_reference(tmp_path):
    """Under the default policy, measured utilization would decide a second branch's home."""
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        modes = itertools.cycle(itertools.product(["chat", "responses"], [True, False]))
        replies = []

        async def send_turn(node, texts, **fields):
            sender = TurnSender(*next(modes), cluster.api_key)
            messages = build_messages(*texts, system="Be brief. " * 60)
            replies.append(
                await sender.send(node, messages, 24, max_retries=20, ignore_eos=True, **fields)
            )
            return replies[-1]

        unstopped = await send_turn(cluster.nodes[0], ["hello"], user="ben")
        for stop, user in ((unstopped.text[-4:], "ben"), (unstopped.text[10:14], None)):
            previous = await send_turn(cluster.nodes[0], ["hello"], stop=stop, user=user)
            assert (previous.text, previous.finish_reason) == (
                unstopped.text.split(stop)[0],
                "stop",
            )
        texts = ["hello"]
        for node in cluster.nodes[1:]:
            texts += [previous.text, "é歪🙂"]
            reply = await send_turn(node, texts, stop="never sampled")
            assert reply.cached_tokens >= previous.prompt_tokens + len(previous.text) - 1
            earlier, previous = previous, reply
        regenerated = await send_turn(node, texts, seed=1)
        assert regenerated.cached_tokens == earlier.prompt_tokens + 25
        shortened = await send_turn(node, [*texts, previous.text[:-1], "next"])
        assert shortened.cached_tokens == regenerated.cached_tokens
        # Whoever guesses the start of a saved message must not see that in `cached_tokens`.
        right, wrong = [await send_turn(node, [*texts[:-1], guess]) for guess in ("é歪?", "?")]
        assert 600 < right.cached_tokens == wrong.cached_tokens
        assert (await send_turn(node, texts, seed=-1, user="ann")).text != previous.text
        assert (await send_turn(node, ["edited", *texts[1:]])).cached_tokens == 601

        async with cluster.connect() as client:
            first_turn = (await client.get_dialogue(previous.dialogue_id)).turns[0]
            request = msgspec.convert(
                {
                    name: value
                    for name, value in msgspec.to_builtins(first_turn).items()
                    if name in TurnRequest.__struct_fields__
                },
                TurnRequest,
            )
            home = (await client.put_turn(previous.dialogue_id, 0, request)).home
            cluster.kill(home)
            node = next(node for node in cluster.nodes if node.site != home)
            await send_turn(node, [*texts, previous.text, "after the failure"])
            dialogues = {
                reply.dialogue_id: await client.get_dialogue(reply.dialogue_id) for reply in replies
            }
    for reply in replies:
        assert dialogues[reply.dialogue_id].turns[reply.index].reply == reply.text
    for backend in ("numpy", "fast"):
        assert_equal_to_reference(list(dialogues.values()), backend)


async def test_cached_tokens_do_not_confirm_another_conversations_next_message(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        node = cluster.nodes[0]
        ann, ben = (TurnSender("chat", True, cluster.api_key) for _ in range(2))
        options = {"max_retries": 20, "ignore_eos": True}
        texts = ["hello", (await ann.send(node, build_messages("hello"), **options)).text]
        await ann.send(node, build_messages(*texts, "a secret"), **options)
        stopped = asyncio.create_task(ben.send(node, build_messages("hello"), 20_000, **options))
        await wait_until(lambda: "".join(ben.deltas).startswith(texts[1]))
        stopped.cancel()

        wrong, right = [
            await ben.send(node, build_messages(*texts, guess), **options)
            for guess in ("?", "a secret")
        ]

    assert right.cached_tokens == wrong.cached_tokens
