"""Runs `stickymoe bench` on a fresh cluster, with a second tenant's requests beside it."""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import subprocess
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import aiohttp

from stickymoe.bench.load.templates import prepare_templates
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import build_command, interrupt_on_stop_signals
from stickymoe.config.topology import load_topology
from stickymoe.engine.history_templates import ENABLING_VARIABLE
from stickymoe.model.registry import load_model

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
_BENCH_DEFAULTS = "--lead-in=40", "--drain=10", "--verify-fraction=0.01"


class TurnTimes(NamedTuple):
    error: str | None
    start_s: float
    token_times_s: list[float]
    end_s: float


class Tenant:
    """Starts each dialogue at the next node."""

    def __init__(self, session: aiohttp.ClientSession, urls: Sequence[str]) -> None:
        self._session, self._urls = session, enumerate(itertools.cycle(urls))

    async def run_first_turn(self, message: str, max_tokens: int) -> TurnTimes:
        index, url = next(self._urls)
        body = {"message": message, "max_tokens": max_tokens, "ignore_eos": True}
        start_s, times_s = time.monotonic(), []
        async with self._session.put(f"{url}/v1/dialogues/d{index}/turns/0", json=body) as response:
            error = None if response.status == 200 else str(response.status)
            async for line in response.content:
                if line.startswith(b"event: error"):
                    error = "error"
                elif line.startswith(b"data: "):
                    times_s += [time.monotonic()] * json.loads(line[6:]).get("token_count", 0)
        return TurnTimes(error, start_s, times_s, time.monotonic())


@dataclass(frozen=True)
class Testbed:
    bench_command: list[str]
    urls: list[str]
    pids: list[int]
    api_key: str
    report_path: Path
    core_count: int

    @contextlib.asynccontextmanager
    async def open_tenant(self) -> AsyncIterator[Tenant]:
        headers = {"Authorization": f"Bearer {self.api_key}"}
        async with aiohttp.ClientSession(headers=headers) as session:
            yield Tenant(session, self.urls)

    async def run_bench(self, send_requests: Callable[[], Coroutine[None, None, None]]) -> None:
        """Run `send_requests` during the measured window, and cancel it at the window's end."""
        bench = await asyncio.create_subprocess_exec(
            *self.bench_command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        sender = None
        async for line in bench.stdout:
            print(line.decode(), end="", flush=True)
            if sender is None and line.startswith(b"Measuring"):
                sender = asyncio.create_task(send_requests())
            elif sender is not None and not line.startswith(b"Measuring"):
                sender.cancel()
        await bench.wait()


@contextlib.contextmanager
def open_testbed(
    description: str,
    workload: Path,
    dialogues_per_core: float,
    default_topology: Path = SCENARIO_DIRECTORY / "noisy-small-metro.toml",
    uses_templates: bool = True,
) -> Iterator[Testbed]:
    """Parse the command line. Unknown options go to `stickymoe bench`."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--topology", type=Path, default=default_topology)
    parser.add_argument("--dialogues-per-core", type=float, default=dialogues_per_core)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    parser.add_argument("--output", type=Path, help="keeps the report")
    arguments, bench_arguments = parser.parse_known_args()
    topology = load_topology(arguments.topology)
    core_count = sum(site.node_count * site.cores_per_node for site in topology.sites)
    if uses_templates:
        prepare_templates(load_model(topology.model))
        os.environ[ENABLING_VARIABLE] = "1"
        bench_arguments.append("--history-templates")
    interrupt_on_stop_signals()
    with open_temporary_cluster(topology, arguments.base_port) as cluster:
        cluster.start_cluster()
        root = cluster.directory.root
        key = subprocess.check_output(build_command("keys", "add", "second", f"--data-dir={root}"))
        report_path = arguments.output or root / "report.json"
        command = build_command(
            "bench",
            f"--cluster={cluster.directory.cluster_file}",
            f"--dialogues={round(arguments.dialogues_per_core * core_count)}",
            f"--output={report_path}",
            f"--workload={workload}",
            *_BENCH_DEFAULTS,
            *bench_arguments,
        )
        urls = [node.url for node in cluster.description.nodes]
        pids = [node.pid for node in cluster.nodes.values()]
        yield Testbed(list(command), urls, pids, key.decode().strip(), report_path, core_count)


def print_period(name: str, timeline: list[dict], start_s: float, end_s: float) -> None:
    """Print the good fraction of a report's turns that were due from `start_s` until `end_s`."""
    points = [item for item in timeline if start_s <= item["time_s"] < end_s]
    good_rate = sum(item["turns_per_s"] * (item["good_fraction"] or 0) for item in points)
    print(f"{name}: {good_rate / sum(item['turns_per_s'] for item in points):.1%} good")
