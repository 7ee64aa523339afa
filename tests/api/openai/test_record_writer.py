"""Homes forward their writes of the stream suffix index."""

import asyncio
import itertools
from collections import defaultdict

import pytest

from stickymoe.dialogues import record_writer, turn_indexer
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.suffix_index import StreamSuffixIndex, compute_prompt_digests
from stickymoe.turn_log.core.proposer import Proposer
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.turn_indexes import wait_until_tenant_is_known
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def disable_write_timeouts(monkeypatch):
    monkeypatch.setattr(record_writer, "FORWARD_TIMEOUT_S", 600)
    monkeypatch.setattr(turn_indexer, "WRITE_WAIT_TIMEOUT_S", 600)


def build_log_key(message):
    (digest,) = compute_prompt_digests((), (), message)
    return build_record_key("alice", StreamSuffixIndex.TRIE_NAME, digest)


@pytest.mark.parametrize("is_replica", [False, True])
async def test_home_that_is_cut_off_from_two_replicas_indexes_its_turn(tmp_path, is_replica):
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(5)) as cluster:
        nodes = {node.config.name: node for node in cluster.nodes}
        get_members = cluster.nodes[0].log.shard_map.get_members
        *blocked_names, replica_name = members = get_members(build_log_key("hello"))
        other_name, entry_name = sorted(nodes.keys() - set(members))
        home, entry = nodes[replica_name if is_replica else other_name], nodes[entry_name]
        dialogue_id = next(
            candidate
            for candidate in map(str, itertools.count())
            if not set(blocked_names).issubset(get_members(f"alice/{candidate}"))
        )
        sender = TurnSender("chat", is_streamed=False)
        cluster.configure_engines(forced_reply=b"yes")
        other = await sender.send(entry, build_messages("hello"))
        await wait_until_tenant_is_known(home)
        home.transport.set_blocked_sites([nodes[name].site for name in blocked_names])
        await wait_until(lambda: not any(map(home.membership.is_alive, blocked_names)))
        assert (await home.put_turn(dialogue_id, 0)).home == home.site
        await sender.send(entry, build_messages("hello", "yes", "secret"))
        assert await get_transcript(entry, other.dialogue_id) == ["hello", "yes"]


async def test_streams_with_an_equal_message_share_one_proposer(tmp_path, monkeypatch):
    proposer_names, try_append = defaultdict(set), Proposer._try_append

    async def record_proposer(proposer, *arguments, **options):
        proposer_names[proposer._key].add(proposer._environment.name)
        return await try_append(proposer, *arguments, **options)

    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        sender, messages = TurnSender("chat", is_streamed=True), build_messages("hello")
        for node in cluster.nodes:  # A missed heartbeat must not select another writer.
            monkeypatch.setattr(node.membership, "is_available", lambda _: True)
            monkeypatch.setattr(node.membership, "get_rtt_s", lambda _: 0.0)
            await wait_until_tenant_is_known(node)
        monkeypatch.setattr(Proposer, "_try_append", record_proposer)
        await asyncio.gather(*(sender.send(node, messages) for node in cluster.nodes))
    assert set(map(len, proposer_names.values())) == {1}


async def test_no_write_is_forwarded_to_a_distant_replica(cluster, monkeypatch):
    node, near_node, distant_node = cluster.nodes
    rtts_s = {node.config.name: 0.0, near_node.config.name: 0.002, distant_node.config.name: 0.12}
    monkeypatch.setattr(node.membership, "get_rtt_s", rtts_s.get)
    monkeypatch.setattr(node.membership, "is_available", lambda _: True)
    select_writer = node.dialogues.home._prompt_logs._writer._select_writer
    writers = {select_writer(build_log_key(str(index))) for index in range(100)}
    assert writers == {node.config.name, near_node.config.name}
