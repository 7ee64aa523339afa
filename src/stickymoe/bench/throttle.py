"""Slows processes tenfold without privileges, by alternating SIGSTOP and SIGCONT."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator

SLOWDOWN_FACTOR = 10
_RUN_INTERVAL_S = 0.001


@contextlib.contextmanager
def throttle_processes(pids: Iterable[int]) -> Iterator[None]:
    """Let the processes run for `1 / SLOWDOWN_FACTOR` of the time. They run normally on exit."""
    stop_event = threading.Event()
    with contextlib.ExitStack() as stack:
        pidfds = []
        for pid in pids:
            pidfds.append(os.pidfd_open(pid))
            stack.callback(os.close, pidfds[-1])
        thread = threading.Thread(target=_run_duty_cycle, args=(pidfds, stop_event))
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        yield


def _run_duty_cycle(pidfds: list[int], stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        start_time = time.monotonic()
        _send_signal(pidfds, signal.SIGCONT)
        time.sleep(_RUN_INTERVAL_S)
        _send_signal(pidfds, signal.SIGSTOP)
        # The measured interval keeps the ratio when this thread is scheduled late.
        stop_event.wait((time.monotonic() - start_time) * (SLOWDOWN_FACTOR - 1))
    _send_signal(pidfds, signal.SIGCONT)


def _send_signal(pidfds: list[int], signal_number: int) -> None:
    for pidfd in pidfds:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(pidfd, signal_number)
