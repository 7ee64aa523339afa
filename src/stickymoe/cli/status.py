"""`stickymoe status`: shows the state of every node."""

import asyncio
from typing import Annotated, Any

import msgspec
import typer

from stickymoe.cli import options
from stickymoe.config.cluster_file import ClusterFile, ClusterNode, load_cluster_file
from stickymoe.errors import ServiceError
from stickymoe.turn_log.data_directory import ORIGINAL_FILE_PREFIX, QUARANTINED_FILE_PREFIX

STATUS_TIMEOUT_S = 5.0
MIB = 1 << 20
HEALTHY_STATES = ("ready", "draining", "overloaded", "degraded")

NodeStatus = dict[str, Any]


def print_status(
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
    as_json: Annotated[bool, typer.Option("--json", help="Print each /admin/status.")] = False,
) -> None:
    """Show each node's state, load and memory. Exits 1 if a node is down, faulty or recovering."""
    statuses = asyncio.run(_fetch_statuses(load_cluster_file(cluster_file)))
    if as_json:
        typer.echo(msgspec.json.encode(statuses))
    else:
        _print_table(statuses)
    required_names = statuses.keys() - _find_unused_nodes(statuses)
    if not all(_is_healthy(statuses[name], required_names) for name in required_names):
        raise typer.Exit(1)


def _find_unused_nodes(statuses: dict[str, NodeStatus]) -> set[str]:
    """Return the nodes that are down and should hold no log shard: they are added or removed."""
    latest = max(statuses.values(), key=lambda status: status.get("shard_map_version", -1))
    targets = latest.get("turn_log", {}).get("target_nodes", ())
    holders = {*(latest.get("shard_holders") or statuses), *targets}
    return {name for name, status in statuses.items() if "error" in status and name not in holders}


def _is_healthy(status: NodeStatus, required_names: set[str]) -> bool:
    return (
        status["state"] in HEALTHY_STATES
        and required_names.isdisjoint(status["unreachable_nodes"])
        and status["forecast"] is not None
        and not status.get("unconnected_expert_nodes")
        and not status.get("key_reload_error")
        and not status.get("certificate_reload_error")
        and not status.get("turn_log", {}).get("needs_recovery")
        and not _find_unknown_holders(status)
    )


def _find_unknown_holders(status: NodeStatus) -> set[str]:
    return {*status.get("shard_holders", ())} - {*status.get("configured_nodes", ())}


async def _fetch_statuses(cluster: ClusterFile) -> dict[str, NodeStatus]:
    from stickymoe.client import ConnectionFailedError, NodeClient, create_session

    async def fetch_status(node: ClusterNode) -> tuple[str, NodeStatus]:
        client = NodeClient(session, node.url, cluster.admin_key, STATUS_TIMEOUT_S)
        try:
            return node.name, await client.get_status()
        except (ServiceError, ConnectionFailedError) as error:
            return node.name, {"state": "down", "error": str(error)}

    async with create_session() as session:
        return dict(await asyncio.gather(*map(fetch_status, cluster.nodes)))


def _format_measurements(status: NodeStatus) -> list[str]:
    if "error" in status:
        return []
    kv_cache = status["kv_cache"]
    return [
        f"{status['load']['utilization']:.0%}",
        str(status["running_turns"]),
        str(status["active_dialogues"]),
        str(sum(map(len, status["experts"].values()))),
        f"{kv_cache['memory_used_bytes'] // MIB}/{kv_cache['memory_bytes'] // MIB}",
        f"{kv_cache['disk_used_bytes'] // MIB}/{kv_cache['disk_bytes'] // MIB}",
    ]


def _list_problems(status: NodeStatus) -> list[str]:
    if "error" in status:
        return [status["error"]]
    problems, log = [], status.get("turn_log", {})
    if log.get("is_fenced"):
        problems.append("another process runs under this name; stop this one")
    if log.get("write_error"):
        problems.append(f"cannot write: {log['write_error']}")
    if log.get("is_full"):
        problems.append("the turn log's disk is full; free space on it or delete dialogues")
    if status["catching_up_shards"]:
        problems.append(f"{status['catching_up_shards']} log shards are catching up")
    if log.get("moving_shards"):
        problems.append(f"{log['moving_shards']} log shards are changing their nodes")
    if log.get("healing_error"):
        problems.append(f"cannot replace the failed nodes' log shards: {log['healing_error']}")
    if log.get("is_expiry_blocked"):
        problems.append("tombstones wait to expire until every log replica votes and can write")
    if log.get("is_frozen"):
        problems.append("the turn log is frozen: once every node runs, run `stickymoe recover`")
    problems += (_describe_kept_file(name, status) for name in log.get("kept_files", ()))
    if log.get("needs_recovery"):
        from stickymoe.turn_log.synchronizer import RECOVERY_HINT

        problems.append(RECOVERY_HINT)
    if unknown_names := _find_unknown_holders(status):
        problems.append(
            f"its shard map names {', '.join(sorted(unknown_names))}, which its configuration "
            "lacks. Update its files or, if all nodes were restored from before that site's "
            "removal, run `stickymoe recover`"
        )
    if status["unreachable_nodes"]:
        problems.append(f"cannot reach {', '.join(status['unreachable_nodes'])}")
    if names := status.get("unconnected_expert_nodes"):
        problems.append(f"cannot connect to the expert port of {', '.join(names)}")
    if status["forecast"] is None:
        problems.append("cannot reach a copy of every expert")
    if outage := status.get("outage"):
        problems.append(outage)
    if "shard_holders" not in status:
        problems.append("runs an earlier version than this command; see the changelog")
    if error := status.get("key_reload_error"):
        problems.append(f"still accepts its previous API keys: {error}")
    if error := status.get("certificate_reload_error"):
        problems.append(f"still serves its previous HTTPS certificate: {error}")
    for operation, count in status.get("failure_counts", {}).items():
        problems.append(f"{count} failures of {operation!r} since its start; see its log")
    return problems


def _describe_kept_file(name: str, status: NodeStatus) -> str:
    has_map = status["shard_map_version"] >= 0
    if name.startswith(ORIGINAL_FILE_PREFIX):
        if has_map:
            return f"no deletion reaches {name}; delete it with `stickymoe upgrade --finish`"
        return f"{name} has an earlier format: stop the node, and run `stickymoe upgrade`"
    if name.startswith(QUARANTINED_FILE_PREFIX):
        return (
            f"{name} has keys that the log's voters are not known to have; "
            "merge it with `stickymoe recover`, or stop the node and delete it"
        )
    return f"{name} is unreadable, and no deletion reaches it; restore, move or delete it"


def _print_retention_mismatch(statuses: dict[str, NodeStatus]) -> None:
    names_by_value: dict[float | None, list[str]] = {}
    for name, status in statuses.items():
        if "retention_days" in status:
            names_by_value.setdefault(status["retention_days"], []).append(name)
    if len(names_by_value) > 1:
        values = (
            f"{days or 'unset'} at {', '.join(names)}" for days, names in names_by_value.items()
        )
        typer.echo(f"retention_days differs, and the longest applies: {'; '.join(values)}")


def _print_table(statuses: dict[str, NodeStatus]) -> None:
    from rich.console import Console
    from rich.table import Column, Table

    headings = ("load", "turns", "dialogues", "experts", "KV MiB", "disk MiB")
    columns = (Column(heading, justify="right", overflow="fold") for heading in headings)
    table = Table(Column("node", no_wrap=True), "state", *columns, box=None, pad_edge=False)
    for name, status in statuses.items():
        table.add_row(name, status["state"], *_format_measurements(status))
    Console(markup=False).print(table)
    for name, status in statuses.items():
        for problem in _list_problems(status):
            typer.echo(f"{name}: {problem}")
    for name in sorted(_find_unused_nodes(statuses)):
        typer.echo(f"{name}: holds no log shard, so it does not affect the exit status")
    _print_retention_mismatch(statuses)
