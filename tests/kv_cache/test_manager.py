import asyncio
import random
from unittest.mock import Mock

import numpy as np
import pytest

from tests.support.kv_caches import (
    SMALL_BLOCK_BYTES,
    create_manager,
    create_tokens,
    run_turn,
    wait_for_writes,
    write_and_verify_kv,
)
from tests.support.transports import start_services


async def test_cache_is_reused_up_to_the_common_prefix(tmp_path):
    manager = create_manager(tmp_path, 8, 0)
    token_ids = create_tokens(1000)
    assert await run_turn(manager, "a", token_ids[:600]) == 0
    assert await run_turn(manager, "a", token_ids) == 600
    assert await run_turn(manager, "a", token_ids) == 999
    token_ids[300] += 1
    assert manager.count_cached_tokens("a", token_ids) == 300
    assert await run_turn(manager, "a", token_ids) == 300


async def test_refusal_changes_nothing(tmp_path):
    manager = create_manager(tmp_path, 4, 0)
    token_ids = create_tokens(1025)
    await run_turn(manager, "idle", token_ids[:500])
    lease = manager.acquire("running", token_ids[:10], 512)
    usage = manager.get_usage()
    assert usage.leased_bytes == 2 * SMALL_BLOCK_BYTES
    assert manager.acquire("running", token_ids[:10], 20) is None
    assert manager.acquire("other", token_ids[:10], 513) is None
    assert manager.acquire("idle", token_ids[1:], 1024) is None
    assert manager.get_usage() == usage
    assert manager.count_cached_tokens("idle", token_ids) == 500
    manager.release(lease, token_ids[:0])
    assert manager.get_usage().leased_bytes == 0
    assert manager.acquire("other", token_ids, 1025) is None


async def test_eviction_takes_only_the_missing_blocks_of_the_idlest_cache(tmp_path):
    manager = create_manager(tmp_path, 8, 0)
    token_ids = create_tokens(1025)
    for key in ("old", "recent"):
        await run_turn(manager, key, token_ids[:1024])
    await run_turn(manager, "new", token_ids[:100])
    assert manager.count_cached_tokens("old", token_ids) == 768
    assert manager.count_cached_tokens("recent", token_ids) == 1024


async def test_capacity_is_nearly_the_sum_of_memory_and_disk(tmp_path):
    token_ids = create_tokens(1024)
    keys = [f"dialogue-{index}" for index in range(88)]  # 3.5 times the memory
    rng = random.Random(0)
    async with start_services([create_manager(tmp_path, 100, 300)]) as (manager,):
        for key in keys + rng.choices(keys, k=300):
            await run_turn(manager, key, token_ids)
            await wait_for_writes(manager)
            file_bytes = sum(path.stat().st_size for path in tmp_path.iterdir())
            assert file_bytes <= manager.get_usage().disk_used_bytes <= 300 * SMALL_BLOCK_BYTES
        assert manager.get_usage().discarded_tokens == 0


async def run_random_turns(manager, rng, histories):
    """Run turns that grow, edit, abort and delete dialogues, and interleave with disk I/O."""
    for _ in range(60):
        key = rng.choice(list(histories))
        kept_count = rng.choice([1200, 1200, 1200, rng.randrange(1200)])
        new_token_ids = create_tokens(rng.randint(1, 400), rng.getrandbits(32))
        token_ids = np.append(histories[key][:kept_count], new_token_ids)
        lease = manager.acquire(key, token_ids, len(token_ids) + rng.randrange(300))
        await asyncio.sleep(rng.choice([0, 0, 0.002]))
        if rng.random() < 0.03:
            manager.drop(rng.choice(list(histories)))
        if lease is None:
            continue
        if lease.needs_load:
            load = asyncio.create_task(manager.load(lease))
            if rng.random() < 0.1:
                await asyncio.sleep(0)
                load.cancel()
                manager.release(lease, token_ids[:0])
                continue
            assert await load or lease.is_dropped
        write_and_verify_kv(manager, lease, token_ids)
        await asyncio.sleep(rng.choice([0, 0.001]))
        computed_count = rng.randrange(len(token_ids)) if rng.random() < 0.1 else len(token_ids)
        manager.release(lease, token_ids[:computed_count])
        histories[key] = token_ids


@pytest.mark.parametrize("seed", range(12))
async def test_random_interleavings_and_restarts_never_give_wrong_kv(tmp_path, seed):
    rng = random.Random(seed)
    histories = {f"dialogue-{index}": create_tokens(0) for index in range(12)}
    for restart_index in range(3):
        manager = create_manager(tmp_path, 24, rng.choice([0, 5, 30, 200]))
        reported_keys = set()
        manager.subscribe_keys(reported_keys.add, reported_keys.remove)
        async with start_services([manager]):
            await asyncio.gather(*(run_random_turns(manager, rng, histories) for _ in range(4)))
        usage = manager.get_usage()
        assert usage.lease_count == usage.failed_loads == usage.failed_writes == 0, restart_index
        assert usage.disk_used_bytes <= usage.disk_bytes
        assert reported_keys == set(filter(manager.get_entry, histories))
    for key in histories:
        manager.drop(key)
    usage = manager.get_usage()
    assert usage.memory_used_bytes == usage.disk_used_bytes == usage.cache_count == 0
    assert list(tmp_path.iterdir()) == []


async def test_the_cache_of_a_refused_turn_is_not_the_next_victim(tmp_path):
    manager, token_ids = create_manager(tmp_path, 2, 0), create_tokens(200)
    for key in "refused", "idle":
        await run_turn(manager, key, token_ids)
    await asyncio.sleep(0.01)
    manager.mark_used("refused")
    await run_turn(manager, "new", token_ids)
    assert manager.get_entry("refused") and not manager.get_entry("idle")
    await manager.close()


async def test_large_leases_discard_no_recent_cache_while_the_disk_is_full(tmp_path, monkeypatch):
    manager, sizes = create_manager(tmp_path, 48, 100), [2000, 500, 500, 500] * 15
    for index, token_count in enumerate(sizes):
        clock = Mock(**{"monotonic.return_value": index})
        for module in ("manager", "spill_writer"):
            monkeypatch.setattr(f"stickymoe.kv_cache.{module}.time", clock)
        await run_turn(manager, str(index), create_tokens(token_count))
        await wait_for_writes(manager)
    for index, token_count in list(enumerate(sizes))[-20:]:
        assert manager.count_cached_tokens(str(index), create_tokens(3000)) == token_count
    await manager.close()


async def test_restart_with_a_full_disk_keeps_the_most_recent_caches(tmp_path):
    manager, token_ids = create_manager(tmp_path, 16, 30), create_tokens(500)
    for index in range(40):
        await run_turn(manager, str(index), token_ids)
        await wait_for_writes(manager)
    await manager.close()
    manager = create_manager(tmp_path, 16, 30)
    await manager.start()
    assert [index for index in range(30, 40) if manager.get_entry(str(index)) is None] == []
    await manager.close()


async def test_primary_keys_are_ordered_by_use_and_exclude_copies_and_empty_leases(tmp_path):
    async with start_services([create_manager(tmp_path, 8, 100)]) as (manager,):
        for key in ("recent", "old", "standby"):
            await run_turn(manager, key, create_tokens(100))
        manager.acquire("segment", create_tokens(100), 100)
        manager.mark_used("old", idle_s=60)
        manager.set_standby("standby", True)
        assert manager.list_primary_keys() == ["recent", "old"]
        manager.set_standby("standby", False)
        assert manager.list_primary_keys() == ["standby", "recent", "old"]
