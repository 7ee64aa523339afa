"""Damage that makes a stored key invalid UTF-8."""

import re

import pytest

from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.bit_flips import flip_bit
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, PAYLOADS, save_on_all_replicas, wait_until_repaired


@pytest.mark.parametrize("occurrence_index", [0, 1], ids=["table", "index"])
async def test_undecodable_key_is_salvaged_without_a_disk_failure(
    cluster, caplog, occurrence_index
):
    node, *_ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    worker, path = node.log._worker, node.config.data_dir / LOG_FILE_NAME
    damaged_store = worker.store

    def damage_key():
        worker.store.reset_wal()
        offset = list(re.finditer(KEY.encode(), path.read_bytes()))[occurrence_index].end()
        flip_bit(path, 8 * offset - 1)
        assert path.read_bytes()[offset - 1] >= 0x80
        worker.store.connection.execute("PRAGMA shrink_memory")

    await worker.run_between_batches(damage_key)

    await wait_until(lambda: worker.store is not damaged_store)
    await wait_until_repaired(node)
    await node.wait_until_stored(KEY, PAYLOADS)
    assert "turn log cannot write" not in caplog.messages
