"""Slows processes without privileges, by alternating SIGSTOP and SIGCONT."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator


@contextlib.contextmanager
def throttle_processes(
    pids: Iterable[int], run_s: float = 0.001, stop_s: float = 0.009
) -> Iterator[None]:
    """Run the processes for `run_s` and stop them for `stop_s`, in turn, until the exit."""
    stop_event = threading.Event()
    with contextlib.ExitStack() as stack:
        pidfds = []
        for pid in pids:
            pidfds.append(os.pidfd_open(pid))
            stack.callback(os.close, pidfds[-1])
        thread = threading.Thread(target=_run_duty_cycle, args=(pidfds, run_s, stop_s, stop_event))
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        yield


def _run_duty_cycle(
    pidfds: list[int], run_s: float, stop_s: float, stop_event: threading.Event
) -> None:
    while not stop_event.is_set():
        start_time = time.monotonic()
        _send_signal(pidfds, signal.SIGCONT)
        time.sleep(run_s)
        _send_signal(pidfds, signal.SIGSTOP)
        # The measured interval keeps the ratio when this thread is scheduled late.
        stop_event.wait((time.monotonic() - start_time) * stop_s / run_s)
    _send_signal(pidfds, signal.SIGCONT)


def _send_signal(pidfds: list[int], signal_number: int) -> None:
    for pidfd in pidfds:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(pidfd, signal_number)
