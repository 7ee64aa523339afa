"""A live replica that does not vote is no part of a quorum."""

import asyncio
import threading

from stickymoe.turn_log.log_file import LogFile
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


async def test_restart_during_an_outage_does_not_end_its_report(tmp_path, timeouts):
    timeouts.log.abstention_delay_s = 0.1
    async with run_dialogue_cluster(tmp_path, create_topology(3), timeouts) as cluster:
        running, restarted, stopped = cluster.nodes
        await stopped.stop()
        await restarted.stop()

        await restarted.start()

        for node, peer in ((running, restarted), (restarted, running)):
            await wait_until(
                lambda node=node, peer=peer: (
                    node.membership.is_alive(peer.config.name)
                    and "quorum of only 0" in str(node.dialogues.describe_outage())
                )
            )
        await stopped.start()
        await wait_until(
            lambda: not any(node.dialogues.describe_outage() for node in cluster.nodes), 120
        )


async def test_nodes_whose_logs_are_opening_form_no_quorum(tmp_path, monkeypatch, timeouts):
    open_store, may_open = LogFile.open_store, threading.Event()

    def open_store_late(log_file):
        may_open.wait()
        return open_store(log_file)

    timeouts.log.abstention_delay_s = 0.1
    async with run_dialogue_cluster(tmp_path, create_topology(3), timeouts) as cluster:
        running, *restarted = cluster.nodes
        for node in restarted:
            await node.stop()
        monkeypatch.setattr(LogFile, "open_store", open_store_late)

        starts = asyncio.gather(*(node.start() for node in restarted))

        try:
            await wait_until(
                lambda: (
                    all(running.membership.is_alive(node.config.name) for node in restarted)
                    and "quorum of only 0" in str(running.dialogues.describe_outage())
                )
            )
        finally:
            may_open.set()
            await starts
        await wait_until(lambda: running.dialogues.describe_outage() is None, 120)
