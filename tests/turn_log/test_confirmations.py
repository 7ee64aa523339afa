"""What a home's confirmation of a known history needs from the replicas."""

import asyncio
import threading

import pytest

from stickymoe.errors import BusyError
from stickymoe.turn_log.core.messages import Accept, Read
from stickymoe.turn_log.core.records import ROOT_DIGEST, Ballot, create_entry
from stickymoe.turn_log.core.replica import Replica
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, save_on_all_replicas


@pytest.fixture
async def home_view(cluster):
    replicas = await save_on_all_replicas(cluster, KEY, [b"first"])
    home = next(node for node in cluster.nodes if node not in replicas)
    view = await home.append_payloads(KEY, [b"second"])
    for node in replicas:
        await node.wait_until_stored(KEY, view.payloads)
    return home, view, replicas


@pytest.fixture
async def block_disks(cluster):
    is_released = threading.Event()

    def block_disks(nodes):
        return [
            asyncio.create_task(node.run_on_store(lambda _: is_released.wait())) for node in nodes
        ]

    yield block_disks
    is_released.set()


def record_calls(monkeypatch, node, request_type=Read, silent_count=0):
    """The first `silent_count` calls get no response."""
    names, start_vote = [], node.log._environment.start_vote

    def record_call(name, request, on_outcome):
        if isinstance(request, request_type):
            names.append(name)
            if len(names) <= silent_count:
                return
        start_vote(name, request, on_outcome)

    monkeypatch.setattr(node.log._environment, "start_vote", record_call)
    return names


async def test_append_asks_only_a_quorum_and_reaches_all_without_repair(
    home_view, monkeypatch, timeouts
):
    home, view, replicas = home_view
    timeouts.log.accept_hedge_margin_s = 3600
    monkeypatch.setattr(Replica, "merge_suffixes", lambda *_: None)
    names = record_calls(monkeypatch, home, Accept)

    assert await view.append(2, b"third")

    assert len(names) == 2
    for node in replicas:
        await node.wait_until_stored(KEY, view.payloads)


async def test_unknown_node_does_not_block_the_accepts_of_other_replicas(cluster):
    replica, sender, _ = cluster.get_replicas(KEY)
    request = Accept(KEY, 0, Ballot(1, 1), [create_entry(ROOT_DIGEST, b"first")])

    for name in (replica.name, "removed node"):
        sender.log._environment._spare_accepts.queue_accept(name, request)

    await replica.wait_until_stored(KEY, [b"first"])


async def test_append_does_not_wait_for_a_silent_replica(home_view, monkeypatch):
    home, view, replicas = home_view
    names = record_calls(monkeypatch, home, Accept, silent_count=1)

    assert await view.append(2, b"third")

    assert set(view.saved_on) == {node.site for node in replicas if node.name != names[0]}


async def test_confirmation_asks_only_a_quorum(home_view, monkeypatch, timeouts):
    home, view, _ = home_view
    timeouts.log.read_hedge_margin_s = 3600
    names = record_calls(monkeypatch, home)

    assert await view.take_over()

    assert len(names) == 2


async def test_confirmation_does_not_wait_for_a_silent_replica(home_view, monkeypatch):
    home, view, replicas = home_view
    names = record_calls(monkeypatch, home, silent_count=1)

    assert await view.take_over()

    assert sorted(names) == sorted(node.name for node in replicas)


async def test_confirmation_needs_no_disk_but_sees_a_later_turn(home_view, block_disks):
    _, view, replicas = home_view
    stale_view = await replicas[0].read_dialogue(KEY)
    await view.append(2, b"third")
    assert not await stale_view.read()
    for node in replicas:
        await node.wait_until_stored(KEY, view.payloads)

    jobs = block_disks(replicas)

    assert await view.take_over()
    assert not any(job.done() for job in jobs)


async def test_read_behind_a_late_queue_gets_busy(cluster, block_disks, timeouts):
    replicas = cluster.get_replicas(KEY)
    timeouts.log.job_queue_s = 0
    block_disks(replicas)
    await wait_until(lambda: all(node.log._worker.queue for node in replicas))

    with pytest.raises(BusyError):
        await replicas[0].read_dialogue(KEY)
