"""A node whose log never finishes opening."""

import asyncio
import threading

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import synchronizer
from stickymoe.turn_log.core.catch_up import exchange_maps, sync_from_peer
from stickymoe.turn_log.core.messages import GetReport
from stickymoe.turn_log.log_file import LogFile
from tests.support.log_cluster import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until


async def test_call_to_a_node_that_is_still_opening_its_log_ends(cluster, monkeypatch):
    caller, stalled, *_ = cluster.nodes
    is_opening, may_open, open_store = threading.Event(), threading.Event(), LogFile.open_store

    def open_after_stall(log_file):
        is_opening.set()
        may_open.wait()
        return open_store(log_file)

    await stalled.stop()
    monkeypatch.setattr(LogFile, "open_store", open_after_stall)
    start = asyncio.create_task(stalled.start())
    try:
        await wait_until(is_opening.is_set)
        call = asyncio.create_task(caller.log._environment.call(stalled.name, GetReport()))
        finished, _ = await asyncio.wait([call], timeout=WAIT_TIMEOUT_S)
    finally:
        may_open.set()
        await start

    assert finished, "the call waited for the stalled disk"
    assert isinstance(call.exception(), UnavailableError)


async def test_start_on_an_empty_disk_does_not_wait_for_the_whole_catch_up(
    cluster, monkeypatch, timeouts
):
    node, *peers = cluster.get_replicas("key")
    await peers[0].append_payloads("key", [b"payload"])
    may_copy = asyncio.Event()

    async def sync_slowly(environment, peer, run_merge):
        await exchange_maps(environment, peer)
        await may_copy.wait()
        await sync_from_peer(environment, peer, run_merge)

    await node.wipe_disk()
    monkeypatch.setattr(synchronizer, "sync_from_peer", sync_slowly)
    timeouts.log.sync_start_s = 0.5
    start = asyncio.create_task(node.start(is_joining=True))
    try:
        await wait_until(start.done)
    finally:
        may_copy.set()
        await start

    await cluster.wait_until_caught_up()
    assert await node.get_stored_payloads("key") == [b"payload"]
