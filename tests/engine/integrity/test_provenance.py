"""An integrity failure discards the caches that it can have touched, and no others.

Each of the three engines holds every expert and has no peer, like homes of distant groups.
"""

import contextlib

import numpy as np
import pytest

from stickymoe.errors import UnavailableError
from stickymoe.kv_cache.shared_prefix import hash_prefix
from stickymoe.kv_cache.transfer import CacheTransfer
from tests.support.configs import create_topology
from tests.support.engines import (
    EXPERT_SHAPE,
    assert_matches_reference,
    create_engine_node,
    create_next_request,
    create_request,
)
from tests.support.kv_caches import create_manager, create_tokens, run_turn
from tests.support.transports import start_services, start_transports
from tests.support.waiting import wait_until

FAILURES = {"edge-1": 1}


@pytest.fixture
async def nodes(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        transports = await stack.enter_async_context(start_transports(tmp_path, create_topology()))
        nodes = [create_engine_node(transport) for transport in transports]
        transfers = [CacheTransfer(node.kv_cache, node.transport) for node in nodes]
        services = [item for node in nodes for item in (node.kv_cache, node.engine)]
        await stack.enter_async_context(start_services([*services, *transfers]))
        for node in nodes:
            node.engine.dispatcher.set_local_experts(np.ones(EXPERT_SHAPE, np.bool_))
        yield list(zip(nodes, transfers, strict=True))


def list_keys(node):
    return sorted(node.kv_cache.list_primary_keys() + node.kv_cache.list_standby_keys())


@pytest.mark.parametrize("is_standby", [False, True])
async def test_a_failure_follows_copies_and_spares_other_caches_and_turns(nodes, is_standby):
    (faulty, faulty_transfer), (middle, middle_transfer), (last, _) = nodes
    await faulty.generate(create_request("suspect", 300))
    await middle.generate(create_request("intact", 300))
    assert await faulty_transfer.send_cache(middle.name, "suspect", is_standby)
    for key in "suspect", "intact":
        assert await middle_transfer.send_cache(last.name, key, is_standby)
    request, token_ids = create_request("running", 30, max_tokens=100), []
    generation = last.engine.submit(request, token_ids.extend)
    await wait_until(lambda: token_ids)

    assert last.engine.discard_suspect_caches(FAILURES) == 1
    assert_matches_reference(request, await generation.wait())
    assert list_keys(last) == ["intact", "running"]
    assert not await middle_transfer.send_cache(last.name, "suspect")  # It has yet to hear.
    last.kv_cache.drop("intact")
    assert await middle_transfer.send_cache(last.name, "intact")


async def test_a_turn_on_a_suspect_copy_fails_and_idle_caches_stay(nodes):
    (faulty, transfer), (node, _), _ = nodes
    request, token_ids = create_request("suspect", 300), []
    next_request = create_next_request(
        request, await faulty.generate(request), 9, max_tokens=20_000
    )
    assert await transfer.send_cache(node.name, "suspect")
    await node.generate(create_request("intact", 300))
    generation = node.engine.submit(next_request, token_ids.extend)
    await wait_until(lambda: token_ids)
    node.engine.discard_suspect_caches(FAILURES)
    with pytest.raises(UnavailableError, match="integrity check"):
        await generation.wait()
    assert list_keys(node) == ["intact"]


@pytest.mark.parametrize("use", ["branch", "shared prefix"])
async def test_a_copy_whose_blocks_reach_other_caches_makes_them_suspect(nodes, use):
    (faulty, transfer), (node, _), _ = nodes
    request, kv_cache = create_request("suspect", 300), node.kv_cache
    await faulty.generate(request)
    assert await transfer.send_cache(node.name, "suspect")
    await node.generate(create_request("other", 300))
    if use == "branch":
        await kv_cache.read_blocks(kv_cache.get_entry("suspect"), range(1), range(1))
    else:
        token_ids = request.prompt_token_ids
        prefix = hash_prefix("tenant", token_ids[:256])
        kv_cache.release(
            kv_cache.acquire("suspect", token_ids, 300, prefix=prefix), token_ids[:299]
        )
    assert node.engine.discard_suspect_caches(FAILURES) == 2


async def test_a_former_expert_peer_stays_a_source(nodes):
    (faulty, _), (node, _), (idle, _) = nodes
    for item in node, idle:
        item.engine.dispatcher.set_peer_experts(faulty.name, np.zeros(EXPERT_SHAPE, np.bool_))
    await node.generate(create_request("key", 10))
    for item in node, idle:
        item.engine.dispatcher.set_peer_experts(faulty.name, None)
    await idle.generate(create_request("key", 10))
    assert [item.engine.discard_suspect_caches(FAILURES) for item in (node, idle)] == [1, 0]


async def test_a_recovered_cache_keeps_the_sources_of_the_earlier_process(tmp_path):
    for site in "edge-1", "edge-2":
        manager = create_manager(tmp_path, 8, 16)
        manager.set_peer_sites(frozenset({site}))
        async with start_services([manager]):
            await run_turn(manager, site, create_tokens(300))
            if site == "edge-2":
                assert manager.discard_suspect_caches(FAILURES) == 1
                assert manager.list_primary_keys() == ["edge-2"]
