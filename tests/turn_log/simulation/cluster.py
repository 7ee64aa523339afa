"""Simulated nodes with their disks and background repair."""

import random
from contextlib import suppress
from functools import cache
from unittest.mock import patch

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.divergence import DivergedLogError
from stickymoe.turn_log.core.marks import create_recovered_marks
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.reconfiguration import RebalanceGoal, advance_shard_map
from stickymoe.turn_log.core.recovery import coordinator
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import (
    Location,
)
from stickymoe.turn_log.core.shard_planner import create_shard_map
from tests.support.log_stores import get_shard
from tests.turn_log.simulation.checker import KeyChecker
from tests.turn_log.simulation.memory_store import EMPTY_IMAGE, DiskImage
from tests.turn_log.simulation.process import Network, Process
from tests.turn_log.simulation.scheduler import Scheduler

LIVENESS_TIMEOUT_MS = 10_000
MAX_SCRUB_DELAY_MS = 200
MAX_REBALANCE_STEPS = 200


def ignore_marks():
    """As if they all lagged, or the clocks were set back. A minority's faults must lose nothing."""

    def record_acknowledgement(monitor, report, _is_starting):
        if monitor.start_number is not None:
            monitor.marked_peers.add(report.node)

    return patch.object(DiskMonitor, "_check_own_mark", record_acknowledgement)


def create_locations(nodes):
    return {node: Location(f"site-{node}", "zone") for node in nodes}


@cache
def create_sparse_map(initial_nodes, keys, replica_count):
    """Return the real first map, reduced to the shards in use."""
    shard_map = create_shard_map(create_locations(initial_nodes), replica_count=replica_count)
    shards = sorted(map(get_shard, (*keys, shard_map.log_key)))
    return replace(shard_map, shards={shard: shard_map.shards[shard] for shard in shards})


class SimulatedCluster:
    def __init__(self, seed, keys, initial_nodes=("a", "b", "c"), later_nodes=(), replica_count=3):
        self.rng = random.Random(seed)
        self.scheduler = Scheduler()
        self.network = Network(self.scheduler, self.rng, replica_count)
        self.processes = self.network.processes
        self.nodes = self.network.nodes = [*initial_nodes, *later_nodes]
        self.keys = keys
        self.checkers = [KeyChecker(key, self.network) for key in keys]
        self.repair_interval_ms = 1000
        self.syncs_in_background = True
        self.salvage_count = 0
        first_map = create_sparse_map(initial_nodes, keys, replica_count)
        metadata = ReplicaMetadata(marks=create_recovered_marks(0, first_map.shards))
        first_image = DiskImage(first_map, {}, metadata=metadata)
        # Per node: the empty disk first, and the image for the next start last.
        self.disk_images = {
            node: [EMPTY_IMAGE, first_image if node in initial_nodes else EMPTY_IMAGE]
            for node in self.nodes
        }

    @patch("stickymoe.turn_log.core.shard_map.VERSIONS_PER_LOG", 4)
    def run_scenario(self, coroutine):
        def create_recovered_map(nodes, replica_count, shard_count):
            """Keep the first nodes as the members of every shard."""
            return create_sparse_map(tuple(nodes)[:replica_count], self.keys, replica_count)

        try:
            with patch.object(coordinator, "create_shard_map", create_recovered_map):
                self.scheduler.run_until_complete(coroutine)
        finally:
            coroutine.close()  # After another task's failure, this ends the script's patches.
            for node in self.nodes:
                self.crash_node(node)
                self.stop_old_process(node)

    def start_node(self, node):
        process = self.processes[node] = Process(node, self.network, self.disk_images[node][-1])
        for peer in self.nodes:
            if peer != node:
                process.spawn_task(self._sync_repeatedly(process, peer))
        if process.store.unreadable_slots:
            process.spawn_task(self.scrub_store(process))
        return process

    async def scrub_store(self, process):
        """Find the damage late, and drop the keys that repair has not restored soon after."""
        store = process.store
        await self.scheduler.sleep(self.rng.random() * MAX_SCRUB_DELAY_MS)
        store.damaged_keys.update(key for key, _ in store.unreadable_slots)
        for peer in process.replica.peers:
            with suppress(UnavailableError):
                await sync_from_peer(process, peer)
        self.scheduler.call_later(0, self._salvage_store, process)

    def _salvage_store(self, process):
        node, store = process.name, process.store
        if self.processes.get(node) is not process or not store.damaged_keys:
            return
        self.salvage_count += 1
        if process.replica.incarnation % 2:
            process.salvage_store()
        else:
            self.crash_node(node)
            self.disk_images[node].append(store.create_salvaged_image())
            self.start_node(node)

    def crash_node(self, node):
        if node in self.processes:
            self.disk_images[node].append(self.processes.pop(node).crash())

    def restart_node(self, node, image_index=-1):
        """`image_index=0` selects the empty disk."""
        self.crash_node(node)
        self.disk_images[node].append(self.disk_images[node][image_index])
        self.start_node(node)

    def copy_directory(self, node, image_index=-1):
        """Let the next process of `node` start on a copy of that image, in another directory."""
        images = self.disk_images[node]
        images.append(images[image_index]._replace(directory_id=len(images)))

    def detach_process(self, node):
        """Leave the process running, as on a partitioned machine, and free its name."""
        process = self.network.old_processes[node] = self.processes.pop(node)
        self.disk_images[node].append(process.store.durable_image)
        return process

    def stop_old_process(self, node):
        if node in self.network.old_processes:
            self.network.old_processes.pop(node).crash()

    def create_goal(self, retiring="", lost=""):
        targets = create_locations(node for node in self.nodes if node not in {*retiring, *lost})
        return RebalanceGoal(targets, set(retiring), set(lost))

    async def run_recovery(self, lost="", **options):
        """Raises UsageError if the recovery needs a flag."""
        process = self.processes[max(node for node in self.processes if node not in lost)]
        targets = self.create_goal(lost=lost).targets
        goal = coordinator.RecoveryGoal(
            targets, process.read_clock_us(), self.rng.getrandbits(62) + 1, **options
        )
        await coordinator.Recovery(process, goal).run_phases()
        replica_count = process.shard_map.replica_count  # 0 if the process has since crashed.
        self.network.replica_count = replica_count or self.network.replica_count

    async def rebalance_shards(self, goal):
        for _ in range(MAX_REBALANCE_STEPS):
            with suppress(UnavailableError):
                status = await advance_shard_map(self.processes[max(goal.targets)], goal)
                if status.is_complete:
                    return status
            await self.scheduler.sleep(50)
        raise AssertionError("rebalancing never finished")

    def is_caught_up(self, node):
        process = self.processes.get(node)
        if process is None or process.replica.catching_up or process.replica.is_fenced:
            return False
        if process.store.unreadable_slots or process.store.damaged_keys:
            return False
        if process.replica.monitor.describe_refusal():
            return False
        stores = self.network.list_processes() + [
            images[-1] for name, images in self.disk_images.items() if name not in self.processes
        ]
        return all(store.shard_map.version <= process.store.shard_map.version for store in stores)

    async def wait_until_caught_up(self):
        deadline_ms = self.scheduler.now_ms + LIVENESS_TIMEOUT_MS
        while not all(map(self.is_caught_up, self.processes)):
            assert self.scheduler.now_ms < deadline_ms, "catch-up never finished"
            await self.scheduler.sleep(5)

    async def wait_for_surveys(self):
        while not all(item.replica.monitor.is_surveyed for item in self.network.list_processes()):
            await self.scheduler.sleep(1)

    async def _sync_repeatedly(self, process, peer):
        while True:
            while not self.syncs_in_background:
                await self.scheduler.sleep(50)
            map_version = process.shard_map.version
            try:
                await sync_from_peer(process, peer)
                for checker in self.checkers:
                    checker.check_voters()
                await process.run_on_replica(Replica.erase_moved_shards)
            except UnavailableError as error:
                assert not isinstance(error, DivergedLogError), "a saved turn is contradicted"
                await self.scheduler.sleep(self.rng.random() * 50)
                continue
            due_ms = self.scheduler.now_ms + self.rng.random() * self.repair_interval_ms
            while self.scheduler.now_ms < due_ms and process.shard_map.version == map_version:
                await self.scheduler.sleep(self.rng.random() * 100)
                if peer in process.replica.list_awaited_peers():
                    break
