"""A short audit of real processes: each fault action once, over all roles and phases."""

import itertools
import random
from collections import Counter

from benchmarks.audit.injector import DATA_LOSS_ACTIONS, SITE_ACTIONS
from benchmarks.audit.record import Fault
from benchmarks.audit.rounds import (
    LONG_PREFILL,
    LONG_PREFILL_ACTIONS,
    LONG_PREFILL_ROLES,
    PHASES,
    ROLES,
    plan_rounds,
)
from benchmarks.audit.runner import AuditOptions, audit_local_cluster
from tests.support.configs import create_topology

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
    topology = create_topology(4, {"kv_memory_mib": 4}, {"rtt_ms": 2}, max_context_tokens=4096)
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


def test_full_plan_has_every_combination_and_one_data_loss_per_round():
    for seed in range(20):
        rounds = plan_rounds(random.Random(seed))
        counts = Counter((item.action, item.role, item.phase) for item in itertools.chain(*rounds))
        assert all(counts[key] == 1 for key in itertools.product(SITE_ACTIONS, ROLES, PHASES))
        long_faults = itertools.product(LONG_PREFILL_ACTIONS, LONG_PREFILL_ROLES, [LONG_PREFILL])
        assert all(counts[key] == 1 for key in long_faults)
        for faults in rounds:
            assert sum(fault.action in DATA_LOSS_ACTIONS for fault in faults) <= 1
