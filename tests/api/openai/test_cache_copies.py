"""The copies of a conversation's cache follow its renamings, and replace a slow or lost home."""

import pytest

from stickymoe.dialogues.home.cache_copies import CopyCosts
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.errors import BusyError
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, set_token_gap
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until

MESSAGE = "x" * 1000


@pytest.fixture
async def cluster(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(3, {"node_count": 2})) as running:
        yield running


class Conversation:
    def __init__(self, nodes):
        self.texts, self.key, self._nodes = [], None, nodes

    async def send(self, node, message=MESSAGE):
        messages = build_messages(*self.texts, message)
        reply = await TurnSender("chat", is_streamed=True).send(node, messages)
        self.texts += [message, reply.text]
        self.key = f"alice/{reply.dialogue_id}"
        return reply

    def list_holders(self):
        return [node for node in self._nodes if node.engine.caches]

    def select_nodes(self):
        """Return the first home, its mirror, and a node of a third site."""
        home, mirror = self.list_holders()
        other = next(node for node in self._nodes if node.site not in (home.site, mirror.site))
        return home, mirror, other

    async def wait_for_copies(self, cache_count):
        """Wait until the only caches are `cache_count` of the last request.

        A mirror is renamed one round trip before it is extended, so its name alone is not enough.
        """

        def has_copies():
            caches = [item for node in self._nodes for item in node.engine.caches.items()]
            longest_lengths = sorted(len(token_ids) for _, token_ids in caches)[-2:]
            keys = [key for key, _ in caches]
            return keys == [self.key] * cache_count and len(set(longest_lengths)) <= 1

        await wait_until(has_copies)


@pytest.fixture
async def conversation(cluster):
    conversation = Conversation(cluster.nodes)
    await conversation.send(cluster.nodes[0])
    await conversation.wait_for_copies(2)
    return conversation


async def test_turns_follow_the_faster_node_and_rebuild_nothing(cluster, conversation, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.standby.MAX_REBUILD_TOKENS", 500)
    home, mirror, entry_node = conversation.select_nodes()
    for slow_node, fast_node in [(home, mirror), (mirror, home)]:
        await set_token_gap(cluster, fast_node, 0)
        await set_token_gap(cluster, slow_node, 0.1)
        for _ in range(2):
            reply = await conversation.send(entry_node)
            assert reply.cached_tokens >= reply.prompt_tokens - len(MESSAGE) - 3
            assert fast_node.engine.requests[-1].cache_key == conversation.key
            await conversation.wait_for_copies(2)
        loads = [node.dialogues.get_status()["active_dialogues"] for node in (slow_node, fast_node)]
        assert loads == [0, 1]
    await entry_node.client.delete_dialogue(reply.dialogue_id)
    await conversation.wait_for_copies(0)


@pytest.mark.parametrize("cause", ["missing_cache", "refusal"])
async def test_mirror_that_cannot_serve_leaves_the_turn_to_the_home(cluster, conversation, cause):
    home, mirror, entry_node = conversation.select_nodes()
    if cause == "refusal":
        mirror.engine.refusal = BusyError("full")
    else:
        mirror.engine.drop_cache(conversation.key)
    await set_token_gap(cluster, home, 0.1)
    assert (await conversation.send(entry_node)).cached_tokens > len(MESSAGE)
    assert len(home.engine.requests) == 2
    await conversation.wait_for_copies(2)


@pytest.mark.parametrize("has_mirror", [False, True])
async def test_refused_turn_runs_at_the_mirror(cluster, conversation, has_mirror):
    home, mirror, entry_node = conversation.select_nodes()
    home.engine.refusal = BusyError("full")
    if not has_mirror:
        mirror.engine.drop_cache(conversation.key)
    assert (await conversation.send(entry_node)).cached_tokens > len(MESSAGE)
    assert len(mirror.engine.requests) == 1
    await conversation.wait_for_copies(2)


async def test_lost_home_is_replaced_by_its_mirror(cluster, conversation):
    home, mirror, entry_node = conversation.select_nodes()
    await conversation.send(entry_node)
    await conversation.wait_for_copies(2)
    await home.stop()
    assert (await conversation.send(entry_node)).cached_tokens > 2 * len(MESSAGE)
    assert len(mirror.engine.requests) == 1


async def test_home_that_evicted_the_cache_fetches_it_from_its_mirror(cluster, conversation):
    cluster.nodes[0].engine.drop_cache(conversation.key)
    assert (await conversation.send(cluster.nodes[2])).cached_tokens > len(MESSAGE)
    await conversation.wait_for_copies(2)


@pytest.mark.parametrize("is_mirror_in_site", [False, True])
async def test_long_conversation_outlives_its_site(tmp_path, monkeypatch, is_mirror_in_site):
    monkeypatch.setattr(CopyCosts, "can_mirror_between", lambda *_: not is_mirror_in_site)
    async with run_dialogue_cluster(tmp_path, create_topology(3, {"node_count": 2})) as cluster:
        conversation, (home, sibling, *others) = Conversation(cluster.nodes), cluster.nodes
        for message in (MESSAGE, "x" * MAX_REBUILD_TOKENS, "short", "short"):
            await conversation.send(home, message)
            await conversation.wait_for_copies(2 + (is_mirror_in_site and message != MESSAGE))
        (remote_node,) = set(conversation.list_holders()) - {home, sibling}
        remote_node.forecast.meets_slo = False
        await cluster.wait_until_converged()
        for node in (home, sibling):
            await node.stop()
        assert (await conversation.send(others[0])).cached_tokens > MAX_REBUILD_TOKENS
        assert bool(remote_node.engine.requests) != is_mirror_in_site
