"""A renamed cache keeps its KV in either tier, and its file keeps no token that it has lost."""

import pytest

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from tests.support import kv_caches
from tests.support.kv_caches import (
    create_manager,
    create_tokens,
    evict_from_memory,
    run_turn,
    wait_for_writes,
)

TOKEN_IDS = create_tokens(1000)


@pytest.fixture(autouse=True)
def ignore_keys_in_kv(monkeypatch):
    compute_kv = kv_caches.compute_kv
    monkeypatch.setattr(kv_caches, "compute_kv", lambda pool, _key, ids: compute_kv(pool, "", ids))


@pytest.mark.parametrize("is_spilled", [False, True])
@pytest.mark.parametrize("token_count", [300, 512, 600, 5000])
async def test_renamed_cache_is_reused_up_to_its_limit(tmp_path, is_spilled, token_count):
    manager, events = create_manager(tmp_path, 8, 16), []
    await run_turn(manager, "old", TOKEN_IDS[:600])
    if is_spilled:
        await evict_from_memory(manager)
    manager.subscribe_keys(lambda key: events.append(f"+{key}"), lambda key: events.append(key))
    assert manager.rename("old", "new", token_count)
    assert (events, manager.count_tokens("old")) == (["old", "+new"], 0)
    assert await run_turn(manager, "new", TOKEN_IDS) == min(token_count, 600)
    await evict_from_memory(manager)
    assert await run_turn(manager, "new", TOKEN_IDS) == 999
    manager.drop("new")
    await wait_for_writes(manager)
    assert not list(tmp_path.iterdir())


async def test_leased_or_missing_cache_is_not_renamed(tmp_path):
    manager = create_manager(tmp_path, 8, 0)
    await run_turn(manager, "idle", TOKEN_IDS[:100])
    manager.acquire("leased", TOKEN_IDS[:100], 100)
    for key, new_key in [("leased", "new"), ("idle", "leased"), ("missing", "new")]:
        assert not manager.rename(key, new_key, 100)
    assert manager.count_tokens("idle") == 100


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("token_count", [BLOCK_SIZE, len(TOKEN_IDS)])
async def test_file_loses_its_former_key_and_the_cut_tokens(tmp_path, is_written, token_count):
    def list_files():
        entries = manager._store.recover_entries(manager.provenance)
        return [(entry.key, len(entry.token_ids)) for entry in entries]

    manager = create_manager(tmp_path, 8, 16)
    await run_turn(manager, "unsaved", TOKEN_IDS)
    if is_written:
        await wait_for_writes(manager)
    assert manager.rename("unsaved", "saved", token_count)
    await wait_for_writes(manager)
    assert list_files() == [("saved", token_count)]
    await evict_from_memory(manager)
    assert await run_turn(manager, "saved", TOKEN_IDS) == min(token_count, 999)
