"""A recovery that finds a damaged turn in every copy, or a silent node during its commit."""

from contextlib import closing

import pytest

from stickymoe.errors import UsageError
from stickymoe.transport.rpc.methods import PeerUnavailableError
from stickymoe.turn_log import scrubber
from stickymoe.turn_log.core.recovery import messages
from stickymoe.turn_log.sqlite_store import MAX_ENTRY_COUNT
from tests.support.log_histories import recover_cluster
from tests.support.log_stores import create_log_file, write_payload
from tests.turn_log.test_damage import KEY, save_on_all_replicas

PAYLOADS = [b"<first>", b"<second>", b"<third>", b"<fourth>"]
DAMAGES = [
    "UPDATE entries SET payload = x'00'",
    "UPDATE entries SET digest = x'00'",
    "UPDATE entries SET parent_digest = x'00'",
    "DELETE FROM entries",
]


def damage_entry(store, index, statement=DAMAGES[0]):
    first_id = f"(SELECT id FROM heads WHERE key = ?) * {MAX_ENTRY_COUNT}"
    assert store.connection.execute(f"{statement} WHERE id = {first_id} + ?", (KEY, index)).rowcount


@pytest.fixture
def without_scans(monkeypatch):
    async def do_nothing(_scrubber):
        pass

    monkeypatch.setattr(scrubber.Scrubber, "_scan_repeatedly", do_nothing)
    monkeypatch.setattr(scrubber.Scrubber, "_repair_periodically", do_nothing)


async def damage_survivors(cluster, indices, statement=DAMAGES[0]):
    """Return the lost replica, whose successor needs a copy."""
    *survivors, lost = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    await lost.stop()
    for node, index in zip(survivors, indices, strict=True):
        await node.run_on_store(lambda store, index=index: damage_entry(store, index, statement))
    return lost


async def assert_stored_payloads(cluster, expected):
    for node in cluster.get_replicas(KEY):
        assert await node.get_stored_payloads(KEY) == expected
        assert (await node.read_dialogue(KEY)).payloads == expected


@pytest.mark.parametrize("statement", DAMAGES)
async def test_turns_before_a_lost_one_are_kept(without_scans, cluster, statement):
    lost = await damage_survivors(cluster, [2, 2], statement)

    findings = await recover_cluster(cluster, lost_names=[lost.site], accept_data_loss=True)

    assert "every copy of some turns is damaged" in findings[-1]
    await assert_stored_payloads(cluster, PAYLOADS[:2])


async def test_lost_turn_needs_the_flag(without_scans, cluster):
    lost = await damage_survivors(cluster, [2, 2])

    with pytest.raises(UsageError, match="every copy of some turns is damaged"):
        await recover_cluster(cluster, lost_names=[lost.site])


async def test_copies_with_different_damaged_turns_lose_none(without_scans, cluster):
    lost = await damage_survivors(cluster, [1, 2])

    assert await recover_cluster(cluster, lost_names=[lost.site]) == []

    await assert_stored_payloads(cluster, PAYLOADS)


@pytest.mark.parametrize("statement", DAMAGES)
def test_salvage_keeps_the_turns_before_a_lost_one(tmp_path, statement):
    log_file = create_log_file(tmp_path)
    with closing(log_file.open_store()) as store:
        for payload in PAYLOADS:
            write_payload(store, "other", payload + b"other")
            write_payload(store, KEY, payload)
        damage_entry(store, 2, statement)
        store.commit()

    log_file.rename_corrupt_file()

    with closing(log_file.open_store()) as store:
        assert [entry.payload for entry in store.get_entries(KEY, 0)] == PAYLOADS[:2]


async def test_node_that_is_silent_during_the_commit_fails_no_recovery(
    cluster, monkeypatch, timeouts
):
    await save_on_all_replicas(cluster, KEY, PAYLOADS)
    coordinator, silent, *_ = cluster.nodes
    call_stream = coordinator.transport.call_stream

    async def drop_commit(node, method, request, on_item):
        if node == silent.name and isinstance(request, messages.Commit):
            raise PeerUnavailableError("no frame received")
        return await call_stream(node, method, request, on_item)

    monkeypatch.setattr(coordinator.transport, "call_stream", drop_commit)
    timeouts.log.recovery_reconnect_s = 0
    recovery = coordinator.log.recovery.create_recovery()
    await recovery.run_phases()

    assert recovery.progress.late_nodes == [silent.name]
    await cluster.wait_until_caught_up()
    assert silent.log.shard_map.timeline == recovery.progress.timeline
    await assert_stored_payloads(cluster, PAYLOADS)
