"""Many concurrent callers of one key."""

import asyncio

import pytest

from stickymoe.turn_log.core.messages import Prepare, Read
from stickymoe.turn_log.node_environment import NodeEnvironment
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"
CALLER_COUNT = 300


@pytest.fixture
def rounds(monkeypatch):
    """The request type of each quorum round."""
    request_types, broadcast = [], NodeEnvironment.broadcast

    def record_round(environment, requests, is_sufficient):
        request_types.extend({type(request) for request in requests.values()})
        return broadcast(environment, requests, is_sufficient)

    monkeypatch.setattr(NodeEnvironment, "broadcast", record_round)
    return request_types


def hold_votes(node, monkeypatch):
    """Return the rounds of `node` that have their votes, and the event that lets them end."""
    environment, held_rounds, is_released = node.log._environment, [], asyncio.Event()
    broadcast = environment.broadcast

    async def broadcast_and_wait(*arguments):
        held_rounds.append(votes := await broadcast(*arguments))
        await is_released.wait()
        return votes

    monkeypatch.setattr(environment, "broadcast", broadcast_and_wait)
    return held_rounds, is_released


async def test_append_waits_for_one_round_of_many_reads(cluster, rounds):
    view = await cluster.nodes[0].append_payloads(KEY, [b"first"])

    *_, is_saved = await asyncio.gather(
        *(view.read() for _ in range(CALLER_COUNT)), view.append(1, b"second")
    )

    assert is_saved
    assert rounds.count(Read) == 2  # The first starts at once, and the others share the next.


async def test_views_of_one_node_share_a_ballot(cluster, rounds):
    async def propose_payload(number):
        view = cluster.nodes[0].log.open_dialogue(KEY)
        await view.take_over()
        return await view.append(0, b"%d" % number)

    results = await asyncio.gather(*map(propose_payload, range(CALLER_COUNT)))

    assert (sum(results), rounds.count(Prepare)) == (1, 1)


async def test_read_does_not_join_a_round_that_has_started(cluster, monkeypatch):
    reader, writer = cluster.nodes[:2]
    held_rounds, is_released = hold_votes(reader, monkeypatch)
    early_read = asyncio.create_task(reader.read_dialogue(KEY))
    await wait_until(lambda: held_rounds)
    await writer.append_payloads(KEY, [b"first"])

    late_read = asyncio.create_task(reader.read_dialogue(KEY))
    await asyncio.sleep(0)
    is_released.set()

    assert (await late_read).payloads == [b"first"]
    assert (await early_read).payloads == []


async def test_cancelled_reader_leaves_the_round_to_the_others(cluster, monkeypatch):
    reader, writer = cluster.nodes[:2]
    await writer.append_payloads(KEY, [b"first"])
    held_rounds, is_released = hold_votes(reader, monkeypatch)
    cancelled, remaining = (asyncio.create_task(reader.read_dialogue(KEY)) for _ in range(2))
    await wait_until(lambda: held_rounds)

    cancelled.cancel()
    await asyncio.wait([cancelled])
    is_released.set()

    assert (await remaining).payloads == [b"first"]


async def test_append_to_a_slot_that_the_node_knows_sees_a_later_deletion(cluster):
    retained_view = await cluster.nodes[0].append_payloads(KEY, [b"first"])
    await cluster.nodes[1].log.open_dialogue(KEY).delete()
    view = cluster.nodes[0].log.open_dialogue(KEY)

    assert not await view.append(0, b"first")
    assert view.is_deleted
    assert retained_view.payloads == [b"first"]
