"""Settings shared by all tests."""

import gc
import os

import pytest

from stickymoe.cluster.process import limit_blas_threads
from tests.support.ports import open_port_scope

MAX_WORKER_COUNT = 8

limit_blas_threads()


@pytest.fixture(autouse=True)
def port_scope():
    with open_port_scope():
        yield


@pytest.fixture(autouse=True, scope="module")
def frozen_heap():
    """Collect as a node does. A pass over a worker's whole heap outlasts the nodes' timeouts."""
    from stickymoe.node import GC_ALLOCATION_THRESHOLD  # Imports NumPy, after `limit_blas_threads`.

    gc.collect()
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)


def pytest_xdist_auto_num_workers():
    """Use one worker per two allowed cores: many tests start node processes of their own."""
    return max(1, min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)) // 2))
