"""A node that is starved of CPU time hands its work to the others, and returns when it recovers."""

import asyncio

import pytest

from stickymoe.bench.load.throttle import throttle_processes
from stickymoe.client import NodeClient, create_session
from stickymoe.errors import UnavailableError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology

REQUEST = TurnRequest(message="Tell me about tides.", max_tokens=20, ignore_eos=True)
SITE_FIELDS = {"expert_slots": 512, "max_experts_per_layer": 32}
"""Any three such sites hold the model, and no two do."""
SLOW_MESSAGE = "node is slow"
BACKLOG_DUTY_CYCLE_S = 0.05, 0.45
"""A tenth of the time, like the default, but with stalls that no turn can tolerate."""


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(4, SITE_FIELDS)) as cluster:
        yield cluster


async def wait_for_slow_state(cluster, site):
    async with asyncio.timeout(120):
        while (await cluster.get_status(site))["state"] != "slow":
            await asyncio.sleep(0.2)


async def wait_for_health(node, expected):
    async with asyncio.timeout(120):
        while await node.is_ready() != expected:
            await asyncio.sleep(0.2)


async def test_slow_node_sheds_its_dialogues_and_clients_until_it_recovers(cluster):
    slow_site, *other_sites = cluster.sites
    async with (
        create_session() as session,
        cluster.connect(slow_site) as slow_client,
        cluster.connect(*other_sites) as client,
    ):
        node = NodeClient(session, cluster.get_node(slow_site).url, cluster.api_key)
        assert (await slow_client.put_turn("d", 0, REQUEST)).home == slow_site
        pids = [cluster.get_node(slow_site).pid]
        with throttle_processes(pids):
            await wait_for_health(node, expected=False)
            await client.put_turn("starved", 0, REQUEST)
        with throttle_processes(pids, *BACKLOG_DUTY_CYCLE_S):
            await wait_for_slow_state(cluster, slow_site)
            assert not await node.is_ready()
            with pytest.raises(UnavailableError, match="is slow"):
                await node.put_turn("d", 1, REQUEST)
            new_home = (await client.put_turn("d", 1, REQUEST)).home
            assert new_home != slow_site
        await wait_for_health(node, expected=True)
        assert (await slow_client.put_turn("d", 2, REQUEST)).home == new_home
        assert_equal_to_reference([await client.get_dialogue(name) for name in ("d", "starved")])
    assert not any(SLOW_MESSAGE in cluster.read_log(site) for site in other_sites)


async def test_no_node_is_slow_when_all_are_throttled(cluster):
    with throttle_processes(node.pid for node in cluster.nodes):
        async with cluster.connect() as client:
            await asyncio.gather(client.put_turn("throttled", 0, REQUEST), asyncio.sleep(6))
    assert not any(SLOW_MESSAGE in cluster.read_log(site) for site in cluster.sites)
