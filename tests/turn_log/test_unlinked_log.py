"""A replica whose open files have left its data directory is not a copy of anything."""

import shutil

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"


def delete_directory(directory):
    shutil.rmtree(directory)


def delete_wal(directory):
    (directory / f"{LOG_FILE_NAME}-wal").unlink()


def replace_log_file(directory):
    path = directory / LOG_FILE_NAME
    shutil.copy(path, directory / "backup").replace(path)


@pytest.mark.parametrize("unlink_files", [delete_directory, delete_wal, replace_log_file])
async def test_unlinked_log_does_not_vote_until_a_restart(cluster, unlink_files):
    unlinked, intact, stopped = cluster.get_replicas(KEY)
    await stopped.stop()
    dialogue = await intact.append_payloads(KEY, [b"first"])

    unlink_files(unlinked.config.data_dir)

    with pytest.raises(UnavailableError):
        await dialogue.append(1, b"second")
    with pytest.raises(UnavailableError):
        await intact.read_dialogue(KEY)
    assert unlinked.log.get_statistics().disk_state == "disk failed"
    await unlinked.stop()
    await unlinked.start()
    await stopped.start()
    await cluster.wait_until_caught_up()
    assert (await unlinked.get_stored_payloads(KEY))[0] == b"first"


async def test_replica_votes_again_once_its_directory_is_moved_back(cluster, tmp_path):
    node, intact, stopped = cluster.get_replicas(KEY)
    await stopped.stop()
    moved_directory = node.config.data_dir.rename(tmp_path / "moved")
    await wait_until(lambda: node.log.get_statistics().disk_state == "disk failed")

    moved_directory.rename(node.config.data_dir)

    await wait_until(lambda: node.log.get_statistics().disk_state is None)
    assert node.site in (await intact.append_payloads(KEY, [b"first"])).saved_on
