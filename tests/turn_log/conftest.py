import pytest

from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster


@pytest.fixture
async def stopped_cluster(tmp_path, timeouts):
    """Five single-node sites."""
    timeouts.log.sync_interval_s = 0.2
    timeouts.log.repair_interval_s = 0.05
    timeouts.log.scan_pause_s = 0.1
    cluster = LogCluster(
        create_node_configs(tmp_path, create_topology(site_count=5, log_shards=1024)), timeouts
    )
    yield cluster
    await cluster.stop()


@pytest.fixture
async def cluster(stopped_cluster):
    await stopped_cluster.start()
    await stopped_cluster.wait_until_caught_up()
    return stopped_cluster
