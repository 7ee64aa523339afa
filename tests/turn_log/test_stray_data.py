"""Logs that are restored from a copy of a running node's files."""

import shutil

import pytest

from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from stickymoe.turn_log.stray_data import scan_for_stray_data
from tests.support.waiting import wait_until

KEY, OTHER_KEY = "tenant/dialogue", "tenant/other"
TEXT = b"confidential" * 2000


def read_log_file(node):
    return (node.config.data_dir / LOG_FILE_NAME).read_bytes()


@pytest.mark.parametrize("later_payloads", [[b"later"], []], ids=["free pages", "entry rows"])
async def test_text_deleted_during_a_backup_leaves_the_restored_log(
    cluster, tmp_path, later_payloads
):
    node = next(
        node for node in cluster.get_replicas(KEY) if node in cluster.get_replicas(OTHER_KEY)
    )
    view = await node.append_payloads(KEY, [TEXT])
    await node.wait_until_stored(KEY, [TEXT])
    backup_directory = tmp_path / "backup"
    backup_directory.mkdir()

    def copy_file(name):
        shutil.copy(node.config.data_dir / name, backup_directory)

    await node.log._worker.run_between_batches(node.log._worker.store.reset_wal)
    await node.log._worker.run_between_batches(lambda: copy_file(LOG_FILE_NAME))
    await view.delete()
    await node.wait_until_stored(KEY, [])
    await node.append_payloads(OTHER_KEY, later_payloads)
    await node.wait_until_stored(OTHER_KEY, later_payloads)
    await node.log._worker.run_between_batches(lambda: copy_file(f"{LOG_FILE_NAME}-wal"))
    await node.wipe_disk()
    backup_directory.rename(node.config.data_dir)
    assert b"confidential" in read_log_file(node)

    await node.start()

    await wait_until(lambda: b"confidential" not in read_log_file(node))
    await node.wait_until_stored(OTHER_KEY, later_payloads)


async def test_log_that_changes_during_the_scan_has_no_stray_data(cluster):
    node = cluster.nodes[0]
    keys = [key for key in map(str, range(40)) if node in cluster.get_replicas(key)]
    await (await node.append_payloads(keys.pop(), [TEXT * 10] * 8)).delete()
    worker = node.log._worker
    steps = scan_for_stray_data(worker.store)

    while (is_found := await worker.run_between_batches(lambda: next(steps, None))) is not None:
        assert not is_found
        await node.append_payloads(keys.pop(), [TEXT * 10])
        await worker.run_between_batches(worker.store.reset_wal)
