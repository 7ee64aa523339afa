"""Audit the promises of docs/guarantees.md. Exits with status 1 if one is broken.

python -m benchmarks.audit
python -m benchmarks.audit --cluster cluster.json --duration 300
"""

import argparse
import math
import os
import random
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from benchmarks.audit.bursts import plan_burst_rounds
from benchmarks.audit.conversation_pairs import plan_conversation_rounds
from benchmarks.audit.deletions import plan_deletion_rounds
from benchmarks.audit.full_disks import enter_mount_namespace, plan_full_disk_rounds
from benchmarks.audit.kernel_caches import plan_kernel_cache_rounds
from benchmarks.audit.log_repairs import plan_log_repair_rounds
from benchmarks.audit.partial_partitions import plan_partial_partition_rounds
from benchmarks.audit.rebalances import plan_lost_site_rounds, plan_rebalance_rounds
from benchmarks.audit.replacements import plan_replacement_rounds
from benchmarks.audit.restarts import plan_restart_rounds
from benchmarks.audit.rounds import plan_rounds, plan_two_site_rounds
from benchmarks.audit.runner import AuditOptions, Report, audit_local_cluster, audit_running_cluster
from benchmarks.audit.shared_histories import plan_shared_history_rounds
from benchmarks.audit.shedding import plan_shedding_rounds
from benchmarks.audit.slow_sites import plan_slow_site_rounds
from benchmarks.audit.stalled_disks import plan_stalled_disk_rounds
from stickymoe.cluster.process import raise_open_file_limit
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError

MAX_PRINTED_FINDINGS_PER_KIND = 5
PLANNERS = {
    "two-sites": plan_two_site_rounds,
    "slow-sites": plan_slow_site_rounds,
    "shedding": plan_shedding_rounds,
    "restarts": plan_restart_rounds,
    "log-repairs": plan_log_repair_rounds,
    "retirements": partial(plan_rebalance_rounds, "retire"),
    "additions": partial(plan_rebalance_rounds, "add_site"),
    "lost-sites": plan_lost_site_rounds,
    "replacements": plan_replacement_rounds,
    "full-disks": plan_full_disk_rounds,
    "deletions": plan_deletion_rounds,
    "kernel-caches": plan_kernel_cache_rounds,
    "conversations": plan_conversation_rounds,
    "shared-histories": plan_shared_history_rounds,
    "bursts": plan_burst_rounds,
    "partial-partitions": plan_partial_partition_rounds,
    "stalled-disks": plan_stalled_disk_rounds,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("--topology", type=Path, default=Path(__file__).with_name("topology.toml"))
    add_argument("--plan", choices=["faults", *PLANNERS], default="faults")
    add_argument("--pin", action="store_true", help="give each node its own CPUs, if enough exist")
    add_argument("--turns", type=int, default=20_000, help="minimum number of completed turns")
    add_argument("--rounds", type=int, help="run only the first ROUNDS rounds of faults")
    add_argument(
        "--time-limit", type=float, default=math.inf, help="start no round after this many seconds"
    )
    add_argument("--clients", type=int, default=128, help="number of concurrent dialogues")
    add_argument("--long-clients", type=int, default=4, help="more dialogues, with long messages")
    add_argument("--think", type=float, default=1.5, help="mean seconds between a client's turns")
    add_argument("--seed", type=int, default=int(time.time()), help="default: the current time")
    add_argument("--output", type=Path, help="a new directory; default: build/audit-SEED")
    add_argument("--cluster", type=Path, help="audit this running cluster, and inject no faults")
    add_argument("--duration", type=float, default=300, help="seconds of load with --cluster")
    arguments = parser.parse_args()
    if arguments.clients < 1:
        parser.error(f"--clients {arguments.clients} must be at least 1")
    return arguments


async def run_audit(arguments: argparse.Namespace, output_directory: Path) -> Report:
    if output_directory.exists():
        raise UsageError(f"output directory {output_directory} already exists")
    options = AuditOptions(
        output_directory,
        arguments.seed,
        arguments.clients,
        arguments.think,
        arguments.turns,
        arguments.long_clients,
        arguments.time_limit,
        os.sched_getaffinity(0) if arguments.pin else (),
        mounts_disks=arguments.plan == "full-disks",
    )
    print(f"Recording to {output_directory} with seed {options.seed}", flush=True)
    if arguments.cluster is not None:
        cluster = load_cluster_file(arguments.cluster)
        return await audit_running_cluster(cluster, arguments.duration, options)
    topology = load_topology(arguments.topology)
    default_planner = partial(plan_rounds, max_context_tokens=topology.max_context_tokens)
    rounds = PLANNERS.get(arguments.plan, default_planner)(random.Random(options.seed))
    return await audit_local_cluster(topology, rounds[: arguments.rounds], options)


def main() -> None:
    arguments = parse_arguments()
    output_directory = arguments.output or Path("build", f"audit-{arguments.seed}")
    if arguments.plan == "full-disks":
        enter_mount_namespace()
    raise_open_file_limit()
    try:
        report = uvloop.run(run_audit(arguments, output_directory))
    except UsageError as error:
        sys.exit(f"error: {error}")
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    kind_counts = Counter[str]()
    for finding in report.findings:
        kind_counts[finding.kind] += 1
        if kind_counts[finding.kind] <= MAX_PRINTED_FINDINGS_PER_KIND:
            print(f"{finding.kind} {finding.subject}: {finding.detail}")
    for name, count in report.coverage.items():
        print(f"{count:12} {name}")
    print(
        f"{report.completed_turns} turns, {sum(report.outcomes.values())} requests, "
        f"{sum(report.faults.values())} faults: {len(report.findings)} violations",
        *(f"{kind}={count}" for kind, count in kind_counts.items()),
    )
    sys.exit(1 if report.findings else 0)


if __name__ == "__main__":
    main()
