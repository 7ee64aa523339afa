"""Times `stickymoe restore` and `stickymoe backup`, and a backup's effect on streams.

The log has copies of one turn of the standard workload's mean size, twelve in each dialogue.

    python -m benchmarks.backup [--dialogues N] [--rounds N]
"""

import argparse
import asyncio
import os
import secrets
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from stickymoe.cluster.backup_file import BackupReader, create_backup_file
from stickymoe.cluster.process import build_command
from stickymoe.dialogues.storage.backup_schema import SavedDialogue
from stickymoe.schema import TurnRequest
from tests.support.cluster import RunningCluster, run_cluster
from tests.support.configs import create_topology

TURNS_PER_DIALOGUE = 12
WINDOW_S = 10.0


def read_cpu_time_s(cluster: RunningCluster) -> float:
    stats = (Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.nodes)
    return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def start_command(cluster: RunningCluster, *arguments: object) -> subprocess.Popen[bytes]:
    command = build_command(*map(str, arguments), f"--cluster={cluster.cluster_file}")
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def time_command(cluster: RunningCluster, *arguments: object) -> None:
    start_s, start_cpu_s = time.monotonic(), read_cpu_time_s(cluster)
    process, peak_kib = start_command(cluster, *arguments), 0
    while process.poll() is None:
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak_kib = max(peak_kib, int((status.partition("VmHWM:")[2] or "0").split()[0]))
        time.sleep(0.05)
    assert process.returncode == 0
    print(
        f"{arguments[0]}: {time.monotonic() - start_s:.1f} s, "
        f"{read_cpu_time_s(cluster) - start_cpu_s:.1f} CPU s at the nodes, "
        f"{peak_kib >> 10} MiB in the command",
        flush=True,
    )


def create_request() -> TurnRequest:
    return TurnRequest(message=secrets.token_hex(100), max_tokens=350, ignore_eos=True)


async def measure_token_gaps(cluster: RunningCluster) -> str:
    gaps_ms: list[float] = []

    async def stream_turns(site: str) -> None:
        async with cluster.connect(site) as client:
            while time.monotonic() < deadline_s:
                times_s: list[float] = []
                await client.put_turn(
                    secrets.token_hex(8),
                    0,
                    create_request(),
                    lambda _event, times_s=times_s: times_s.append(time.monotonic()),
                )
                gaps_ms.extend(np.diff(times_s) * 1000)

    deadline_s = time.monotonic() + WINDOW_S
    await asyncio.gather(*map(stream_turns, cluster.sites))
    return "gap p50, p90, p99, max (ms): " + str(np.percentile(gaps_ms, [50, 90, 99, 100]).round(1))


async def run_benchmark(root: Path, dialogue_count: int, round_count: int) -> None:
    path, topology = root / "dialogues.backup", create_topology(3, log_shards=1024)
    with run_cluster(root / "template", topology) as cluster:
        async with cluster.connect() as client:
            await client.put_turn("template", 0, create_request())
        assert start_command(cluster, "backup", path, "--rate=1000000").wait() == 0
    with path.open("rb") as file:
        reader = BackupReader(file)
        (template,) = reader.read_dialogues()
    with create_backup_file(path, reader.header) as write_dialogue:
        for number in range(dialogue_count):
            payloads = template.payloads * TURNS_PER_DIALOGUE
            write_dialogue(SavedDialogue(f"default/d{number}", payloads))
    print(f"{dialogue_count} dialogues, {path.stat().st_size / 1e6:.1f} MB")
    with run_cluster(root / "target", topology) as cluster:
        time_command(cluster, "restore", path)
        time_command(cluster, "backup", root / "copy.backup", "--rate=1000000")
        for _ in range(round_count):
            print("without a backup:", await measure_token_gaps(cluster), flush=True)
            with start_command(cluster, "backup", root / "copy.backup") as process:
                print("with a backup:   ", await measure_token_gaps(cluster), flush=True)
                process.terminate()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dialogues", type=int, default=10_000)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory), options.dialogues, options.rounds))
