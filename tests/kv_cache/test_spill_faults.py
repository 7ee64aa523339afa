"""A full or stalled disk costs caches, and neither turns nor the event loop's time."""

import asyncio
import contextlib
import os
import shutil

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.kv_cache import disk_queue, spill_writer
from stickymoe.kv_cache.disk_jobs import BlockWrite
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.entry import CacheEntry, SpillFile
from stickymoe.kv_cache.index import CacheIndex
from tests.support.kv_caches import (
    create_manager,
    create_tokens,
    evict_from_memory,
    fail_writes,
    hold_reads,
    redirect_files,
    run_turn,
    wait_for_writes,
)
from tests.support.transports import start_services
from tests.support.waiting import wait_until

TOKEN_IDS = create_tokens(500)
CACHE_COUNT = 20


@pytest.fixture
async def manager(tmp_path):
    """A manager whose caches "0" to "19" are on disk only."""
    async with start_services([create_manager(tmp_path, 48, 1000)]) as (manager,):
        for index in range(CACHE_COUNT):
            await run_turn(manager, str(index), TOKEN_IDS)
        await evict_from_memory(manager)
        yield manager


@contextlib.contextmanager
def shorten_io_timeout():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(disk_queue, "IO_TIMEOUT_S", 0.2)
        patch.setattr(disk_queue, "POLL_INTERVAL_S", 0.02)
        yield


async def test_a_write_error_deletes_a_tenth_of_the_spill_files(manager, tmp_path):
    with fail_writes(manager):
        await run_turn(manager, "new", TOKEN_IDS)
        await wait_for_writes(manager)
    assert len(list(tmp_path.glob("*.kv"))) == CACHE_COUNT * 9 // 10


async def test_spill_files_are_deleted_until_the_log_has_space(manager, tmp_path, monkeypatch):
    monkeypatch.setattr(spill_writer, "DISK_CHECK_INTERVAL_S", 0.01)
    manager.is_log_disk_full = lambda: manager.get_usage().cache_count > 16
    await wait_until(lambda: len(list(tmp_path.glob("*.kv"))) == 16)


async def test_a_stalled_read_frees_its_key_but_not_its_blocks(manager):
    with shorten_io_timeout(), hold_reads(manager):
        lease = manager.acquire("0", TOKEN_IDS, len(TOKEN_IDS))
        with pytest.raises(UnavailableError, match="blocked"):
            await asyncio.wait_for(manager.load(lease), 30)
        manager.release(lease, TOKEN_IDS[:0])
        assert manager.is_disk_stalled and manager.get_usage().leased_bytes > 0
        assert [await run_turn(manager, key, TOKEN_IDS) for key in ("1", "0")] == [0, 0]
    await wait_until(lambda: not (manager.is_disk_stalled or manager.get_usage().leased_bytes))
    assert [await run_turn(manager, key, TOKEN_IDS) for key in "012"] == [499] * 3


@contextlib.contextmanager
def stall_writes(manager, fifo_path):
    """Block the writing thread in `open`, on a FIFO that has no reader until the block ends."""
    os.mkfifo(fifo_path)
    try:
        with redirect_files(manager, BlockWrite, head_path=str(fifo_path)):
            yield
    finally:
        os.close(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK))


async def test_a_stalled_write_blocks_neither_leases_nor_the_shutdown(manager, tmp_path):
    token_ids = create_tokens(48 * 256)
    with shorten_io_timeout(), stall_writes(manager, tmp_path / "fifo"):
        await run_turn(manager, "a", token_ids)
        await wait_until(lambda: manager.acquire("b", token_ids, len(token_ids)))
        assert manager.is_disk_stalled
        await asyncio.wait_for(manager.close(), 30)


async def test_spilling_resumes_after_an_unexpected_exception(manager, monkeypatch):
    def raise_memory_error(*_arguments):
        raise MemoryError

    monkeypatch.setattr(spill_writer, "DISK_RETRY_INTERVAL_S", 0.05)
    with monkeypatch.context() as patch:
        patch.setattr(manager._store, "plan_write", raise_memory_error)
        await run_turn(manager, "new", TOKEN_IDS)
        await wait_until(lambda: manager.get_usage().failed_writes)
    await wait_until(lambda: not manager.get_entry("new").is_dirty)


def test_evictions_do_not_rank_every_cache_for_each_victim():
    class CountedWeight:
        use_count = 0

        def __rmul__(self, idle_s):
            self.use_count += 1
            return idle_s

    cache_count, weight = 6400, CountedWeight()
    index = CacheIndex(1, lambda _token_count: weight, lambda _file: None)
    disk = DiskPlanner(index, cache_count, int)
    for number in range(cache_count):
        file = SpillFile(str(number), 1, len(TOKEN_IDS))
        index.add_recovered_entry(CacheEntry(file.name, TOKEN_IDS, [], file, number / 100))
    for byte_count in range(100, 151):
        assert disk.free_disk_space(byte_count, 100, kept_file=None)
    assert list(index.entries) == list(map(str, range(150, cache_count)))
    assert weight.use_count <= cache_count
    index.entries["150"].last_used_s = 100
    assert disk.free_disk_space(151, 100, kept_file=None)
    assert "150" in index.entries and "151" not in index.entries


async def test_a_read_times_out_although_its_caller_was_cancelled(manager):
    with shorten_io_timeout(), hold_reads(manager) as held_reads:
        read = asyncio.create_task(manager.read_blocks(manager.get_entry("0"), range(1), range(1)))
        await wait_until(lambda: held_reads)
        read.cancel()
        await wait_until(lambda: manager.is_disk_stalled)


async def test_spill_files_leave_a_tenth_of_a_small_disk_free(manager, tmp_path, monkeypatch):
    def measure_disk(_measurement):
        used_bytes = file_bytes * (len(list(tmp_path.glob("*.kv"))) + log_file_count)
        return 30 * file_bytes, 30 * file_bytes - used_bytes

    file_bytes, log_file_count = manager.get_usage().disk_used_bytes // CACHE_COUNT, 9
    monkeypatch.setattr(spill_writer, "DISK_CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(spill_writer, "get_disk_sizes", measure_disk)
    await wait_until(lambda: len(list(tmp_path.glob("*.kv"))) == 18)
    log_file_count = 2
    await wait_until(lambda: manager.get_usage().disk_bytes == 25 * file_bytes)


async def test_the_measured_size_is_that_of_the_file_system(manager, tmp_path):
    total_bytes, free_bytes = await manager._writer._measure_disk()
    assert 0 < free_bytes <= total_bytes == shutil.disk_usage(tmp_path).total
