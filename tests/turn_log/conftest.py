import pytest

from stickymoe.turn_log import scrubber, synchronizer
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster


@pytest.fixture
async def stopped_cluster(tmp_path, monkeypatch):
    """Five single-node sites."""
    monkeypatch.setattr(synchronizer, "REPAIR_INTERVAL_S", 0.2)
    monkeypatch.setattr(scrubber, "REPAIR_INTERVAL_S", 0.05)
    monkeypatch.setattr(scrubber, "SCAN_PAUSE_S", 0.1)
    cluster = LogCluster(
        create_node_configs(tmp_path, create_topology(site_count=5, log_shards=1024))
    )
    yield cluster
    await cluster.stop()


@pytest.fixture
async def cluster(stopped_cluster):
    await stopped_cluster.start()
    await stopped_cluster.wait_until_caught_up()
    return stopped_cluster
