"""Blocks a site's disk I/O without an error, and continues dialogues whose caches are there."""

import asyncio
import contextlib
import random
import threading
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.audit.full_disks import STATE_TIMEOUT_S
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.record import Fault
from benchmarks.audit.syscall_blocker import install_syscall_filter

STALL_ACTION = "stall_disk"
# Synchronization and the spill files' direct I/O wait for the device. Buffered I/O does not.
DISK_SYSCALLS = ("fsync", "fdatasync", "preadv", "preadv2", "pwritev", "pwritev2")
PROBE_COUNT = 16


def plan_stalled_disk_rounds(_rng: random.Random) -> list[list[Fault]]:
    return [[Fault(STALL_ACTION, "home", "load")]]


class StalledDiskRound(ProbeRound):
    """The restart before the stall leaves the probes' caches on the disk only."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        site = self.rng.choice(self.injector.cluster.sites)
        senders = await self.prepare_next_turns(site, PROBE_COUNT)
        async with self._restart_with_filter(site) as is_unblocked:
            with self.record_fault(fault, site):
                is_unblocked.clear()
                await asyncio.gather(
                    self.check_requests_end(senders, self.list_nodes(), STALL_ACTION),
                    self.check_stall_is_reported(site),
                )
                is_unblocked.set()
            await self.check_nodes_are_ready("after the disk's stall")

    async def check_stall_is_reported(self, site: str) -> None:
        async def has_failed_state() -> bool:
            return bool((await self.injector.cluster.get_status(site))["state"] == "disk failed")

        is_reported = await wait_until(has_failed_state, STATE_TIMEOUT_S)
        exit_status = await self.run_command("status")
        if not is_reported or exit_status != 1:
            detail = f"{is_reported=} after {STATE_TIMEOUT_S:g} s, and `status` has {exit_status=}"
            self.add_finding("not_reported", site, f"the stalled disk has {detail}")

    @contextlib.asynccontextmanager
    async def _restart_with_filter(self, site: str) -> AsyncIterator[threading.Event]:
        """Yield the event that `DISK_SYSCALLS` wait for. Nodes exit with their parent thread."""
        cluster, loop = self.injector.cluster, asyncio.get_running_loop()
        is_unblocked = threading.Event()
        is_unblocked.set()

        def start_site() -> None:
            install_syscall_filter(DISK_SYSCALLS, is_unblocked)
            asyncio.run(cluster.restart(site))

        await cluster.stop(site)
        with ThreadPoolExecutor(1) as executor:
            await loop.run_in_executor(executor, start_site)
            await cluster.wait_until_caught_up()
            yield is_unblocked
            await cluster.restart(site)
