"""A slow reader has the same limits and gets the same bytes over HTTPS as over HTTP."""

import asyncio
import contextlib
import http.client
import json
import socket
import ssl
from functools import partial

import uvloop

from stickymoe.api.dialogue_routes import RESPONSE_BYTES_PER_STORED_BYTE
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import Message
from tests.api.http.test_https import restart_with_https
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.records import create_payload

# Exceeds the kernel's socket buffers.
LARGE_TEXT = "0123456789" * (3 << 20)
STORED_BYTES = 20 << 20
TIMEOUT_S = 60


@contextlib.asynccontextmanager
async def serve_large_dialogue(directory):
    """Yield a coroutine function that sends a request and returns before the body is read."""

    async def read_payloads(*_arguments):
        return [create_payload(ChatInput((Message("user", "x" * STORED_BYTES),)))]

    async def decode_turns(*_arguments):
        return [LARGE_TEXT]

    def send_request(**headers):
        connection = http.client.HTTPSConnection(
            address.host, address.http_port, timeout=TIMEOUT_S, context=context
        )
        stack.callback(connection.close)
        headers["Authorization"] = "Bearer alice"
        connection.request("GET", "/v1/dialogues/large", headers=headers)
        return stack.enter_context(connection.getresponse())

    async with run_dialogue_cluster(directory) as cluster:
        address = await restart_with_https(cluster.nodes[0], directory)
        service = cluster.nodes[0].entry.service
        service.read_payloads, service.decode_turns = read_payloads, decode_turns
        context = create_client_context(directory)
        with contextlib.ExitStack() as stack:
            yield partial(asyncio.to_thread, send_request)


def create_client_context(directory):
    context = ssl.create_default_context(cafile=directory / "https.pem")
    context.check_hostname = False
    return context


async def is_body_complete(response):
    with contextlib.suppress(http.client.IncompleteRead, OSError):
        return json.loads(await asyncio.to_thread(response.read))["turns"] == [LARGE_TEXT]
    return False


def test_unread_response_counts_against_its_tenant_under_uvloop(tmp_path, monkeypatch):
    async def send_requests():
        async with serve_large_dialogue(tmp_path) as send_request:
            unread = await send_request()
            assert (unread.status, (await send_request()).status) == (200, 429)
            assert await is_body_complete(unread)

    limit_bytes = 3 * RESPONSE_BYTES_PER_STORED_BYTE * STORED_BYTES // 2
    monkeypatch.setattr("stickymoe.api.http.request_limiter.MAX_TENANT_BODY_BYTES", limit_bytes)
    uvloop.run(send_requests())


async def test_buffered_bytes_outlast_the_default_shutdown_timeout(tmp_path, monkeypatch):
    """The body is one write, like a stream's last event. uvloop's default cannot be patched."""
    monkeypatch.setattr("stickymoe.api.http.protocol.MAX_WRITE_BYTES", 1 << 30)
    async with serve_large_dialogue(tmp_path) as send_request:
        monkeypatch.setattr("asyncio.constants.SSL_SHUTDOWN_TIMEOUT", 0.01)
        response = await send_request(Connection="close")
        await asyncio.sleep(0.5)
        assert await is_body_complete(response)


def test_unfinished_shutdown_is_aborted_by_the_budget_under_uvloop(tmp_path, monkeypatch, timeouts):
    def wait_for_close_notify(client):
        client.sendall(b"GET /v1/models HTTP/1.1\r\nHost: node\r\n\r\n")
        while client.recv(4096):
            pass

    def is_socket_closed(client):
        with socket.socket(fileno=socket.dup(client.fileno())) as raw_socket:
            raw_socket.settimeout(TIMEOUT_S)
            with contextlib.suppress(TimeoutError):
                return raw_socket.recv(1) == b""
        return False

    async def send_requests():
        async with run_dialogue_cluster(tmp_path, timeouts=timeouts) as cluster:
            address = await restart_with_https(cluster.nodes[0], tmp_path)
            endpoint, context = (address.host, address.http_port), create_client_context(tmp_path)
            with contextlib.ExitStack() as stack:
                client = socket.create_connection(endpoint, TIMEOUT_S)
                client = stack.enter_context(await asyncio.to_thread(context.wrap_socket, client))
                await asyncio.to_thread(wait_for_close_notify, client)
                for _ in range(20):
                    stack.enter_context(socket.create_connection(endpoint, TIMEOUT_S))
                assert await asyncio.to_thread(is_socket_closed, client)

    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    timeouts.http.idle_connection_s = 1.0
    uvloop.run(send_requests())
