"""Expires tombstones, so that a deleted key costs nothing and can be used again.

A tombstone names the *period* of the shard map under which it was written, and reads as an empty
head once the map's `first_period` exceeds that. Each step of that number is safe by these rules:

1. Every holder of a shard has the same tombstones of the expiring periods. So none has the entries
   of their keys, or a later tombstone that would purge a reused key.
2. The map records their digest. A file with another one has missed a deletion, and is stale.
3. A step begins a new period and a new epoch of every shard. A replica votes only on requests of
   its own period, and a proposer forgets a history whose tombstone may have expired.

No rule compares clocks. See journal/tombstone-expiry.md.
"""

from itertools import permutations

from msgspec.structs import replace

from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.messages import GetReport, ReplicaReport
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.reconfiguration import (
    collect_reports,
    decide_shard_map,
    read_shard_map,
    send_shard_map,
)
from stickymoe.turn_log.core.shard_map import ReplicaSet, ShardMap

PERIODS_PER_LIFETIME = 30


def is_period_over(shard_map: ShardMap, time_s: float, lifetime_s: float) -> bool:
    """A timeline is the Unix time of its start, in microseconds."""
    start_s = max([shard_map.timeline / 1e6, *shard_map.period_end_times_s])
    return time_s - start_s >= lifetime_s / PERIODS_PER_LIFETIME


async def advance_period(environment: Environment, time_s: float, lifetime_s: float) -> bool:
    """End the period if it is over, and expire those that ended `lifetime_s` before `time_s`.

    Returns False unless every holder is an intact voter with equal tombstones, and no shard moves.
    Raises UnavailableError.
    """
    current, proposer = await read_shard_map(environment)
    if proposer is None or len(proposer.entries) < current.log_index:
        return False
    if current.count_moving_shards() or not is_period_over(current, time_s, lifetime_s):
        return False
    end_times_s = [end_s for end_s in current.period_end_times_s if end_s > time_s - lifetime_s]
    first_period = current.period - len(end_times_s)
    responses = await collect_reports(
        environment, current, current.locations, GetReport(first_period)
    )
    reports = {report.node: report for report in responses if report.map_version == current.version}
    # Planning takes milliseconds, too long for a node's event loop.
    planned = await environment.run_on_replica(lambda _: _plan_epochs(current, reports))
    if planned is None:
        return False
    planned = replace(
        planned,
        period=current.period + 1,
        first_period=first_period,
        period_end_times_s=(*end_times_s, time_s),
        cold_start_number=max(
            current.cold_start_number, *(report.cold_start_number for report in reports.values())
        ),
    )
    decided = await decide_shard_map(environment, proposer, current, planned)
    await send_shard_map(environment, decided, reports)
    await _delete_finished_logs(environment, current)
    return True


def _plan_epochs(current: ShardMap, reports: dict[str, ReplicaReport]) -> ShardMap | None:
    version, shards = current.version + 1, {}
    for shard, replicas in current.shards.items():
        if (digest := _find_common_digest(shard, replicas, reports)) is None:
            return None
        expired_digest = replicas.expired_digest ^ digest
        shards[shard] = replace(replicas, epoch=version, expired_digest=expired_digest)
    return current.create_successor(version, current.locations, shards)


def _find_common_digest(
    shard: int, replicas: ReplicaSet, reports: dict[str, ReplicaReport]
) -> int | None:
    if not reports.keys() >= set(replicas.members):
        return None
    members = [reports[node] for node in replicas.members]
    if not all(item.has_intact_voter(shard) and item.write_error is None for item in members):
        return None
    digests = {report.tombstone_digests.get(shard, 0) for report in members}
    return (
        digests.pop() if len(digests) == 1 and not _has_replaced_process(shard, members) else None
    )


def _has_replaced_process(shard: int, reports: list[ReplicaReport]) -> bool:
    """Its successor may lack some of the tombstones that it reports."""
    return any(
        witness.shards[shard].fences.get(report.node, NO_GENERATION)
        > report.shards[shard].generation
        for report, witness in permutations(reports, 2)
    )


async def _delete_finished_logs(environment: Environment, shard_map: ShardMap) -> None:
    """Every holder has `shard_map`, so no node needs the logs that led to it."""
    proposers = []
    for key in shard_map.iterate_earlier_log_keys():
        proposer = Proposer(environment, key, needs_space=False)
        await proposer.read()
        if not proposer.entries:
            break
        proposers.append(proposer)
    for proposer in reversed(proposers):  # After an error, the next call finds the rest.
        await proposer.delete()
