"""Runs a surge of one tenant on a fresh cluster, while a second tenant sends one turn per second.

    python -m benchmarks.overload [--topology FILE] [--dialogues-per-core N]

Choose a load of 80% of the capacity, which the default workload raises to three times capacity.
Unknown options go to `stickymoe bench`, and override the defaults here.
"""

import argparse
import asyncio
import itertools
import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

import aiohttp

from stickymoe import slo
from stickymoe.bench.load.templates import prepare_templates
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import build_command, interrupt_on_stop_signals
from stickymoe.config.topology import load_topology
from stickymoe.engine.history_templates import ENABLING_VARIABLE
from stickymoe.model.registry import load_model

DIRECTORY = Path(__file__).parent
BENCH_DEFAULTS = (
    f"--workload={DIRECTORY / 'workloads' / 'overload-with-timeout.toml'}",
    "--history-templates",
    "--lead-in=40",
    "--drain=10",
    "--verify-fraction=0.01",
)
QUIET_REQUEST = {"message": "How do I reset my password?", "max_tokens": 60, "ignore_eos": True}


async def judge_turn(session: aiohttp.ClientSession, url: str) -> str:
    start_s, token_times = time.monotonic(), []
    async with session.put(url, json=QUIET_REQUEST) as response:
        if response.status != 200:
            return str(response.status)
        async for line in response.content:
            if line.startswith(b"event: error"):
                return "error"
            if line.startswith(b"data: "):
                token_times += [time.monotonic()] * json.loads(line[6:]).get("token_count", 0)
    return slo.judge_stream(start_s, token_times, time.monotonic()).value


async def run_tenants(command: list[str], urls: list[str], key: str) -> Counter[str]:
    """Return the quiet tenant's outcomes during the measured window of `command`."""
    bench = await asyncio.create_subprocess_exec(
        *command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    turns = []

    async def send_turns() -> None:
        for index, url in enumerate(itertools.cycle(urls)):
            turn = judge_turn(session, f"{url}/v1/dialogues/quiet-{index}/turns/0")
            turns.append(asyncio.create_task(turn))
            await asyncio.sleep(1)

    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {key}"}) as session:
        sender = None
        async for line in bench.stdout:
            print(line.decode(), end="", flush=True)
            if sender is None and line.startswith(b"Measuring"):
                sender = asyncio.create_task(send_turns())
            elif sender is not None and not line.startswith(b"Measuring"):
                sender.cancel()
        await bench.wait()
        return Counter(await asyncio.gather(*turns))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    default_topology = DIRECTORY.parent / "scenarios" / "noisy-small-metro.toml"
    parser.add_argument("--topology", type=Path, default=default_topology)
    parser.add_argument("--dialogues-per-core", type=float, default=115)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    arguments, bench_arguments = parser.parse_known_args()
    topology = load_topology(arguments.topology)
    core_count = sum(site.node_count * site.cores_per_node for site in topology.sites)
    prepare_templates(load_model(topology.model))
    os.environ[ENABLING_VARIABLE] = "1"
    interrupt_on_stop_signals()
    with open_temporary_cluster(topology, arguments.base_port) as cluster:
        cluster.start_cluster()
        root = cluster.directory.root
        key = subprocess.check_output(build_command("keys", "add", "quiet", f"--data-dir={root}"))
        command = build_command(
            "bench",
            f"--cluster={cluster.directory.cluster_file}",
            f"--dialogues={round(arguments.dialogues_per_core * core_count)}",
            f"--output={root / 'report.json'}",
            *BENCH_DEFAULTS,
            *bench_arguments,
        )
        urls = [node.url for node in cluster.description.nodes]
        outcomes = asyncio.run(run_tenants(command, urls, key.decode().strip()))
    print("quiet tenant:", dict(outcomes.most_common()))


if __name__ == "__main__":
    main()
