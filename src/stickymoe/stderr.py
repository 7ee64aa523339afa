"""A `sys.stderr` that never blocks, so a full pipe or a stalled disk cannot stall a node.

O_NONBLOCK would not do: it has no effect on a file, and it changes the descriptor for every
process that shares it.
"""

import atexit
import io
import logging
import os
import sys
import threading
from collections import deque
from typing import Any, NoReturn

MAX_QUEUED_BYTES = 4 << 20
FLUSH_TIMEOUT_S = 2.0

logger = logging.getLogger(__name__)


class QueuedWriter(io.RawIOBase):
    """Writes to `descriptor` from its own thread. Drops the lines that fail or do not fit."""

    def __init__(self, descriptor: int, max_queued_bytes: int = MAX_QUEUED_BYTES) -> None:
        self.dropped_count = 0
        self._descriptor = descriptor
        self._free_bytes = max_queued_bytes
        self._lines = deque[bytes]()
        self._condition = threading.Condition()
        threading.Thread(target=self._write_lines, name="stderr", daemon=True).start()

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._descriptor

    def write(self, data: Any) -> int:
        line = bytes(data)
        with self._condition:
            if len(line) > self._free_bytes:
                self.dropped_count += 1
            else:
                self._free_bytes -= len(line)
                self._lines.append(line)
                self._condition.notify_all()
        return len(line)

    def wait_until_written(self, timeout_s: float = FLUSH_TIMEOUT_S) -> bool:
        with self._condition:
            return self._condition.wait_for(lambda: not self._lines, timeout_s)

    def _write_lines(self) -> None:
        reported_count = 0
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._lines)
            is_written = self._try_write(self._lines[0])
            if is_written and len(self._lines) == 1 and self.dropped_count > reported_count:
                count = self.dropped_count - reported_count
                reported_count += count
                logger.warning("log lines dropped", extra={"count": count})
            with self._condition:
                line = self._lines.popleft()
                self._free_bytes += len(line)
                self.dropped_count += not is_written
                self._condition.notify_all()

    def _try_write(self, line: bytes) -> bool:
        try:
            while line:
                line = line[os.write(self._descriptor, line) :]
        except OSError:
            return False
        return True


_writer: QueuedWriter | None = None


def install_queued_stderr() -> None:
    """Starts a thread, so call it in each process after the forks."""
    global _writer
    _writer = QueuedWriter(2)
    sys.stderr = io.TextIOWrapper(_writer, "utf-8", "backslashreplace", line_buffering=True)
    atexit.register(_writer.wait_until_written)


def count_dropped_lines() -> int:
    return 0 if _writer is None else _writer.dropped_count


def exit_process(status: int) -> NoReturn:
    """Like `os._exit`, but first waits up to `FLUSH_TIMEOUT_S` for the queued lines."""
    try:
        if _writer is not None:
            _writer.wait_until_written()
    finally:
        os._exit(status)
