"""Run one of an operator's procedures under load. Exits with status 1 after a violation.

python -m benchmarks.audit.procedures healing
"""

import argparse
import contextlib
import random
import sys
import time
from collections import Counter
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.audit.load import generate_load
from benchmarks.audit.nodes import check_node_logs
from benchmarks.audit.procedures.deployment import Deployment, run_load_balancer
from benchmarks.audit.procedures.steps import Procedures
from benchmarks.audit.purge import check_purge
from benchmarks.audit.record import Finding, write_json_lines
from benchmarks.audit.recorder import open_recorder
from benchmarks.audit.runner import check_record, read_all_dialogues
from stickymoe.cluster.process import raise_open_file_limit
from stickymoe.config.topology import load_topology
from stickymoe.turn_log.service import SECONDS_PER_DAY
from tests.support.configs import count_ports
from tests.support.ports import lease_ports

PROCEDURES = {
    "healing": Procedures.lose_four_sites,
    "backup": Procedures.back_up,
    "site": Procedures.change_site,
    "node": Procedures.change_node,
    "expiry": Procedures.expire_tombstones,
}
FAILED_OUTCOMES = ("unavailable", "no_response")
TOMBSTONE_LIFETIME_S = 30
SPARE_PORT_COUNT = 6
MAX_PRINTED_FINDINGS = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("procedure", choices=PROCEDURES)
    add_argument("--topology", type=Path, default=Path(__file__).with_name("topology.toml"))
    add_argument("--clients", type=int, default=16, help="number of concurrent dialogues")
    add_argument("--think", type=float, default=1.0, help="mean seconds between a client's turns")
    add_argument("--seed", type=int, default=int(time.time()), help="default: the current time")
    add_argument("--output", type=Path, help="a new directory; default: build/procedure-SEED")
    return parser.parse_args()


async def run_procedure(
    arguments: argparse.Namespace, cleanup: contextlib.ExitStack
) -> list[Finding]:
    topology, rng = load_topology(arguments.topology), random.Random(arguments.seed)
    output_directory = arguments.output or Path("build", f"procedure-{arguments.seed}")
    if arguments.procedure == "expiry":
        topology = replace(topology, tombstone_days=TOMBSTONE_LIFETIME_S / SECONDS_PER_DAY)

    def create_deployment(name: str) -> Deployment:
        base_port = cleanup.enter_context(lease_ports(count_ports(topology) + SPARE_PORT_COUNT))
        return Deployment(output_directory.absolute() / name, base_port, cleanup)

    await (deployment := create_deployment("cluster")).start_cluster(topology)
    async with open_recorder(deployment.cluster.local.description) as recorder:
        operations = recorder.operations
        cleanup.callback(write_json_lines, output_directory / "operations.jsonl", operations)
        procedures = Procedures(topology, deployment, recorder, rng, create_deployment)
        load = generate_load(recorder, rng, arguments.clients, arguments.think)
        async with run_load_balancer(recorder), load:
            await procedures.wait_for_turns()
            run_final_check = await PROCEDURES[arguments.procedure](procedures)
            await procedures.wait_for_turns()
        failures = [item for item in operations if item.outcome in FAILED_OUTCOMES]
        cluster, recorder.healthy_nodes = deployment.cluster, []
        findings = await check_purge(cluster.nodes, operations, "after the load")
        await cluster.restart(*cluster.sites)  # The final reads must come from the disks.
        await cluster.wait_until_caught_up()
        await read_all_dialogues(recorder, rng)
    cluster.kill(*cluster.sites)
    findings += [*check_record(recorder), *check_node_logs(cluster)]
    findings += await run_final_check() if run_final_check else []
    if arguments.procedure != "healing":  # A crash may fail an attempt, and nothing else may.
        findings += (
            Finding("failed", item.node, f"{item.method} at {item.end_s:.1f}: {item.error_message}")
            for item in failures
        )
    print(dict(Counter(f"{item.method} {item.outcome}" for item in operations)))
    print(f"{len(recorder.completed_turns)} turns, {len(failures)} failed attempts under load")
    return findings


def main() -> None:
    arguments = parse_arguments()
    raise_open_file_limit()
    with contextlib.ExitStack() as cleanup:
        findings = uvloop.run(run_procedure(arguments, cleanup))
    for finding in findings[:MAX_PRINTED_FINDINGS]:
        print(f"{finding.kind} {finding.subject}: {finding.detail}")
    print(f"{len(findings)} violations with seed {arguments.seed}")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
