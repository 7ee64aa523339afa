"""A connection that arrives while its node stops."""

import asyncio
import contextlib

import uvloop

from stickymoe.api.http.connection import HttpConnection
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


def test_connection_that_is_attached_during_the_shutdown_is_closed_cleanly(tmp_path, monkeypatch):
    async def connect_and_stop():
        async with run_dialogue_cluster(tmp_path) as cluster:
            node, connections = cluster.nodes[0], []
            is_attached, connection_made = asyncio.Event(), HttpConnection.connection_made

            def record_connection(connection, transport):
                connection_made(connection, transport)
                connections.append(connection)
                is_attached.set()

            async def close_server():
                await is_attached.wait()
                await node.entries.finish_turns()

            monkeypatch.setattr(HttpConnection, "connection_made", record_connection)
            shutdown = asyncio.create_task(close_server())
            address = node.config.address
            _, writer = await asyncio.open_connection(address.host, address.http_port)
            with contextlib.closing(writer):
                await shutdown
            # `connection_lost` clears this. Without that call, a handler's next write fails.
            await wait_until(lambda: connections[0]._manager is None)

    uvloop.run(connect_and_stop())
