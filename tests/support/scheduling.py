"""How parallel workers divide the tests, and in which order they take them."""

import zlib

from xdist.scheduler import LoadFileScheduling

LONGEST_UNITS = (
    "tests/faults/test_site_changes.py::",
    "tests/faults/test_audit.py::test_promises",
    "tests/faults/test_audit.py::test_repaired_log",
    "tests/faults/test_operator_audit.py::",
    "tests/kernels/test_lowering.py::test_slower_lowering",
    "tests/cluster/test_page.py",
    "tests/cluster/test_commands.py",
    "tests/cluster/test_integrity.py",
    "tests/model/test_synthetic.py",
    "tests/upgrade/test_release_4ef07f7.py",
    "tests/upgrade/test_release_5d0fafb.py",
    "tests/upgrade/test_release_8a7cc97.py",
    "tests/upgrade/test_model_change.py::",
    "tests/cluster/test_model_change.py::test_dialogues_continue",
    "tests/cluster/test_cache_moves.py::test_a_long_dialogue",
    "tests/cluster/test_replica_faults.py::test_up_reopens",
)
"""Prefixes of the tests that take over a minute, alone or with their file. They start first."""

SPLIT_PATHS = (
    "tests/faults/",
    "tests/cluster/",
    "tests/upgrade/",
    "tests/turn_log/",
    "tests/bench/test_commands.py",
    "tests/kernels/test_lowering.py",
    "tests/placement/runtime/",
    "tests/engine/parallel_prefill/",
    "tests/api/openai/test_real_cluster.py",
)
"""Any worker takes any of their tests, unless `LONGEST_UNITS` names the whole file."""

PROCESS_TEST_PATHS = ("tests/faults/", "tests/cluster/", "tests/upgrade/", "tests/bench/")
PROCESS_TEST_END = 0.85
"""The fraction of the queue in which process tests start, so that only short tests end a run."""


def get_work_unit(test_id):
    """Return `test_id`, or its file if one worker should run all of that and share its fixtures."""
    path = test_id.partition("::")[0]
    return test_id if path.startswith(SPLIT_PATHS) and path not in LONGEST_UNITS else path


def compute_sort_key(test_id):
    """Return a key that puts `LONGEST_UNITS` first, and the other units in a fixed random order.

    In directory order, all workers would start node processes at once and oversubscribe the CPUs.
    """
    unit = get_work_unit(test_id)
    position = zlib.crc32(unit.encode()) * (
        PROCESS_TEST_END if unit.startswith(PROCESS_TEST_PATHS) else 1
    )
    return not test_id.startswith(LONGEST_UNITS), position, unit


class WorkUnitScheduling(LoadFileScheduling):
    def _split_scope(self, nodeid):
        return get_work_unit(nodeid)
