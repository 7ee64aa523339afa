"""A short audit of real processes: one round of each plan for end users and operators."""

from benchmarks.audit.record import Fault
from benchmarks.audit.runner import AuditOptions, audit_local_cluster
from tests.support.configs import create_topology

ROUNDS = [
    [("long_reply", "no_user", "chat")],
    [("stopped_reply", "no_user", "chat")],
    [("delete_dialogues", "home", "drain"), ("partition", "home", "deletion")],
    [("replace_node", "replica", "load")],
    [("retire", "target", "load")],
]


async def test_promises_hold_for_end_users_deletions_and_operator_commands(tmp_path):
    topology = create_topology(
        4, {"kv_memory_mib": 32}, {"rtt_ms": 2}, max_context_tokens=4096, log_shards=1024
    )
    options = AuditOptions(tmp_path, seed=1, client_count=4, think_s=1.0)
    rounds = [[Fault(*fields) for fields in faults] for faults in ROUNDS]
    report = await audit_local_cluster(topology, rounds, options)
    assert report.findings == []
    assert report.coverage["spill files of deleted probes"] > 0
    assert report.coverage["turns through a successor: ok"] > 0
    assert report.coverage["retired disks searched for text"] == 1
