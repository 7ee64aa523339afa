import asyncio
import contextlib
import os
import threading
import time

import numpy as np
import pytest

from stickymoe.native.job_threads import BACKGROUND_NICENESS
from stickymoe.transport import bulk
from stickymoe.transport.bulk import BulkService
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology
from tests.support.transports import FINGERPRINT, start_services
from tests.support.waiting import wait_until

SERVER, MAX_PAYLOAD_BYTES = "edge-2-0", 1 << 20


async def describe_payload(peer, metadata, payload):
    return b"%s %s %d" % (peer.encode(), metadata, payload.sum())


@contextlib.asynccontextmanager
async def start_pair(root, link_fields=None, fingerprint=FINGERPRINT, handler=describe_payload):
    configs = create_node_configs(root, create_topology(link_fields=link_fields))
    transports = [Transport(configs[0], FINGERPRINT), Transport(configs[1], fingerprint)]
    services = [BulkService(item, "test", MAX_PAYLOAD_BYTES, handler) for item in transports]
    async with start_services(transports), start_services(services):
        yield services


async def call_server(client, payload_bytes=0):
    async with client.acquire_connection(SERVER) as connection:
        connection.payload[:payload_bytes] = 1
        return bytes((await connection.exchange_messages(b"hello", payload_bytes))[0])


def list_threads():
    return [thread for thread in threading.enumerate() if thread.name == "bulk"]


async def test_concurrent_calls_get_their_own_responses_on_threads_of_low_priority(tmp_path):
    sizes = [0, 1, MAX_PAYLOAD_BYTES, 16_385]
    async with start_pair(tmp_path) as (client, _):
        responses = await asyncio.gather(*(call_server(client, size) for size in sizes))
        assert responses == [b"edge-1-0 hello %d" % size for size in sizes]
        niceness = min(max(os.getpriority(os.PRIO_PROCESS, 0), 0) + BACKGROUND_NICENESS, 19)
        thread_id = list_threads()[-1].native_id
        assert os.getpriority(os.PRIO_PROCESS, thread_id) == niceness


@pytest.mark.parametrize(
    ("link_fields", "payload_bytes"),
    [({"rtt_ms": 200}, 1), ({"rtt_ms": 0.2, "bandwidth_mbps": 8}, 200_000)],
)
async def test_a_call_takes_at_least_the_time_of_its_link(tmp_path, link_fields, payload_bytes):
    async with start_pair(tmp_path, link_fields) as (client, _):
        await call_server(client)
        start_s = time.monotonic()
        await call_server(client, payload_bytes)
        assert time.monotonic() - start_s >= 0.195


@pytest.mark.parametrize(("index", "site"), [(0, "edge-2"), (1, "edge-1")])
async def test_no_call_crosses_a_blocked_link(tmp_path, index, site):
    async with start_pair(tmp_path) as services:
        await call_server(services[0])
        services[index]._transport.set_blocked_sites([site])
        with pytest.raises(ConnectionError):
            await call_server(services[0])
        services[index]._transport.set_blocked_sites([])
        assert await call_server(services[0])


async def test_a_peer_with_another_fingerprint_is_refused(tmp_path):
    async with start_pair(tmp_path, fingerprint="other") as (client, _):
        with pytest.raises(ConnectionError):
            await call_server(client)


@pytest.mark.parametrize("sizes", [(-1, 0), (0, -1), (2 << 20, 0), (0, MAX_PAYLOAD_BYTES + 1)])
async def test_a_message_beyond_the_buffers_closes_its_connection(tmp_path, sizes):
    async with start_pair(tmp_path) as (client, server):
        session = await client._transport.sessions.open_session(SERVER, client._service)
        with session.tcp_socket:
            await wait_until(lambda: server._incoming)
            (connection,) = server._incoming
            session.tls.send(np.array(sizes, np.int64).tobytes())
            await wait_until(lambda: connection.is_closed, timeout_s=bulk.IDLE_TIMEOUT_S)
        assert await call_server(client)


async def test_a_silent_peer_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr(bulk, "SILENCE_TIMEOUT_S", 0.1)
    async with start_pair(tmp_path, handler=lambda *_: asyncio.Future()) as (client, _):
        with pytest.raises(ConnectionError):
            await call_server(client)


async def test_a_connection_that_its_peer_closed_is_replaced(tmp_path):
    async with start_pair(tmp_path) as (client, server):
        await call_server(client)
        server._transport.close_incoming_connections("test")
        await wait_until(client._outgoing[SERVER].is_closed_by_peer)
        assert await call_server(client)


async def test_an_idle_connection_ends_both_of_its_threads(tmp_path, monkeypatch):
    monkeypatch.setattr(bulk, "IDLE_TIMEOUT_S", 0.05)
    async with start_pair(tmp_path) as (client, _):
        await call_server(client)
        await wait_until(lambda: not list_threads())
