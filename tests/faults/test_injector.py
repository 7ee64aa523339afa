"""The faults that leave processes running have the intended effect, and can be reverted."""

import asyncio
import random

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.injector import PARTITION_ACTIONS, FaultInjector
from benchmarks.audit.record import Fault
from benchmarks.audit.recorder import open_recorder
from benchmarks.audit.runner import check_record, run_proxied_cluster
from tests.support.configs import create_topology


async def test_node_without_a_quorum_answers_unavailable_until_the_fault_ends(tmp_path):
    faults = [Fault(action, "entry", "", ("edge-1",)) for action in PARTITION_ACTIONS]
    faults.append(Fault("full_disk", "replica", "", ("edge-2", "edge-3")))
    rng = random.Random(1)
    with run_proxied_cluster(create_topology(3), tmp_path) as (cluster, proxy):
        async with open_recorder(cluster.local.description) as recorder:
            injector = FaultInjector(cluster, proxy, recorder.operations, rng)
            client = DialogueClient(recorder, rng)
            for fault in faults:
                request = client.create_request(max_tokens=4)
                injector.inject_fault(fault)
                await asyncio.sleep(1)  # The proxy process applies a partition asynchronously.
                client.entry_node = cluster.get_node("edge-1").name
                assert (await client.send_request(request)).outcome == "unavailable", fault
                await injector.revert_fault(fault)
                assert (await client.run_turn(request)).outcome == "ok", fault
            await client.read_dialogue()
    assert check_record(recorder) == []
