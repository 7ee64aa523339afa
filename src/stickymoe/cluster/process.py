"""Process settings: lifetime tied to the parent, CPU affinity and resource limits."""

import contextlib
import ctypes
import logging
import os
import resource
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path
from typing import IO

from stickymoe.errors import UsageError
from stickymoe.stderr import exit_process

PARENT_PID_VARIABLE = "STICKYMOE_PARENT_PID"
THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
PR_SET_PDEATHSIG = 1


def build_command(*arguments: str) -> tuple[str, ...]:
    """Return the argument list of a `stickymoe` command that works in any working directory."""
    return (sys.executable, "-P", "-m", "stickymoe", *arguments)


def start_child(
    command: Sequence[str], stdout: IO[bytes] | None, stderr: IO[bytes] | None
) -> subprocess.Popen[bytes]:
    """Start a `stickymoe` command that the kernel kills when the calling thread exits.

    The child has its own process group, so only the parent receives the terminal's signals.
    """
    return subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=stdout,
        stderr=stderr,
        env=os.environ | {PARENT_PID_VARIABLE: str(os.getpid())},
        process_group=0,
    )


def run_child(command: Sequence[str], stdout: IO[bytes] | None = None) -> int:
    """Run a `stickymoe` command and return its exit status. An interrupt kills it."""
    with start_child(command, stdout, stderr=None) as process:
        try:
            return process.wait()
        finally:
            process.kill()
            process.wait()  # Popen.__exit__ does not wait after KeyboardInterrupt.


def fork_child(
    run: Callable[[socket.socket], None], sibling_sockets: Iterable[socket.socket]
) -> tuple[int, socket.socket]:
    """Call `run` in a child, and return its pid and this end of a socket pair to it.

    The caller must have no other thread. The child ignores stop signals, because a service manager
    sends them to every process. It gets SIGKILL when this thread exits.
    """
    parent_socket, child_socket = socket.socketpair()
    parent_pid = os.getpid()
    if pid := os.fork():
        child_socket.close()
        return pid, parent_socket
    exit_code = 1
    try:
        _request_kill_at_exit_of(parent_pid)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, signal.SIG_IGN)
        for unused_socket in (parent_socket, *sibling_sockets):
            unused_socket.close()
        run(child_socket)
        exit_code = 0
    except BaseException:
        logging.getLogger(__name__).exception("child process failed")
    finally:
        exit_process(exit_code)


def kill_child(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)


def list_node_pids(pid: int) -> list[int]:
    """Return the pid of a node, and those of its entry processes."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    return [pid]


def signal_node(pid: int, signal_number: int) -> None:
    """Signal all processes of a node, so that SIGSTOP acts like the pause of its machine."""
    for target_pid in list_node_pids(pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(target_pid, signal_number)


def set_parent_death_signal() -> None:
    """In a process started by `start_child`, request SIGKILL at the parent's exit."""
    if (parent_pid := os.environ.pop(PARENT_PID_VARIABLE, None)) is not None:
        _request_kill_at_exit_of(int(parent_pid))


def _request_kill_at_exit_of(parent_pid: int) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_pid:  # The parent exited before the prctl call.
        signal.raise_signal(signal.SIGKILL)


def interrupt_on_stop_signals() -> None:
    """Make SIGINT, SIGTERM and, except under nohup, SIGHUP raise KeyboardInterrupt."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal.signal(signal.SIGHUP, signal.default_int_handler)


def set_cpu_affinity(cpu_ids: Collection[int]) -> None:
    """Confine every current and future thread to `cpu_ids`."""
    try:
        for task in Path("/proc/self/task").iterdir():
            os.sched_setaffinity(int(task.name), cpu_ids)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot pin the node to cpu_ids={list(cpu_ids)}: {error}") from None


def limit_blas_threads() -> None:
    """Disable the BLAS thread pool. Effective only before NumPy is imported."""
    os.environ.update(dict.fromkeys(THREAD_COUNT_VARIABLES, "1"))


def raise_open_file_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def describe_exit(return_code: int) -> str:
    if return_code < 0:
        return f"was killed by signal {-return_code}"
    return f"exited with status {return_code}"
