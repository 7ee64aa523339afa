"""A node with entry processes acts as one server: they share its limits, status and lifetime."""

import asyncio
import os
import signal
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.process import list_node_pids
from stickymoe.config.api_keys import ApiKeys, Tenant, hash_key
from stickymoe.config.files import load_file, write_json_file
from stickymoe.config.node_config import load_node_config
from stickymoe.errors import BusyError, UnauthorizedError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.waiting import wait_until

REQUEST = TurnRequest(message="hello", max_tokens=8, ignore_eos=True)
# All of this many connections reach the same one of two processes with a probability of 2e-12.
CONNECTION_COUNT = 40


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("STICKYMOE_ENTRY_PROCESSES", "2")
    with run_cluster(tmp_path) as running_cluster:
        yield running_cluster


async def put_turn(node, key, dialogue_id, request=REQUEST, on_token=lambda _event: None):
    """Use a new connection, which may reach either process."""
    async with create_session() as session:
        return await NodeClient(session, node.url, key).put_turn(dialogue_id, 0, request, on_token)


async def get_page(node, path):
    async with aiohttp.request("GET", node.url + path) as response:
        return response.status, await response.text()


def has_exited(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


async def test_processes_share_the_status_the_keys_and_the_limits(cluster):
    node, other = cluster.nodes[:2]
    _, *entry_pids = list_node_pids(node.pid)
    for index in range(CONNECTION_COUNT):
        assert (await put_turn(node, cluster.api_key, f"d{index}")).home == node.site
    async with cluster.connect(other.site) as client:
        assert (await client.put_turn("d0", 1, REQUEST)).home == node.site
        assert_equal_to_reference([await client.get_dialogue("d0")], backend="fast")

    status = await cluster.get_status(node.site)
    assert status["statistics"]["entry_first_token_count"] == CONNECTION_COUNT
    assert [usage["pid"] for usage in status["entry_processes"]] == entry_pids
    entry_s = sum(usage["cpu_seconds"] for usage in status["entry_processes"])
    assert status["cpu_seconds"] > entry_s + status["event_loop_cpu_seconds"]
    _, metrics = await get_page(node, "/metrics")
    assert f"stickymoe_commit_seconds_count {CONNECTION_COUNT}.0" in metrics
    assert 'stickymoe_entry_cpu_seconds_total{process="1"}' in metrics
    for pid in entry_pids:
        assert os.sched_getaffinity(pid) == os.sched_getaffinity(node.pid)
        assert "/models/" not in Path(f"/proc/{pid}/maps").read_text()

    keys_file = load_node_config(cluster.local.directory.get_config_file(node.name)).api_keys_file
    tenant = Tenant(name="metered", key_hashes=(hash_key("metered"),), max_turns_per_minute=1)
    write_json_file(keys_file, replace(load_file(keys_file, ApiKeys, "json"), tenants=(tenant,)))
    reload_count = cluster.read_log(node.site).count("API keys reloaded")
    os.kill(node.pid, signal.SIGHUP)
    await wait_until(
        lambda: cluster.read_log(node.site).count("API keys reloaded") == reload_count + 2
    )
    for key, error_type, admitted_count in (
        (cluster.api_key, UnauthorizedError, 0),
        ("metered", BusyError, 1),
    ):
        turns = (put_turn(node, key, f"m{index}") for index in range(CONNECTION_COUNT))
        outcomes = await asyncio.gather(*turns, return_exceptions=True)
        assert sum(not isinstance(item, error_type) for item in outcomes) == admitted_count


async def test_processes_stop_and_die_together(cluster):
    first, second, third = cluster.nodes
    for pid in list_node_pids(first.pid)[:2]:
        os.kill(pid, signal.SIGSTOP)
        probes = [asyncio.create_task(get_page(first, "/health")) for _ in range(CONNECTION_COUNT)]
        answered, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
        status, body = answered.pop().result()
        assert (status, "a process of this node did not answer" in body) == (503, True)
        os.kill(pid, signal.SIGCONT)
        await asyncio.gather(*probes)

    # A service manager signals every process.
    events, pids = [], list_node_pids(first.pid)
    request = replace(REQUEST, max_tokens=200)
    turn = asyncio.create_task(put_turn(first, cluster.api_key, "d", request, events.append))
    await wait_until(lambda: events or turn.done())
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    assert (await turn).reply == "".join(event.text for event in events)
    await wait_until(lambda: all(map(has_exited, pids)))
    assert "Traceback" not in cluster.read_log(first.site)

    for node, killed_index in ((second, 0), (third, 1)):
        pids = list_node_pids(node.pid)
        assert len(pids) == 3
        os.kill(pids[killed_index], signal.SIGKILL)
        await wait_until(lambda pids=pids: all(map(has_exited, pids)))
    assert "an entry process of this node has exited" in cluster.read_log(third.site)
