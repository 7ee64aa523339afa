"""The number and contents of the messages on the path of a turn."""

from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.messages import Accept, Read
from tests.turn_log.simulation.races import DELIVERY_TIME_MS, ScriptedCluster


async def record_traffic(cluster, operation):
    """Return the request counts of `operation`, and the number of entries that it transfers."""
    messages = []
    await cluster.scheduler.sleep(DELIVERY_TIME_MS)
    cluster.network.request_counts.clear()
    cluster.network.response_callbacks.append(lambda _, *pair: messages.extend(pair))
    await operation
    await cluster.scheduler.sleep(DELIVERY_TIME_MS)
    entry_count = sum(len(getattr(message, "entries", ())) for message in messages)
    return dict(cluster.network.request_counts), entry_count


def test_each_step_of_a_turn_is_one_round_trip_without_known_entries():
    async def run_turns(cluster):
        checker, home = cluster.checker, cluster.create_proposer("d")
        take_over, append, read = checker.run_take_over, checker.run_append, checker.run_read
        assert await record_traffic(cluster, take_over(home, "d")) == ({"Prepare": 3}, 0)
        for turn_count in range(1, 4):
            reader = cluster.create_proposer("a")
            assert await record_traffic(cluster, append(home)) == ({"Accept": 3}, 3)
            assert await record_traffic(cluster, read(reader)) == ({"Read": 3}, 3 * turn_count)
            assert await record_traffic(cluster, take_over(home, "d")) == ({"Read": 3}, 0)
        new_home = cluster.create_proposer("d")
        assert await record_traffic(cluster, take_over(new_home, "d")) == ({"Prepare": 3}, 9)

    ScriptedCluster().run_script(run_turns)


def test_read_during_an_append_finishes_it_without_a_prepare():
    async def read_during_append(cluster):
        home = await cluster.create_home("d")
        with cluster.hold_messages(Accept, "bc"):
            (await cluster.start_append(home)).cancel()
        reader = cluster.create_proposer("b")
        with cluster.hold_messages(Read, "c"):
            counts, _ = await record_traffic(cluster, cluster.checker.run_read(reader))
        assert (counts, len(reader.entries)) == ({"Read": 3, "Accept": 3}, 1)

    ScriptedCluster().run_script(read_during_append)


def test_equal_replicas_compare_with_two_requests():
    async def compare_replicas(cluster):
        await cluster.checker.run_append(await cluster.create_home("d"))
        sync = sync_from_peer(cluster.processes["a"], "b")
        assert await record_traffic(cluster, sync) == ({"ExchangeMarks": 1, "Register": 1}, 0)

    ScriptedCluster().run_script(compare_replicas)
