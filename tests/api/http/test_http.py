"""Status codes, headers and the bytes of the event stream."""

import asyncio
import io
import json
import re
import socket

import pytest

from stickymoe.api.http.event_stream import MAX_WRITE_BUFFER_BYTES
from stickymoe.errors import BusyError, NotFoundError, UnavailableError
from stickymoe.schema import MAX_BODY_BYTES
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until

TURN_PATH = "/v1/dialogues/d/turns/0"


async def send_request(cluster, method, path, key="alice", **options):
    headers = {"Authorization": f"Bearer {key}"} if key else {}
    url = cluster.nodes[0].url + path
    async with cluster.session.request(method, url, headers=headers, **options) as response:
        return response, await response.text()


async def assert_error(cluster, expected, method, path, **options):
    status, code, fragment = expected
    response, body = await send_request(cluster, method, path, **options)
    error = json.loads(body)["error"]
    assert (response.status, error["code"]) == (status, code)
    assert fragment in error["message"]
    return response


async def open_raw_turn(node, http_version, max_tokens):
    """Send a turn from a socket with a small receive buffer, without reading the response."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.setblocking(False)
    loop = asyncio.get_running_loop()
    await loop.sock_connect(client, (node.config.address.host, node.config.address.http_port))
    body = json.dumps({"message": "hello", "max_tokens": max_tokens})
    headers = f"Host: test\r\nAuthorization: Bearer alice\r\nContent-Length: {len(body)}"
    request = f"PUT {TURN_PATH} HTTP/{http_version}\r\n{headers}\r\n\r\n{body}"
    await loop.sock_sendall(client, request.encode())
    return client


async def test_stream_has_the_documented_format(cluster):
    response, body = await send_request(cluster, "PUT", TURN_PATH, json={"message": "hello"})
    assert response.content_type == "text/event-stream"
    assert re.fullmatch(r"(event: token\ndata: .*\n\n)+event: complete\ndata: .*\n\n", body)
    *tokens, complete = map(json.loads, re.findall(r"^data: (.*)", body, re.MULTILINE))
    assert set(tokens[0]) == {"text", "token_count"}
    expected_names = (
        "index reply finish_reason state_digest home saved_on usage expert_sites created_at "
        "remaining_tokens replayed trace"
    )
    assert " ".join(complete) == expected_names
    assert complete["usage"] == {"prompt_tokens": 7, "cached_tokens": 0, "completion_tokens": 256}


async def test_errors_are_the_same_streamed_or_not(cluster):
    await cluster.nodes[1].put_turn("d", 0)
    cases = [
        ("d/turns/1", {"top_p": 7}, None, (400, "invalid_request", "top_p=7")),
        ("d/turns/1", {"system": "late"}, None, (400, "invalid_request", "system='late'")),
        ("d/turns/-1", {}, None, (400, "invalid_request", "index='-1'")),
        ("a.b/turns/0", {}, None, (400, "invalid_request", "id='a.b'")),
        ("a%2Fb/turns/0", {}, None, (400, "invalid_request", "id='a/b'")),
        ("a%0A/turns/0", {}, None, (400, "invalid_request", "id=")),
        ("x" * 129 + "/turns/0", {}, None, (400, "invalid_request", "id=")),
        ("d/turns/1", {"max_tokens": 40000}, None, (400, "context_length_exceeded", "40000")),
        ("d/turns/0", {}, None, (409, "turn_conflict", "index=0")),
        ("d/turns/2", {}, None, (409, "turn_out_of_order", "index=2")),
        ("d/turns/1", {}, BusyError("full", 2.5), (429, "busy", "full")),
        ("d/turns/1", {}, UnavailableError("expert", 2.5), (503, "unavailable", "expert")),
    ]
    for path, fields, refusal, expected in cases:
        cluster.configure_engines(refusal=refusal)
        for stream in (True, False):
            body = {"message": "other", "stream": stream} | fields
            response = await assert_error(
                cluster, expected, "PUT", f"/v1/dialogues/{path}", json=body
            )
            assert response.headers.get("Retry-After") == ("3" if refusal else None)


async def test_failure_is_a_status_before_the_first_token_and_an_event_after_it(cluster):
    request = {"message": "hello"}
    cluster.configure_engines(token_limit=0, failure=UnavailableError("no replica"))
    await assert_error(cluster, (503, "unavailable", "no replica"), "PUT", TURN_PATH, json=request)
    cluster.configure_engines(token_limit=3)
    response, body = await send_request(cluster, "PUT", TURN_PATH, json=request)
    assert response.status == 200 and body.startswith("event: token\n")
    assert body.endswith(
        'event: error\ndata: {"error":{"code":"unavailable","message":"no replica",'
        '"type":"server_error","param":null}}\n\n'
    )


async def test_each_route_needs_its_own_kind_of_key(cluster):
    tenant_routes = [("PUT", TURN_PATH), ("GET", "/v1/dialogues/d"), ("DELETE", "/v1/dialogues/d")]
    admin_routes = [("GET", "/admin/status"), ("PUT", "/admin/links"), ("PUT", "/admin/drain")]
    for routes, other_key in [(tenant_routes, "admin"), (admin_routes, "alice")]:
        for method, path in routes:
            for key in (None, "wrong", "é", other_key):
                await assert_error(cluster, (401, "unauthorized", ""), method, path, key=key)


async def test_health_fails_while_a_node_is_draining_or_degraded(cluster):
    node = cluster.nodes[0]
    for cause, set_cause in (
        ("draining", node.dialogues.drainer.set_draining),
        ("short of CPU time", lambda value: setattr(node.membership, "is_degraded", value)),
    ):
        set_cause(True)
        await assert_error(cluster, (503, "unavailable", cause), "GET", "/health", key=None)
        assert await node.put_turn(cause[:5], 0)
        set_cause(False)
        assert await node.client.is_ready()


async def test_health_needs_no_key_and_reports_readiness(cluster):
    response, _ = await send_request(cluster, "GET", "/health", key=None)
    assert response.status == 200
    cluster.nodes[0].forecast = None
    await assert_error(cluster, (503, "unavailable", "expert"), "GET", "/health", key=None)


async def test_unknown_paths_and_methods_get_json_errors(cluster):
    await assert_error(cluster, (404, "not_found", "/v2"), "GET", "/v2")
    response = await assert_error(cluster, (405, "invalid_request", "POST"), "POST", TURN_PATH)
    assert response.headers["Allow"] == "GET,PUT"


async def test_body_limit_is_exact_with_and_without_content_length(cluster):
    async def generate_chunks(body):
        yield body

    body = b'{"message": "%b"}' % (b"x" * (MAX_BODY_BYTES - 15))
    for wrap in (io.BytesIO, generate_chunks):
        expected = (400, "context_length_exceeded", "")
        await assert_error(cluster, expected, "PUT", TURN_PATH, data=wrap(body))
        expected = (413, "request_too_large", str(MAX_BODY_BYTES))
        await assert_error(cluster, expected, "PUT", TURN_PATH, data=wrap(body + b" "))


async def test_characters_that_span_tokens_agree_everywhere(cluster):
    reply_bytes = "é\n歪🙂".encode()
    cluster.configure_engines(forced_reply=reply_bytes)
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    for index in range(1, len(reply_bytes) + 1):
        expected = reply_bytes[:index].decode(errors="replace")
        for node, stream in [(entry, True), (home, True), (home, False)]:
            turn = await node.put_turn("d", index, max_tokens=index, stream=stream)
            assert turn.reply == expected
        saved = (await entry.client.get_dialogue("d")).turns[index]
        assert saved.reply == expected
        assert bytes(saved.reply_token_ids or expected.encode()) == reply_bytes[:index]


async def test_empty_reply_has_only_a_complete_event(cluster):
    cluster.configure_engines(forced_reply=b"")
    for index in range(2):
        turn = cluster.nodes[0].put_turn("d", index, "")
        assert (await turn).reply == "" and not turn.events


async def test_stalled_reader_has_a_bounded_buffer_and_later_gets_the_whole_reply(cluster):
    node = cluster.nodes[0]
    node.engine.token_limit = 0
    with await open_raw_turn(node, "1.0", 30_000) as client:
        # The log now names this home.
        await wait_until(lambda: node.dialogues.get_status()["active_dialogues"])
        (connection,) = node.server._runner.server.connections
        transport = connection.transport
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        node.engine.token_limit = 29_999
        duplicate = cluster.nodes[1].put_turn("d", 0, max_tokens=30_000)
        await duplicate.wait_for_tokens(29_999)
        assert 0 < transport.get_write_buffer_size() < MAX_WRITE_BUFFER_BYTES + 32_000
        node.engine.token_limit = 30_000
        await duplicate
        response = b""
        while chunk := await asyncio.get_running_loop().sock_recv(client, 1 << 20):
            response += chunk
    *tokens, complete = map(json.loads, re.findall(rb"\ndata: (.*)", response))
    (saved,) = await verify_history(node, "d", 1)
    assert "".join(token["text"] for token in tokens) == complete["reply"] == saved.reply
    assert sum(token["token_count"] for token in tokens) == 30_000


async def test_stalled_reader_is_disconnected_and_its_turn_is_cancelled(tmp_path, timeouts):
    timeouts.http.stalled_client_s = 0.5
    async with run_dialogue_cluster(tmp_path, timeouts=timeouts) as cluster:
        node = cluster.nodes[0]
        cluster.configure_engines(token_limit=1)
        with await open_raw_turn(node, "1.1", 30_000) as client:
            # Tokens that precede the headers are merged into one event, which fills no buffer.
            await asyncio.wait_for(asyncio.get_running_loop().sock_recv(client, 1), 30)
            cluster.configure_engines(token_limit=5000)
            await cluster.wait_until_idle()
            assert node.entry.service.statistics.failure_counts["disconnected"] == 1
        with pytest.raises(NotFoundError):
            await node.client.get_dialogue("d")


@pytest.mark.parametrize("ending", ["", "\r\n{"], ids=["headers", "body"])
async def test_incomplete_request_times_out_and_frees_its_slot(tmp_path, timeouts, ending):
    timeouts.http.idle_connection_s = 3
    timeouts.http.body_s = 3
    async with run_dialogue_cluster(tmp_path, timeouts=timeouts) as cluster, asyncio.timeout(60):
        node = cluster.nodes[0]
        address = node.config.address
        reader, writer = await asyncio.open_connection(address.host, address.http_port)
        headers = "Host: test\r\nAuthorization: Bearer serial\r\nContent-Length: 9\r\n"
        writer.write(f"PUT {TURN_PATH} HTTP/1.1\r\n{headers}{ending}".encode())
        assert await reader.readline() == (b"HTTP/1.1 400 Bad Request\r\n" if ending else b"")
        await node.put_turn("d", 0, key="serial")
        writer.close()


async def test_links_route_blocks_and_heals(cluster):
    node, peer, third = cluster.nodes
    for body, fragment in [({"blocked_sites": ["mars"]}, "mars"), ({"blocked_sites": 3}, "=3")]:
        expected = (400, "invalid_request", fragment)
        await assert_error(cluster, expected, "PUT", "/admin/links", key="admin", json=body)
    await node.admin.set_blocked_sites([peer.site, third.site])
    await wait_until(lambda: not peer.membership.is_alive(node.config.name))
    await node.admin.set_blocked_sites([])
    await cluster.wait_until_converged()


async def test_links_route_needs_link_emulation(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(emulate_links=False)) as cluster:
        with pytest.raises(NotFoundError, match="emulate_links"):
            await cluster.nodes[0].admin.set_blocked_sites([])
