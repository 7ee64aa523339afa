"""Every node returns to an old copy, and later one node returns to another copy."""

import shutil

import pytest

from tests.support.configs import create_node_configs
from tests.support.log_cluster import LogCluster
from tests.turn_log.test_log_confirmer import append_to_all_replicas, restore_node, start_cluster

KEY = "tenant/dialogue"
EXPECT_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-copy-from-abandoned-history.md"
)


@pytest.fixture
async def three_sites(tmp_path):
    cluster = LogCluster(create_node_configs(tmp_path / "cluster"))
    yield cluster
    await cluster.stop()


@pytest.mark.parametrize("copy_name", ["common", pytest.param("abandoned", marks=EXPECT_FAILURE)])
async def test_one_copy_replaces_no_turn_saved_after_a_rollback(three_sites, tmp_path, copy_name):
    cluster, restored = three_sites, three_sites.nodes[0]
    for label, turn_count in (("common", 1), ("abandoned", 2)):
        await start_cluster(cluster)
        await append_to_all_replicas(cluster, label.encode(), [KEY] * turn_count)
        await cluster.stop()
        for node in cluster.nodes:
            shutil.copytree(node.config.data_dir, tmp_path / label / node.name)
    for node in cluster.nodes:
        await restore_node(node, tmp_path / "common" / node.name)
    await start_cluster(cluster)
    await append_to_all_replicas(cluster, b"saved", [KEY])
    await cluster.stop()

    await restore_node(restored, tmp_path / copy_name / restored.name)
    await start_cluster(cluster)

    assert (await cluster.nodes[1].read_dialogue(KEY)).payloads == [b"common", b"saved"]
