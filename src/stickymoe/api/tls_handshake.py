"""Counts an HTTPS connection from its accept, which `create_server(ssl=...)` would hide."""

import asyncio
import socket
import ssl
from collections.abc import Callable

from stickymoe.api.http_connection import HttpConnection, UnauthenticatedBudget
from stickymoe.tasks import TaskSet, contain_failure


async def accept_tls_connections(
    listener: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], HttpConnection],
    budget: UnauthenticatedBudget,
) -> None:
    """Run until cancelled, and then close `listener` and the unfinished handshakes."""
    loop, tasks = asyncio.get_running_loop(), TaskSet()

    async def run_handshake(client: socket.socket, connection: HttpConnection) -> None:
        try:
            await loop.connect_accepted_socket(lambda: connection, client, ssl=context)
        except OSError:
            budget.release_bytes(connection)

    try:
        while True:
            async with contain_failure("HTTPS accept"):
                client, _ = await loop.sock_accept(listener)
                connection = create_protocol()
                connection.handshake_socket = client
                budget.add_bytes(connection, 0)
                tasks.spawn_task(run_handshake(client, connection))
    finally:
        listener.close()
        await tasks.cancel_tasks()
