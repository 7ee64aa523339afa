import asyncio
import contextlib
import ctypes
import logging
import mmap
import os
import random
import resource
import shutil

import numpy as np
import pytest

from stickymoe.kv_cache import spill_writer
from stickymoe.kv_cache.disk_jobs import BlockWrite, FileDeletion
from stickymoe.kv_cache.entry import LoadProgress
from tests.support.kv_caches import (
    SMALL_BLOCK_BYTES,
    WIDE_CONFIG,
    create_manager,
    create_tokens,
    evict_from_memory,
    fail_writes,
    hold_reads,
    hold_writes,
    redirect_files,
    run_turn,
    wait_for_writes,
    write_and_verify_kv,
)
from tests.support.transports import start_services
from tests.support.waiting import wait_until

TOKEN_IDS = create_tokens(2000)


@pytest.fixture
async def manager(tmp_path):
    """A manager whose cache "a" has 1,000 tokens, on disk only."""
    async with start_services([create_manager(tmp_path, 8, 100)]) as (manager,):
        await run_turn(manager, "a", TOKEN_IDS[:1000])
        await evict_from_memory(manager)
        yield manager


@contextlib.contextmanager
def limit_file_size(max_bytes):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, limits[1]))
    logging.disable()  # The captured output is a file too.
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        logging.disable(logging.NOTSET)


async def load_with_progress(manager, lease):
    """Return whether the cache is intact, each layer's token count, and the number of wakeups."""
    progress = LoadProgress(np.zeros(len(manager.pool), np.int64), os.eventfd(0, os.EFD_NONBLOCK))
    try:
        is_intact = await manager.load(lease, progress)
        return is_intact, progress.kv_lengths.tolist(), os.eventfd_read(progress.wakeup_fd)
    finally:
        os.close(progress.wakeup_fd)


def count_cached_pages(path):
    with path.open("rb") as file:
        mapping = np.frombuffer(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), np.uint8)
    flags = (ctypes.c_uint8 * (mapping.size // mmap.PAGESIZE + 1))()
    assert ctypes.CDLL(None).mincore(ctypes.c_void_p(mapping.ctypes.data), mapping.size, flags) == 0
    return sum(flag & 1 for flag in flags)


async def test_only_changed_blocks_are_written(manager):
    assert await run_turn(manager, "a", TOKEN_IDS[:1100]) == 1000
    await evict_from_memory(manager)
    assert manager.get_usage().written_bytes == (4 + 2) * SMALL_BLOCK_BYTES
    assert await run_turn(manager, "a", TOKEN_IDS) == 1100


async def test_another_key_gets_no_hit_for_equal_tokens(manager):
    assert await run_turn(manager, "b", TOKEN_IDS) == 0
    assert await run_turn(manager, "a", TOKEN_IDS) == 1000


async def test_both_files_shrink_with_their_cache(manager, tmp_path):
    await run_turn(manager, "a", TOKEN_IDS[:200])
    await evict_from_memory(manager)
    file_bytes = sum(path.stat().st_size for path in tmp_path.iterdir())
    assert file_bytes <= manager.get_usage().disk_used_bytes
    assert await run_turn(manager, "a", TOKEN_IDS) == 200


async def test_first_layers_are_reported_before_the_others_are_read(manager, tmp_path):
    next(tmp_path.glob("*.kv")).unlink()
    lease = manager.acquire("a", TOKEN_IDS, 2000)
    assert await load_with_progress(manager, lease) == (False, [1000, 0, 0], 1)


async def test_large_blocks_are_loaded_layer_by_layer(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.spill_store._MIN_READ_BYTES", 256 << 10)
    async with start_services([create_manager(tmp_path, 4, 10, WIDE_CONFIG)]) as (manager,):
        await run_turn(manager, "a", TOKEN_IDS[:700])
        await evict_from_memory(manager)
        lease = manager.acquire("a", TOKEN_IDS[:800], 800)
        assert await load_with_progress(manager, lease) == (True, [700] * 3, 3)
        write_and_verify_kv(manager, lease, TOKEN_IDS[:800])


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_a_layer_of_a_shared_load_is_reported_once_all_parts_are_intact(
    tmp_path, monkeypatch, is_damaged
):
    monkeypatch.setattr("stickymoe.kv_cache.spill_reader._MIN_LARGE_LOAD_BYTES", 0)
    token_ids = create_tokens(5000)
    async with start_services([create_manager(tmp_path, 20, 100)]) as (manager,):
        await run_turn(manager, "a", token_ids[:4800])
        await evict_from_memory(manager)
        with next(tmp_path.glob("*.kv")).open("r+b") as file:
            file.seek(21 * manager.pool.shape[2])  # The last layer of block 10.
            file.write(b"damage" * is_damaged)
        lease = manager.acquire("a", token_ids, 5000)
        is_intact, kv_lengths, _ = await load_with_progress(manager, lease)
        assert (is_intact, kv_lengths) == (not is_damaged, [4800, 4800, 4800 * is_intact])
        write_and_verify_kv(manager, lease, token_ids)


@pytest.mark.parametrize("supports_direct_io", [True, False])
async def test_spill_does_not_stay_in_the_page_cache(
    manager, tmp_path, monkeypatch, supports_direct_io
):
    with (tmp_path / "probe").open("wb", buffering=0) as probe:
        probe.write(bytes(4096))
        os.fsync(probe.fileno())
        os.posix_fadvise(probe.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if count_cached_pages(tmp_path / "probe"):
        pytest.skip("the file system of tmp_path is memory-backed")
    if not supports_direct_io:
        # O_DIRECT refuses memory that is not aligned.
        pool = np.zeros(manager.pool.size + 1, np.uint8)[1:].reshape(manager.pool.shape)
        manager.pool = manager._reader._pool = manager._writer._pool = pool
        monkeypatch.setattr(manager._store, "_write_buffer", manager._store._write_buffer + 1)
    assert await run_turn(manager, "a", TOKEN_IDS) == 1000
    await evict_from_memory(manager)
    assert manager.count_cached_tokens("a", TOKEN_IDS) == 1999
    assert [count_cached_pages(path) for path in tmp_path.glob("*.kv*")] == [0, 0]


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
@pytest.mark.parametrize("pattern", ["*.kvhead", "*.kv"])
async def test_damage_is_detected_and_the_cache_is_rebuilt(manager, tmp_path, damage, pattern):
    (path,) = tmp_path.glob(pattern)
    content = bytearray(path.read_bytes())
    content[30_000] ^= 1
    path.write_bytes(content if damage == "flip" else content[:20_480])
    if damage == "delete":
        path.unlink()
    assert await run_turn(manager, "a", TOKEN_IDS[:1500]) == 0
    assert manager.get_usage().failed_loads == 1
    await evict_from_memory(manager)
    assert await run_turn(manager, "a", TOKEN_IDS) == 1500


@pytest.mark.parametrize(("fingerprint", "expected_count"), [("model", 1000), ("other", 0)])
async def test_restart_recovers_caches_of_the_same_model(
    manager, tmp_path, fingerprint, expected_count
):
    restarted = create_manager(tmp_path, 8, 100, fingerprint=fingerprint)
    async with start_services([restarted]):
        assert len(list(tmp_path.iterdir())) == 2 * (expected_count > 0)
        assert await run_turn(restarted, "a", TOKEN_IDS) == expected_count


async def test_restart_discards_caches_of_another_block_layout(manager, tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.kv_cache.spill_store.LAYOUT_VERSION", -1)
    async with start_services([create_manager(tmp_path, 8, 100)]) as (restarted,):
        assert restarted.count_cached_tokens("a", TOKEN_IDS) == 0


@pytest.mark.parametrize("pattern", ["*.kvhead", "*.kv"])
async def test_restart_deletes_a_cache_that_lacks_a_file(manager, tmp_path, pattern):
    next(tmp_path.glob(pattern)).unlink()
    async with start_services([create_manager(tmp_path, 8, 100)]):
        assert list(tmp_path.iterdir()) == []


async def test_fuzzed_files_never_give_wrong_kv_after_a_restart(manager, tmp_path):
    paths = sorted(tmp_path.iterdir())
    rng = random.Random(0)
    for index in range(120):
        path, intact_path = rng.sample(paths, 2)
        content = bytearray(path.read_bytes())
        content[-rng.randint(1, rng.choice([16, 8192, len(content)]))] ^= rng.randint(1, 255)
        directory = tmp_path / str(index)
        directory.mkdir()
        shutil.copy(intact_path, directory)
        size_bytes = rng.choice([None, None, None, 0, rng.randrange(len(content))])
        (directory / path.name).write_bytes(content[:size_bytes])
        async with start_services([create_manager(directory, 8, 100)]) as (restarted,):
            assert await run_turn(restarted, "a", TOKEN_IDS) in (0, 1000)


async def test_full_disk_costs_only_caches_and_spilling_resumes(manager, monkeypatch):
    monkeypatch.setattr(spill_writer, "DISK_RETRY_INTERVAL_S", 0.2)
    with fail_writes(manager):
        await run_turn(manager, "a", TOKEN_IDS[:1500])
        await wait_until(lambda: manager.get_usage().failed_writes)
        assert await run_turn(manager, "a", TOKEN_IDS[:1600]) == 1500
    await wait_until(lambda: manager.get_usage().written_bytes > 4 * SMALL_BLOCK_BYTES)
    await evict_from_memory(manager)
    assert await run_turn(manager, "a", TOKEN_IDS) == 1600


@pytest.mark.parametrize("state", ["idle", "leased", "writing"])
async def test_drop_purges_memory_and_disk(manager, tmp_path, state):
    if state == "writing":
        await run_turn(manager, "a", TOKEN_IDS)
    lease = manager.acquire("a", TOKEN_IDS, 2000) if state == "leased" else None
    manager.drop("a")
    if lease:
        await wait_until(lambda: not list(tmp_path.iterdir()))
        assert not await manager.load(lease)
        manager.release(lease, TOKEN_IDS)
    await wait_for_writes(manager)
    usage = manager.get_usage()
    assert usage.cache_count == usage.memory_used_bytes == usage.disk_used_bytes == 0
    assert usage.failed_loads == 0
    assert list(tmp_path.iterdir()) == []


async def test_a_failed_deletion_is_retried(manager, tmp_path, monkeypatch):
    monkeypatch.setattr(spill_writer, "DELETE_RETRY_INTERVAL_S", 0.05)
    with redirect_files(manager, FileDeletion, head_path=str(tmp_path), tail_path=str(tmp_path)):
        manager.drop("a")
        await wait_for_writes(manager)
        assert len(list(tmp_path.iterdir())) == 2
    await wait_until(lambda: not list(tmp_path.iterdir()))


@pytest.mark.parametrize("failed_part", ["head", "tail", "trailer"])
async def test_a_failed_write_leaves_no_file_behind(manager, tmp_path, failed_part):
    """A limit on the size of files ends the write within its first layers, others or trailer."""
    layer_bytes = 2 * manager.pool.shape[2]
    max_bytes = {"head": 0, "tail": layer_bytes, "trailer": 2 * layer_bytes}[failed_part]
    await run_turn(manager, "evicted-after-the-error", TOKEN_IDS[:200])
    await wait_for_writes(manager)
    manager.mark_used("evicted-after-the-error", idle_s=3600)
    with limit_file_size(max_bytes):
        await run_turn(manager, "b", TOKEN_IDS[:500])
        await wait_for_writes(manager)
    assert manager.get_usage().failed_writes == 1
    async with start_services([create_manager(tmp_path, 8, 100)]) as (restarted,):
        assert restarted.list_primary_keys() == ["a"]
        restarted.drop("a")
    assert list(tmp_path.iterdir()) == []


async def test_blocks_stay_reserved_until_a_cancelled_load_ends(manager):
    with hold_reads(manager):
        lease = manager.acquire("a", TOKEN_IDS, 2000)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(manager.load(lease), 0.05)
        manager.release(lease, TOKEN_IDS[:0])
        assert manager.acquire("b", TOKEN_IDS, 2000) is None
    await wait_until(lambda: manager.get_usage().lease_count == 0)
    assert await run_turn(manager, "a", TOKEN_IDS) == 1000


async def test_blocks_reused_during_their_write_are_not_saved(manager, tmp_path):
    with hold_writes(manager) as jobs:
        await run_turn(manager, "a", TOKEN_IDS)
        await wait_until(lambda: any(isinstance(job, BlockWrite) for job in jobs))
        await run_turn(manager, "b", TOKEN_IDS[:700])
    await manager.close()
    async with start_services([create_manager(tmp_path, 8, 100)]) as (restarted,):
        assert await run_turn(restarted, "a", TOKEN_IDS) == 5 * 256


async def test_large_cache_is_not_discarded_while_it_is_written(tmp_path):
    token_ids = create_tokens(8000)
    async with start_services([create_manager(tmp_path, 32, 100)]) as (manager,):
        with hold_writes(manager):
            await run_turn(manager, "a", token_ids)
            assert manager.acquire("b", token_ids, 8000) is None
        await evict_from_memory(manager)
        assert await run_turn(manager, "a", token_ids) == 7999
