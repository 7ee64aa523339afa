import asyncio
import contextlib

import numpy as np
import pytest

from stickymoe.kv_cache.transfer import CacheTransfer
from stickymoe.transport.bulk import BulkConnection
from stickymoe.transport.rpc.traffic import sent_byte_counts
from tests.support.configs import create_topology
from tests.support.kv_caches import (
    SMALL_BLOCK_BYTES,
    SMALL_CONFIG,
    WIDE_CONFIG,
    create_manager,
    create_tokens,
    evict_from_memory,
    hold_jobs,
    hold_writes,
    run_turn,
    wait_for_writes,
)
from tests.support.transports import start_services, start_transports
from tests.support.waiting import wait_until

TOKEN_IDS = create_tokens(10_000)
SOURCE, SIBLING, TARGET = "edge-1-0", "edge-1-1", "edge-2-0"
SLOW_LINK = {"rtt_ms": 100, "bandwidth_mbps": 8}


@pytest.fixture(autouse=True)
def single_block_chunks(monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.transfer._CHUNK_BYTES", 1)


@contextlib.asynccontextmanager
async def start_pair(root, link_fields=None, config=SMALL_CONFIG, transfer_index=0, node_count=1):
    """Yield one end's transfer, the source with 9,000 tokens of "a", and the target."""
    managers = [create_manager(root / name, 40, 100, config) for name in ("source", "target")]
    topology = create_topology(3, {"node_count": node_count}, link_fields)
    async with (
        start_services(managers),
        start_transports(root, topology) as transports,
        start_services(list(map(CacheTransfer, managers, transports))) as transfers,
    ):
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


@pytest.mark.parametrize("is_standby", [False, True])
async def test_a_peer_receives_only_the_kv_that_the_cache_references(tmp_path, is_standby):
    async with start_pair(tmp_path) as (transfer, source, target):
        await evict_from_memory(source)
        await run_turn(source, "b", TOKEN_IDS[:3])
        assert await transfer.send_cache(TARGET, "b", is_standby)
        assert await run_turn(target, "b", TOKEN_IDS[:4]) == 3
        assert np.count_nonzero(target.pool) <= 4 * SMALL_CONFIG.kv_bytes_per_token


@pytest.mark.parametrize("is_standby", [False, True])
async def test_a_drop_at_the_target_ends_its_copy_and_leaves_nothing(tmp_path, is_standby):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, _, target):
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a", is_standby))
        await wait_until(lambda: target.count_tokens("a"))
        target.drop("a")
        pool_at_drop = target.pool.copy()
        assert not await copy
        await wait_for_writes(target)
        assert np.array_equal(target.pool, pool_at_drop)
        assert target.get_usage().cache_count == 0 and not list(tmp_path.glob("target/*"))


async def test_a_short_last_chunk_does_not_overtake_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.transfer._CHUNK_BYTES", 35 * SMALL_BLOCK_BYTES)
    async with start_pair(tmp_path) as (transfer, _, target):
        assert await transfer.send_cache(TARGET, "a")
        assert await run_turn(target, "a", TOKEN_IDS) == 9000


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
    monkeypatch.setattr("stickymoe.kv_cache.transfer.LAYOUT_VERSION", -1)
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


@pytest.mark.parametrize("is_standby", [False, True])
async def test_a_turn_at_the_target_does_not_wait_for_a_copy(tmp_path, is_standby):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, _, target):
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a", is_standby))
        await wait_until(lambda: target.count_tokens("a") > 600)
        other_ids = np.append(TOKEN_IDS[:300], create_tokens(300, seed=1))
        assert await run_turn(target, "a", other_ids) == 300
        assert not await copy
        await evict_from_memory(target)
        assert await run_turn(target, "a", other_ids) == 599


async def test_copy_stops_when_the_source_gets_another_history(tmp_path):
    async with start_pair(tmp_path, SLOW_LINK) as (transfer, source, target):
        copy = asyncio.create_task(transfer.send_cache(TARGET, "a"))
        await wait_until(lambda: target.count_tokens("a"))
        await run_turn(source, "a", create_tokens(9000, seed=1))
        assert not await copy
        assert await run_turn(target, "a", TOKEN_IDS) < 9000


@pytest.mark.parametrize("resident_blocks", [0, 10, 36])
async def test_a_cache_is_fetched_exactly_from_either_tier(tmp_path, resident_blocks):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, source, target):
        await wait_for_writes(source)
        await run_turn(source, "b", create_tokens((40 - resident_blocks) * 256, seed=2))
        assert await transfer.fetch_cache(SOURCE, "a")
        assert not await transfer.fetch_cache(SOURCE, "absent")
        assert await run_turn(target, "a", TOKEN_IDS) == 9000


async def test_a_copy_does_not_replace_a_cache_that_extends_it(tmp_path):
    async with start_pair(tmp_path) as (transfer, _, target):
        await run_turn(target, "a", TOKEN_IDS[:9500])
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        assert await run_turn(target, "a", TOKEN_IDS) == 9500


async def test_a_standby_copy_grows_on_disk_by_its_new_blocks_alone(tmp_path):
    async with start_pair(tmp_path) as (transfer, source, target):
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        await run_turn(source, "a", TOKEN_IDS[:9300])
        assert await transfer.send_cache(TARGET, "a", True, sufficient_count=9000)
        assert target.count_tokens("a") == 9000
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        usage = target.get_usage()
        assert usage.received_bytes == usage.written_bytes == (36 + 2) * SMALL_BLOCK_BYTES
        assert usage.loaded_bytes == 0 and not target.pool.any()
        assert target.list_standby_keys() == ["a"]
    async with start_services([create_manager(tmp_path / "target", 40, 100)]) as (restarted,):
        assert await run_turn(restarted, "a", TOKEN_IDS) == 9300


async def test_a_standby_copy_follows_a_change_of_history(tmp_path):
    other_ids = np.append(TOKEN_IDS[:700], create_tokens(500, seed=1))
    async with start_pair(tmp_path) as (transfer, source, target):
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        await run_turn(source, "a", other_ids)
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        assert (
            sum(path.stat().st_size for path in (tmp_path / "target").iterdir())
            < 7 * SMALL_BLOCK_BYTES
        )
        assert await run_turn(target, "a", other_ids) == 1199


async def test_a_turn_that_starts_during_a_copys_write_keeps_its_own_history(tmp_path):
    other_ids = np.append(TOKEN_IDS[:9000], create_tokens(500, seed=1))
    async with start_pair(tmp_path) as (transfer, source, target):
        assert await transfer.send_cache(TARGET, "a", is_standby=True)
        await run_turn(source, "a", TOKEN_IDS[:9200])
        with hold_writes(target):
            copy = asyncio.create_task(transfer.send_cache(TARGET, "a", is_standby=True))
            await wait_until(lambda: target.count_tokens("a") == 8960)
            assert await run_turn(target, "a", other_ids) == 8960
        assert not await copy
        await evict_from_memory(target)
        assert await run_turn(target, "a", other_ids) == 9499


@pytest.mark.parametrize(("idle_s", "is_copied"), [(0, False), (400, True)])
async def test_a_standby_copy_displaces_only_inactive_caches(tmp_path, idle_s, is_copied):
    async with start_pair(tmp_path) as (transfer, _, target):
        for key in ("b", "c"):
            await run_turn(target, key, TOKEN_IDS)
            await wait_for_writes(target)
        target.mark_used("b", idle_s)
        assert await transfer.send_cache(TARGET, "a", is_standby=True) == is_copied
        assert bool(target.count_tokens("b")) != is_copied and target.count_tokens("c")
        assert target.get_usage().disk_used_bytes <= target.get_usage().disk_bytes


async def test_a_mirror_takes_one_call_per_turn_and_knows_the_history(tmp_path, monkeypatch):
    calls, exchange_messages = [], BulkConnection.exchange_messages

    async def count_calls(connection, metadata, *arguments):
        calls.extend([metadata] * (len(metadata or b"") > 100))
        return await exchange_messages(connection, metadata, *arguments)

    monkeypatch.setattr(BulkConnection, "exchange_messages", count_calls)
    monkeypatch.setattr("stickymoe.kv_cache.transfer._CHUNK_BYTES", 40 * SMALL_BLOCK_BYTES)
    async with start_pair(tmp_path, node_count=2) as (transfer, source, target):
        for turn_count, token_count in enumerate((9000, 9300, 9310), 1):
            await run_turn(source, "a", TOKEN_IDS[:token_count])
            source.set_history("a", turn_count, TOKEN_IDS[: token_count + 2])
            assert await transfer.send_cache(SIBLING, "a", is_standby=True, is_mirror=True)
            assert np.array_equal(target.get_history("a", turn_count), TOKEN_IDS[: token_count + 2])
            assert len(calls) == turn_count and target.get_history("a", turn_count + 1) is None
        assert target.get_usage().received_bytes == (36 + 2 + 1) * SMALL_BLOCK_BYTES
        target.drop("a")
        await run_turn(source, "a", TOKEN_IDS[:9600])
        assert await transfer.send_cache(SIBLING, "a", is_standby=True, is_mirror=True)
        assert await run_turn(target, "a", TOKEN_IDS) == 9600


async def test_blocks_that_are_reused_during_their_export_never_reach_the_peer(tmp_path):
    async with start_pair(tmp_path) as (transfer, source, target):
        await wait_for_writes(source)
        with hold_jobs(source._reader._background_queue) as jobs:
            copy = asyncio.create_task(transfer.send_cache(TARGET, "a"))
            await wait_until(lambda: jobs)
            await evict_from_memory(source)
        assert await copy
        assert await run_turn(target, "a", TOKEN_IDS) == 9000


async def test_a_cache_that_is_too_long_is_not_fetched(tmp_path):
    async with start_pair(tmp_path, transfer_index=1) as (transfer, _, target):
        assert not await transfer.fetch_cache(SOURCE, "a", 8999) and not target.count_tokens("a")
        assert await transfer.fetch_cache(SOURCE, "a", 9000) and target.count_tokens("a") == 9000


@pytest.mark.parametrize("is_mirror", [False, True])
@pytest.mark.parametrize(("idle_s", "is_copied"), [(400, False), (1300, True)])
async def test_a_large_optional_copy_displaces_only_abandoned_caches(
    tmp_path, is_mirror, idle_s, is_copied
):
    async with start_pair(tmp_path) as (transfer, _, target):
        for key in ("b", "c"):
            await run_turn(target, key, TOKEN_IDS)
            await wait_for_writes(target)
        target.mark_used("b", idle_s)
        sent_byte_counts.clear()
        assert await transfer.send_cache(TARGET, "a", True, 9000, is_mirror)
        assert bool(target.count_tokens("a")) == is_copied != bool(target.count_tokens("b"))
        byte_count = sent_byte_counts["sent_mirror_bytes"] + sent_byte_counts["sent_standby_bytes"]
        assert (byte_count > TOKEN_IDS.nbytes) == is_copied
