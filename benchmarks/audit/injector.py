"""Applies faults to the sites of a local cluster, and reverts them."""

import asyncio
import contextlib
import math
import random
import resource
import shutil
import signal
import time
from pathlib import Path

import numpy as np

from benchmarks.audit.disks import SiteDisk, check_site_disk, list_completions, read_site_disk
from benchmarks.audit.proxy import Direction, LinkProxy
from benchmarks.audit.record import Fault, Finding, Operation
from tests.support.cluster import RunningCluster

DATA_LOSS_ACTIONS = ("wipe", "old_disk", "corrupt_log")
KILL_ACTIONS = ("kill", "cluster_restart", *DATA_LOSS_ACTIONS)
PARTITION_ACTIONS = ("partition", "block_inbound", "block_outbound")
PARTIAL_PARTITION_ACTIONS = ("partial_partition", "partial_one_way")
NETWORK_ACTIONS = PARTITION_ACTIONS + PARTIAL_PARTITION_ACTIONS
SITE_ACTIONS = (
    "kill",
    "pause",
    "full_disk",
    "corrupt_cache",
    *NETWORK_ACTIONS,
    *DATA_LOSS_ACTIONS,
)


class FaultInjector:
    """Also checks the disk of each killed site, before the site can repair it."""

    def __init__(
        self,
        cluster: RunningCluster,
        proxy: LinkProxy,
        operations: list[Operation],
        rng: random.Random,
    ) -> None:
        self.cluster = cluster
        self.faults: list[Fault] = []
        self.findings: list[Finding] = []
        self.corrupted_sites: set[str] = set()
        self.rebalance_end_s = -math.inf
        self.proxy = proxy
        self._operations = operations
        self._rng = rng
        self._disk_check_times_s = dict.fromkeys(cluster.sites, 0.0)

    async def save_snapshot(self, site: str) -> None:
        """Keep a crash-consistent copy of the site's data directories, for `old_disk`."""
        self.cluster.pause(site)
        await asyncio.sleep(0.05)  # SIGSTOP lets system calls in progress finish.
        for directory in self.list_data_directories(site):
            await asyncio.to_thread(shutil.copytree, directory, directory.with_name("snapshot"))
        self.cluster.resume(site)

    def inject_fault(self, fault: Fault) -> None:
        """Does not block, so that a token callback can hit a commit in progress."""
        fault.start_s = time.monotonic()
        self.faults.append(fault)
        for site in fault.sites:
            if fault.action in KILL_ACTIONS:
                names = self.cluster.local.get_node_names(site)
                self.cluster.local.signal_nodes(names, signal.SIGKILL)
            if fault.action == "pause":
                self.cluster.pause(site)
            if fault.action == "full_disk":
                self._set_file_size_limit(site, 0)
            if fault.action == "corrupt_cache":
                for directory in self.list_data_directories(site):
                    _corrupt_files(directory / "kv-cache", self._rng)
            if fault.action in NETWORK_ACTIONS:
                fault.blocked_directions += self._choose_directions(fault, site)
        if fault.blocked_directions:
            self.proxy.block_directions(fault.blocked_directions)

    def _choose_directions(self, fault: Fault, site: str) -> tuple[Direction, ...]:
        """A partial partition includes the probe's home, and omits at least one site."""
        rng = self._rng
        peers = [other for other in self.cluster.sites if other != site]
        if fault.action in PARTIAL_PARTITION_ACTIONS:
            peers.sort(key=lambda peer: (peer != fault.probe_home, rng.random()))
            del peers[rng.randint(1, len(peers) - 1) :]
        inbound = tuple((peer, site) for peer in peers)
        outbound = tuple((site, peer) for peer in peers)
        match fault.action:
            case "block_inbound":
                return inbound
            case "block_outbound":
                return outbound
            case "partial_one_way":
                return tuple(map(rng.choice, zip(inbound, outbound, strict=True)))
        return inbound + outbound

    async def revert_fault(self, fault: Fault) -> None:
        if fault.action in KILL_ACTIONS:
            await asyncio.to_thread(self.cluster.kill, *fault.sites)
            for site in fault.sites:
                await asyncio.to_thread(self._check_recent_turns, site)
                await asyncio.to_thread(self._damage_disks, site, fault.action)
            await self.cluster.restart(*fault.sites)
        elif fault.action in NETWORK_ACTIONS:
            self.proxy.unblock_directions(fault.blocked_directions)
        elif fault.action == "pause":
            self.cluster.resume(*fault.sites)
        elif fault.action == "full_disk":
            for site in fault.sites:
                self._set_file_size_limit(site, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
        fault.end_s = time.monotonic()

    def read_disk(self, site: str, completions: list[Operation]) -> SiteDisk:
        dialogue_keys = {item.log_key for item in completions}
        return read_site_disk(
            self.list_data_directories(site),
            dialogue_keys,
            site in self.corrupted_sites,
        )

    def _check_recent_turns(self, site: str) -> None:
        start_s, self._disk_check_times_s[site] = self._disk_check_times_s[site], time.monotonic()
        completions = [item for item in list_completions(self._operations) if item.end_s >= start_s]
        disk = self.read_disk(site, completions)
        self.findings += check_site_disk(
            site, disk, completions, site in self.corrupted_sites, self.rebalance_end_s
        )

    def _damage_disks(self, site: str, action: str) -> None:
        for directory in self.list_data_directories(site):
            if action in ("wipe", "old_disk"):
                shutil.rmtree(directory)
            if action == "old_disk":
                directory.with_name("snapshot").rename(directory)
            if action == "corrupt_log":
                self.corrupted_sites.add(site)
                _corrupt_files(directory, self._rng)

    def _set_file_size_limit(self, site: str, byte_count: int) -> None:
        """With a limit of 0, every write to a file fails. Unlike a mount, this needs no root."""
        for node in self.cluster.nodes:
            if node.site == site:
                _, hard_limit = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
                resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (byte_count, hard_limit))

    def list_data_directories(self, site: str) -> list[Path]:
        return [Path(node.data_dir) for node in self.cluster.nodes if node.site == site]


def _corrupt_files(directory: Path, rng: random.Random) -> None:
    for path in sorted(directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError):  # A running node deletes spill files.
            if path.is_file() and (size := path.stat().st_size):
                _corrupt_file(path, size, rng)


def _corrupt_file(path: Path, size: int, rng: random.Random) -> None:
    """Truncate the file, or overwrite its header, one 4 KiB range or 16 single bytes."""
    used_offsets = np.flatnonzero(np.fromfile(path, np.uint8))  # Reserved space is zero.
    offsets = [int(rng.choice(used_offsets)) if len(used_offsets) else 0 for _ in range(16)]
    ranges = rng.choice(
        [
            [],
            [(0, 64)],
            [(offsets[0], 4096)],
            [(offset, 1) for offset in offsets],
        ]
    )
    with path.open("r+b") as file:
        if not ranges:
            file.truncate(offsets[0])
        for offset, byte_count in ranges:
            file.seek(offset)
            file.write(rng.randbytes(max(0, min(byte_count, size - offset))))
