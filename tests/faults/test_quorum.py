"""Scripted faults that leave no safe quorum. Random rounds rarely reach these states."""

import asyncio
import contextlib
import random

import pytest

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.injector import PARTITION_ACTIONS, FaultInjector
from benchmarks.audit.record import Fault
from benchmarks.audit.recorder import open_recorder
from benchmarks.audit.runner import check_record, run_proxied_cluster
from tests.support.configs import create_topology


@contextlib.asynccontextmanager
async def run_audited_dialogue(root):
    """Yield a fault injector for three sites, and a client whose record is checked on leaving."""
    rng = random.Random(1)
    with run_proxied_cluster(create_topology(3, log_shards=1024), root) as (cluster, proxy):
        async with open_recorder(cluster.local.description) as recorder:
            injector = FaultInjector(cluster, proxy, recorder.operations, rng)
            client = DialogueClient(recorder, rng)
            yield injector, client
            await client.read_dialogue()
    assert injector.findings + check_record(recorder) == []


@contextlib.asynccontextmanager
async def hold_fault(injector, action, *sites):
    fault = Fault(action, "replica", "", sites)
    injector.inject_fault(fault)
    await asyncio.sleep(1)  # The proxy process applies a partition asynchronously.
    yield
    await injector.revert_fault(fault)


async def test_node_without_a_quorum_answers_unavailable_until_the_fault_ends(tmp_path):
    faults = [(action, "edge-1") for action in PARTITION_ACTIONS]
    async with run_audited_dialogue(tmp_path) as (injector, client):
        for fault in [*faults, ("full_disk", "edge-2", "edge-3")]:
            request = client.create_request(max_tokens=4)
            async with hold_fault(injector, *fault):
                client.entry_node = "edge-1-0"
                assert (await client.send_request(request)).outcome == "unavailable", fault
            assert (await client.run_turn(request)).outcome == "ok", fault


@pytest.mark.parametrize("action", ["wipe", "old_disk"])
async def test_replica_that_lost_a_turn_forms_no_quorum_with_one_that_missed_it(tmp_path, action):
    async with run_audited_dialogue(tmp_path) as (injector, client):
        cluster = injector.cluster
        await client.run_turn()
        await injector.save_snapshot("edge-2")
        await cluster.block("edge-3")
        client.entry_node = "edge-1-0"
        saved = await client.run_turn()
        cluster.pause("edge-1")
        async with hold_fault(injector, action, "edge-2"):
            await cluster.block("edge-3", [])

        client.entry_node = "edge-3-0"
        client.requests.pop()
        assert (await client.send_request(client.create_request())).outcome == "unavailable"
        cluster.resume("edge-1")
        assert (await client.run_turn(saved.request)).outcome == "ok"
