"""Measures the SLO while one node copies a large log from its peers.

    STICKYMOE_HISTORY_TEMPLATES=1 python -m benchmarks.turn_log_catch_up

Fills the logs of a cluster, and then runs the standard workload after each restart of one node:
alternately with its log, as the control, and without. It needs a CPU per node and one more, and
24 kB of disk per stored dialogue.
"""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from benchmarks.turn_log import PAYLOAD_BYTES
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import build_command, interrupt_on_stop_signals, run_child
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology
from stickymoe.turn_log.core.records import ROOT_DIGEST, Ballot, Head, create_entry
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.data_directory import LOG_FILE_NAME, delete_database
from stickymoe.turn_log.log_file import LogFile

BENCH_OPTIONS = (
    "--workload=standard-workload",
    "--lead-in=15",
    "--drain=5",
    "--verify-fraction=0.005",
    "--history-templates",
)


def fill_log(dialogue_count, node):
    entry, ballot = create_entry(ROOT_DIGEST, bytes(PAYLOAD_BYTES)), Ballot(1, 1)
    keys = sorted((f"stored/{index:016x}" for index in range(dialogue_count)), key=get_bucket)
    with closing(LogFile(Path(node.data_dir)).open_store()) as store:
        store.connection.execute("PRAGMA synchronous = OFF")
        for key in keys:
            if node.name in store.shard_map.get_members(key):
                store.put_head(key, Head(ballot, ballot, 1, entry.digest), [entry])
        store.commit()


def time_catch_up(cluster, name, start_s):
    while cluster._is_catching_up(name):
        time.sleep(1)
    return time.monotonic() - start_s


def measure_restart(cluster, name, is_wiped, bench_options):
    cluster.stop_nodes([name])
    if is_wiped:
        delete_database(Path(cluster.nodes[name].data_dir) / LOG_FILE_NAME)
    cluster.start_nodes([name])
    cluster.wait_until_ready([name])
    cluster.write_cluster_file()
    start_s, report_path = time.monotonic(), cluster.directory.cluster_file.with_name("report.json")
    with ThreadPoolExecutor(1) as executor:
        catch_up = executor.submit(time_catch_up, cluster, name, start_s)
        options = f"--cluster={cluster.directory.cluster_file}", f"--output={report_path}"
        run_child(build_command("bench", *options, *bench_options), subprocess.DEVNULL)
        load_s = time.monotonic() - start_s
    report = json.loads(report_path.read_text())
    report_path.unlink()
    outcomes = {outcome: count for outcome, count in report["outcomes"].items() if count}
    print(
        f"{'wiped' if is_wiped else 'control'}: caught up after {catch_up.result():.0f} s, "
        f"load until {load_s:.0f} s, {report['good_fraction']:.1%} good {outcomes}, "
        f"TTFT {report['ttft_ms']}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=DEFAULT_TOPOLOGY_PATH)
    parser.add_argument("--stored-dialogues", type=int, default=150_000)
    parser.add_argument("--dialogues", type=int, default=315, help="Live ones.")
    parser.add_argument("--duration", type=float, default=45)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    options = parser.parse_args()
    bench_options = f"--dialogues={options.dialogues}", f"--duration={options.duration}"
    interrupt_on_stop_signals()
    with open_temporary_cluster(load_topology(options.topology), options.base_port) as cluster:
        cluster.start_cluster()
        cluster.stop_nodes(cluster.nodes)
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            list(executor.map(partial(fill_log, options.stored_dialogues), cluster.nodes.values()))
        cluster.start_cluster()
        name = next(iter(cluster.nodes))
        for seed in options.seeds:
            for is_wiped in False, True:
                all_options = *BENCH_OPTIONS, *bench_options, f"--seed={seed}"
                measure_restart(cluster, name, is_wiped, all_options)


if __name__ == "__main__":
    main()
