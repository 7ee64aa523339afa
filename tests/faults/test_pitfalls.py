"""Failures known from other serving systems that need a cluster of real processes."""

import asyncio
import contextlib
import random
import time

import pytest

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.load import generate_load
from benchmarks.audit.nodes import check_node_logs, check_nodes_are_idle, fetch_statuses
from benchmarks.audit.recorder import DisconnectError, open_recorder
from benchmarks.audit.runner import check_record, read_all_dialogues
from stickymoe.bench.concurrency import run_bounded
from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.keys import KeyEditor
from stickymoe.errors import NotFoundError
from stickymoe.schema import DrainStatus, TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.configs import create_nearest_home_topology
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_audited_cluster(root, topology):
    """On leaving, require idle nodes, logs without errors and a record without violations."""
    with run_cluster(root, topology) as cluster:
        async with open_recorder(cluster.local.description) as recorder:
            yield cluster, recorder
            assert await check_nodes_are_idle(cluster) == []
            await read_all_dialogues(recorder, random.Random(0))
        assert list(check_node_logs(cluster)) == []
    assert check_record(recorder) == []


def create_clients(recorder, node, client_count):
    clients = [DialogueClient(recorder, random.Random(seed)) for seed in range(client_count)]
    for client in clients:
        client.entry_node = node.name
    return clients


async def set_draining(cluster, site, is_draining):
    async with create_session() as session:
        admin = NodeClient(session, cluster.get_node(site).url, cluster.admin_key)
        body = {"draining": is_draining}
        return await admin.request_json("PUT", "/admin/drain", DrainStatus, body)


async def measure_cpu_fraction(cluster):
    """Return the busiest node's use of one core over two seconds."""
    start_s, before = time.monotonic(), await fetch_statuses(cluster)
    await asyncio.sleep(2)
    pairs = zip(before, await fetch_statuses(cluster), strict=True)
    cpu_s = max(new["cpu_seconds"] - old["cpu_seconds"] for old, new in pairs)
    return cpu_s / (time.monotonic() - start_s)


async def test_disconnects_in_any_phase_and_during_moves_release_every_site(tmp_path):
    rng = random.Random(1)

    def disconnect_in_decode(progress):
        if progress.token_count >= 3:
            raise DisconnectError

    async def send_and_disconnect(client):
        await asyncio.sleep(rng.uniform(0, 2))
        client.entry_node = recorder.choose_node(rng)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rng.choice([0.005, 0.03, 0.1, TIMEOUT_S])):
                # A reply that is not cancelled would outlast `check_nodes_are_idle`.
                await client.send_request(client.create_request(300, 2000), disconnect_in_decode)

    topology = create_nearest_home_topology(3, {}, {"rtt_ms": 4, "bandwidth_mbps": 200})
    async with run_audited_cluster(tmp_path, topology) as (cluster, recorder):
        clients = create_clients(recorder, cluster.get_node("edge-1"), 50)
        await run_bounded(lambda client: client.run_turn(client.create_request(200)), clients, 8)
        assert (await set_draining(cluster, "edge-1", True)).remaining_dialogues > 0
        await asyncio.gather(*map(send_and_disconnect, clients))
        await set_draining(cluster, "edge-1", False)
        assert await check_nodes_are_idle(cluster) == []
        await run_bounded(DialogueClient.run_turn, clients, 8)
    assert any(operation.outcome == "disconnected" for operation in recorder.operations)


async def test_cluster_serves_and_settles_around_three_restarts_of_a_home(tmp_path):
    rng = random.Random(1000)
    topology = create_nearest_home_topology(4)
    async with run_audited_cluster(tmp_path, topology) as (cluster, recorder):
        clients = create_clients(recorder, cluster.get_node("edge-1"), 200)
        await run_bounded(lambda client: client.run_turn(client.create_request(20, 1)), clients, 1)
        assert (await cluster.get_status("edge-1"))["active_dialogues"] == 200
        async with generate_load(recorder, rng, client_count=8, think_s=0.5):
            for restart_index in range(3):
                cluster.kill("edge-1")
                await run_bounded(DialogueClient.run_turn, clients[restart_index::3], 32)
                await cluster.restart("edge-1")
                await cluster.wait_until_caught_up()
        async with asyncio.timeout(60):
            while await measure_cpu_fraction(cluster) > 0.1:
                pass
        assert all(cluster.read_log(site).count("\n") < 500 for site in cluster.sites)


async def test_growing_dialogues_in_a_full_cache_are_refused_but_never_preempted(tmp_path):
    async def grow_dialogue(client):
        for _ in range(5):
            await client.run_turn(client.create_request(100, 16))

    # Each cache holds about four of the twelve dialogues, which all move over a thin link.
    topology = create_nearest_home_topology(
        3, {"kv_memory_mib": 4}, {"bandwidth_mbps": 150}, max_context_tokens=1280
    )
    async with run_audited_cluster(tmp_path, topology) as (cluster, recorder):
        clients = create_clients(recorder, cluster.get_node("edge-1"), 12)
        await run_bounded(lambda client: client.run_turn(client.create_request(150)), clients, 1)
        for site in ("edge-2", "edge-1"):
            await set_draining(cluster, site, True)
        await asyncio.gather(*map(grow_dialogue, clients))
        statuses = await fetch_statuses(cluster)
    attempts = [operation for operation in recorder.operations if operation.method == "PUT"]
    assert any("KV memory" in operation.error_message for operation in attempts)
    assert all(operation.event or not operation.streamed_text for operation in attempts)
    usages = [operation.event.usage for operation in attempts if operation.event]
    assert len(usages) == 12 * 6
    # A preemption storm would prefill some contexts repeatedly.
    prefill_tokens = sum(status["statistics"]["prefill_tokens"] for status in statuses)
    assert prefill_tokens < sum(usage.prompt_tokens for usage in usages)


async def test_tenants_share_no_cache_before_or_after_a_move(tmp_path):
    request = TurnRequest(message="x" * 512, max_tokens=4, ignore_eos=True)
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        keys = KeyEditor(cluster.local.directory)
        other_key = keys.add_tenant_key("other")
        keys.save_keys()
        await wait_until(lambda: all("reloaded" in cluster.read_log(s) for s in cluster.sites))
        async with cluster.connect("edge-1") as owner:
            await owner.put_turn("d", 0, request)
            async with cluster.connect("edge-1", key=other_key) as other:
                assert (await other.put_turn("e", 0, request)).usage.cached_tokens == 0
            async with asyncio.timeout(TIMEOUT_S):
                while (await set_draining(cluster, "edge-1", True)).remaining_dialogues:
                    await asyncio.sleep(0.1)
            moved = await owner.put_turn("d", 1, request)
            assert moved.home != "edge-1" and moved.usage.cached_tokens > 512
            async with cluster.connect(moved.home, key=other_key) as other:
                with pytest.raises(NotFoundError):
                    await other.get_dialogue("d")
                turn = await other.put_turn("d", 0, request)
                assert (turn.home, turn.usage.cached_tokens) == (moved.home, 0)
            assert (await owner.put_turn("d", 2, request)).usage.cached_tokens > 1024
