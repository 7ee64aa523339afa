"""Settings shared by all tests."""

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


def pytest_xdist_auto_num_workers():
    """Use one worker per two allowed cores: many tests start node processes of their own."""
    return max(1, min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)) // 2))
