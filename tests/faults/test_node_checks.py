"""A fault excuses only its own effects in the audit's checks of disks and logs."""

import json
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from benchmarks.audit.disks import SiteDisk, check_site_disk
from benchmarks.audit.nodes import CORRUPTION_MESSAGE, check_node_logs
from benchmarks.audit.record import Fault
from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.shard_map import Location, ReplicaSet, ShardMap
from tests.faults.records import FIRST, create_put
from tests.support.log_stores import get_shard


@pytest.mark.parametrize(
    ("holder_site", "join_version", "start_s", "is_exempt"),
    [
        ("a", 0, 0, False),
        ("b", 0, 0, True),
        ("a", 2, 0, True),
        ("a", 2, 2, False),
        ("b", 0, 2, False),
    ],
)
def test_a_rebalance_excuses_only_earlier_turns_of_moved_shards(
    holder_site, join_version, start_s, is_exempt
):
    put = replace(create_put(FIRST), start_s=start_s)
    fences = {"node": replace(NO_GENERATION, join_version=join_version)}
    shards = {get_shard(put.dialogue_key): ReplicaSet(("node",), fences=fences)}
    disk = SiteDisk(shard_maps=[ShardMap(1, 3, {"node": Location(holder_site, "zone")}, shards)])
    findings = list(check_site_disk("a", disk, [put], False, rebalance_end_s=1))
    assert len(findings) == (0 if is_exempt else 1)


def test_only_an_openai_response_is_found_on_a_disk_without_its_digest():
    put = create_put(FIRST)
    disk = SiteDisk({(put.dialogue_key, 0, put.event.reply, put.event.state_digest)})
    without_digest = replace(put, event=replace(put.event, state_digest=""))
    assert disk.has_turn(put) and disk.has_turn(replace(without_digest, method="POST"))
    assert not disk.has_turn(without_digest)


@pytest.mark.parametrize(
    ("action", "message", "offset_s", "expected_count"),
    [
        ("full_disk", "turn log cannot write", -50, 0),
        ("full_disk", "turn log cannot write", -200, 1),
        ("replace_node", "turn log is fenced", -200, 1),
        ("corrupt_log", CORRUPTION_MESSAGE, -200, 0),
        ("corrupt_log", CORRUPTION_MESSAGE, 100, 1),
    ],
)
def test_an_error_is_expected_only_during_its_fault(action, message, offset_s, expected_count):
    line = json.dumps({"time": datetime.now(UTC).isoformat(), "level": "error", "message": message})
    cluster = SimpleNamespace(sites=["a"], read_log=lambda _: line, api_key="KEY", admin_key="KEY")
    start_s = time.monotonic() + offset_s
    fault = Fault(action, "home", "load", ("a",), start_s=start_s, end_s=start_s + 100)
    assert len(list(check_node_logs(cluster, [fault]))) == expected_count
