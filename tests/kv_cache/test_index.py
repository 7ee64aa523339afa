"""Idle times in `CacheIndex`, on a simulated clock."""

import pytest

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.lease_manager import LeaseManager
from tests.support.kv_caches import create_tokens

TOKEN_IDS = create_tokens(BLOCK_SIZE)


def save_turn(leases, disk, key, now_s):
    leases.release(leases.acquire(key, TOKEN_IDS, BLOCK_SIZE, now_s), TOKEN_IDS, now_s)
    while write := disk.start_write(now_s):
        disk.finish_write(write)


@pytest.mark.parametrize(("has_traffic", "is_kept"), [(False, True), (True, False)])
def test_a_cache_is_abandoned_only_while_the_node_serves_other_turns(has_traffic, is_kept):
    """The disk is full. Either an idle cache or the file of the leased one must make room."""
    index = CacheIndex(3, lambda _token_count: 1.0, lambda _file: None)
    leases, disk = LeaseManager(index), DiskPlanner(index, 8, int)
    for number in range(8):
        save_turn(leases, disk, f"old-{number}", 0)
    for now_s in range(0, 2000, 50) if has_traffic else ():
        save_turn(leases, disk, "old-7", now_s)
    lease = leases.acquire("old-7", TOKEN_IDS, BLOCK_SIZE, 2000)
    assert disk.free_disk_space(1, 2000, kept_file=None)
    assert (len(index.entries) == 8) == is_kept
    assert (lease.entry.file is None) == is_kept


def test_a_copy_takes_the_disk_space_of_a_running_turn_and_discards_no_recent_cache():
    index = CacheIndex(3, lambda _token_count: 1.0, lambda _file: None)
    leases, disk = LeaseManager(index), DiskPlanner(index, 8, int)
    for number in range(8):
        save_turn(leases, disk, f"own-{number}", 0)
    assert disk.start_append("mirror", 0, 1, 10) is None
    lease = leases.acquire("own-7", TOKEN_IDS, BLOCK_SIZE, 10)
    assert disk.start_append("mirror", 0, 1, 10) is not None
    assert lease.entry.file is None and len(index.entries) == 9


def test_no_large_copy_starts_soon_after_a_cache_in_use_was_discarded():
    """Otherwise the copies would evict each other, and be sent again whole."""
    token_ids = create_tokens(20 * BLOCK_SIZE)
    index = CacheIndex(40, lambda _token_count: 1.0, lambda _file: None)
    leases, disk = LeaseManager(index), DiskPlanner(index, 60, int)
    for key in "abc":
        leases.release(leases.acquire(key, token_ids, len(token_ids), 0), token_ids, 0)
        disk.finish_write(disk.start_write(0))
    assert disk.start_append("small", 0, 5, 400) and "a" not in index.entries
    leases.acquire("c", create_tokens(20 * BLOCK_SIZE + 1), 21 * BLOCK_SIZE, 400)
    assert not disk.has_room_for_copy("large", 20, 410)
    assert disk.has_room_for_copy("large", 20, 440)
