"""Takes CPU time away from the nodes of a site."""

import asyncio
import contextlib
import multiprocessing
import time
from collections.abc import AsyncIterator, Sequence
from multiprocessing.connection import Connection

from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.record import Fault
from stickymoe.bench.load.throttle import throttle_processes

# The seconds for which a site runs and is stopped, in turn. `slow` only delays its expert calls,
# `starve` fails its /health, and `suspend` also gives it the backlog at which it sheds its work.
DUTY_CYCLES_S = {"slow": (0.015, 0.02), "starve": (0.001, 0.009), "suspend": (0.05, 0.45)}


@contextlib.asynccontextmanager
async def throttle_sites(injector: FaultInjector, fault: Fault) -> AsyncIterator[None]:
    """Uses a process, because the clients' hold on the GIL would stretch the duty cycle."""
    pids = [node.pid for node in injector.cluster.nodes if node.site in fault.sites]
    context = multiprocessing.get_context("spawn")
    control, child_control = context.Pipe()
    arguments = (pids, *DUTY_CYCLES_S[fault.action], child_control)
    process = context.Process(target=_throttle_until_closed, args=arguments)
    process.start()
    child_control.close()
    try:
        await asyncio.to_thread(control.recv)
        fault.start_s = time.monotonic()
        injector.faults.append(fault)
        yield
    finally:
        control.close()
        await asyncio.to_thread(process.join)
        fault.end_s = time.monotonic()


def _throttle_until_closed(
    pids: Sequence[int], run_s: float, stop_s: float, control: Connection
) -> None:
    with throttle_processes(pids, run_s, stop_s):
        control.send(None)
        control.poll(timeout=None)
