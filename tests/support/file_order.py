"""The order in which parallel workers take test files."""

import zlib

SLOWEST_FILES = (
    "tests/faults/test_audit.py",
    "tests/faults/test_site_changes.py",
    "tests/turn_log/test_simulation.py",
    "tests/kernels/test_lowering.py",
    "tests/faults/test_quorum.py",
    "tests/cluster/test_cache_moves.py",
    "tests/faults/test_operator_audit.py",
    "tests/turn_log/test_rebalance.py",
    "tests/turn_log/test_rolled_back_cluster.py",
    "tests/turn_log/test_upgrade.py",
    "tests/model/test_synthetic.py",
    "tests/turn_log/test_damage.py",
    "tests/upgrade/test_release_4ef07f7.py",
    "tests/upgrade/test_release_5d0fafb.py",
    "tests/upgrade/test_release_8a7cc97.py",
    "tests/faults/test_pitfalls.py",
    "tests/placement/runtime/test_rebalancing.py",
    "tests/cluster/test_cluster_reset.py",
    "tests/cluster/test_commands.py",
    "tests/cluster/test_deletion.py",
    "tests/cluster/test_replica_faults.py",
)
"""Files that take over a minute. One that started last would leave the other workers idle."""


def compute_sort_key(test_id):
    """Return a key that puts `SLOWEST_FILES` first, and the other files in a fixed random order.

    In directory order, all workers would start node processes at once and oversubscribe the CPUs.
    """
    path = test_id.partition("::")[0]
    rank = SLOWEST_FILES.index(path) if path in SLOWEST_FILES else len(SLOWEST_FILES)
    return rank, zlib.crc32(path.encode()), path
