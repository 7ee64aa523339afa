"""Every node returns to an old copy, and later one node returns to another copy."""

import shutil

import pytest

from stickymoe.errors import UnavailableError, UsageError
from tests.support.configs import create_node_configs
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster
from tests.support.log_histories import (
    append_to_all_replicas,
    create_first_timeline,
    delete_at_all_replicas,
    recover_cluster,
    start_joining_nodes,
)
from tests.support.waiting import wait_until
from tests.turn_log.test_replaced_directories import list_kept_files

KEY = "tenant/dialogue"


@pytest.fixture
async def three_sites(tmp_path):
    cluster = LogCluster(create_node_configs(tmp_path / "cluster"))
    await create_first_timeline(cluster)
    yield cluster
    await cluster.stop()


async def record_history(cluster, output_directory, turn_count, is_deleted=False):
    """Append turns whose payload is the name of `output_directory`, and copy every log there."""
    await start_joining_nodes(cluster.nodes)
    await cluster.wait_until_caught_up()
    await append_to_all_replicas(cluster, output_directory.name.encode(), [KEY] * turn_count)
    await delete_at_all_replicas(cluster, [KEY] * is_deleted)
    await cluster.stop()
    for node in cluster.nodes:
        shutil.copytree(node.config.data_dir, output_directory / node.name)


def restore_in_place(nodes, directory):
    """The directories keep their birth times, as with a snapshot."""
    for node in nodes:
        for path in node.config.data_dir.iterdir():
            path.unlink()
        shutil.copytree(directory / node.name, node.config.data_dir, dirs_exist_ok=True)


async def fork_history(cluster, directory, **turn_counts):
    await record_history(cluster, directory / "common", 1)
    for label, turn_count in turn_counts.items():
        restore_in_place(cluster.nodes, directory / "common")
        await record_history(cluster, directory / label, turn_count, is_deleted=label == "deleted")


async def read_after_restore(cluster, directory):
    restore_in_place(cluster.nodes[:1], directory)
    await start_joining_nodes(cluster.nodes)
    await cluster.wait_until_caught_up()
    return (await cluster.nodes[1].read_dialogue(KEY)).payloads


async def test_copy_of_the_common_history_is_erased(three_sites, tmp_path):
    await fork_history(three_sites, tmp_path, abandoned=2, saved=1)

    assert await read_after_restore(three_sites, tmp_path / "common") == [b"common", b"saved"]

    await wait_until(lambda: not list_kept_files(three_sites.nodes[0]), WAIT_TIMEOUT_S)


@pytest.mark.parametrize("saved_count", [0, 1, 3])
async def test_abandoned_turns_replace_none_and_stay_until_their_deletion(
    three_sites, tmp_path, saved_count
):
    restored = three_sites.nodes[0]
    await fork_history(three_sites, tmp_path, abandoned=2, saved=saved_count)

    payloads = await read_after_restore(three_sites, tmp_path / "abandoned")

    assert payloads == [b"common", *[b"saved"] * saved_count]
    [name] = list_kept_files(restored)
    await restored.log._quarantine_eraser._erase_redundant_keys(name)
    assert b"abandoned" in restored.read_disk_bytes()
    await restored.log.open_dialogue(KEY).delete()
    await wait_until(lambda: not list_kept_files(restored), WAIT_TIMEOUT_S)
    assert b"abandoned" not in restored.read_disk_bytes()


async def test_recovery_returns_the_turns_of_a_newer_copy(three_sites, tmp_path):
    await fork_history(three_sites, tmp_path, newer=2, unused=0)
    await read_after_restore(three_sites, tmp_path / "newer")

    await recover_cluster(three_sites, accept_data_loss=True)

    payloads = (await three_sites.nodes[1].read_dialogue(KEY)).payloads
    assert payloads == [b"common", b"newer", b"newer"]


async def test_abandoned_deletion_erases_no_turn_saved_after_a_rollback(three_sites, tmp_path):
    await fork_history(three_sites, tmp_path, deleted=0, saved=1)

    assert await read_after_restore(three_sites, tmp_path / "deleted") == [b"common", b"saved"]


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_copy_from_before_a_reset_replaces_no_turn(three_sites, tmp_path, is_deleted):
    restored, *others = three_sites.nodes
    await record_history(three_sites, tmp_path / "abandoned", 3, is_deleted)
    for node in three_sites.nodes:
        await node.wipe_disk()
    await create_first_timeline(three_sites)
    await append_to_all_replicas(three_sites, b"saved", [KEY])
    await restored.stop()
    restore_in_place([restored], tmp_path / "abandoned")

    await start_joining_nodes([restored])

    await three_sites.wait_until_caught_up()
    await others[0].stop()
    assert (await restored.read_dialogue(KEY)).payloads == [b"saved"]


async def test_two_nodes_that_are_restored_into_their_directories_wait(three_sites, tmp_path):
    *restored, survivor = three_sites.nodes
    await record_history(three_sites, tmp_path / "first", 1)
    await record_history(three_sites, tmp_path / "second", 1)
    restore_in_place(restored, tmp_path / "first")

    await start_joining_nodes(three_sites.nodes)

    await wait_until(lambda: survivor.log.get_statistics().needs_recovery, WAIT_TIMEOUT_S)
    with pytest.raises(UnavailableError):
        await survivor.read_dialogue(KEY)
    with pytest.raises(UsageError, match="accept-data-loss"):
        await recover_cluster(three_sites)
    await recover_cluster(three_sites, accept_data_loss=True)
    assert (await survivor.read_dialogue(KEY)).payloads == [b"first", b"second"]
