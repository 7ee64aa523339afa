"""Stalls processes as a shared host stalls its virtual machines: briefly, and some far longer.

The constants are fitted to 129 machines: see journal/noisy-scenario.md.
"""

import contextlib
import heapq
import math
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from stickymoe.bench.load.throttle import open_pidfds, send_signal
from stickymoe.cluster.process import list_node_pids

MEDIAN_STEAL_FRACTION, STEAL_SIGMA = 0.09, 0.73
CORRELATION_TIME_S = 300.0
# Only a runnable CPU's time counts as stolen, and a stall of one CPU delays the others' work.
STALLED_TO_STOLEN_RATIO = 1.5
MEAN_RUN_S = 0.02
STALL_SIGMA, MAX_STALL_S = 1.0, 0.2
UPDATE_INTERVAL_S = 1.0


def generate_steal_fractions(machine_count: int, seed: int) -> Iterator[NDArray[np.float64]]:
    """Yield each machine's stolen fraction of time, once per `UPDATE_INTERVAL_S`.

    The fractions are always the same quantiles, so that short runs are comparable. An
    Ornstein-Uhlenbeck process per machine decides which machine has which.
    """
    rng = np.random.default_rng(seed)
    scores = [NormalDist().inv_cdf((rank + 0.5) / machine_count) for rank in range(machine_count)]
    quantiles = MEDIAN_STEAL_FRACTION * np.exp(STEAL_SIGMA * np.array(scores))
    correlation = math.exp(-UPDATE_INTERVAL_S / CORRELATION_TIME_S)
    state = rng.standard_normal(machine_count)
    while True:
        yield quantiles[state.argsort().argsort()]
        state = correlation * state + rng.normal(0, math.sqrt(1 - correlation**2), machine_count)


@contextlib.contextmanager
def steal_cpu_time(
    pids: Sequence[int], seed: int, scale: float = 1.0
) -> Iterator[NDArray[np.float64]]:
    """Stall the nodes `pids` until the exit. Yields the seconds that each has lost so far."""
    stop_event, stalled_s = threading.Event(), np.zeros(len(pids))
    with contextlib.ExitStack() as stack:
        pidfds = [stack.enter_context(open_pidfds(list_node_pids(pid))) for pid in pids]
        arguments = pidfds, seed, scale, stalled_s, stop_event
        thread = threading.Thread(target=_run_stalls, args=arguments)
        thread.start()
        try:
            yield stalled_s
        finally:
            stop_event.set()
            thread.join()
            for node_pidfds in pidfds:
                send_signal(node_pidfds, signal.SIGCONT)


def _run_stalls(
    pidfds: list[list[int]],
    seed: int,
    scale: float,
    stalled_s: NDArray[np.float64],
    stop_event: threading.Event,
) -> None:
    rng, schedule = np.random.default_rng(seed), generate_steal_fractions(len(pidfds), seed)
    update_time = time.monotonic()
    # The time of a process's next signal, its index, and the start of its stall, or 0 if it runs.
    events = [(update_time, index, 0.0) for index in range(len(pidfds))]
    while not stop_event.wait(events[0][0] - time.monotonic()):
        now = time.monotonic()
        while now >= update_time:
            fractions = np.minimum(scale * STALLED_TO_STOLEN_RATIO * next(schedule), 0.9)
            update_time += UPDATE_INTERVAL_S
        _, index, stall_start = events[0]
        send_signal(pidfds[index], signal.SIGCONT if stall_start else signal.SIGSTOP)
        if stall_start:
            stalled_s[index] += now - stall_start
            run_s = rng.exponential(MEAN_RUN_S)
            heapq.heapreplace(events, (now + run_s, index, 0.0))
        else:
            mean_stall_s = MEAN_RUN_S * fractions[index] / (1 - fractions[index])
            stall_s = mean_stall_s * rng.lognormal(-(STALL_SIGMA**2) / 2, STALL_SIGMA)
            heapq.heapreplace(events, (now + min(stall_s, MAX_STALL_S), index, now))
