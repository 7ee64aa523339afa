"""A short audit of real processes: each fault action once, over all roles and phases."""

import itertools
import random
from collections import Counter
from unittest.mock import Mock

import pytest

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.disks import read_site_disk
from benchmarks.audit.injector import DATA_LOSS_ACTIONS, SITE_ACTIONS
from benchmarks.audit.log_repairs import DAMAGE_ACTION
from benchmarks.audit.nodes import MESSAGE_TEXT_PATTERN, check_expert_limits
from benchmarks.audit.purge import read_keys
from benchmarks.audit.record import Fault
from benchmarks.audit.restarts import RESTART_ACTIONS
from benchmarks.audit.rounds import (
    LONG_PREFILL,
    LONG_PREFILL_ACTIONS,
    LONG_PREFILL_ROLES,
    PHASES,
    ROLES,
    plan_rounds,
)
from benchmarks.audit.runner import AuditOptions, audit_local_cluster
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import Message
from tests.support.configs import create_topology
from tests.support.records import create_payload

FAULTS = [
    ("kill", "home", "commit"),
    ("kill", "expert", "decode"),
    ("pause", "home", "decode"),
    ("partition", "expert", "prefill"),
    ("block_inbound", "home", "commit"),
    ("block_outbound", "entry", "decode"),
    ("partial_partition", "expert", "decode"),
    ("partial_one_way", "replica", "commit"),
    ("full_disk", "replica", "decode"),
    ("corrupt_cache", "home", "prefill"),
    ("wipe", "replica", "commit"),
    ("old_disk", "home", "prefill"),
    ("corrupt_log", "entry", "prefill"),
    ("cluster_restart", "all", "commit"),
]


async def test_promises_hold_under_every_fault_action(tmp_path):
    topology = create_topology(
        4, {"kv_memory_mib": 4}, {"rtt_ms": 2}, max_context_tokens=4096, log_shards=1024
    )
    options = AuditOptions(tmp_path, seed=1, client_count=16, think_s=0.5, min_turn_count=300)
    report = await audit_local_cluster(topology, [[Fault(*fields)] for fields in FAULTS], options)
    assert report.findings == []
    assert set(report.faults) == {*SITE_ACTIONS, "cluster_restart"}


async def test_promises_hold_for_long_messages(tmp_path):
    topology = create_topology(4, {"kv_memory_mib": 12}, {"rtt_ms": 2}, max_context_tokens=8192)
    options = AuditOptions(tmp_path, seed=1, client_count=2, think_s=1.5, long_client_count=1)
    rounds = [[Fault(action, "expert", LONG_PREFILL)] for action in ("kill", "partial_one_way")]
    report = await audit_local_cluster(topology, rounds, options)
    assert report.findings == []
    assert report.turns_with_long_message > 2 * len(rounds)


async def test_repaired_log_keeps_every_turn_after_a_kill_during_its_copy(tmp_path):
    topology = create_topology(
        4, {"kv_memory_mib": 4}, {"rtt_ms": 2}, max_context_tokens=4096, log_shards=1024
    )
    options = AuditOptions(tmp_path, seed=1, client_count=16, think_s=0.5)
    faults = [Fault(DAMAGE_ACTION, "replica", "load"), Fault("kill", "replica", "copy")]
    report = await audit_local_cluster(topology, [faults], options)
    assert report.findings == []
    assert report.coverage["logged: turn log is corrupt"] > 0
    assert report.coverage["repaired logs checked for every turn"] == 1


async def test_promises_hold_through_drains_and_restarts(tmp_path):
    topology = create_topology(
        4, {"kv_memory_mib": 8}, {"rtt_ms": 2}, max_context_tokens=4096, log_shards=1024
    )
    options = AuditOptions(tmp_path, seed=1, client_count=8, think_s=0.5)
    rounds = [[Fault(action, "home", "load")] for action in RESTART_ACTIONS]
    report = await audit_local_cluster(topology, rounds, options)
    assert report.findings == []
    assert report.coverage["drained dialogues"] > 0
    assert report.coverage["caches of deleted dialogues at a stopped node"] > 0


@pytest.mark.parametrize(
    ("layer_counts", "expected_count"), [((4, 4), 0), ((4, 4, 1), 1), ((5, 1), 1), ((5, 4), 2)]
)
def test_exceeded_expert_limits_are_findings(layer_counts, expected_count):
    site = create_topology(3, {"expert_slots": 8, "max_experts_per_layer": 4}).sites[0]
    experts = {str(layer): list(range(count)) for layer, count in enumerate(layer_counts)}
    findings = list(check_expert_limits(site, {"name": "node", "experts": experts}))
    assert len(findings) == expected_count


def test_message_counts_as_text_but_key_between_angle_brackets_does_not(tmp_path):
    client = DialogueClient(Mock(), random.Random(1), "second", "0123456789ab")
    message = client.create_request().message
    index_cell = b"\x04\x037\x02\x00\x8c<outsider/6bad7b18fa21>\xb2"
    (tmp_path / "turn-log.sqlite-wal").write_bytes(index_cell + message.encode())
    disk = read_site_disk([tmp_path], (), was_corrupted=False)
    assert disk.keys_with_text == {"second/0123456789ab"}
    assert MESSAGE_TEXT_PATTERN.search(message)


def test_both_checks_for_deleted_text_find_a_compressed_turn(tmp_path):
    client = DialogueClient(Mock(), random.Random(1), "second", "0123456789ab")
    message = client.create_request().message * 20
    payload = create_payload(ChatInput((Message("user", message),)))
    assert b"0123456789ab" not in payload
    (path := tmp_path / "turn-log.sqlite-wal").write_bytes(payload)
    disk = read_site_disk([tmp_path], (), was_corrupted=False)
    assert disk.keys_with_text == read_keys(path) == {"second/0123456789ab"}


def test_full_plan_has_every_combination_and_one_data_loss_per_round():
    for seed in range(20):
        rounds = plan_rounds(random.Random(seed))
        counts = Counter((item.action, item.role, item.phase) for item in itertools.chain(*rounds))
        assert all(counts[key] == 1 for key in itertools.product(SITE_ACTIONS, ROLES, PHASES))
        long_faults = itertools.product(LONG_PREFILL_ACTIONS, LONG_PREFILL_ROLES, [LONG_PREFILL])
        assert all(counts[key] == 1 for key in long_faults)
        for faults in rounds:
            assert sum(fault.action in DATA_LOSS_ACTIONS for fault in faults) <= 1
