"""Reads and deletions of dialogues whose turns do not fit on a full replica."""

from contextlib import suppress

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import catch_up
from stickymoe.turn_log.core.messages import Accept, Prepare, Read
from stickymoe.turn_log.core.records import create_entry
from stickymoe.turn_log.disk_reserve import MIN_RESERVE_BYTES
from tests.support.disks import DiskLimits
from tests.support.log_stores import get_shard
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, save_on_all_replicas

LARGE_PAYLOAD = b"x" * 2 * MIN_RESERVE_BYTES


def receive_own_votes_first(node, monkeypatch):
    environment = node.log._environment
    call = environment.call

    async def call_after_own_vote(name, request):
        if name != node.name and isinstance(request, Read | Prepare):
            await call(node.name, request)
        return await call(name, request)

    monkeypatch.setattr(environment, "call", call_after_own_vote)


async def test_half_accepted_turn_that_fits_nowhere_blocks_no_read_or_deletion(
    cluster, monkeypatch
):
    holder, *full_nodes = await save_on_all_replicas(cluster, KEY, [b"saved"])
    limits = DiskLimits(monkeypatch)
    for node in full_nodes:
        limits.fill_disk(node.config.data_dir)
    head = await holder.run_on_store(lambda store: store.get_head(KEY))
    request = Accept(KEY, 1, head.promised, [create_entry(head.digest, LARGE_PAYLOAD)])
    assert (await holder.log._environment.call(holder.name, request)).is_granted
    receive_own_votes_first(holder, monkeypatch)

    assert (await holder.read_dialogue(KEY)).payloads == [b"saved"]
    await holder.log.open_dialogue(KEY).delete()
    await holder.wait_until_stored(KEY, [])


async def test_restarted_full_replica_votes_on_the_dialogues_that_it_has(cluster, monkeypatch):
    monkeypatch.setattr(catch_up, "MAX_MISSING_HEADS_PER_SHARD", 1)
    full, healthy, stopped = await save_on_all_replicas(cluster, KEY, [b"saved"])
    await full.stop()
    DiskLimits(monkeypatch).fill_disk(full.config.data_dir)
    keys = (f"key-{index}" for index in range(20_000))
    for key in [key for key in keys if get_shard(key) == get_shard(KEY)][:2]:
        await healthy.append_payloads(key, [LARGE_PAYLOAD])
    await full.start()
    await wait_until(lambda: full.log.catching_up_shards <= 1)
    await stopped.stop()

    dialogue = healthy.log.open_dialogue(KEY)
    with suppress(UnavailableError):
        await dialogue.read()
    assert dialogue.payloads == [b"saved"]
