"""A node that replaces its log file keeps voting on every shard that lost no write."""

import errno
import os
import sqlite3
from pathlib import Path
from threading import Event
from unittest.mock import AsyncMock, Mock

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import log_file, scrubber
from stickymoe.turn_log.core.records import PURGED_HEAD
from stickymoe.turn_log.data_directory import COPY_FILE_NAME, LOG_FILE_NAME
from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from stickymoe.turn_log.log_file import LogFile
from tests.support.log_stores import get_shard, write_payload
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import (
    KEY,
    PAYLOADS,
    corrupt_running_node,
    damage_head,
    find_keys_with_same_replicas,
    get_status,
    save_on_all_replicas,
    wait_until_repaired,
)

IO_ERROR = OSError(errno.EIO, os.strerror(errno.EIO))


def find_key_with_other_replica(cluster, node):
    """Return a key of `node`, and one of its replicas that does not hold KEY."""
    for key in (f"key-{index}" for index in range(200)):
        others = [
            item for item in cluster.get_replicas(key) if item not in cluster.get_replicas(KEY)
        ]
        if node in cluster.get_replicas(key) and others:
            return key, others[0]
    raise AssertionError("every key has the same replicas")


async def get_generation(node, key):
    return await node.log._worker.run_job(lambda replica: replica.shards[get_shard(key)].generation)


async def test_damaged_head_is_repaired_while_a_site_without_its_shard_is_down(cluster):
    damaged, intact, _ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    other_key, stopped = find_key_with_other_replica(cluster, damaged)
    await stopped.stop()
    await damaged.append_payloads(other_key, [b"first"])
    generation = await get_generation(damaged, KEY)

    await damage_head(damaged)
    await intact.log.open_dialogue(KEY).delete()

    await wait_until(lambda: get_status(damaged).incarnation != generation.incarnation)
    await wait_until_repaired(damaged)
    await damaged.wait_until_stored(KEY, [])
    assert b"<first>" not in damaged.read_disk_bytes()
    assert await get_generation(damaged, KEY) > generation
    assert (await damaged.append_payloads(other_key, [b"second"])).payloads == [b"first", b"second"]


def inject_write_error(store):
    write_payload(store, "refused", b"refused")
    store.write_error = "injected"
    store.roll_back()


@pytest.mark.parametrize("has_failed_write", [False, True])
async def test_replica_votes_during_a_salvage_and_keeps_those_writes(
    cluster, caplog, monkeypatch, has_failed_write
):
    damaged, *_ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    other_key, stopped = find_key_with_other_replica(cluster, damaged)
    await save_on_all_replicas(cluster, other_key, [b"first"])
    deleted_key = find_keys_with_same_replicas(cluster)[0]
    await save_on_all_replicas(cluster, deleted_key, [b"<deleted>"])
    await stopped.stop()
    started, resumed, salvage_open_store = Event(), Event(), LogFile.salvage_open_store

    def salvage_slowly(*arguments):
        for _ in salvage_open_store(*arguments):
            started.set()
            while not resumed.is_set():
                yield

    monkeypatch.setattr(LogFile, "salvage_open_store", salvage_slowly)
    await damage_head(damaged)
    await wait_until(started.is_set)
    payloads = [b"<later>" * 20_000] * 8
    await damaged.append_payloads(other_key, payloads)
    await damaged.log.open_dialogue(deleted_key).delete()
    await damaged.wait_until_stored(deleted_key, [])
    assert b"<deleted>" not in damaged.read_disk_bytes()
    if has_failed_write:
        await damaged.run_on_store(inject_write_error)
        await wait_until(lambda: get_status(damaged).write_error is None)
    resumed.set()

    await wait_until_repaired(damaged)
    assert ("interrupted the salvage" in str([*map(vars, caplog.records)])) == has_failed_write
    assert (await damaged.read_dialogue(other_key)).payloads == [b"first", *payloads]
    assert await damaged.get_stored_payloads(KEY) == PAYLOADS
    assert b"<deleted>" not in damaged.read_disk_bytes()


async def test_truncated_wal_of_a_running_node_is_salvaged(cluster):
    damaged, *_ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    worker, incarnation = damaged.log._worker, get_status(damaged).incarnation

    def truncate_wal():
        worker.store.reset_wal()
        write_payload(worker.store, KEY, b"lost")
        worker.store.commit()
        os.truncate(damaged.config.data_dir / f"{LOG_FILE_NAME}-wal", 100)
        worker.store.connection.execute("PRAGMA shrink_memory")

    await worker.run_between_batches(truncate_wal)

    await wait_until(lambda: get_status(damaged).incarnation != incarnation)
    await damaged.wait_until_stored(KEY, PAYLOADS)


async def test_deferred_salvage_is_reported_as_residue(cluster, caplog):
    damaged, _, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    await stopped.stop()
    await damage_head(damaged)

    await wait_until(lambda: "salvage is deferred" in caplog.text)
    assert damaged.log.get_statistics().has_residue


async def test_deferred_salvage_blocks_a_restarted_peer_only_on_the_damaged_shard(
    cluster, caplog, monkeypatch
):
    damaged, restarted, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    keys = [f"key-{index}" for index in range(100)]
    keys = [key for key in keys if {damaged, restarted} <= {*cluster.get_replicas(key)}]
    keys = [key for key in keys if stopped not in cluster.get_replicas(key)]
    assert keys
    await stopped.stop()
    await damage_head(damaged)
    await wait_until(lambda: "salvage is deferred" in caplog.text)

    await restarted.wipe_disk()
    for node in cluster.nodes:
        if node.log:  # Only `restarted` may copy the following heads.
            monkeypatch.setattr(node.log._synchronizer, "_try_pass", AsyncMock(return_value=None))
    await damaged.run_on_store(lambda store: [store.put_head(key, PURGED_HEAD) for key in keys])
    await restarted.start()

    replica_sets, names = damaged.log.shard_map.shards.values(), {restarted.name, stopped.name}
    expected = sum(names <= {*replicas.members} for replicas in replica_sets)
    await wait_until(lambda: restarted.log.catching_up_shards == expected)


@pytest.mark.parametrize(("owner", "name"), [(Path, "replace"), (log_file, "sync_directory")])
async def test_failed_installation_of_a_copy_does_not_stop_voting(
    cluster, caplog, monkeypatch, owner, name
):
    damaged, intact, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    await stopped.stop()
    original, errors = getattr(owner, name), [IO_ERROR]

    def fail_once(path, *arguments):
        if errors and (path.name == COPY_FILE_NAME or path == damaged.config.data_dir):
            raise errors.pop()
        return original(path, *arguments)

    monkeypatch.setattr(owner, name, fail_once)
    await corrupt_running_node(damaged, b"<first>")

    await wait_until(lambda: "turn log copy failed" in caplog.text)
    await wait_until(lambda: not get_status(damaged).has_orphaned_entries)
    assert damaged.log.catching_up_shards == 0
    assert (await intact.read_dialogue(KEY)).payloads == PAYLOADS


async def test_one_failed_read_starts_no_salvage(cluster, monkeypatch):
    node = cluster.nodes[0]
    monkeypatch.setattr(node.log._worker, "salvage_file", salvage_file := Mock())
    read_page = Mock(side_effect=sqlite3.DatabaseError("database disk image is malformed"))

    with pytest.raises(UnavailableError, match="corrupt"):
        await node.run_on_store(read_page)

    await wait_until(lambda: salvage_file.called or not get_status(node).is_damaged)
    assert not salvage_file.called


async def test_salvage_waits_until_the_file_is_readable(cluster, caplog, monkeypatch):
    damaged, intact, _ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    other_key, pread = find_keys_with_same_replicas(cluster)[0], os.pread
    descriptor = await damaged.run_on_store(lambda store: store.reserve.fileno())

    def read_or_fail(*arguments):
        if arguments[:2] == (descriptor, PAGE_BYTES):
            raise IO_ERROR
        return pread(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read_or_fail)
        await damage_head(damaged)
        await wait_until(lambda: "salvage failed" in caplog.text)
        await intact.append_payloads(other_key, [b"saved"])
        await damaged.wait_until_stored(other_key, [b"saved"])

    await damaged.wait_until_stored(KEY, PAYLOADS)


async def test_later_scans_evict_the_cached_pages(cluster, monkeypatch):
    descriptor = await cluster.nodes[0].run_on_store(lambda store: store.reserve.fileno())
    monkeypatch.setattr(os, "posix_fadvise", advise := Mock(wraps=os.posix_fadvise))
    expected = descriptor, 0, scrubber.EVICTION_CHUNK_BYTES, os.POSIX_FADV_DONTNEED

    await wait_until(lambda: any(call.args == expected for call in advise.call_args_list))
