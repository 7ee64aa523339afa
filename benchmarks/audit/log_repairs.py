"""Damages a site's log entries, so that it must copy its file while clients write to it."""

import asyncio
import contextlib
import itertools
import random
import sqlite3
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from benchmarks.audit.disks import check_site_disk, list_completions
from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.record import Fault, Finding
from benchmarks.audit.recorder import Recorder
from stickymoe.turn_log.data_directory import COPY_FILE_NAME, LOG_FILE_NAME

DAMAGE_ACTION = "damage_entries"
DAMAGE_MARKER = b"[damaged by the audit]"
DAMAGED_ENTRY_COUNT = 8
COPY_FAULT_ACTIONS = ("kill", "pause", "partition", "full_disk")
ROUNDS_PER_SCENARIO = 4
LOAD_DURATION_S = 5.0
COPY_START_TIMEOUT_S = 15.0
MAX_COPY_FAULT_DELAY_S = 0.3
MAX_COPY_FAULT_DURATION_S = 3.0
REPAIR_TIMEOUT_S = 120.0


def plan_log_repair_rounds(rng: random.Random) -> list[list[Fault]]:
    rounds = [
        [Fault(DAMAGE_ACTION, "replica", "load")]
        + ([Fault(action, "replica", "copy")] if action else [])
        for action, _ in itertools.product(("", *COPY_FAULT_ACTIONS), range(ROUNDS_PER_SCENARIO))
    ]
    rng.shuffle(rounds)
    return rounds


def damage_entries(data_directory: Path, rng: random.Random) -> None:
    """Overwrite the start of some payloads with `DAMAGE_MARKER`. The node must be stopped."""
    with contextlib.closing(sqlite3.connect(data_directory / LOG_FILE_NAME)) as connection:
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        rows = connection.execute("SELECT id FROM entries WHERE length(payload) > 0").fetchall()
        for (entry_id,) in rng.sample(rows, min(len(rows), DAMAGED_ENTRY_COUNT)):
            with connection.blobopen("entries", "payload", entry_id) as payload:
                payload.write(DAMAGE_MARKER[: len(payload)])


def has_damaged_entries(data_directory: Path) -> bool:
    try:
        return any(DAMAGE_MARKER in path.read_bytes() for path in data_directory.glob("turn-log.*"))
    except FileNotFoundError:  # The node renamed a file, which may be the damaged one.
        return True


class LogRepairRound:
    def __init__(
        self,
        injector: FaultInjector,
        recorder: Recorder,
        rng: random.Random,
        coverage: Counter[str],
    ) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._recorder = recorder
        self._rng = rng
        self._coverage = coverage

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        await asyncio.sleep(LOAD_DURATION_S)
        damage_fault, *copy_faults = faults
        site = self._rng.choice(self._cluster.sites)
        directories = self._injector.list_data_directories(site)
        damage_fault.sites, damage_fault.observed_phase = (site,), damage_fault.phase
        damage_fault.start_s = time.monotonic()
        self._injector.faults.append(damage_fault)
        self._injector.corrupted_sites.add(site)
        await asyncio.to_thread(self._cluster.kill, site)
        for directory in directories:
            await asyncio.to_thread(damage_entries, directory, self._rng)
        await self._cluster.restart(site)
        for fault in copy_faults:
            fault.sites = (site,)
            await self._interrupt_copy(fault, directories)
        await self._check_repair(site, directories)
        damage_fault.end_s = time.monotonic()

    async def _interrupt_copy(self, fault: Fault, directories: Sequence[Path]) -> None:
        def is_copying() -> bool:
            return any((directory / COPY_FILE_NAME).exists() for directory in directories)

        deadline = time.monotonic() + COPY_START_TIMEOUT_S
        while not is_copying() and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        await asyncio.sleep(self._rng.uniform(0, MAX_COPY_FAULT_DELAY_S))
        fault.observed_phase = fault.phase if is_copying() else "load"
        self._injector.inject_fault(fault)
        await asyncio.sleep(self._rng.uniform(0, MAX_COPY_FAULT_DURATION_S))
        await self._injector.revert_fault(fault)

    async def _check_repair(self, site: str, directories: Sequence[Path]) -> None:
        """The damaged rows must disappear, and the new file must hold every turn of `site`."""
        deadline = time.monotonic() + REPAIR_TIMEOUT_S
        while await asyncio.to_thread(any, map(has_damaged_entries, directories)):
            if time.monotonic() > deadline:
                detail = f"damaged rows are still in its log files after {REPAIR_TIMEOUT_S:g} s"
                self._injector.findings.append(Finding("stalled", site, detail))
                return
            await asyncio.sleep(0.1)
        await asyncio.to_thread(self._cluster.kill, site)
        completions = list_completions(self._recorder.operations)
        disk = await asyncio.to_thread(self._injector.read_disk, site, completions)
        self._injector.findings += check_site_disk(site, disk, completions, was_corrupted=False)
        self._coverage["repaired logs checked for every turn"] += 1
        await self._cluster.restart(site)
