"""A client that resends its history finds its home and its cache, and learns nothing else."""

import asyncio
import math

import pytest

from stickymoe.dialogues.messages import MAX_REPEATED_MESSAGE_CHARACTERS
from stickymoe.errors import BusyError
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.schema import Exchange
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.paused_responses import run_paused_response
from tests.support.waiting import wait_until

SENDER = TurnSender("chat", is_streamed=False)
HELLO = build_messages("hello")


@pytest.fixture
async def cluster(tmp_path, timeouts):
    """Each digest has its hint at three of five nodes, and a miss stays at its entry node."""
    async with run_dialogue_cluster(
        tmp_path, create_nearest_home_topology(5), timeouts
    ) as running_cluster:
        yield running_cluster


def list_cache_ids(cluster):
    return [key.partition("/")[2] for node in cluster.nodes for key in node.engine.caches]


def count_reply_end(reply):
    return reply.prompt_tokens + len(reply.text.strip())


@pytest.mark.parametrize("resend", [str, str.strip], ids=["verbatim", "stripped"])
async def test_conversation_keeps_one_cache_at_any_entry_node(cluster, streaming_sender, resend):
    cluster.configure_engines(forced_reply=b"a reply ")
    texts, previous = [], None
    for index, node in enumerate(cluster.nodes * 2):
        texts.append(f"message {index}")
        reply = await streaming_sender.send(node, build_messages(*texts, system="Be brief."))
        assert reply.cached_tokens >= (count_reply_end(previous) if previous else 0)
        assert list_cache_ids(cluster) == [reply.dialogue_id]
        texts, previous = [*texts, resend(reply.text)], reply
    home = cluster.nodes[0]
    assert len(home.engine.requests) == 10
    assert home.engine.requests[-1].new_token_count == len("message 9") + 2
    assert home.dialogues.home.list_dialogues() == [f"alice/{reply.dialogue_id}"]
    assert home.dialogues.balancer.committed_load.dialogue_count == 1


async def test_previous_response_id_keeps_the_cache_and_the_token_ids(cluster):
    cluster.configure_engines(forced_reply=b"\xff")
    sender = TurnSender("responses", is_streamed=False)
    reply = await sender.send(cluster.nodes[0], "hello", user="ann")
    for node in cluster.nodes[1:]:
        previous, reply = reply, await sender.send(node, "next", previous_response_id=reply.id)
        assert reply.cached_tokens == previous.prompt_tokens + 1
    assert list_cache_ids(cluster) == [reply.dialogue_id]


async def test_edit_and_regeneration_copy_the_cache_through_an_earlier_reply(cluster):
    first = await SENDER.send(cluster.nodes[0], HELLO)
    texts = ["hello", first.text, "next"]
    second = await SENDER.send(cluster.nodes[1], build_messages(*texts))
    for edited in (texts, [*texts[:2], "nexus"], [*texts, "an edited reply", "more"]):
        reply = await SENDER.send(cluster.nodes[2], build_messages(*edited), seed=1)
        assert reply.cached_tokens == first.prompt_tokens + len(first.text) + 1
    third = await SENDER.send(cluster.nodes[3], build_messages(*texts, second.text, "more"))
    assert third.cached_tokens >= count_reply_end(second)


@pytest.mark.parametrize(
    "fields", [{"user": "ben"}, {"user": None}, {"cache_salt": "other"}, {"cache_salt": None}]
)
async def test_other_end_user_or_salt_gets_no_cached_token(cluster, fields):
    node, own_fields = cluster.nodes[0], {"user": "ann", "cache_salt": "salt"}
    first = await SENDER.send(node, HELLO, **own_fields)
    messages = build_messages("hello", first.text, "next")
    assert (await SENDER.send(node, messages, **own_fields | fields)).cached_tokens == 0
    assert (await SENDER.send(node, messages, **own_fields)).cached_tokens > 0


async def test_part_of_a_history_gets_no_cached_token(cluster):
    node = cluster.nodes[0]
    first = await SENDER.send(node, build_messages("secret", "invented reply", "next"))
    for guess in (
        ["secret"],
        ["secret", "invented reply", "guess"],
        ["secret", "invented reply", "next", first.text[:-1], "guess"],
    ):
        assert (await SENDER.send(node, build_messages(*guess))).cached_tokens == 0


async def test_stopped_turn_leaves_the_cache_to_the_next_and_hides_its_message(cluster):
    first = await SENDER.send(cluster.nodes[0], HELLO)
    texts = ["hello", first.text, "secret"]
    async with run_paused_response(cluster, build_messages(*texts)):
        pass
    reply = await SENDER.send(cluster.nodes[1], build_messages(*texts, "a part", "next"))
    assert reply.cached_tokens == first.prompt_tokens + len(first.text) + 1
    assert list_cache_ids(cluster) == [reply.dialogue_id]


async def test_stopped_turn_gives_the_cache_back_without_its_text(cluster, timeouts):
    timeouts.dialogues.unsaved_cache_ttl_s = 0
    timeouts.dialogues.release_delay_s = 0
    home, message = cluster.nodes[0], "x" * BLOCK_SIZE
    first = await SENDER.send(home, build_messages(message))
    async with run_paused_response(cluster, build_messages(message, first.text, "secret")):
        pass
    await wait_until(lambda: list_cache_ids(cluster) == [first.dialogue_id])
    assert len(home.engine.caches[f"alice/{first.dialogue_id}"]) == BLOCK_SIZE
    await home.client.delete_dialogue(first.dialogue_id)
    await wait_until(lambda: not list_cache_ids(cluster))


@pytest.mark.parametrize("is_copied", [False, True], ids=["renamed", "copied"])
async def test_cache_of_a_stopped_turn_ends_with_its_sources_deletion(cluster, timeouts, is_copied):
    timeouts.dialogues.source_check_interval_s = 0.05
    timeouts.dialogues.unsaved_cache_ttl_s = 3600
    home, message = cluster.nodes[0], "x" * BLOCK_SIZE
    source = await SENDER.send(home, build_messages(message))
    messages = build_messages(message, source.text, "next")
    if is_copied:
        source = await SENDER.send(home, messages)
    async with run_paused_response(cluster, messages):
        pass
    assert len(list_cache_ids(cluster)) == 1 + is_copied
    await cluster.nodes[1].client.delete_dialogue(source.dialogue_id)
    await wait_until(lambda: not list_cache_ids(cluster))


async def test_retry_of_a_long_message_continues_its_prefill_at_the_same_home(cluster):
    home, message = cluster.nodes[0], "x" * (MAX_REPEATED_MESSAGE_CHARACTERS + 1)
    cluster.configure_engines(token_limit=0)
    for node in cluster.nodes[:3]:
        attempt = asyncio.create_task(SENDER.send(node, build_messages(message)))
        await wait_until(lambda: home.engine.running_count)
        attempt.cancel()
        await cluster.wait_until_idle()
        assert len(list_cache_ids(cluster)) == 1
    cluster.configure_engines(token_limit=math.inf)
    reply = await SENDER.send(cluster.nodes[3], build_messages(message))
    assert home.dialogues.home.saver.cached_token_count > len(message)
    assert reply.cached_tokens == 0  # The earlier attempts may be another conversation's.


async def test_refused_turn_stays_at_its_home_and_keeps_the_whole_cache(cluster):
    home, first = cluster.nodes[0], await SENDER.send(cluster.nodes[0], HELLO)
    messages = build_messages("hello", first.text, "next")
    home.engine.refusal = BusyError("at capacity")
    (error,) = await asyncio.gather(SENDER.send(cluster.nodes[1], messages), return_exceptions=True)
    assert (error.code, list_cache_ids(cluster)) == ("busy", [first.dialogue_id])
    home.engine.refusal = None
    assert (await SENDER.send(cluster.nodes[1], messages)).cached_tokens == count_reply_end(first)


async def test_deleting_an_earlier_request_keeps_the_running_one(cluster):
    first = await SENDER.send(cluster.nodes[0], HELLO)
    cluster.configure_engines(token_limit=1)
    turn = asyncio.create_task(
        SENDER.send(cluster.nodes[0], build_messages("hello", first.text, "next"))
    )
    await wait_until(lambda: cluster.count_generations() == 2)
    await cluster.nodes[1].client.delete_dialogue(first.dialogue_id)
    cluster.configure_engines(token_limit=math.inf)
    await cluster.nodes[1].client.delete_dialogue((await turn).dialogue_id)
    await wait_until(lambda: not list_cache_ids(cluster))


async def test_conversation_follows_a_drain_also_at_a_node_with_a_stale_hint(cluster):
    old_home, entry_node = cluster.nodes[:2]
    first = await SENDER.send(old_home, HELLO)
    texts = ["hello", first.text, "next"]
    second = await SENDER.send(entry_node, build_messages(*texts))
    old_home.dialogues.drainer.set_draining(True)
    await wait_until(lambda: not old_home.dialogues.home.list_dialogues())
    old_home.dialogues.drainer.set_draining(False)
    await cluster.wait_until_converged()
    third = await SENDER.send(entry_node, build_messages(*texts, second.text, "more"))
    assert third.cached_tokens == count_reply_end(second)
    assert (len(old_home.engine.requests), list_cache_ids(cluster)) == (2, [third.dialogue_id])


async def test_restarted_home_finds_its_spilled_cache(cluster):
    home, first = cluster.nodes[0], await SENDER.send(cluster.nodes[0], HELLO)
    caches = dict(home.engine.caches)
    await home.stop()
    await home.start(caches)
    await cluster.wait_until_converged()
    await wait_until(lambda: home.dialogues.home.is_home_of(f"alice/{first.dialogue_id}"))
    reply = await SENDER.send(cluster.nodes[1], build_messages("hello", first.text, "next"))
    assert reply.cached_tokens == count_reply_end(first)


async def test_lost_homes_conversations_are_placed_as_displaced_ones(cluster, monkeypatch):
    home, entry_node = cluster.nodes[:2]
    first = await SENDER.send(home, HELLO)
    await home.stop()
    await wait_until(lambda: not entry_node.membership.is_alive(home.config.name))
    indices, select_home = [], entry_node.dialogues.balancer.select_home

    def record_index(key, index, *arguments):
        indices.append(index)
        return select_home(key, index, *arguments)

    monkeypatch.setattr(entry_node.dialogues.balancer, "select_home", record_index)
    await SENDER.send(entry_node, build_messages("hello", first.text, "next"))
    await SENDER.send(entry_node, build_messages("new", "invented", "next"))
    assert indices == [1, 0]


async def test_popular_history_does_not_attract_every_request(cluster):
    home, entry_node = cluster.nodes[:2]
    first = await SENDER.send(home, HELLO)
    home.dialogues.balancer.accept_branch = lambda *_: False
    for message in ("takes the cache over", "would copy it"):
        await SENDER.send(entry_node, build_messages("hello", first.text, message))
    assert (len(home.engine.requests), len(entry_node.engine.requests)) == (2, 1)


async def test_conversation_keeps_its_cache_across_the_apis(cluster):
    home, other_node = cluster.nodes[:2]
    turns = [await home.put_turn("d", index, user="ann") for index in range(2)]
    texts = ["hello", turns[0].reply, "hello", turns[1].reply, "next"]
    reply = await SENDER.send(other_node, build_messages(*texts), user="ann")
    assert reply.cached_tokens == turns[1].usage.prompt_tokens + 12
    assert (await home.put_turn("d", 2, user="ann")).usage.cached_tokens == reply.cached_tokens
    history = tuple(map(Exchange, texts[::2], [*texts[1::2], reply.text]))
    imported = await cluster.nodes[2].put_turn("e", 0, history=history, user="ann")
    assert imported.usage.cached_tokens >= count_reply_end(reply)
