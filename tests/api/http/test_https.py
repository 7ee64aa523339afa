"""Connections that never finish their TLS handshake."""

import asyncio
import contextlib
import socket
import ssl

import pytest
import uvloop
from msgspec.structs import replace

from stickymoe.config.node_config import HttpsConfig
from tests.cluster.test_deployment import write_self_signed_certificate
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


async def restart_with_https(node, directory):
    https = HttpsConfig(directory / "https.pem", directory / "key.pem")
    write_self_signed_certificate(https.certificate_file, https.key_file)
    await node.stop()
    node.config = replace(node.config, https=https)
    await node.start()
    return node.config.address


async def test_unfinished_handshakes_leave_half_of_the_descriptors(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    address, readers = await restart_with_https(cluster.nodes[0], tmp_path), []
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            reader, writer = await asyncio.open_connection(address.host, address.http_port)
            stack.callback(writer.close)
            readers.append(reader)
        # The event loop's own handshake timeout is 60 s.
        await wait_until(lambda: sum(r.at_eof() or bool(r.exception()) for r in readers) >= 20, 40)
        url = f"https://{address.host}:{address.http_port}/v1/models"
        options = {"headers": {"Authorization": "Bearer alice"}, "ssl": False}
        async with cluster.session.get(url, **options) as response:
            assert response.status == 200


def test_handshakes_that_begin_before_the_accept_complete_under_uvloop(tmp_path):
    async def send_requests():
        async with run_dialogue_cluster(tmp_path) as cluster:
            address = await restart_with_https(cluster.nodes[0], tmp_path)
            outgoing = ssl.MemoryBIO()
            session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing)
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
            # These calls block the event loop, so the ClientHello precedes the accept.
            with socket.create_connection((address.host, address.http_port)) as client:
                client.sendall(outgoing.read())
                client.settimeout(30)
                assert await asyncio.to_thread(client.recv, 1) == b"\x16"  # A handshake record.

    uvloop.run(send_requests())


BEYOND_BUDGET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the oldest connection without a request is closed"
)


@pytest.mark.parametrize("client_count", [10, pytest.param(11, marks=BEYOND_BUDGET)])
async def test_every_client_of_a_burst_is_answered(cluster, tmp_path, monkeypatch, client_count):
    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    address = await restart_with_https(cluster.nodes[0], tmp_path)
    context = ssl.create_default_context(cafile=tmp_path / "https.pem")
    context.check_hostname = False
    connections = [
        await asyncio.open_connection(address.host, address.http_port, ssl=context)
        for _ in range(client_count)
    ]
    status_lines = []
    for reader, writer in connections:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(b"GET /v1/models HTTP/1.0\r\nAuthorization: Bearer alice\r\n\r\n")
            status_lines.append(await reader.readline())
    assert status_lines == [b"HTTP/1.0 200 OK\r\n"] * client_count
