"""Damage in the log files of real nodes."""

import asyncio
import random

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import scrubber
from stickymoe.turn_log.core.messages import Accept
from stickymoe.turn_log.core.records import create_entry
from stickymoe.turn_log.data_directory import COPY_FILE_NAME, LOG_FILE_NAME
from stickymoe.turn_log.log_file import LogFile
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"
PAYLOADS = [b"<first>" * 2000, b"<second>" * 2000]


def corrupt_payload(node, payload, replacement=b"?"):
    with (node.config.data_dir / LOG_FILE_NAME).open("r+b") as file:
        file.seek(file.read().index(payload))
        file.write(replacement)


async def corrupt_running_node(node, payload, replacement=b"?"):
    def corrupt_file():
        store = node.log._worker.store
        store.reset_wal()
        corrupt_payload(node, payload, replacement)
        store.connection.execute("PRAGMA shrink_memory")

    await node.log._worker.run_between_batches(corrupt_file)


def get_status(node):
    return node.log._worker.status


def find_keys_with_same_replicas(cluster):
    keys = [f"key-{index}" for index in range(200)]
    return [key for key in keys if cluster.get_replicas(key) == cluster.get_replicas(KEY)]


async def save_on_all_replicas(cluster, key, payloads):
    replicas = cluster.get_replicas(key)
    await replicas[0].append_payloads(key, payloads)
    await asyncio.gather(*(node.wait_until_stored(key, payloads) for node in replicas))
    return replicas


async def wait_until_repaired(node):
    await wait_until(
        lambda: not (node.log.catching_up_shards or get_status(node).has_orphaned_entries)
    )


async def test_scrub_finds_and_repairs_a_corrupt_idle_dialogue(cluster, caplog):
    node = cluster.get_replicas(KEY)[0]
    await node.append_payloads(KEY, [b"intact payload"])
    await node.stop()
    corrupt_payload(node, b"intact payload")
    await node.start()

    await wait_until(lambda: "turn log is corrupt" in caplog.text)
    await node.wait_until_stored(KEY, [b"intact payload"])


async def test_different_corrupt_records_on_every_replica_lose_nothing(cluster):
    replicas = cluster.get_replicas(KEY)
    keys = find_keys_with_same_replicas(cluster)[:3]
    payloads = {key: f"<payload of {key}>".encode() for key in keys}
    for node, key in zip(replicas, keys, strict=True):
        await node.append_payloads(key, [payloads[key]])
    await cluster.stop()
    for node, key in zip(replicas, keys, strict=True):
        corrupt_payload(node, payloads[key])
    await cluster.start()

    for key in keys:
        await asyncio.gather(*(node.wait_until_stored(key, [payloads[key]]) for node in replicas))


@pytest.mark.parametrize("replacement", [b"?", bytes(4096), b"\xff" * 4096], ids=len)
async def test_damage_during_an_outage_is_repaired_from_one_peer(cluster, caplog, replacement):
    damaged, intact, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    incarnation = get_status(damaged).incarnation
    await stopped.stop()
    await corrupt_running_node(damaged, b"<first>", replacement)

    await wait_until(lambda: "turn log is corrupt" in caplog.text)
    await wait_until_repaired(damaged)
    assert get_status(damaged).incarnation == incarnation
    dialogue = await intact.append_payloads(KEY, [b"third"])
    assert await damaged.get_stored_payloads(KEY) == [*PAYLOADS, b"third"]
    await dialogue.delete()
    assert b"<second>" not in damaged.read_disk_bytes()


async def test_lagging_peer_restores_the_entries_that_it_has(cluster):
    damaged, lagging, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    cluster.isolate_node(lagging)
    await damaged.append_payloads(KEY, [b"third"])
    await stopped.stop()
    await corrupt_running_node(damaged, b"<first>")
    await wait_until(lambda: damaged.log.catching_up_shards == 1)
    lagging.transport.set_blocked_sites([])

    await lagging.wait_until_stored(KEY, [*PAYLOADS, b"third"])


async def damage_unreplicated_entry(node):
    def accept_and_corrupt(replica):
        head = replica.store.get_head(KEY)
        entry = create_entry(head.digest, b"<undecided>")
        assert replica.handle_request(Accept(KEY, head.length, head.promised, [entry])).is_granted
        statement = "UPDATE entries SET payload = x'00' WHERE digest = ?"
        replica.store.connection.execute(statement, (entry.digest,))

    await node.log._worker.run_job(accept_and_corrupt)


async def damage_head(node):
    statement = "UPDATE heads SET checksum = 0 WHERE key = ?"
    await node.run_on_store(lambda store: store.connection.execute(statement, (KEY,)).rowcount)


async def hide_head(node):
    statement = "DELETE FROM heads WHERE key = ?"
    await node.run_on_store(lambda store: store.connection.execute(statement, (KEY,)).rowcount)


@pytest.mark.parametrize("inject_damage", [damage_unreplicated_entry, damage_head, hide_head])
async def test_lost_write_affects_one_key_until_every_peer_is_back(
    cluster, inject_damage, timeouts
):
    damaged, intact, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    await stopped.stop()
    await inject_damage(damaged)
    await wait_until(lambda: damaged.log.catching_up_shards == 1)
    await asyncio.sleep(4 * timeouts.log.repair_interval_s)

    await intact.append_payloads(find_keys_with_same_replicas(cluster)[0], [b"available"])
    with pytest.raises(UnavailableError, match="no quorum"):
        await intact.read_dialogue(KEY)
    await stopped.start()
    await wait_until_repaired(damaged)
    assert await damaged.get_stored_payloads(KEY) == PAYLOADS


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_failed_copy_is_repeated(cluster, caplog, monkeypatch, is_restarted):
    def raise_disk_error(*_):
        raise OSError("injected")

    node, *_ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    with monkeypatch.context() as patch:
        patch.setattr(LogFile, "install_copy", raise_disk_error)
        await corrupt_running_node(node, b"<first>")
        await wait_until(lambda: "turn log copy failed" in caplog.text)
        if is_restarted:
            await node.stop()
    if is_restarted:
        await node.start()

    await wait_until_repaired(node)
    assert await node.get_stored_payloads(KEY) == PAYLOADS
    assert b"?first>" not in node.read_disk_bytes()
    assert not (node.config.data_dir / COPY_FILE_NAME).exists()


async def test_copy_keeps_the_writes_acknowledged_while_it_runs(
    cluster, caplog, monkeypatch, timeouts
):
    timeouts.log.scan_slice_s = 0
    monkeypatch.setattr(scrubber, "BUCKETS_PER_COMMIT", 4)
    node, writer, stopped = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    keys, rng = find_keys_with_same_replicas(cluster), random.Random(0)
    await stopped.stop()
    dialogues = [await writer.append_payloads(key, [b"turn"]) for key in keys]
    await corrupt_running_node(node, b"<first>")
    await wait_until(lambda: "turn log is corrupt" in caplog.text)
    await node.wait_until_stored(KEY, PAYLOADS)
    monkeypatch.setattr(node.log._synchronizer, "request_sync", lambda _: None)

    while get_status(node).has_orphaned_entries:
        dialogue = rng.choice(dialogues)
        assert await dialogue.append(len(dialogue.payloads), rng.randbytes(8))
    for key, dialogue in zip(keys, dialogues, strict=True):
        assert await node.get_stored_payloads(key) == dialogue.payloads


@pytest.mark.parametrize("seed", range(6))
async def test_random_damage_is_found_at_start_and_repaired(cluster, timeouts, seed):
    timeouts.log.scan_pause_s = 3600
    rng, node = random.Random(seed), cluster.get_replicas(KEY)[0]
    logs = {
        key: [rng.randbytes(rng.randint(1, 5000)) for _ in range(3)]
        for key in find_keys_with_same_replicas(cluster)
    }
    await asyncio.gather(*(save_on_all_replicas(cluster, *item) for item in logs.items()))
    await node.stop()
    path = node.config.data_dir / LOG_FILE_NAME
    contents = bytearray(path.read_bytes())
    # Most pages of zeros belong to the reserve, which would otherwise absorb most of the damage.
    offsets = [offset for offset, value in enumerate(contents[:-4096]) if value]
    for byte_count in rng.choice([[1] * 16, [4096], [4096] * 4]):
        offset = rng.choice(offsets)
        contents[offset : offset + byte_count] = rng.randbytes(byte_count)
    path.write_bytes(contents)
    await node.start()
    await node.log._scrubber.first_scan_ended.wait()

    await wait_until_repaired(node)
    assert {key: await node.get_stored_payloads(key) for key in logs} == logs


async def test_salvage_waits_for_a_peer_that_cannot_store_its_fence(cluster, caplog):
    damaged, intact, failed = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    other_key = find_keys_with_same_replicas(cluster)[0]
    await failed.run_on_store(lambda store: store.connection.execute("PRAGMA query_only = 1"))
    await intact.append_payloads(other_key, [b"saved"])
    await wait_until(lambda: get_status(failed).write_error)

    await damage_head(damaged)

    await wait_until(lambda: "salvage is deferred" in caplog.text)
    assert (await intact.read_dialogue(other_key)).payloads == [b"saved"]


async def test_salvage_does_not_make_a_replaced_process_the_later_one(cluster, tmp_path):
    old, _, _ = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    incarnation = get_status(old).incarnation
    successor = await cluster.replace_process(old, tmp_path / "successor")
    await damage_head(old)
    await wait_until(lambda: get_status(old).is_damaged)

    old.transport.set_blocked_sites([])

    await wait_until(lambda: get_status(old).incarnation != incarnation)
    await old.wait_until_stored(KEY, PAYLOADS)
    assert (old.log.is_fenced, successor.log.is_fenced) == (True, False)
