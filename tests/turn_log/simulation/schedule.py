"""One seeded schedule: clients, faults and operators, and then checks of liveness and repair.

Each seed enables its own subset of the faults, at its own rates. At most a minority at a time has
lost writes, which is the protocol's only assumption. Odd seeds check no addresses, and have wrong
clocks. An old process that is catching up can then take over, which counts as lost writes. So can
a fenced one that its peers reach.
"""

import itertools
import random
from collections import Counter, defaultdict
from contextlib import nullcontext, suppress
from unittest.mock import patch

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core import catch_up, ranges
from stickymoe.turn_log.core.messages import (
    Accept,
    ExchangeMaps,
    Fetch,
    GetReport,
    Prepare,
    Register,
    Registration,
)
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.reconfiguration import advance_shard_map
from stickymoe.turn_log.core.records import EMPTY_HEAD
from tests.turn_log.simulation.cluster import LIVENESS_TIMEOUT_MS, SimulatedCluster, ignore_marks
from tests.turn_log.simulation.memory_store import DiskState
from tests.turn_log.simulation.process import CALL_TIMEOUT_MS, MessageFaults

FAULT_PHASE_MS = 1500


def run_schedule(
    seed, has_damage=False, has_small_pages=False, replica_count=3, schedule_type=None
):
    """Return counts of what happened. Raises AssertionError on a violation."""
    schedule = (schedule_type or Schedule)(seed, has_damage, replica_count)
    page_limits = patch.multiple(ranges, MAX_VOTE_BYTES=1, READ_PAGE_BYTES=1)
    head_limit = patch.object(catch_up, "MAX_MISSING_HEADS_PER_SHARD", 0)
    with (
        page_limits if has_small_pages else nullcontext(),
        head_limit if seed % 3 == 0 else nullcontext(),
        ignore_marks() if seed // 2 % 2 else nullcontext(),
    ):
        schedule.cluster.run_scenario(schedule.run_phases())
    return schedule.counts + schedule.cluster.network.request_counts


class Schedule:
    def __init__(self, seed, has_damage, replica_count):
        self.replica_count = replica_count
        self.has_damage = has_damage
        rng = self.rng = random.Random(f"schedule-{seed}")
        self.has_operators = rng.random() < 0.3
        keys = tuple(f"key-{index}" for index in range(rng.choice([1, 3, 8])))
        initial_nodes = tuple("abcdfg"[: replica_count + rng.choice([0, 0, 1])])
        later_nodes = ("e",) * self.has_operators
        self.cluster = SimulatedCluster(seed, keys, initial_nodes, later_nodes, replica_count)
        self.scheduler = self.cluster.scheduler
        self.cluster.network.checks_addresses = self.checks_addresses = seed % 2 == 0
        self.counts = Counter()
        self.homes = rng.sample(self.cluster.nodes, rng.randint(1, 3))
        self.think_time_ms = rng.choice([20, 60, 200])
        self.clients_per_node = rng.choice([1, 1, 2])
        self.delete_rate = rng.choice([0, 0, 0.03])
        self.cancellation_rate = rng.choice([0, 0.3])
        self.crash_after_vote_rate = rng.choice([0, 0.03, 0.2])
        self.is_fault_phase = True
        self.nodes_with_lost_writes = []
        self.goals = dict.fromkeys(self.homes, self.cluster.create_goal())
        self.disk_states = defaultdict(lambda: DiskState.HEALTHY)

    async def run_phases(self):
        await self._run_fault_phase()
        await self._recover_cluster()
        await self._check_availability()
        await self.cluster.wait_until_caught_up()
        if self.rng.random() < 0.2:
            await self._check_full_disks()
        await self.cluster.wait_until_caught_up()
        await self.scheduler.sleep(2 * self.cluster.repair_interval_ms + 4 * CALL_TIMEOUT_MS)
        for checker in self.cluster.checkers:
            checker.check_convergence()
            self.counts["saved turns"] += len(checker.decided)
        self.counts["salvaged disks"] += self.cluster.salvage_count
        self.counts["map versions"] += self.cluster.processes["a"].shard_map.version

    async def _run_fault_phase(self):
        rng, network = self.rng, self.cluster.network
        if rng.random() < 0.4:
            network.faults = defaultdict(self._draw_message_faults)
        for message_type in (
            Accept,
            GetReport,
            rng.choice([Prepare, ExchangeMaps, Fetch, Register, Registration]),
        ):
            network.faults[message_type] = self._draw_message_faults()
        network.response_callbacks.append(self._crash_after_vote)
        self.cluster.repair_interval_ms = rng.choice([200, 1000])
        for node in self.cluster.nodes:
            self._start_node(node)
        faults = [self._restart_node, self._replace_disk, self._block_links, self._restart_cluster]
        faults += [self._start_duplicate, self._change_disk_state]
        faults = rng.sample(faults, rng.randint(1, 4)) + [self._change_goals] * self.has_operators
        if self.has_operators:
            self._change_goals(rng.choice(self.cluster.nodes))
        interval_ms = rng.choice([100, 400])
        while self.scheduler.now_ms < FAULT_PHASE_MS:
            await self.scheduler.sleep(rng.random() * interval_ms)
            if self.has_damage:
                self._damage_entries(rng.choice(self.cluster.nodes))
            rng.choice(faults)(rng.choice(self.cluster.nodes))
        self.is_fault_phase = False

    async def _stop_duplicate(self):
        """Without address checks, either disk of a duplicated node may have the later writes."""
        cluster = self.cluster
        for node in list(cluster.network.old_processes):
            deadline_ms = self.scheduler.now_ms + (
                0 if self.checks_addresses else LIVENESS_TIMEOUT_MS
            )
            while not self._may_lose_writes(node) and self.scheduler.now_ms < deadline_ms:
                await self.scheduler.sleep(CALL_TIMEOUT_MS)
                if cluster.processes[node].replica.is_fenced:
                    cluster.network.old_routes = {(caller, node) for caller in cluster.nodes}
            cluster.stop_old_process(node)

    async def _recover_blocked_shards(self):
        """Act as the operator if a shard waits for that. The checkers still expect every turn."""
        cluster = self.cluster
        deadline_ms = self.scheduler.now_ms + LIVENESS_TIMEOUT_MS
        while not all(map(cluster.is_caught_up, cluster.nodes)):
            assert self.scheduler.now_ms < deadline_ms, "catch-up never finished"
            if any(process.replica.needs_recovery for process in cluster.processes.values()):
                self.counts["recoveries"] += 1
                await cluster.run_recovery(accept_data_loss=True)
            await self.scheduler.sleep(CALL_TIMEOUT_MS)

    async def _recover_cluster(self):
        cluster = self.cluster
        cluster.network.heal_links()
        self.disk_states.clear()
        for process in cluster.network.list_processes():
            process.store.disk_state = DiskState.HEALTHY
        await self._stop_duplicate()
        for node in cluster.nodes:
            cluster.crash_node(node)
        self._restart_cluster(None)
        await self.scheduler.sleep(CALL_TIMEOUT_MS)
        await self._recover_blocked_shards()
        if self.has_operators:
            goal = cluster.create_goal(**{self.rng.choice(["retiring", "lost"]): self.homes[0]})
            await cluster.rebalance_shards(goal)
            holders = cluster.processes[max(goal.targets)].shard_map.locations
            assert holders.keys() <= goal.targets.keys(), "a retired node still has shards"
            for node in goal.retiring:
                image = cluster.processes[node].store.durable_image
                assert {*map(image.get_head, image.logs)} <= {EMPTY_HEAD}, "a disk was not erased"
        await cluster.wait_until_caught_up()

    async def _check_availability(self):
        """Crash a minority, each during its catch-up. The others must keep serving."""
        *nodes, client = self.rng.sample(self.cluster.nodes, self.replica_count // 2 + 1)
        for node in nodes:
            self.cluster.crash_node(node)
            self._start_node(node)
            await self.scheduler.sleep(self.rng.random() * 3)
            self.cluster.crash_node(node)
        for checker in self.cluster.checkers:
            proposer = Proposer(self.cluster.processes[client], checker.key)
            try:
                await checker.run_take_over(proposer, client)
                await checker.run_append(proposer)
            except UnavailableError:
                raise AssertionError("unavailable with a minority down") from None
        for node in nodes:
            self._start_node(node)

    async def _check_full_disks(self):
        """With no space for a payload on any disk, a restart, a read and a deletion still work."""
        self.disk_states.update(dict.fromkeys(self.cluster.nodes, DiskState.NO_PAYLOAD_SPACE))
        await self.scheduler.sleep(2 * self.cluster.repair_interval_ms)
        self._restart_cluster(None)
        await self.scheduler.sleep(CALL_TIMEOUT_MS)
        await self.cluster.wait_until_caught_up()
        checker = self.rng.choice(self.cluster.checkers)
        proposer = Proposer(self.cluster.processes["a"], checker.key)
        try:
            await checker.run_read(proposer)
            await checker.run_delete(proposer)
        except UnavailableError:
            raise AssertionError("no read or deletion on full disks") from None

    def _draw_message_faults(self):
        return MessageFaults(
            *(self.rng.choice([0, 0, 0.1, 0.3, 0.5]) for _ in MessageFaults._fields)
        )

    def _start_node(self, node):
        if node in self.cluster.processes:
            return
        process = self.cluster.start_node(node)
        process.store.disk_state = self.disk_states[node]
        if not self.checks_addresses:
            process.clock_lag_ms = self.rng.uniform(-FAULT_PHASE_MS, FAULT_PHASE_MS)
        if self.is_fault_phase:
            for _ in range(self.clients_per_node):
                process.spawn_task(self._run_client(process))
            if self.has_operators and node in self.homes:
                process.spawn_task(self._run_operator(process))

    async def _run_client(self, process):
        """All clients compete for one key, and move on to the next at the same time."""
        rng, checkers = self.rng, self.cluster.checkers
        checker = proposer = None
        while True:
            await self.scheduler.sleep(rng.random() ** 2 * self.think_time_ms)
            key_index = int(self.scheduler.now_ms / FAULT_PHASE_MS % 1 * len(checkers))
            if checker is not checkers[key_index] or rng.random() < 0.1:
                checker = checkers[key_index]
                proposer = Proposer(process, checker.key)
            operation = process.spawn_task(self._run_operation(process.name, proposer, checker))
            if rng.random() < self.cancellation_rate:
                self.scheduler.call_later(rng.random() * 4, operation.cancel)
            await operation.ended

    async def _run_operation(self, node, proposer, checker):
        with suppress(UnavailableError):
            if self.rng.random() < self.delete_rate:
                await checker.run_delete(proposer)
            elif node not in self.homes or self.rng.random() < 0.2:
                await checker.run_read(proposer)
            elif self.rng.random() < 0.3:
                await checker.run_take_over(proposer, node)
            else:
                await checker.run_append(proposer)
            self.counts["completed operations"] += 1

    async def _run_operator(self, process):
        while True:
            await self.scheduler.sleep(self.rng.random() * 80)
            with suppress(UnavailableError, UsageError):
                await advance_shard_map(process, self.goals[process.name])

    def _change_goals(self, _):
        """Give some operators any command but the data-loss one. Lost nodes keep running."""
        rng, nodes = self.rng, self.cluster.nodes
        excluded = rng.sample(nodes, rng.choice([0, 1, 1, len(nodes) - self.replica_count]))
        lost_count = rng.randint(0, len(excluded))
        goal = self.cluster.create_goal(excluded[lost_count:], excluded[:lost_count])
        self.goals.update(dict.fromkeys(self.homes[: rng.choice([1, 3, 3])], goal))
        self.counts["lost nodes"] += lost_count

    def _change_disk_state(self, node):
        state = self.rng.choice([*DiskState, DiskState.HEALTHY, DiskState.HEALTHY])
        self.disk_states[node] = state
        if node in self.cluster.processes:
            self.cluster.processes[node].store.disk_state = state
        self.counts["disk faults"] += state is not DiskState.HEALTHY

    def _start_duplicate(self, node):
        """Start `node` on another disk while its process runs, and choose who reaches which."""
        network = self.cluster.network
        is_single = node in network.processes and node not in network.old_processes
        if is_single and self._may_lose_writes(node):
            self.cluster.detach_process(node)
            self._replace_disk(node)
            self.counts["duplicates"] += 1
            self.counts["duplicates beside another"] += len(network.old_processes) > 1
        network.old_routes = set()
        for old_node in filter(self._may_lose_writes, network.old_processes):
            self._record_lost_writes(old_node)
            routes = itertools.product(self.cluster.nodes, [old_node])
            network.old_routes |= {route for route in routes if self.rng.random() < 0.3}

    def _restart_node(self, node):
        if node in self.cluster.network.old_processes:  # The other disk may have later writes.
            if not self._may_lose_writes(node):
                return
            self._record_lost_writes(node)
        self.cluster.crash_node(node)
        downtime_ms = self.rng.random() * self.rng.choice([1, 1, 1, 1, CALL_TIMEOUT_MS])
        self.scheduler.call_later(downtime_ms, self._start_node, node)
        self.counts["crashes"] += 1

    def _restart_cluster(self, _):
        for node in self.cluster.nodes:
            self._restart_node(node)

    def _may_lose_writes(self, node):
        others = [other for other in self.nodes_with_lost_writes if other != node]
        return sum(not self._has_recovered(other) for other in others) < self.replica_count // 2

    def _record_lost_writes(self, node):
        others = [other for other in self.nodes_with_lost_writes if other != node]
        self.nodes_with_lost_writes = [*itertools.filterfalse(self._has_recovered, others), node]

    def _has_recovered(self, node):
        old = self.cluster.network.old_processes.get(node)
        is_routed = any(route[1] == node for route in self.cluster.network.old_routes)
        is_old_starting = old and not (old.replica.is_fenced or self.checks_addresses)
        may_take_over = old and (is_routed or is_old_starting)
        return self.cluster.is_caught_up(node) and not may_take_over

    def _damage_entries(self, node):
        """Make one entry of each key unreadable, without notifying the running replica."""
        process = self.cluster.processes.get(node)
        if process is None or not self._may_lose_writes(node):
            return
        self._record_lost_writes(node)
        for key in process.store.durable_image.logs:
            if length := process.store.get_head(key).length:
                process.store.damage_entry(key, self.rng.randrange(length))
                self.counts["damaged entries"] += 1
        process.spawn_task(self.cluster.scrub_store(process))

    def _replace_disk(self, node):
        """Restart `node` with an empty or an older disk."""
        if not self._may_lose_writes(node):
            return
        self._restart_node(node)
        self._record_lost_writes(node)
        images = self.cluster.disk_images[node]
        images.append(self.rng.choice([images[0], self.rng.choice(images)]))
        if len(images) % 2:
            self.cluster.copy_directory(node)
        self.counts["replaced disks"] += 1

    def _crash_after_vote(self, node, request, response):
        is_write = isinstance(request, Prepare | Accept)
        if self.is_fault_phase and is_write and self.rng.random() < self.crash_after_vote_rate:
            if self.rng.random() < 0.7:
                self.scheduler.call_later(0, self._replace_disk, node)
            else:
                self.scheduler.call_later(0, self._restart_node, self.rng.choice(self.homes))

    def _block_links(self, node):
        """Isolate `node`, block random one-way links, or heal."""
        links = list(itertools.permutations(self.cluster.nodes, 2))
        choices = [[link for link in links if node in link], self.rng.sample(links, 2), []]
        self.cluster.network.blocked_links = set(self.rng.choice(choices))
