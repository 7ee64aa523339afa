"""Verifies a node's kernels and weights, and ends the process if either is wrong.

An exit removes the node from every role at once, and the cluster already tolerates it. See
journal/node-integrity.md.
"""

import asyncio
import contextlib
import fcntl
import logging
import random
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from stickymoe.config.node_config import NodeConfig
from stickymoe.engine.engine import Engine
from stickymoe.engine.integrity.crash_record import record_crash, remove_files
from stickymoe.engine.integrity.self_test import SelfTest
from stickymoe.errors import IntegrityError
from stickymoe.native.compiler import get_kernel_directory
from stickymoe.stderr import exit_process
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s

EXIT_STATUS = 3
SELF_TEST_INTERVAL_RANGE_S = (20.0, 30.0)
"""Random, so that nodes that started together do not all run the test at once."""
SCRUB_STEP_BYTES = 2 << 20
SCRUB_BYTES_PER_CORE_S = 8 << 20
"""At most one step runs per tick, which limits a node to 32 MiB/s."""

logger = logging.getLogger(__name__)


class IntegrityMonitor:
    """Start it before any service that computes or talks to peers."""

    def __init__(self, config: NodeConfig, engine: Engine, spill_directory: Path) -> None:
        self._config = config
        self._engine = engine
        self._model = engine.packed_model
        self._spill_directory = spill_directory
        self._stack = contextlib.ExitStack()
        self._tasks = TaskSet()
        self.passed_counts = {"self_tests": 0, "weight_scrubs": 0}
        self.on_wrong_results: Callable[[], None] = lambda: None
        """Called before the exit, if peers may have received wrong results."""

    async def start(self) -> None:
        self._model.on_damage = lambda reason: self._exit_process(reason, self._spill_directory)
        self._lease_model_file()
        with record_crash():
            self_test = SelfTest(self._config, self._model.config)
            self._stack.callback(self_test.close)
            await self._verify_kernels(self_test)
        self._tasks.spawn_essential_task(self._repeat_self_test(self_test))
        self._tasks.spawn_essential_task(self._scrub_weights())

    async def close(self) -> None:
        await self._tasks.cancel_tasks()
        self._stack.close()

    def _lease_model_file(self) -> None:
        """Make Linux block any writer of the mapped file until this process has exited."""
        path = self._model.path
        reason = f"another process is opening the mapped weights {path} for writing"
        asyncio.get_running_loop().add_signal_handler(signal.SIGIO, self._exit_process, reason)
        try:
            fcntl.fcntl(self._stack.enter_context(path.open("rb")), fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except OSError as error:  # Another user owns the file, or its file system has no leases.
            logger.warning(
                "no lease on the packed model; a write to it is detected only by the next scrub",
                extra={"path": path, "reason": error.strerror},
            )

    async def _verify_kernels(self, self_test: SelfTest) -> None:
        try:
            await self_test.verify_kernels()
        except IntegrityError as error:
            # A wrong kernel may have a valid checksum, and is linked into each of its callers.
            self._exit_process(
                str(error),
                self._spill_directory,
                get_kernel_directory(),
                self_test.packed_model.path,
            )
        self.passed_counts["self_tests"] += 1

    async def _repeat_self_test(self, self_test: SelfTest) -> None:
        while True:
            await asyncio.sleep(random.uniform(*SELF_TEST_INTERVAL_RANGE_S))
            await self._verify_kernels(self_test)

    async def _scrub_weights(self) -> None:
        interval_s = SCRUB_STEP_BYTES / SCRUB_BYTES_PER_CORE_S / self._config.site.cores_per_node
        budget_bytes = 0
        while True:
            for chunk in self._model.iterate_resident_chunks():
                self._model.verify_chunk(chunk)
                budget_bytes -= chunk.end - chunk.start
                if budget_bytes <= 0:
                    budget_bytes += SCRUB_STEP_BYTES
                    await asyncio.sleep(get_aligned_delay_s(interval_s))
            self.passed_counts["weight_scrubs"] += 1

    def _exit_process(self, reason: str, *suspect_paths: Path) -> NoReturn:
        """Never return to the event loop, which would save the running turns."""
        self._engine.stop_workers()
        try:
            logger.critical("integrity check failed", extra={"reason": reason})
            if suspect_paths and self.passed_counts["self_tests"]:
                self.on_wrong_results()
            for path in suspect_paths:
                remove_files(path)
            print(f"error: integrity check failed: {reason}", file=sys.stderr, flush=True)
        finally:
            exit_process(EXIT_STATUS)
