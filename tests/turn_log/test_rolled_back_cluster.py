"""Every node returns to an old copy, and later one node returns to another copy."""

import shutil

import pytest

from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster
from tests.support.log_histories import (
    append_to_all_replicas,
    delete_at_all_replicas,
    restore_node,
    start_cluster,
    start_nodes,
)
from tests.support.log_stores import get_shard
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEY = "tenant/dialogue"
REFUSAL = "different saved turns at one index"


def expect_failure(topic):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{topic}.md")


@pytest.fixture
async def three_sites(tmp_path):
    """Its `cluster_id` is a hash of the nodes, as in the releases up to 29e2305."""
    cluster = LogCluster(
        create_node_configs(tmp_path / "cluster", create_topology(log_shards=1024))
    )
    yield cluster
    await cluster.stop()


async def record_history(cluster, output_directory, turn_count, is_deleted=False):
    """Append turns whose payload is the name of `output_directory`, and copy every log there."""
    await start_cluster(cluster)
    await append_to_all_replicas(cluster, output_directory.name.encode(), [KEY] * turn_count)
    await delete_at_all_replicas(cluster, [KEY] * is_deleted)
    await cluster.stop()
    for node in cluster.nodes:
        shutil.copytree(node.config.data_dir, output_directory / node.name)


async def restore_cluster(cluster, directory):
    for node in cluster.nodes:
        await restore_node(node, directory / node.name)


async def start_with_one_copy(cluster, directory, caplog):
    """Restore the first node, and return whether its copy is refused."""
    restored = cluster.nodes[0]
    await restore_node(restored, directory / restored.name)
    await start_nodes(cluster.nodes)

    def is_refused():
        return any(REFUSAL in getattr(record, "reason", "") for record in caplog.records)

    def is_settled():
        is_caught_up = not any(node.log.catching_up_shards for node in cluster.nodes)
        return is_refused() or is_caught_up or is_blocked()

    def is_blocked():
        """The copy of KEY's shard was merged, and its claims outdate a peer's directory."""
        return restored.log._worker._replica.shards[get_shard(KEY)].trust.needs_confirmation

    await wait_until(is_settled, WAIT_TIMEOUT_S)
    return is_refused()


async def read_after_restore(cluster, *arguments, **options):
    """Follow the advice of any refusal or request for a confirmation."""
    if await start_with_one_copy(cluster, *arguments, **options):
        await cluster.nodes[0].wipe_disk()
        await cluster.nodes[0].start()
    await rebalance_until_complete(cluster.nodes[1], accept_data_loss=True)
    return (await cluster.nodes[1].read_dialogue(KEY)).payloads


async def fork_history(cluster, directory, **turn_counts):
    await record_history(cluster, directory / "common", 1)
    for index, (label, turn_count) in enumerate(turn_counts.items()):
        if index:
            await restore_cluster(cluster, directory / "common")
        await record_history(cluster, directory / label, turn_count, is_deleted=label == "deleted")


async def test_copy_of_the_common_history_is_merged(three_sites, tmp_path, caplog):
    await fork_history(three_sites, tmp_path, abandoned=2, saved=1)

    assert not await start_with_one_copy(three_sites, tmp_path / "common", caplog)

    assert (await three_sites.nodes[1].read_dialogue(KEY)).payloads == [b"common", b"saved"]


@pytest.mark.parametrize("saved_count", [1, 3])
async def test_one_copy_replaces_no_turn_saved_after_a_rollback(
    three_sites, tmp_path, caplog, saved_count
):
    cluster, restored = three_sites, three_sites.nodes[0]
    await fork_history(cluster, tmp_path, abandoned=2, saved=saved_count)

    assert await start_with_one_copy(cluster, tmp_path / "abandoned", caplog)

    assert await restored.get_stored_payloads(KEY) == [b"common", b"abandoned", b"abandoned"]
    await restored.wipe_disk()
    await start_cluster(cluster)
    assert (await restored.read_dialogue(KEY)).payloads == [b"common", *[b"saved"] * saved_count]


async def test_newer_copy_undoes_a_rollback_without_later_turns(three_sites, tmp_path, caplog):
    await fork_history(three_sites, tmp_path, newer=2, unused=0)

    payloads = await read_after_restore(three_sites, tmp_path / "newer", caplog)

    assert payloads == [b"common", b"newer", b"newer"]


@expect_failure("copy-from-abandoned-history")
async def test_abandoned_deletion_erases_no_turn_saved_after_a_rollback(
    three_sites, tmp_path, caplog
):
    await fork_history(three_sites, tmp_path, deleted=0, saved=1)

    payloads = await read_after_restore(three_sites, tmp_path / "deleted", caplog)

    assert payloads == [b"common", b"saved"]


@pytest.mark.parametrize(
    "is_deleted", [False, pytest.param(True, marks=expect_failure("copy-from-before-reset"))]
)
async def test_copy_from_before_a_reset_by_an_earlier_release_replaces_no_turn(
    three_sites, tmp_path, caplog, is_deleted
):
    await record_history(three_sites, tmp_path / "abandoned", 3, is_deleted)
    for node in three_sites.nodes:
        await node.wipe_disk()
    await record_history(three_sites, tmp_path / "saved", 1)

    assert await read_after_restore(three_sites, tmp_path / "abandoned", caplog) == [b"saved"]
