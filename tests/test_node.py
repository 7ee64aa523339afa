"""The wiring of `node.py`, on real processes with the real engine."""

import asyncio

from stickymoe.client import NodeClient, create_session
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference, run_command
from tests.support.configs import create_nearest_home_topology
from tests.support.waiting import wait_until

REQUEST = TurnRequest(message="a message " * 60, max_tokens=8, ignore_eos=True)


async def test_dialogue_follows_a_drain_a_pause_and_a_graceful_stop(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        entry_site = cluster.sites[0]
        async with cluster.connect(entry_site) as client:
            first = await client.put_turn("d", 0, REQUEST)
            assert first.home == entry_site

            result = run_command("drain", entry_site, "--cluster", cluster.cluster_file)
            assert result.returncode == 0, result.stderr
            second = await client.put_turn("d", 1, REQUEST)
            assert second.home != entry_site
            assert second.usage.cached_tokens > first.usage.prompt_tokens

            cluster.pause(second.home)
            third = await client.put_turn("d", 2, REQUEST)
            assert third.home not in (entry_site, second.home)
            cluster.resume(second.home)

            events, retries = [], []
            long_request = TurnRequest(message="more", max_tokens=200, ignore_eos=True)
            turn = asyncio.create_task(
                client.put_turn("d", 3, long_request, events.append, retries.append)
            )
            await wait_until(lambda: events)
            retries.clear()
            await cluster.stop(third.home)
            assert (await turn).reply == "".join(event.text for event in events)
            assert not retries
            assert "Traceback" not in cluster.read_log(third.home)
            assert_equal_to_reference([await client.get_dialogue("d")], backend="fast")


async def test_status_describes_the_node_and_counts_its_work(tmp_path):
    with run_cluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        async with create_session() as session:
            await NodeClient(session, node.url, cluster.api_key).put_turn("d", 0, REQUEST)
            admin = NodeClient(session, node.url, cluster.admin_key)
            assert "routing_counts" not in await admin.get_status()
            status = await admin.request_json("GET", "/admin/status?routing_counts=1", dict)
    assert (status["name"], status["site"]) == (node.name, node.site)
    assert list(status["experts"]) == [str(layer) for layer in range(24)]
    assert all(0 < len(expert_ids) <= 48 for expert_ids in status["experts"].values())
    assert status["catching_up_shards"] == 0
    assert status["statistics"]["decode_tokens"] == 8
    assert (status["active_dialogues"], status["kv_cache"]["lease_count"]) == (1, 0)
    assert sum(status["routing_counts"][0]) >= 2 * 602
    assert status["cpu_seconds"] >= status["event_loop_cpu_seconds"] > 0
