"""Process settings: lifetime tied to the parent, CPU affinity and resource limits."""

import ctypes
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import IO

from stickymoe.errors import UsageError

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


def set_parent_death_signal() -> None:
    """In a process started by `start_child`, request SIGKILL at the parent's exit."""
    parent_pid = os.environ.pop(PARENT_PID_VARIABLE, None)
    if parent_pid is None:
        return
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if str(os.getppid()) != parent_pid:  # The parent exited before the prctl call.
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
