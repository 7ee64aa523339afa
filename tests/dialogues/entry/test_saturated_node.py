"""A starved node gets no work that it has no time for, or that no caller needs."""

import asyncio
import contextlib
import http.client
import json
import math
import time

import pytest

from stickymoe.api.http.slow_node_limiter import MAX_RUNNING_REQUESTS
from stickymoe.errors import UnauthorizedError, UnavailableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import MIN_CONGESTED_CALL_COUNT
from stickymoe.turn_log import node_environment
from stickymoe.turn_log.core.messages import Purge, Read
from tests.dialogues.entry.test_shedding import set_slow
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until

WAIT_FOREVER = Method("test.wait_forever", type(None), type(None))


async def test_saturated_node_refuses_requests_beyond_a_few(cluster):
    node = cluster.nodes[0]
    expected = await node.put_turn("saved", 0)
    cluster.configure_engines(token_limit=1)
    turns = [node.put_turn(f"running-{index}", 0) for index in range(MAX_RUNNING_REQUESTS + 1)]
    await asyncio.gather(*(turn.wait_for_tokens(1) for turn in turns))
    node.membership.is_saturated = True
    with pytest.raises(UnavailableError, match="starved of CPU time"):
        await node.client.get_dialogue("saved")
    assert await node.admin.get_status()
    cluster.configure_engines(token_limit=math.inf)
    await asyncio.gather(*turns)
    assert (await node.put_turn("saved", 0)).reply == expected.reply


@pytest.mark.parametrize("is_connected", [False, True])
async def test_saturated_node_refuses_in_one_iteration(cluster, is_connected):
    node = cluster.nodes[0]
    address = node.config.address
    client = http.client.HTTPConnection(address.host, address.http_port, timeout=10)
    with contextlib.closing(client):
        if is_connected:
            client.connect()
        cluster.configure_engines(token_limit=1)
        turns = [node.put_turn(f"running-{index}", 0) for index in range(MAX_RUNNING_REQUESTS)]
        await asyncio.gather(*(turn.wait_for_tokens(1) for turn in turns))
        node.membership.is_saturated = True
        headers = {"Authorization": "Bearer alice"}
        client.request("PUT", "/v1/dialogues/new/turns/0", b'{"message": "hello"}', headers)
        time.sleep(0.5)
        for _ in range(2):  # The first iteration resumes this task before its I/O callbacks.
            await asyncio.sleep(0)
        response = client.getresponse()
        assert (response.status, response.headers["Retry-After"]) == (503, "1")
        assert json.load(response)["error"]["code"] == "unavailable"
    cluster.configure_engines(token_limit=math.inf)
    await asyncio.gather(*turns)


@pytest.mark.parametrize("key", ["unknown", "admin", ""])
async def test_saturated_node_refuses_a_wrong_key_as_unauthorized(cluster, key):
    node = cluster.nodes[0]
    node.membership.is_saturated, node.membership.timer_error_s = True, 1.0
    for _ in range(2):  # The second request reuses the connection.
        with pytest.raises(UnauthorizedError):
            await node.connect(key).get_dialogue("saved")


@pytest.fixture
async def received_requests(cluster, timeouts):
    """Yield the log requests of the last node, which is slow and owes the first some responses."""

    async def record_request(peer, request):
        requests.append(request)
        return await slow_node.log._server.handle_request(peer, request)

    timeouts.log.congested_call_delay_s = 60
    (caller, _, slow_node), requests = cluster.nodes, []
    slow_node.transport.register_stream(WAIT_FOREVER, lambda *_: asyncio.Event().wait())
    for request_type in Read, Purge:
        slow_node.transport.register(node_environment.METHODS[request_type], record_request)
    await set_slow(cluster, slow_node)
    calls = [
        asyncio.create_task(caller.transport.call(slow_node.config.name, WAIT_FOREVER, None, 600))
        for _ in range(MIN_CONGESTED_CALL_COUNT)
    ]
    await asyncio.sleep(0)
    yield requests
    for call in calls:
        call.cancel()


async def test_congested_replica_gets_deletions_but_no_redundant_reads(cluster, received_requests):
    for index in range(20):
        await cluster.nodes[0].log.open_dialogue(f"test/{index}").read()
    await cluster.nodes[0].log.open_dialogue("test/deleted").delete()
    await wait_until(lambda: any(isinstance(request, Purge) for request in received_requests))
    assert {request.key for request in received_requests} == {"test/deleted"}


@pytest.mark.parametrize("is_silent", [False, True])
async def test_congested_replica_votes_when_a_quorum_needs_it(
    cluster, received_requests, timeouts, is_silent
):
    caller, other, slow_node = cluster.nodes
    if is_silent:
        timeouts.log.congested_call_delay_s = 0.01
        other.set_isolated(True)
    else:
        await other.stop()
    view = caller.log.open_dialogue("test/needed")
    assert await view.append(0, b"payload")
    assert set(view.saved_on) == {caller.site, slow_node.site}
    await view.delete()


async def test_timestamps_do_not_call_a_slow_node(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(4)) as cluster:
        clock = cluster.nodes[0].dialogues.clock
        slow_node = cluster.get_node(next(iter(clock._select_peers())))
        await set_slow(cluster, slow_node)
        await wait_until(lambda: slow_node.site not in clock._select_peers())
