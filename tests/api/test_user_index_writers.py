"""Homes do not compete for the log of an end user's bucket."""

import asyncio

from stickymoe.dialogues.storage import user_index
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import UnavailableError
from stickymoe.transport.membership.service import Membership

USER_KEYS = build_user_keys("alice", ["ann"])


async def add_and_check_dialogues(nodes):
    for node in nodes:
        await node.dialogues.home.user_index.add_dialogue(USER_KEYS, f"alice/{node.site}")
    (bucket,) = await anext(node.dialogues.home.user_index.read_buckets(*USER_KEYS))
    assert bucket.list_dialogue_ids() == [node.site for node in nodes]


async def test_one_node_proposes_for_all_homes(cluster, monkeypatch):
    views, propose_entry = set(), user_index.propose_entry

    async def record_view(view, index, entry):
        views.add(view)
        await propose_entry(view, index, entry)

    monkeypatch.setattr(user_index, "propose_entry", record_view)
    monkeypatch.setattr(Membership, "is_available", lambda *_: True)
    await add_and_check_dialogues(cluster.nodes)
    assert len(views) == 1


async def test_home_proposes_itself_if_that_node_fails(cluster, monkeypatch):
    async def raise_unavailable(*_arguments):
        raise UnavailableError("no quorum")

    name = next(iter(cluster.nodes[0].log.shard_map.get_members(*USER_KEYS)))
    writer = next(node for node in cluster.nodes if node.config.name == name)
    monkeypatch.setattr(writer.dialogues.home.user_index, "_insert_into_bucket", raise_unavailable)
    await add_and_check_dialogues([node for node in cluster.nodes if node is not writer])


async def test_a_slow_writer_gets_no_competitor_and_proposes_once_for_all_waiters(
    cluster, monkeypatch
):
    views, propose_entry = [], user_index.propose_entry

    async def propose_late(view, index, entry):
        views.append(view)
        await asyncio.sleep(3 if len(views) == 1 else 0)
        await propose_entry(view, index, entry)

    monkeypatch.setattr(user_index, "propose_entry", propose_late)
    monkeypatch.setattr(Membership, "is_available", lambda *_: True)
    indexes = [node.dialogues.home.user_index for node in cluster.nodes] * 5
    await asyncio.gather(
        *(index.add_dialogue(USER_KEYS, f"alice/{number}") for number, index in enumerate(indexes))
    )
    (bucket,) = await anext(indexes[0].read_buckets(*USER_KEYS))
    assert len(bucket.list_dialogue_ids()) == len(indexes)
    assert len(set(views)) == 1 and len(views) <= 3
