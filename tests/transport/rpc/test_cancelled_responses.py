"""A response that its caller no longer awaits does not use the link."""

import asyncio

import pytest

from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.rpc.outgoing import OutgoingConnection
from tests.support.configs import create_topology
from tests.support.transports import start_transports
from tests.support.waiting import wait_until

DOWNLOAD = Method("download", int, bytes)
CANCELLED_BYTES = 32 << 20
LATER_BYTES = 100_000


@pytest.mark.parametrize("is_sending", [False, True])
async def test_cancelled_response_is_not_sent(tmp_path, monkeypatch, is_sending):
    fragment_sizes, started_calls, may_respond = [], [], asyncio.Event()
    handle_message = OutgoingConnection._handle_message

    def record_fragment(connection, message, frame):
        if isinstance(message, frames.Fragment):
            fragment_sizes.append(len(message.payload))
        handle_message(connection, message, frame)

    async def create_bytes(_peer, byte_count):
        started_calls.append(byte_count)
        if byte_count:
            await may_respond.wait()
        return bytes(byte_count)

    monkeypatch.setattr(OutgoingConnection, "_handle_message", record_fragment)
    topology = create_topology(link_fields={"bandwidth_mbps": 20})
    async with start_transports(tmp_path, topology) as (client, server, _):
        server.register(DOWNLOAD, create_bytes)
        call = asyncio.create_task(client.call(server.config.name, DOWNLOAD, CANCELLED_BYTES, 60))
        if is_sending:
            may_respond.set()
        await wait_until(lambda: fragment_sizes if is_sending else started_calls)
        call.cancel()
        await asyncio.wait([call])
        await client.call(server.config.name, DOWNLOAD, 0, 60)  # The server has seen the Cancel.
        fragment_sizes.clear()
        may_respond.set()

        response = await client.call(server.config.name, DOWNLOAD, LATER_BYTES, 60)

    assert sum(fragment_sizes) == len(frames.encode_payload(response))
