"""Standby copies and drain between real nodes. Replies must equal the reference."""

import asyncio

from stickymoe.client import NodeClient, create_session
from stickymoe.config.policies import Policies
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference, run_command
from tests.support.configs import create_nearest_home_topology, create_topology
from tests.support.engines import MODEL
from tests.support.waiting import wait_until

NEXT_REQUEST = TurnRequest(message="and then?", max_tokens=16, ignore_eos=True)
FIRST_REQUEST = TurnRequest(message="abc " * 300, max_tokens=8)
LONG_REQUEST = TurnRequest(message="abc " * (MAX_REBUILD_TOKENS // 4), max_tokens=8)


async def fetch_statuses(cluster, nodes):
    async with create_session() as session:
        clients = [NodeClient(session, node.url, cluster.admin_key) for node in nodes]
        return [await client.get_status() for client in clients]


async def find_only_home_node(cluster):
    statuses = zip(cluster.nodes, await fetch_statuses(cluster, cluster.nodes), strict=True)
    (home,) = (node for node, status in statuses if status["active_dialogues"])
    return home


async def wait_for_spilled_tokens(cluster, nodes, token_count):
    """An interrupted copy is spilled too, so wait for every block."""
    byte_count = count_blocks(token_count) * BLOCK_SIZE * MODEL.config.kv_bytes_per_token

    def is_spilled(status):
        usage = status["kv_cache"]
        spilled_bytes = min(usage["written_bytes"], usage["disk_used_bytes"])
        return spilled_bytes >= byte_count and not usage["lease_count"]

    async with asyncio.timeout(TIMEOUT_S):
        while not any(map(is_spilled, await fetch_statuses(cluster, nodes))):
            await asyncio.sleep(0.02)


async def start_filler_turn(client, dialogue_id, max_tokens):
    """Return the task of turn 0, once it is streaming."""
    request, events = TurnRequest(message="x", max_tokens=max_tokens, ignore_eos=True), []
    task = asyncio.create_task(client.put_turn(dialogue_id, 0, request, events.append))
    await wait_until(lambda: events, TIMEOUT_S)
    return task


async def test_a_long_dialogue_resumes_from_its_standby_copy(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        async with cluster.connect() as client:
            first = await client.put_turn("a", 0, LONG_REQUEST)
            other_nodes = [node for node in cluster.nodes if node.site != first.home]
            await wait_for_spilled_tokens(cluster, other_nodes, MAX_REBUILD_TOKENS)
            await cluster.wait_until_caught_up()
            cluster.kill(first.home)
            second = await client.put_turn("a", 1, NEXT_REQUEST)
            dialogue = await client.get_dialogue("a")
    assert second.usage.cached_tokens > MAX_REBUILD_TOKENS
    assert_equal_to_reference([dialogue])


async def test_a_dialogue_resumes_from_its_mirror_after_its_homes_crash(tmp_path):
    """The cache exceeds `MAX_REBUILD_TOKENS`, because a busy node mirrors no shorter one.

    Without `standby_caches` and `parallel_prefill`, the mirror holds the only copy.
    """
    policies = Policies(home_selection="nearest", standby_caches=False, parallel_prefill=False)
    with run_cluster(tmp_path, create_topology(3, {"node_count": 2}, policies=policies)) as cluster:
        await cluster.wait_until_caught_up()
        async with cluster.connect("edge-1") as client:
            first = await client.put_turn("a", 0, LONG_REQUEST)
        home = await find_only_home_node(cluster)
        other_nodes = [node for node in cluster.nodes if node != home]
        await wait_for_spilled_tokens(cluster, other_nodes, first.usage.prompt_tokens)
        cluster.local.kill_nodes([home.name])
        async with cluster.connect() as client:
            second = await client.put_turn("a", 1, NEXT_REQUEST)
            dialogue = await client.get_dialogue("a")
    assert second.usage.cached_tokens >= first.usage.prompt_tokens > MAX_REBUILD_TOKENS
    assert_equal_to_reference([dialogue], "fast")


async def test_drain_after_a_restart_moves_the_recovered_caches(tmp_path):
    request = TurnRequest(message="abc " * 300, max_tokens=8)
    dialogue_ids = [f"d{number}" for number in range(8)]
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        async with cluster.connect("edge-1") as client:
            turns = [await client.put_turn(name, 0, request) for name in dialogue_ids]
        assert {turn.home for turn in turns} == {"edge-1"}
        await cluster.stop("edge-1")
        await cluster.restart("edge-1")
        await cluster.wait_until_caught_up()
        arguments = "drain", "edge-1", "--cluster", cluster.cluster_file
        result = await asyncio.to_thread(run_command, *arguments)
        assert "is drained: 8 dialogues moved, 0 remaining" in result.stdout
        cluster.kill("edge-1")
        async with cluster.connect() as client:
            turns = [await client.put_turn(name, 1, NEXT_REQUEST) for name in dialogue_ids]
            dialogues = [await client.get_dialogue(name) for name in dialogue_ids]
    assert all(turn.usage.cached_tokens > 1200 for turn in turns)
    assert_equal_to_reference(dialogues)


async def test_a_turn_that_a_stopping_home_redirects_loads_its_cache_from_it(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        await cluster.wait_until_caught_up()
        home, other_site, *_ = cluster.sites
        async with cluster.connect(home) as client, cluster.connect(other_site) as other_client:
            first = await client.put_turn("a", 0, FIRST_REQUEST)
            filler = await start_filler_turn(client, "filler", 20_000)
            stop_task = asyncio.create_task(cluster.stop(home))
            await wait_until(lambda: "node stopping" in cluster.read_log(home), TIMEOUT_S)
            second = await other_client.put_turn("a", 1, NEXT_REQUEST)
            filler.cancel()
            await stop_task
            dialogue = await other_client.get_dialogue("a")
    assert home == first.home != second.home and second.usage.cached_tokens > 1200
    assert_equal_to_reference([dialogue])
