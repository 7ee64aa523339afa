"""Settings shared by all tests."""

import gc
import os

import pytest

from stickymoe.cluster.process import limit_blas_threads
from stickymoe.timeouts import Timeouts
from tests.support.cpus import lease_cpus
from tests.support.ports import open_port_scope
from tests.support.scheduling import WorkUnitScheduling, compute_sort_key

MAX_WORKER_COUNT = 24

limit_blas_threads()


@pytest.fixture(autouse=True)
def port_scope():
    with open_port_scope():
        yield


@pytest.fixture
def timeouts():
    """Shared by the in-process nodes of one test, which may change its fields at any time."""
    return Timeouts()


@pytest.fixture
def leased_cpus():
    """For tests of a command that pins its nodes."""
    with lease_cpus():
        yield


@pytest.fixture(autouse=True, scope="module")
def frozen_heap():
    """Collect as a node does. A pass over a worker's whole heap outlasts the nodes' timeouts."""
    from stickymoe.node import GC_ALLOCATION_THRESHOLD  # Imports NumPy, after `limit_blas_threads`.

    gc.collect()
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)


def pytest_xdist_auto_num_workers():
    """Use three workers per four allowed cores: many tests start node processes of their own."""
    return max(1, min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)) * 3 // 4))


def pytest_xdist_make_scheduler(config, log):
    return WorkUnitScheduling(config, log) if config.getvalue("dist") == "loadfile" else None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        items.sort(key=lambda item: compute_sort_key(item.nodeid))
