"""Scripted schedules for the races that random schedules rarely reach.

Nodes a, b and c are the replicas; d has no shard at first. The random schedules' checker applies.
"""

from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.messages import Accept, Prepare, Read, Register
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.reconfiguration import advance_shard_map
from tests.turn_log.simulation.cluster import SimulatedCluster, ignore_marks

KEY = "key"
DELIVERY_TIME_MS = 20


class ScriptedCluster(SimulatedCluster):
    """Has no random message faults and no periodic repair."""

    def __init__(self, seed=0):
        super().__init__(seed, (KEY,), later_nodes=("d",))
        (self.checker,) = self.checkers
        self.repair_interval_ms = float("inf")
        self.hold_messages = self.network.hold_messages

    def run_script(self, script):
        async def run_and_read():
            for node in self.nodes:
                self.start_node(node)
            await self.wait_until_caught_up()
            await self.scheduler.sleep(DELIVERY_TIME_MS)
            await script(self)
            await self.checker.run_read(self.create_proposer("d"))

        self.run_scenario(run_and_read())

    def create_proposer(self, node):
        return Proposer(self.processes[node], KEY)

    async def create_home(self, node):
        proposer = self.create_proposer(node)
        await self.checker.run_take_over(proposer, node)
        await self.scheduler.sleep(DELIVERY_TIME_MS)
        return proposer

    async def start_append(self, proposer):
        task = self.scheduler.spawn_task(self.checker.run_append(proposer))
        await self.scheduler.sleep(DELIVERY_TIME_MS)
        return task

    async def abandon_append(self):
        """Return a home at d whose only proposal reached a alone."""
        home = await self.create_home("d")
        with self.hold_messages(Accept, "bc"):
            (await self.start_append(home)).cancel()
        return home

    async def advance_replacement(self):
        """Take one step of replacing c with d."""
        with suppress(UnavailableError):
            await advance_shard_map(self.processes["d"], self.create_goal(retiring="c"))
        await self.scheduler.sleep(500)


async def edit_retry_after_unknown_outcome(cluster):
    home = await cluster.abandon_append()
    with cluster.hold_messages(Prepare, "a"), cluster.hold_messages(Accept, "a"):
        await cluster.checker.run_append(home)


async def restart_home_after_partial_accept(cluster):
    await cluster.abandon_append()
    cluster.restart_node("d")
    with cluster.hold_messages(Prepare, "a"), cluster.hold_messages(Accept, "a"):
        await cluster.checker.run_append(await cluster.create_home("d"))


async def wipe_replica_between_two_accepts(cluster):
    home = await cluster.create_home("d")
    with cluster.hold_messages(Accept, "c"):
        with cluster.hold_messages(Accept, "b") as deliveries:
            append = await cluster.start_append(home)
        cluster.restart_node("a", image_index=0)
        await cluster.wait_until_caught_up()
        deliveries[0]()
        await append.ended


async def wipe_replica_after_promise(cluster):
    old_home = await cluster.create_home("c")
    with cluster.hold_messages(Prepare, "c"):
        new_home = await cluster.create_home("c")
    cluster.restart_node("a", image_index=0)
    await cluster.wait_until_caught_up()
    with cluster.hold_messages(Accept, "b"):
        await cluster.checker.run_append(old_home)
    await cluster.checker.run_append(new_home)


async def restore_disk_with_superseded_entry(cluster):
    home = await cluster.abandon_append()
    cluster.restart_node("a")
    await cluster.wait_until_caught_up()
    with cluster.hold_messages(Prepare, "a"), cluster.hold_messages(Accept, "c"):
        await cluster.checker.run_append(home)
    with ignore_marks():
        cluster.restart_node("a", image_index=2)
        await cluster.wait_until_caught_up()


async def copy_accept_after_higher_promise(cluster):
    await cluster.abandon_append()
    with cluster.hold_messages(Prepare, "a"):
        new_home = await cluster.create_home("d")
    cluster.restart_node("b")
    await cluster.wait_until_caught_up()
    with cluster.hold_messages(Read, "c"):
        await cluster.checker.run_read(cluster.create_proposer("a"))
    await cluster.checker.run_append(new_home)


async def wipe_replica_during_replacement(cluster):
    await cluster.advance_replacement()
    with cluster.hold_messages(Accept, "b"):
        await cluster.checker.run_append(await cluster.create_home("d"))
    with cluster.hold_messages(Register, "c"):
        with cluster.hold_messages(Register, "a"):
            for _ in range(2):
                await cluster.advance_replacement()
        cluster.restart_node("a", image_index=0)
        await cluster.advance_replacement()
    await cluster.wait_until_caught_up()


async def repair_from_peer_with_superseded_entry(cluster):
    home = await cluster.abandon_append()
    with cluster.hold_messages(Prepare, "a"), cluster.hold_messages(Accept, "a"):
        await cluster.checker.run_append(home)
    process = cluster.processes["b"]
    process.store.damage_entry(KEY, 0)
    await cluster.scrub_store(process)
    cluster.checker.check_voters()


async def salvage_replica_beside_lagging_peer(cluster):
    with cluster.hold_messages(Accept, "c"):
        await cluster.checker.run_append(await cluster.create_home("d"))
    cluster.processes["a"].store.damage_entry(KEY, 0)
    cluster.processes["a"].salvage_store()
    cluster.checker.check_voters()
    await cluster.wait_until_caught_up()


# Each race, and the mutations that it exposes.
RACES = {
    salvage_replica_beside_lagging_peer: ["vote_on_salvaged_shard"],
    repair_from_peer_with_superseded_entry: ["restore_entries_without_digest_check"],
    edit_retry_after_unknown_outcome: ["reuse_ballot_after_unknown_outcome"],
    restart_home_after_partial_accept: ["omit_incarnation_from_ballot"],
    wipe_replica_between_two_accepts: ["ignore_fences_in_votes"],
    wipe_replica_after_promise: ["skip_promises_in_catch_up"],
    restore_disk_with_superseded_entry: [
        "compare_sequence_numbers",
        "skip_undecided_accepts_in_catch_up",
    ],
    copy_accept_after_higher_promise: ["count_copied_accept_as_vote"],
    wipe_replica_during_replacement: ["newcomer_votes_before_seal"],
}
