import pytest

from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster

FILES_WITH_FEW_SHARDS = {
    "test_confirmations.py",
    "test_peer_errors.py",
    "test_popular_keys.py",
    "test_read_queue.py",
    "test_read_queue_timeout.py",
    "test_service.py",
    "test_watches.py",
}
"""No fault of theirs is meant to interrupt a catch-up, whose duration grows with the shards."""


@pytest.fixture
async def stopped_cluster(request, tmp_path, timeouts):
    """Five single-node sites."""
    timeouts.log.sync_interval_s = 0.2
    timeouts.log.repair_interval_s = 0.05
    timeouts.log.scan_pause_s = 0.1
    shard_count = 64 if request.path.name in FILES_WITH_FEW_SHARDS else 1024
    cluster = LogCluster(
        create_node_configs(tmp_path, create_topology(site_count=5, log_shards=shard_count)),
        timeouts,
    )
    yield cluster
    await cluster.stop()


@pytest.fixture
async def cluster(stopped_cluster):
    await stopped_cluster.start()
    await stopped_cluster.wait_until_caught_up()
    return stopped_cluster
