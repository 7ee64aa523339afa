"""Slows processes without privileges, by alternating SIGSTOP and SIGCONT."""

import contextlib
import ctypes
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from itertools import chain

from stickymoe.cluster.process import list_node_pids

# Python has no wrappers for these system calls if it was built against old Linux headers.
_SYS_PIDFD_SEND_SIGNAL = 424
_SYS_PIDFD_OPEN = 434

_libc = ctypes.PyDLL(None, use_errno=True)


@contextlib.contextmanager
def open_pidfds(pids: Iterable[int]) -> Iterator[list[int]]:
    """Yield descriptors, which unlike `pids` never refer to a later process."""
    with contextlib.ExitStack() as stack:
        pidfds = []
        for pid in pids:
            pidfds.append(_run_system_call(_SYS_PIDFD_OPEN, pid, 0))
            stack.callback(os.close, pidfds[-1])
        yield pidfds


@contextlib.contextmanager
def throttle_processes(
    pids: Iterable[int], run_s: float = 0.001, stop_s: float = 0.009
) -> Iterator[None]:
    """Run the nodes `pids` for `run_s` and stop them for `stop_s`, in turn, until the exit."""
    stop_event = threading.Event()
    with contextlib.ExitStack() as stack:
        pidfds = stack.enter_context(open_pidfds(chain(*map(list_node_pids, pids))))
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
        send_signal(pidfds, signal.SIGCONT)
        time.sleep(run_s)
        send_signal(pidfds, signal.SIGSTOP)
        # The measured interval keeps the ratio when this thread is scheduled late.
        stop_event.wait((time.monotonic() - start_time) * stop_s / run_s)
    send_signal(pidfds, signal.SIGCONT)


def send_signal(pidfds: list[int], signal_number: int) -> None:
    for pidfd in pidfds:
        with contextlib.suppress(ProcessLookupError):
            _run_system_call(_SYS_PIDFD_SEND_SIGNAL, pidfd, signal_number, 0, 0)


def _run_system_call(number: int, *arguments: int) -> int:
    result: int = _libc.syscall(*map(ctypes.c_long, (number, *arguments)))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
