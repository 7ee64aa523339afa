import asyncio
import contextlib
import random

import numpy as np
import pytest

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.entry import CacheEntry, PrefixFile, SpillFile, count_blocks
from stickymoe.kv_cache.index import CacheIndex, SpillWrite
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.shared_prefix import hash_prefix
from tests.support import kv_caches
from tests.support.kv_caches import (
    SMALL_BLOCK_BYTES,
    create_manager,
    create_tokens,
    evict_from_memory,
    wait_for_writes,
    write_and_verify_kv,
)
from tests.support.transports import start_services

SYSTEM_IDS = create_tokens(600)


@pytest.fixture(autouse=True)
def kv_depends_on_tokens_alone(monkeypatch):
    compute_kv = kv_caches.compute_kv
    monkeypatch.setattr(
        kv_caches, "compute_kv", lambda manager, _key, token_ids: compute_kv(manager, "", token_ids)
    )


@pytest.fixture
async def manager(tmp_path):
    async with start_services([create_manager(tmp_path, 12, 100)]) as (manager,):
        yield manager


def acquire_lease(manager, key, system_ids=SYSTEM_IDS, scope="tenant", message_length=100):
    token_ids = np.append(system_ids, create_tokens(message_length, ord(key[0])))
    prefix = hash_prefix(scope, system_ids)
    return manager.acquire(key, token_ids, len(token_ids), prefix=prefix), token_ids


async def run_turn(manager, key, *arguments, **options):
    lease, token_ids = acquire_lease(manager, key, *arguments, **options)
    if lease.needs_load:
        await manager.load(lease)
    write_and_verify_kv(manager, lease, token_ids)
    manager.release(lease, token_ids)
    return lease.num_cached_tokens


def count_used_blocks(manager):
    return manager.get_usage().memory_used_bytes // SMALL_BLOCK_BYTES


async def test_whole_blocks_take_memory_once_also_in_leases(manager):
    assert await run_turn(manager, "a") == 0
    leases = [acquire_lease(manager, key) for key in "bcdefghij"]
    for lease, token_ids in leases:
        assert lease.num_cached_tokens == 600
        write_and_verify_kv(manager, lease, token_ids)
    usage = manager.get_usage()
    assert (count_used_blocks(manager), usage.discarded_tokens) == (12, 0)
    assert (usage.shared_bytes, usage.leased_bytes) == (
        2 * SMALL_BLOCK_BYTES,
        11 * SMALL_BLOCK_BYTES,
    )


async def test_only_whole_blocks_or_the_whole_prefix_of_one_scope_match(manager):
    await run_turn(manager, "a")
    assert await run_turn(manager, "a, with the same message") == 600
    assert await run_turn(manager, "b", SYSTEM_IDS[:599]) == 512
    assert await run_turn(manager, "c", np.append(SYSTEM_IDS[:511], SYSTEM_IDS)) == 256
    assert await run_turn(manager, "d", scope="other") == 0


async def test_an_edit_inside_a_shared_block_leaves_the_other_caches_intact(manager):
    for key in "ab":
        await run_turn(manager, key)
    assert await run_turn(manager, "a", SYSTEM_IDS[:300]) == 256
    assert await run_turn(manager, "b") == 699


@pytest.mark.parametrize(("kept_count", "expected"), [(300, 256), (550, 512)])
async def test_an_overwritten_block_is_no_longer_shared(manager, kept_count, expected):
    await run_turn(manager, "a")
    assert await run_turn(manager, "a", SYSTEM_IDS[:kept_count]) == kept_count
    assert await run_turn(manager, "b") == expected


async def test_the_prefix_is_erased_with_its_last_cache(manager):
    for key in "ab":
        await run_turn(manager, key)
    manager.drop("a")
    assert await run_turn(manager, "c") == 600
    for key in "bc":
        manager.drop(key)
    assert count_used_blocks(manager) == 0
    assert await run_turn(manager, "d") == 0


async def test_no_block_of_an_earlier_epoch_is_shared(manager):
    manager.set_peer_sites(frozenset({"faulty"}))
    lease, token_ids = acquire_lease(manager, "a")
    manager.share_prefix(lease, 256)
    manager.discard_suspect_caches({"faulty": 1})
    manager.share_prefix(lease, len(token_ids))
    assert await run_turn(manager, "b") == 0


async def test_a_spilled_cache_is_whole_and_loads_only_the_blocks_that_are_not_shared(manager):
    for key in "ab":
        await run_turn(manager, key)
    await evict_from_memory(manager)
    assert await run_turn(manager, "b") == 699
    assert manager.get_usage().loaded_bytes == 3 * SMALL_BLOCK_BYTES
    assert await run_turn(manager, "a") == 699
    assert manager.get_usage().loaded_bytes == 4 * SMALL_BLOCK_BYTES
    assert count_used_blocks(manager) == 4


async def test_a_failed_load_keeps_the_shared_blocks(manager, tmp_path):
    await run_turn(manager, "a")
    await evict_from_memory(manager)
    for path in tmp_path.iterdir():
        path.unlink()
    await run_turn(manager, "b")
    assert await run_turn(manager, "a") == 512
    assert await run_turn(manager, "b") == 699


async def test_the_prefix_is_spilled_once_survives_a_restart_and_is_erased_last(tmp_path):
    async with start_services([create_manager(tmp_path, 12, 100)]) as (manager,):
        for key in "abcd":
            await run_turn(manager, key)
            await wait_for_writes(manager)
        assert manager.get_usage().written_bytes == (3 + 2 + 3) * SMALL_BLOCK_BYTES
        disk_used_bytes = manager.get_usage().disk_used_bytes
        assert 8 * SMALL_BLOCK_BYTES < disk_used_bytes < 11 * SMALL_BLOCK_BYTES
    (tmp_path / "prefix-unused.kv").write_bytes(b"text")
    async with start_services([create_manager(tmp_path, 12, 100)]) as (manager,):
        assert manager.get_usage().disk_used_bytes <= disk_used_bytes
        copies = [
            await manager.read_blocks(manager.get_entry(key), range(2), range(3)) for key in "ab"
        ]
        assert (copies[0] == copies[1]).all()
        for key in "abc":
            manager.drop(key)
        assert await run_turn(manager, "d") == 699
        manager.drop("d")
        assert manager.get_usage().disk_used_bytes == 0
    assert list(tmp_path.iterdir()) == []


async def test_no_further_cache_refers_to_a_damaged_prefix_file(manager, tmp_path):
    for key in "abc":
        await run_turn(manager, key)
    await evict_from_memory(manager)
    for path in tmp_path.glob("prefix-*"):
        path.write_bytes(b"")
    assert [await run_turn(manager, key) for key in "bd"] == [0, 600]
    await evict_from_memory(manager)
    assert await run_turn(manager, "d") == 699


async def test_duplicates_of_concurrent_turns_are_merged_at_their_release(manager):
    for lease, token_ids in [acquire_lease(manager, key) for key in "abc"]:
        write_and_verify_kv(manager, lease, token_ids)
        manager.release(lease, token_ids)
    assert count_used_blocks(manager) == 5
    await evict_from_memory(manager)
    assert [await run_turn(manager, key) for key in "abc"] == [699] * 3


async def copy_cache(manager, key, target_key):
    """Read a cache and store it as a peer does, so that later turns verify the copy."""
    if (entry := manager.get_entry(key)) is None or key == target_key or not len(entry.token_ids):
        return
    token_ids, target = entry.token_ids, manager.get_entry(target_key)
    first_block = target.count_common_tokens(token_ids[:-1]) // 256 if target else 0
    with contextlib.suppress(OSError):
        indices = range(first_block, count_blocks(len(token_ids)))
        blocks = await manager.read_blocks(entry, indices, range(len(manager.pool)))
        if entry.token_ids is token_ids:
            await manager.append_blocks(target_key, token_ids, blocks, is_standby=True)


@pytest.mark.parametrize("is_loaded", [True, False])
def test_a_write_that_is_cut_into_the_prefix_keeps_the_file_for_a_load(is_loaded):
    deleted_files = []
    index = CacheIndex(8, lambda _token_count: 1.0, deleted_files.append)
    leases, planner = LeaseManager(index), DiskPlanner(index, 100, lambda count: count)
    prefix = PrefixFile(SpillFile("prefix", 2, 2 * BLOCK_SIZE))
    file = SpillFile("own", 1, 3 * BLOCK_SIZE, prefix=prefix)
    entry = CacheEntry("a", SYSTEM_IDS[: 3 * BLOCK_SIZE], file=file)
    index.add_recovered_entry(entry)
    write = index.write = SpillWrite(entry, file, 3, [], np.array([4 * BLOCK_SIZE]), [])

    lease = leases.acquire("a", SYSTEM_IDS[:101], 101, 0.0)
    planner.finish_write(write)
    assert write.is_empty and lease.needs_load
    assert entry.file is file and not deleted_files

    if is_loaded:
        leases.finish_load(lease, is_intact=True)
    leases.release(lease, SYSTEM_IDS[:100], 0.0)
    assert deleted_files == [file, prefix.file] and index.disk_used_bytes == 0
    assert ("a" in index.entries) == is_loaded


async def run_random_turns(manager, rng, histories):
    """Turns start, continue, edit and abort conversations whose system prompts overlap."""
    for _ in range(80):
        key = rng.choice(list(histories))
        token_ids, prefix_length = histories[key]
        if rng.random() < 0.3:
            token_ids = SYSTEM_IDS[: rng.choice([0, 100, 256, 300, 512, 600, 600, 600])]
            prefix_length = len(token_ids)
        token_ids = token_ids[: rng.choice([900, 900, 900, rng.randrange(900)])]
        prefix = hash_prefix("", token_ids[: prefix_length * (rng.random() < 0.9)])
        token_ids = np.append(token_ids, create_tokens(rng.randint(1, 300), rng.getrandbits(32)))
        lease = manager.acquire(key, token_ids, len(token_ids) + 100, prefix=prefix)
        await asyncio.sleep(rng.choice([0, 0, 0.002]))
        if rng.random() < 0.05:
            manager.drop(rng.choice(list(histories)))
        if lease is None:
            continue
        if lease.needs_load:
            assert await manager.load(lease) or lease.is_dropped
        write_and_verify_kv(manager, lease, token_ids)
        manager.share_prefix(lease, rng.randrange(len(token_ids)))
        await asyncio.sleep(rng.choice([0, 0.001]))
        lease.num_cached_tokens = len(token_ids)
        write_and_verify_kv(manager, lease, token_ids)
        manager.release(lease, token_ids[: rng.choice([1200, 1200, rng.randrange(1200)])])
        histories[key] = token_ids, min(prefix_length, len(token_ids))
        if rng.random() < 0.2:
            await copy_cache(manager, key, rng.choice(list(histories)))
        if rng.random() < 0.1:
            manager.rename(key, rng.choice(list(histories.keys() - {key})), rng.randrange(1200))


@pytest.mark.parametrize("seed", range(8))
async def test_random_interleavings_never_give_wrong_kv_or_leak_blocks(tmp_path, seed):
    rng = random.Random(seed)
    histories = {f"dialogue-{index}": (SYSTEM_IDS, 600) for index in range(10)}
    for _ in range(2):
        manager = create_manager(tmp_path, rng.choice([8, 20]), [0, 5, 30, 200][seed % 4])
        async with start_services([manager]):
            await asyncio.gather(*(run_random_turns(manager, rng, histories) for _ in range(4)))
        usage = manager.get_usage()
        assert usage.leased_bytes == usage.failed_loads == usage.failed_writes == 0
        assert usage.disk_used_bytes <= usage.disk_bytes
    for key in histories:
        manager.drop(key)
    assert manager.get_usage().memory_used_bytes == manager.get_usage().disk_used_bytes == 0
    assert manager.count_shared_tokens(hash_prefix("", SYSTEM_IDS)) == 0
    assert list(tmp_path.iterdir()) == []
