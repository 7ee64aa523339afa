"""Measures the idle cost and the failure detection time of real membership processes.

Run `python -m benchmarks.membership_processes SITE_COUNT NODES_PER_SITE`. Each process runs only
a transport and a membership, and publishes a new 24-byte value every second.
"""

import asyncio
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from stickymoe.config.node_config import NodeConfig
from stickymoe.transport.emulation.link_emulator import LinkState, schedule_frame
from stickymoe.transport.membership.service import Membership, Topic
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs
from tests.support.gossip_simulation import create_metro_topology

LOAD = Topic("dialogues.load", bytes)
WARMUP_S, MEASURED_S = 10, 20


async def run_node(
    config: NodeConfig, costs: multiprocessing.Queue, failures: multiprocessing.Queue
) -> None:
    transport = Transport(config, "")
    membership = Membership(transport)

    async def publish_loads(duration_s: int) -> None:
        for _ in range(duration_s):
            membership.publish(LOAD, random.randbytes(24))
            await asyncio.sleep(1)

    await asyncio.sleep(random.uniform(0, 2))
    await transport.start()
    await membership.start()
    await publish_loads(WARMUP_S)
    membership.subscribe_liveness(lambda node, _is_alive: failures.put((node, time.monotonic())))
    start_cpu_s = time.process_time()
    await publish_loads(MEASURED_S)
    cpu_percent = (time.process_time() - start_cpu_s) / MEASURED_S * 100
    costs.put((cpu_percent, transport.count_connections()))
    await asyncio.Event().wait()


def measure_cluster(configs: list[NodeConfig]) -> None:
    context = multiprocessing.get_context("fork")
    costs, failures = context.Queue(), context.Queue()
    schedule_frame(LinkState(), 0, 0, 0)  # compile once, before forking
    processes = [
        context.Process(target=lambda config=config: uvloop.run(run_node(config, costs, failures)))
        for config in configs
    ]
    for process in processes:
        process.start()
    try:
        cpu_percents, connection_counts = zip(
            *(costs.get(timeout=120) for _ in configs), strict=True
        )
        pause_time_s = time.monotonic()
        os.kill(processes[0].pid, signal.SIGSTOP)
        reports = [failures.get(timeout=30) for _ in configs[1:]]
    finally:
        for process in processes:
            process.kill()
    assert {node for node, _ in reports} == {configs[0].name}, "a live node was reported as failed"
    columns = {
        "cpu_percent": cpu_percents,
        "connections": connection_counts,
        "detection_s": [time_s - pause_time_s for _, time_s in reports],
    }
    for name, values in columns.items():
        print(f"nodes={len(configs)} {name}: median={np.median(values):.2f} max={max(values):.2f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        topology = create_metro_topology(*map(int, sys.argv[1:]))
        measure_cluster(create_node_configs(Path(root), topology))
