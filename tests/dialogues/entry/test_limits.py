"""Per-tenant and per-dialogue limits."""

import asyncio
import contextlib
import gc
import itertools
import math
import random

import pytest

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.dialogues.entry.turn_limiter import TurnLimiter
from stickymoe.errors import BusyError
from tests.support.dialogue_cluster import verify_history
from tests.support.waiting import wait_until


@pytest.mark.parametrize("seed", range(5))
def test_no_interval_admits_more_than_the_burst_plus_the_rate(seed):
    rng, limiter = random.Random(seed), TurnLimiter(TenantUsageTable())
    tenant = Tenant(name="acme", max_turns_per_minute=30)
    admission_times = []
    for now_s in itertools.accumulate(rng.choices([0, 0.3, 300], [50, 50, 1], k=1000)):
        with contextlib.suppress(BusyError):
            limiter.acquire_turn(tenant, now_s)
            admission_times.append(now_s)
    assert 30 < len(admission_times) < 1000
    for (first, start_s), (last, end_s) in itertools.combinations(enumerate(admission_times), 2):
        assert last - first + 1 <= 30 + (end_s - start_s) / 2 + 1e-6


def test_turn_is_admitted_after_the_announced_delay():
    tenant, limiter = Tenant(name="acme", max_turns_per_minute=1), TurnLimiter(TenantUsageTable())
    limiter.acquire_turn(tenant, 100.0)
    with pytest.raises(BusyError) as refusal:
        limiter.acquire_turn(tenant, 115.0)
    assert refusal.value.retry_after_s == pytest.approx(45)
    limiter.acquire_turn(tenant, 160.001)


async def test_rate_limit_applies_neither_to_replays_nor_to_other_tenants(cluster):
    node = cluster.nodes[0]
    saved = await node.put_turn("d", 0, key="metered")
    with pytest.raises(BusyError, match="max_turns_per_minute=1") as refusal:
        await node.put_turn("d", 1, key="metered")
    assert 1 < refusal.value.retry_after_s <= 60
    assert (await node.put_turn("d", 0, key="metered")).reply == saved.reply
    await node.put_turn("d", 0, key="bob")


@pytest.mark.parametrize(
    ("key", "expected_message"), [("serial", "max_concurrent_requests=1"), ("alice", "body bytes")]
)
async def test_requests_in_flight_are_bounded(cluster, monkeypatch, key, expected_message):
    monkeypatch.setattr("stickymoe.api.http.request_limiter.MAX_TENANT_BODY_BYTES", 2000)
    node, message = cluster.nodes[0], "x" * 1000
    cluster.configure_engines(token_limit=5)
    running = node.put_turn("first", 0, message, key)
    await running.wait_for_tokens(5)
    with pytest.raises(BusyError, match=expected_message):
        await node.put_turn("second", 0, message, key)
    await node.put_turn("second", 0, message, "bob", max_tokens=3)
    cluster.configure_engines(token_limit=math.inf)
    await running
    await node.put_turn("second", 0, message, key)


@pytest.mark.parametrize("index", [0, 1], ids=["duplicates", "waiting"])
async def test_requests_attached_to_a_running_turn_are_bounded(cluster, monkeypatch, index):
    monkeypatch.setattr("stickymoe.dialogues.home.running_turn.MAX_ATTACHED_REQUESTS", 3)
    home = cluster.nodes[0]
    cluster.configure_engines(token_limit=5)
    running = home.put_turn("d", 0)
    await running.wait_for_tokens(5)
    turns = [node.put_turn("d", index) for node in cluster.nodes * 2]
    await wait_until(lambda: sum(turn.task.done() for turn in turns) == 4)
    cluster.configure_engines(token_limit=math.inf)
    results = await asyncio.gather(running, *turns, return_exceptions=True)
    assert [type(result) for result in results if isinstance(result, Exception)] == [BusyError] * 4
    await verify_history(home, "d", index + 1)


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("entry_index", [0, 1])
async def test_a_refusal_is_freed_without_the_cycle_collector(cluster, entry_index, index):
    if index:
        await cluster.nodes[0].put_turn("a", 0)
    cluster.configure_engines(refusal=BusyError("full"))
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        with pytest.raises(BusyError, match="full"):
            await cluster.nodes[entry_index].put_turn("a", index)
        await asyncio.sleep(0.05)
        gc.collect()
        type_names = {type(item).__name__ for item in gc.garbage}
        assert type_names.isdisjoint({"RunningTurn", "TurnCall", "_PendingCall"})
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
