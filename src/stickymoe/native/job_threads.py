"""Threads that run an event loop's jobs inside one kernel, and so never wait for the GIL.

A job is a `Struct`. The threads get its address from one pipe, and return it through another.
See journal/kv-spill.md.
"""

import asyncio
import contextlib
import os
import struct
import threading
from collections import deque
from collections.abc import Callable

import numpy as np

from stickymoe.native.compiler import kernel
from stickymoe.native.libc import declare_function
from stickymoe.native.pointer import Pointer, get_pointer
from stickymoe.native.struct import Struct

BACKGROUND_NICENESS = 5
"""Gives a thread a third of a worker's share of a contended CPU."""

# A pipe holds at least one page, so neither side ever blocks in a write.
_MAX_SENT_JOB_COUNT = 512
_MAX_NICENESS = 19
_ADDRESS = struct.Struct("q")

_read = declare_function("read")
_write = declare_function("write")

JobServer = Callable[[int, int, Pointer[np.int64]], None]
"""A kernel that passes its arguments to `take_job` and `return_job`, until no job remains."""


@kernel
def take_job(request_fd: int, address: Pointer[np.int64]) -> bool:
    """Wait for the next job, and store its address. Return False once the threads are closed."""
    byte_count = -1
    while byte_count < 0:  # A signal interrupts the call.
        byte_count = _read(request_fd, address, 8)
    return byte_count > 0


@kernel
def return_job(result_fd: int, address: Pointer[np.int64]) -> None:
    _write(result_fd, address, 8)


class JobThreads:
    """Used from one event loop. Jobs start in the order of their submission.

    The threads start with the first job. Each calls `on_exit` after its last one.
    """

    def __init__(
        self,
        name: str,
        serve_jobs: JobServer,
        thread_count: int = 1,
        niceness: int = 0,
        on_exit: Callable[[], object] = lambda: None,
    ) -> None:
        self.thread_count = thread_count
        self._name = name
        self._serve_jobs = serve_jobs
        self._niceness = niceness
        self._on_exit = on_exit
        self._pending_jobs: dict[int, tuple[Struct, Callable[[], object]]] = {}
        self._unsent_jobs: deque[Struct] = deque()
        self._request_fd = self._result_fd = -1

    def start(self) -> None:
        if self._request_fd >= 0:
            return
        request_fd, self._request_fd = os.pipe()
        self._result_fd, result_fd = os.pipe()
        asyncio.get_running_loop().add_reader(self._result_fd, self._finish_jobs)
        base_niceness = max(os.getpriority(os.PRIO_PROCESS, 0), 0)  # Not the event loop's own.
        niceness = min(base_niceness + self._niceness, _MAX_NICENESS)
        for _ in range(self.thread_count):
            descriptors = os.dup(request_fd), os.dup(result_fd)
            thread = threading.Thread(None, self._run_thread, self._name, descriptors, daemon=True)
            thread.start()
            assert thread.native_id is not None
            with contextlib.suppress(OSError):  # Some sandboxes allow no change of priority.
                os.setpriority(os.PRIO_PROCESS, thread.native_id, niceness)
        os.close(request_fd)
        os.close(result_fd)

    def close(self) -> None:
        """No further `on_finished` is called. A thread keeps its last job's memory alive."""
        if self._request_fd >= 0:
            asyncio.get_running_loop().remove_reader(self._result_fd)
            os.close(self._request_fd)
            os.close(self._result_fd)
            self._request_fd = self._result_fd = -1

    def submit_job(self, job: Struct, on_finished: Callable[[], object]) -> None:
        """A job cannot be cancelled. `on_finished` runs on the event loop, and must not raise."""
        self.start()
        self._pending_jobs[job.address] = job, on_finished
        self._unsent_jobs.append(job)
        self._send_jobs()

    def _send_jobs(self) -> None:
        jobs = self._unsent_jobs
        while jobs and len(self._pending_jobs) - len(jobs) < _MAX_SENT_JOB_COUNT:
            self._send_job(jobs.popleft())

    def _send_job(self, job: Struct) -> None:
        os.write(self._request_fd, _ADDRESS.pack(job.address))

    def _run_thread(self, request_fd: int, result_fd: int) -> None:
        self._serve_jobs(request_fd, result_fd, get_pointer(np.zeros(1, np.int64)))
        os.close(request_fd)
        os.close(result_fd)
        self._on_exit()

    def _finish_jobs(self) -> None:
        results = os.read(self._result_fd, _ADDRESS.size * _MAX_SENT_JOB_COUNT)
        callbacks = [self._pending_jobs.pop(item)[1] for (item,) in _ADDRESS.iter_unpack(results)]
        self._send_jobs()
        for on_finished in callbacks:
            on_finished()
