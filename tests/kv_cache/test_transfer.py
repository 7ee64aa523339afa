import asyncio
import contextlib

import numpy as np
import pytest

from stickymoe.kv_cache.snapshots import SnapshotExchange
from stickymoe.kv_cache.transfer import CacheTransfer
from tests.support.configs import create_topology
from tests.support.kv_caches import (
    SMALL_BLOCK_BYTES,
    SMALL_CONFIG,
    WIDE_CONFIG,
    create_manager,
    create_tokens,
    evict_from_memory,
    run_turn,
    wait_for_writes,
)
from tests.support.transports import start_services, start_transports
from tests.support.waiting import wait_until

TOKEN_IDS = create_tokens(10_000)
SOURCE, TARGET = "edge-1-0", "edge-2-0"
SLOW_LINK = {"rtt_ms": 100, "bandwidth_mbps": 8}


@contextlib.asynccontextmanager
async def start_pair(root, link_fields=None, config=SMALL_CONFIG, transfer_index=0):
    """Yield one end's transfer, the source with 9,000 tokens of "a", and the target."""
    managers = [create_manager(root / name, 40, 100, config) for name in ("source", "target")]
    topology = create_topology(link_fields=link_fields)
    async with start_services(managers), start_transports(root, topology) as transports:
        transfers = list(map(CacheTransfer, managers, transports))
        await run_turn(managers[0], "a", TOKEN_IDS[:9000])
        yield transfers[transfer_index], *managers


@pytest.mark.parametrize("config", [SMALL_CONFIG, WIDE_CONFIG])
@pytest.mark.parametrize("is_spilled", [False, True])
async def test_copy_is_exact_and_extends_a_prefix(tmp_path, config, is_spilled):
    async with start_pair(tmp_path, config=config) as (transfer, source, target):
        await run_turn(target, "a", TOKEN_IDS[:600])
        if is_spilled:
            await evict_from_memory(source)
            await evict_from_memory(target)
        assert await transfer.send_cache(TARGET, "a")
        assert await transfer.send_cache(TARGET, "a")
        assert target.count_cached_tokens("b", TOKEN_IDS) == 0
        assert await run_turn(target, "a", TOKEN_IDS) == 9000


@pytest.mark.parametrize("is_attached", [False, True])
async def test_a_peer_receives_only_the_kv_that_the_cache_references(tmp_path, is_attached):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, source, target):
        await evict_from_memory(source)
        await run_turn(source, "b", TOKEN_IDS[:3])
        assert await (transfer.attach_cache if is_attached else transfer.fetch_cache)(SOURCE, "b")
        assert await run_turn(target, "b", TOKEN_IDS[:4]) == 3
        assert np.count_nonzero(target.pool) <= 4 * SMALL_CONFIG.kv_bytes_per_token


async def test_a_drop_at_the_target_ends_its_copy_and_leaves_nothing(tmp_path):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, _, target):
        await run_turn(target, "a", TOKEN_IDS[:600])
        await wait_for_writes(target)
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a"))
        await wait_until(lambda: target.get_usage().lease_count)
        target.drop("a")
        pool_at_drop = target.pool.copy()
        assert not await copy
        await wait_for_writes(target)
        assert np.array_equal(target.pool, pool_at_drop)
        assert target.get_usage().cache_count == 0 and not list((tmp_path / "target").iterdir())


async def test_send_reports_failures(tmp_path):
    async with start_pair(tmp_path) as (transfer, source, target):
        assert not await transfer.send_cache(TARGET, "absent")
        assert not await transfer.send_cache("edge-3-0", "a")
        lease = target.acquire("running", TOKEN_IDS, 10_000)
        assert not await transfer.send_cache(TARGET, "a")
        target.release(lease, TOKEN_IDS[:0])

        await evict_from_memory(source)
        (path,) = (tmp_path / "source").glob("*.kv")
        with path.open("r+b") as file:
            file.seek(40_000)  # in the third block
            file.write(b"damage")
        assert not await transfer.send_cache(TARGET, "a")
        assert await run_turn(target, "a", TOKEN_IDS) == 512


async def test_copy_between_different_block_layouts_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.peer_lookup.LAYOUT_VERSION", -1)
    async with start_pair(tmp_path) as (transfer, _, target):
        assert not await transfer.send_cache(TARGET, "a")
        assert target.get_usage().cache_count == 0


async def test_frames_of_a_cancelled_copy_do_not_reach_reused_blocks(tmp_path):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, _, target):
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a"))
        await wait_until(target.pool.any)
        copy.cancel()
        await wait_until(lambda: target.get_usage().leased_bytes == 0)
        target.drop("a")
        await run_turn(target, "b", TOKEN_IDS)
        await asyncio.sleep(0.5)
        assert await run_turn(target, "b", TOKEN_IDS) == 9999


def stall_chunks(monkeypatch):
    monkeypatch.setattr(CacheTransfer, "_read_chunk", lambda *_: asyncio.Event().wait())


async def test_ending_a_sent_copy_frees_its_key_and_answers_the_sender(tmp_path, monkeypatch):
    stall_chunks(monkeypatch)
    async with start_pair(tmp_path, transfer_index=slice(2)) as ((sender, receiver), _, target):
        copy = asyncio.create_task(sender.send_cache(TARGET, "a"))
        await wait_until(lambda: target.get_usage().lease_count)
        await receiver.incoming_copies.end_copies("a")
        assert target.get_usage().lease_count == 0
        assert not await copy


async def test_extending_a_standby_copy_for_a_turn_times_out(tmp_path, monkeypatch):
    stall_chunks(monkeypatch)
    monkeypatch.setattr("stickymoe.kv_cache.transfer._ATTACH_TIMEOUT_S", 0.5)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        await run_turn(target, "a", TOKEN_IDS[:1024])
        target.set_standby("a", True)
        attachment = asyncio.create_task(transfer.attach_cache(SOURCE, "a"))
        await asyncio.wait([attachment], timeout=20)
        assert attachment.done() and not attachment.result()
        await wait_until(lambda: target.get_usage().lease_count == 0)
        assert await run_turn(target, "a", TOKEN_IDS) == 1024


async def test_copy_stops_when_the_source_gets_another_history(tmp_path):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, source, target):
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a"))
        await wait_until(lambda: target.get_usage().lease_count)
        await run_turn(source, "a", create_tokens(9000, seed=1))
        assert not await copy
        assert await run_turn(target, "a", TOKEN_IDS) < 9000


@pytest.mark.parametrize("resident_blocks", [0, 10, 36])
@pytest.mark.parametrize("shared_count", [700, 9000])
async def test_an_attached_cache_loads_exactly_from_either_tier(
    tmp_path, resident_blocks, shared_count
):
    token_ids = np.append(TOKEN_IDS[:shared_count], create_tokens(500, seed=1))
    async with start_pair(tmp_path, transfer_index=1) as (transfer, source, target):
        await wait_for_writes(source)
        await run_turn(source, "b", create_tokens((40 - resident_blocks) * 256, seed=2))
        assert await transfer.attach_cache(SOURCE, "a")
        source.drop("a")
        await evict_from_memory(source)
        assert await run_turn(target, "a", token_ids) == shared_count
        await evict_from_memory(target)
        assert await run_turn(target, "a", token_ids) == len(token_ids) - 1


async def test_an_attached_cache_whose_snapshot_expired_is_rebuilt(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.snapshots._SNAPSHOT_TTL_S", 0)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.attach_cache(SOURCE, "a")
        assert await run_turn(target, "a", TOKEN_IDS) == 0
        assert target.get_usage().failed_loads == 1


async def test_an_attachment_that_no_turn_loads_expires(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.snapshots._SNAPSHOT_TTL_S", 0.05)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.attach_cache(SOURCE, "a")
        assert target.count_cached_tokens("a", TOKEN_IDS) == 9000
        await asyncio.sleep(0.1)
        assert target.get_usage().cache_count == 0


async def test_an_attachment_does_not_replace_a_cache_that_extends_it(tmp_path):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        await run_turn(target, "a", TOKEN_IDS[:9500])
        assert await transfer.attach_cache(SOURCE, "a")
        assert await run_turn(target, "a", TOKEN_IDS) == 9500


async def test_a_fetch_copies_a_cache_that_is_only_attached(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.snapshots._SNAPSHOT_TTL_S", 0.2)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.attach_cache(SOURCE, "a")
        assert await transfer.fetch_cache(SOURCE, "a")
        await asyncio.sleep(0.3)
        assert await run_turn(target, "a", TOKEN_IDS) == 9000


@pytest.mark.parametrize("byte_count", [0, 100, 2 * SMALL_BLOCK_BYTES // SMALL_CONFIG.num_layers])
async def test_an_attached_cache_of_the_wrong_size_is_rebuilt(tmp_path, monkeypatch, byte_count):
    async def read_truncated(*arguments):
        return (await read_snapshot(*arguments))[:byte_count]

    read_snapshot = SnapshotExchange._read_snapshot
    monkeypatch.setattr(SnapshotExchange, "_read_snapshot", read_truncated)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.attach_cache(SOURCE, "a")
        assert await run_turn(target, "a", TOKEN_IDS) == 0


async def test_attach_fails_for_a_large_cache_but_not_for_a_missing_one(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.snapshots.MAX_SNAPSHOT_BYTES", 100_000)
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.attach_cache(SOURCE, "absent")
        assert not await transfer.attach_cache(SOURCE, "a")
        assert target.get_usage().cache_count == 0


async def test_a_standby_copy_leaves_memory_once_it_is_saved(tmp_path):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert await transfer.fetch_cache(SOURCE, "a", is_standby=True)
        await wait_for_writes(target)
        assert target.get_usage().memory_used_bytes == 0
        assert await run_turn(target, "a", TOKEN_IDS) == 9000
        await wait_for_writes(target)
        assert target.get_usage().memory_used_bytes > 0


async def test_a_standby_copy_survives_the_loss_of_an_attached_source(tmp_path):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        await run_turn(target, "a", TOKEN_IDS[:600])
        target.set_standby("a", True)
        assert await transfer.attach_cache(SOURCE, "a")
        transfer._transport.set_blocked_sites(["edge-1"])
        assert await run_turn(target, "a", TOKEN_IDS) == 9000
