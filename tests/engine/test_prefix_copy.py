import pytest

from stickymoe.engine import prefix_copy
from tests.support import kv_caches
from tests.support.kv_caches import create_manager, create_tokens, evict_from_memory, run_turn
from tests.support.transports import start_services

TOKEN_IDS = create_tokens(1100)


@pytest.fixture
async def manager(tmp_path, monkeypatch):
    """The cache "parent" has 1,000 tokens. KV depends on the tokens alone."""
    monkeypatch.setattr(prefix_copy, "MAX_CHUNK_BYTES", 2 * kv_caches.SMALL_BLOCK_BYTES)
    compute_kv = kv_caches.compute_kv
    monkeypatch.setattr(
        kv_caches, "compute_kv", lambda manager, _key, token_ids: compute_kv(manager, "", token_ids)
    )
    async with start_services([create_manager(tmp_path, 10, 100)]) as (manager,):
        await run_turn(manager, "parent", TOKEN_IDS[:1000])
        await kv_caches.wait_for_writes(manager)
        yield manager


async def copy_and_verify(manager):
    lease = manager.acquire("branch", TOKEN_IDS, len(TOKEN_IDS))
    lease.num_cached_tokens = await prefix_copy.copy_prefix(manager, "parent", lease, TOKEN_IDS)
    kv_caches.write_and_verify_kv(manager, lease, TOKEN_IDS)
    manager.release(lease, TOKEN_IDS)
    return lease.num_cached_tokens


@pytest.mark.parametrize("is_spilled", [False, True])
async def test_prefix_is_copied_from_either_tier_and_spills(manager, is_spilled):
    if is_spilled:
        await evict_from_memory(manager)
    assert await copy_and_verify(manager) == 1000
    await evict_from_memory(manager)
    assert await run_turn(manager, "branch", TOKEN_IDS) == len(TOKEN_IDS) - 1
    assert await run_turn(manager, "parent", TOKEN_IDS) == 1000


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_copy_ends_when_its_source_is_overwritten(manager, monkeypatch, is_dropped):
    read_blocks = manager.read_blocks

    async def overwrite_and_read(entry, run, layers):
        if run.start < 2:
            return await read_blocks(entry, run, layers)
        if is_dropped:
            manager.drop("parent")
        await run_turn(manager, "parent", create_tokens(1000, seed=1))
        return await read_blocks(manager.get_entry("parent"), run, layers)

    monkeypatch.setattr(manager, "read_blocks", overwrite_and_read)
    assert await copy_and_verify(manager) == 512
