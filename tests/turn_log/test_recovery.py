"""Crashes, partitions and disk faults on real nodes."""

import asyncio
import shutil

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import ranges
from stickymoe.turn_log.data_directory import CORRUPT_FILE_NAME, LOG_FILE_NAME
from tests.support.disks import DiskLimits
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"


async def set_page_limit(node, page_count):
    """SQLite reports this limit as SQLITE_FULL, exactly like a full disk."""
    statement = f"PRAGMA max_page_count = {page_count}"
    await node.run_on_store(lambda store: store.connection.execute(statement).fetchall())


async def test_whole_cluster_restart_keeps_turns(cluster):
    await cluster.nodes[0].append_payloads(KEY, [b"first", b"second"])
    await cluster.stop()
    await cluster.start()

    assert (await cluster.nodes[1].read_dialogue(KEY)).payloads == [b"first", b"second"]


async def test_restarted_replica_abstains_while_a_source_is_down(cluster):
    first, second, third = cluster.get_replicas(KEY)
    await third.stop()
    await first.append_payloads(KEY, [b"saved"])
    await first.stop()
    await second.wipe_disk()
    await second.start()
    await third.start()

    assert second.log.catching_up_shards > 0
    with pytest.raises(UnavailableError, match="no quorum"):
        await third.read_dialogue(KEY)
    await first.start()
    assert (await third.read_dialogue(KEY)).payloads == [b"saved"]


@pytest.mark.parametrize("disk", ["empty", "old", "overwritten", "truncated"])
async def test_replica_catches_up_after_disk_fault(cluster, tmp_path, monkeypatch, disk):
    monkeypatch.setattr(ranges, "PAGE_HEAD_COUNT", 3)
    monkeypatch.setattr(ranges, "PAGE_BYTES", 1)
    node, client = cluster.nodes[:2]
    keys = [f"key-{index}" for index in range(40)]
    deleted_key, *keys = [key for key in keys if node in cluster.get_replicas(key)]
    await client.append_payloads(deleted_key, [b"confidential"])
    await asyncio.gather(*(client.append_payloads(key, [b"first"]) for key in keys))
    shutil.copytree(node.config.data_dir, tmp_path / "old")
    await asyncio.gather(*(client.append_payloads(key, [key.encode()]) for key in keys))
    await client.log.open_dialogue(deleted_key).delete()

    await node.stop()
    path = node.config.data_dir / LOG_FILE_NAME
    contents = path.read_bytes()
    await node.wipe_disk()
    if disk == "old":
        shutil.copytree(tmp_path / "old", node.config.data_dir)
    elif disk != "empty":
        path.parent.mkdir()
        path.write_bytes(contents[::-1] if disk == "overwritten" else contents[:9000])
    await node.start()
    await cluster.wait_until_caught_up()

    for key in keys:
        assert await node.get_stored_payloads(key) == [b"first", key.encode()]
    assert await node.run_on_store(lambda store: store.get_head(deleted_key).is_purged)
    await wait_until(lambda: not (node.config.data_dir / CORRUPT_FILE_NAME).exists())
    if disk == "old":
        await wait_until(lambda: not node.log.get_statistics().kept_files)
    assert b"confidential" not in node.read_disk_bytes()


async def test_isolated_replica_is_unavailable_and_later_repaired(cluster):
    isolated, connected, _ = cluster.get_replicas(KEY)
    stale_home = await isolated.append_payloads(KEY, [b"first"])
    cluster.isolate_node(isolated)
    dialogue = await connected.append_payloads(KEY, [b"second", b"third"])

    assert isolated.site not in dialogue.saved_on
    with pytest.raises(UnavailableError):
        await stale_home.take_over()
    isolated.transport.set_blocked_sites([])
    await isolated.wait_until_stored(KEY, dialogue.payloads)


async def test_replaced_process_is_fenced_and_still_applies_deletions(cluster, tmp_path):
    old, second, third = cluster.get_replicas(KEY)
    await old.append_payloads(KEY, [b"confidential"])
    await old.wait_until_stored(KEY, [b"confidential"])
    successor = await cluster.replace_process(old, tmp_path / "successor")
    cluster.isolate_node(second)
    dialogue = await third.append_payloads(KEY, [b"saved by the successor"])

    old.transport.set_blocked_sites([third.site])
    successor.transport.set_blocked_sites([second.site])
    second.transport.set_blocked_sites([third.site])
    with pytest.raises(UnavailableError):
        await old.append_payloads(KEY, [b"saved by the old process"])

    await wait_until(lambda: old.log.get_statistics().is_fenced)
    for node in cluster.nodes:
        node.transport.set_blocked_sites([])
    await second.wait_until_stored(KEY, dialogue.payloads)
    await dialogue.delete()
    await wait_until(lambda: b"confidential" not in old.read_disk_bytes())
    assert not successor.log.get_statistics().is_fenced


async def test_full_disks_refuse_appends_but_serve_reads(cluster):
    first, second, third = cluster.get_replicas(KEY)
    payloads = [bytes([index]) * 20_000 for index in range(3)]
    dialogue = await first.append_payloads(KEY, payloads[:1])
    for node in (first, second, third):
        await node.wait_until_stored(KEY, payloads[:1])
        await set_page_limit(node, 1)

    with pytest.raises(UnavailableError):
        await dialogue.append(1, payloads[2])
    assert (await third.read_dialogue(KEY)).payloads == payloads[:1]
    for node in (second, third):
        await set_page_limit(node, 1 << 20)
    assert await dialogue.append(1, payloads[1])
    assert set(dialogue.saved_on) == {second.site, third.site}
    await set_page_limit(first, 1 << 20)
    await first.wait_until_stored(KEY, payloads[:2])


async def test_refusal_names_the_full_disks(cluster, monkeypatch):
    replicas, limits = cluster.get_replicas(KEY), DiskLimits(monkeypatch)
    for node in replicas:
        limits.fill_disk(node.config.data_dir)

    with pytest.raises(UnavailableError, match=r"the disks of \['edge.* are full"):
        await replicas[0].append_payloads(KEY, [bytes(20_000)] * 100)
