"""No KV that predates an integrity failure is used once a node knows of that failure."""

import asyncio
import contextlib

import numpy as np
import pytest

from stickymoe.engine.integrity import failure_registry
from stickymoe.engine.integrity.failure_registry import FailureRegistry
from stickymoe.errors import IntegrityError, UnavailableError
from stickymoe.kernels.weight_checksums import Chunk
from stickymoe.kv_cache.transfer import CacheTransfer
from tests.support.engines import (
    EXPERT_SHAPE,
    assert_matches_reference,
    create_request,
    start_engines,
)
from tests.support.kv_caches import create_manager, create_tokens, run_turn
from tests.support.transports import FINGERPRINT, start_memberships, start_services
from tests.support.waiting import wait_until


async def test_a_new_epoch_ends_running_turns_and_keeps_none_of_their_kv(tmp_path):
    token_ids, request = [], create_request("running", 300)
    async with start_engines(tmp_path) as (node, *_):
        await node.generate(create_request("idle", 300))
        long_request = create_request("running", 300, max_tokens=20_000)
        generation = node.engine.submit(long_request, token_ids.extend)
        await wait_until(lambda: token_ids)
        node.engine.discard_suspect_caches({"edge-2": 1})
        assert node.kv_cache.get_entry("running") is None
        generation.stop_after(1)
        with pytest.raises(UnavailableError, match="integrity check"):
            await generation.wait()
        assert node.kv_cache.get_usage().cache_count == 0
        result = await node.generate(request)
    assert result.num_cached_tokens == 0
    assert_matches_reference(request, result)


async def test_a_cache_is_not_copied_from_a_peer_in_another_epoch(tmp_path):
    async with start_engines(tmp_path) as (node, peer, _):
        transfers = [CacheTransfer(item.kv_cache, item.transport) for item in (node, peer)]
        await peer.generate(create_request("key", 300))
        async with start_services(transfers) as (transfer, _):
            assert await transfer.fetch_cache(peer.name, "key")
            node.engine.discard_suspect_caches({"edge-2": 1})
            assert not await transfer.fetch_cache(peer.name, "key")
        assert node.kv_cache.get_usage().cache_count == 0


async def test_only_spill_files_of_the_current_epoch_are_recovered(tmp_path):
    for failures, expected_count in [
        ({"near": 1}, 0),
        ({"near": 1}, 299),
        ({"near": 1, "far": 1}, 299),
        ({"near": 2, "far": 1}, 0),
    ]:
        manager = create_manager(tmp_path, 8, 8)
        manager.set_peer_sites(frozenset({"near"}))
        manager.discard_suspect_caches(failures)
        async with start_services([manager]):
            assert await run_turn(manager, "key", create_tokens(300)) == expected_count


@pytest.mark.parametrize("report_peer_count", [0, 1])
async def test_a_peer_that_misses_the_report_learns_of_the_failure(
    tmp_path, monkeypatch, report_peer_count
):
    """It learns from another peer, or else from the restarted node."""
    monkeypatch.setattr(failure_registry, "MAX_REPORT_PEERS", report_peer_count)
    monkeypatch.setattr(failure_registry, "REPORT_TIMEOUT_S", 60)
    async with contextlib.AsyncExitStack() as stack:
        nodes = await stack.enter_async_context(start_engines(tmp_path))
        transports = [node.transport for node in nodes]
        memberships = await stack.enter_async_context(start_memberships(transports))
        faulty, *others = (
            FailureRegistry(node.transport, FINGERPRINT, membership, node.engine)
            for node, membership in zip(nodes, memberships, strict=True)
        )
        await stack.enter_async_context(start_services(others))
        for node in nodes:
            node.transport.config.data_dir.mkdir(exist_ok=True)
            await node.generate(create_request("key", 10))
        await asyncio.to_thread(faulty.report_failure)
        if not report_peer_count:
            await stack.enter_async_context(start_services([faulty]))
        await wait_until(lambda: not any(node.kv_cache.get_entry("key") for node in nodes[1:]))
        assert (
            len({node.kv_cache.provenance.create_tag(frozenset({"edge-1"})) for node in nodes[1:]})
            == 1
        )


async def test_a_damaged_expert_is_detected_although_it_leaves_before_its_scrub(
    tmp_path, monkeypatch
):
    async with start_engines(tmp_path) as (node, *_):
        monkeypatch.setattr(Chunk, "is_intact", lambda *_: False)
        with pytest.raises(IntegrityError):
            node.engine.dispatcher.set_local_experts(np.zeros(EXPERT_SHAPE, np.bool_))
