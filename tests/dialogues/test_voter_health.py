"""A live replica that does not vote is no part of a quorum."""

from stickymoe.turn_log import abstentions
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


async def test_restart_during_an_outage_does_not_end_its_report(tmp_path, monkeypatch):
    monkeypatch.setattr(abstentions, "MIN_DURATION_S", 0.1)
    async with run_dialogue_cluster(tmp_path, create_topology(3)) as cluster:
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
