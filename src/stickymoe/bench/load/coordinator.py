"""Takes the generator processes through each step: history load, lead-in, window and drain."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from types import NoneType
from typing import TypeVar

import aiohttp
from msgspec.structs import replace

from stickymoe.bench.load import generator
from stickymoe.bench.load.barrier import ShardBarrier
from stickymoe.bench.load.faults import FaultInjector, plan_faults
from stickymoe.bench.load.recorder import Window, WindowClock
from stickymoe.bench.load.server_usage import (
    compute_idle_fraction,
    fetch_counters,
    measure_server_usage,
)
from stickymoe.bench.load.worker import WorkerProcess
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.progress import print_status, show_progress
from stickymoe.bench.results import Audit, FaultEvent, ProcessResult, StepResult
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import UsageError

T = TypeVar("T")

POLL_INTERVAL_S = 0.5
START_DELAY_S = 0.25
HISTORY_PROGRESS_TIMEOUT_S = 600.0
# Without `drain_s`, the drain ends early only if every remaining turn is already not good. A good
# reply of 2,000 tokens takes at most 300 s.
FAILING_DRAIN_TIMEOUT_S = 60.0
DRAIN_TIMEOUT_S = 900.0


class Coordinator:
    def __init__(
        self,
        options: BenchOptions,
        config: generator.GeneratorConfig,
        session: aiohttp.ClientSession,
        workers: Sequence[WorkerProcess],
        barrier: ShardBarrier,
    ) -> None:
        self._options = options
        self._config = config
        self._session = session
        self._workers = workers
        self.barrier = barrier
        self._is_draining = self.was_drain_ended = False

    def end_drain(self) -> bool:
        """Stop waiting for the measured turns. Return False unless a step is in its drain."""
        self.was_drain_ended, self._is_draining = self._is_draining, False
        return self.was_drain_ended

    async def set_workload(self, options: BenchOptions, config: generator.GeneratorConfig) -> None:
        self._options, self._config = options, config
        command = generator.SetWorkload(config.workload, config.judge_partial_turns)
        await self._broadcast_command(command, NoneType)

    async def run_step(
        self,
        dialogue_count: int,
        on_planned: Callable[[Window, list[FaultEvent]], None] = lambda window, faults: None,
    ) -> StepResult:
        """Measure one window. Dialogues of earlier steps continue, and are not loaded again."""
        cluster, workload = self._config.cluster, self._config.workload
        load_start_time = time.monotonic()
        home_counts = await self.load_history(dialogue_count)
        history_load_s = time.monotonic() - load_start_time
        faults = plan_faults(workload, cluster, home_counts)
        await self.barrier.wait_for_shards()
        clock = WindowClock(self._plan_window())
        on_planned(clock.window, faults)
        await self._broadcast_command(generator.StartStep(clock.window), NoneType)
        async with self._schedule_faults(faults, clock):
            server_usage, _ = await asyncio.gather(
                measure_server_usage(self._session, self._get_sampled_nodes(), clock),
                self._wait_for_window(clock),
            )
            self._is_draining, self.was_drain_ended = True, False
            await self._wait_for_measured_turns(clock)
            await self.barrier.wait_for_shards()  # Keep the load on other shards' measured turns.
            processes = await self._broadcast_command(generator.StopStep(), ProcessResult)
            self._is_draining = False
        for process in processes:
            process.shard_index, process.history_load_s = self._options.shard_index, history_load_s
        applied_faults = [fault for fault in faults if fault.start_s < clock.get_time()]
        return StepResult(
            dialogue_count,
            history_load_s,
            processes,
            server_usage,
            applied_faults,
            clock.window.start_unix_s,
        )

    async def check_histories(self, verify_fraction: float, output_directory: Path) -> Audit:
        print_status("Checking every saved history")
        command = generator.CheckHistories(verify_fraction, str(output_directory))
        return sum(await self._broadcast_command(command, Audit), Audit())

    async def save_state(self, directory: Path) -> None:
        await self._broadcast_command(generator.SaveState(str(directory)), NoneType)

    async def restore_state(self, directory: Path) -> None:
        await self._broadcast_command(generator.RestoreState(str(directory)), NoneType)

    async def load_history(self, dialogue_count: int) -> Counter[str]:
        """Return the number of this shard's dialogues at each site."""
        start_time, options = time.monotonic(), self._options
        slot_count = len(range(options.shard_index, dialogue_count, options.shard_count))
        command = generator.LoadHistory(dialogue_count)
        load = asyncio.create_task(self._broadcast_command(command, dict[str, int]))
        loaded_count, progress_time = 0, time.monotonic()
        try:
            first_samples = await fetch_counters(self._session, self._get_sampled_nodes())
            with show_progress("Loading history", slot_count) as update_progress:
                progress = generator.Progress()
                while not load.done():
                    await asyncio.wait([load], timeout=POLL_INTERVAL_S)
                    progress = await self._get_progress()
                    update_progress(progress.loaded_slots, f"{progress.retries} retries")
                    if progress.loaded_slots > loaded_count:
                        loaded_count, progress_time = progress.loaded_slots, time.monotonic()
                    elif time.monotonic() - progress_time > HISTORY_PROGRESS_TIMEOUT_S:
                        raise UsageError(
                            f"no history was saved for {HISTORY_PROGRESS_TIMEOUT_S:g} s; "
                            f"last errors: {progress.last_errors}"
                        )
            home_counts = sum(map(Counter, load.result()), Counter())
            last_samples = await fetch_counters(self._session, self._get_sampled_nodes())
            idle_fraction = compute_idle_fraction(first_samples, last_samples)
            print_status(
                f"Loaded the history of {slot_count} dialogues in "
                f"{time.monotonic() - start_time:.1f} s, with {progress.retries} retries; "
                f"the servers' CPUs were {idle_fraction:.0%} idle"
            )
            return home_counts
        finally:
            load.cancel()

    def _get_sampled_nodes(self) -> ClusterFile:
        """Each node is sampled by one shard, because a status takes time from its event loop."""
        cluster, options = self._config.cluster, self._options
        start, end = (
            len(cluster.nodes) * index // options.shard_count
            for index in (options.shard_index, options.shard_index + 1)
        )
        return replace(cluster, nodes=cluster.nodes[start:end])

    def _plan_window(self) -> Window:
        start_at, workload = self._options.start_at, self._config.workload
        if start_at is None:
            start_at = time.time() + START_DELAY_S
        elif start_at < time.time():
            raise UsageError(
                f"the history load ended {time.time() - start_at:.0f} s after "
                f"--start-at={start_at:.0f}; choose a later time"
            )
        lead_in_s = self._options.get_lead_in_s(workload)
        return Window(start_at + lead_in_s, lead_in_s, workload.duration_s)

    @contextlib.asynccontextmanager
    async def _schedule_faults(
        self, faults: Sequence[FaultEvent], clock: WindowClock
    ) -> AsyncIterator[None]:
        injector = FaultInjector(self._session, self._config.cluster, self._options.cluster_path)
        tasks = []
        for fault in faults:
            print_status(
                f"Fault: {fault.action} {fault.site} from {fault.start_s:g} s to {fault.end_s:g} s "
                f"after Unix time {clock.window.start_unix_s:.1f}"
            )
            if not self._options.external_faults:
                tasks.append(asyncio.create_task(injector.run_fault(fault, clock)))
        try:
            yield
        finally:
            for task in tasks:
                task.cancel()
            for result in await asyncio.gather(*tasks, return_exceptions=True):
                if isinstance(result, Exception):
                    raise UsageError(f"cannot apply or revert a fault: {result}") from result

    async def _wait_for_window(self, clock: WindowClock) -> None:
        window = clock.window
        await clock.sleep_until(-window.lead_in_s)
        phases = ("Lead-in (s)", -window.lead_in_s, 0.0), ("Measuring (s)", 0.0, window.duration_s)
        for title, start_s, end_s in phases:
            with show_progress(title, end_s - start_s) as update_progress:
                while clock.get_time() < end_s:
                    await clock.sleep_until(min(end_s, clock.get_time() + POLL_INTERVAL_S))
                    progress = await self._get_progress()
                    update_progress(clock.get_time() - start_s, _describe_progress(progress))

    async def _wait_for_measured_turns(self, clock: WindowClock) -> None:
        drain_s = self._options.drain_s
        progress = await self._get_progress()
        initial_count = progress.pending_slots
        with show_progress("Finishing measured turns", initial_count) as update_progress:
            while progress.pending_slots and self._is_draining:
                elapsed_s = clock.get_time() - clock.window.duration_s
                all_failing = progress.failing_slots == progress.pending_slots
                timeout_s = FAILING_DRAIN_TIMEOUT_S if all_failing else DRAIN_TIMEOUT_S
                if elapsed_s >= (timeout_s if drain_s is None else drain_s):
                    return
                await asyncio.sleep(POLL_INTERVAL_S)
                progress = await self._get_progress()
                ended_count = initial_count - progress.pending_slots
                update_progress(ended_count, _describe_progress(progress))

    async def _get_progress(self) -> generator.Progress:
        parts = await self._broadcast_command(generator.GetProgress(), generator.Progress)
        return sum(parts, generator.Progress())

    async def _broadcast_command(self, command: generator.Command, result_type: type[T]) -> list[T]:
        return await asyncio.gather(
            *(worker.call(command, result_type) for worker in self._workers)
        )


def _describe_progress(progress: generator.Progress) -> str:
    text = f"{progress.open_requests} streams"
    if progress.ended_turns:
        text += f", {progress.good_turns / progress.ended_turns:.1%} of {progress.ended_turns} good"
    return text
