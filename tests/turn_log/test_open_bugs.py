"""Expected failures. Each reason names the journal entry that explains why it has no fix."""

from contextlib import suppress

import pytest

from stickymoe.errors import UnavailableError
from tests.turn_log.simulation.membership_races import SteppedCluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-restart-during-outage.md"
)
def test_shard_is_available_after_a_restart_while_another_replica_is_down():
    async def restart_during_outage(cluster):
        await cluster.save_turn_on("abc")
        cluster.crash_node("c")
        cluster.restart_node("a")
        await cluster.sync_node("a", "bcbc")
        await cluster.assert_available()

    SteppedCluster().run_script(restart_during_outage)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-two-replaced-nodes.md")
def test_old_processes_of_two_replaced_nodes_save_no_second_turn():
    async def replace_two_nodes(cluster):
        for node in "ab":
            cluster.detach_process(node)
            cluster.start_node(node)
        for node in "abab":
            await cluster.sync_node(node, "abc".replace(node, ""))
        await cluster.create_proposer().append(0, b"via the successors")
        cluster.network.old_routes = {("d", "a"), ("d", "b")}
        cluster.network.blocked_links = {("d", "c")}
        with suppress(UnavailableError):
            is_saved = await cluster.create_proposer("d").append(0, b"via the old")
            assert not is_saved, "one index has two saved turns"

    SteppedCluster().run_script(replace_two_nodes)
