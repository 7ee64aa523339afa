"""Threads that read spilled blocks, and never take the GIL (journal/kv-spill.md).

They get the address of each `BlockRead` from one pipe, and return it through another.
"""

import asyncio
import os
import struct
import threading
from concurrent.futures import Future

import numpy as np

from stickymoe.kv_cache.block_io import READ_FAILED, READ_INTACT, BlockRead, serve_block_reads
from stickymoe.native.pointer import get_pointer

_THREAD_COUNT = 4
_ADDRESS = struct.Struct("q")


class BlockReader:
    """Used from one event loop."""

    def __init__(self) -> None:
        self._pending: dict[int, tuple[BlockRead, Future[None]]] = {}
        self._request_fd = self._result_fd = -1

    def start(self) -> None:
        if self._request_fd >= 0:
            return
        request_fd, self._request_fd = os.pipe()
        self._result_fd, result_fd = os.pipe()
        asyncio.get_running_loop().add_reader(self._result_fd, self._finish_reads)
        for _ in range(_THREAD_COUNT):
            descriptors = os.dup(request_fd), os.dup(result_fd)
            threading.Thread(None, self._run_thread, "kv-reader", descriptors, daemon=True).start()
        os.close(request_fd)
        os.close(result_fd)

    def close(self) -> None:
        """Each thread ends after its last read. A stalled one keeps that read's memory alive."""
        if self._request_fd >= 0:
            asyncio.get_running_loop().remove_reader(self._result_fd)
            os.close(self._request_fd)
            os.close(self._result_fd)
            self._request_fd = self._result_fd = -1

    def submit_read(self, read: BlockRead) -> Future[None]:
        """The future cannot be cancelled. It raises OSError unless every block is intact."""
        self.start()
        future = Future[None]()
        future.set_running_or_notify_cancel()
        self._pending[read.address] = read, future
        self._send_request(read)
        return future

    def _send_request(self, read: BlockRead) -> None:
        os.write(self._request_fd, _ADDRESS.pack(read.address))

    def _run_thread(self, request_fd: int, result_fd: int) -> None:
        serve_block_reads(request_fd, result_fd, get_pointer(np.zeros(1, np.int64)))
        os.close(request_fd)
        os.close(result_fd)

    def _finish_reads(self) -> None:
        results = os.read(self._result_fd, _ADDRESS.size * (len(self._pending) + 1))
        for (address,) in _ADDRESS.iter_unpack(results):
            read, future = self._pending.pop(address)
            if read.status == READ_INTACT:
                future.set_result(None)
            else:
                cause = "cannot be read" if read.status == READ_FAILED else "have a wrong checksum"
                future.set_exception(OSError(f"{read.block_count} spilled blocks {cause}"))
