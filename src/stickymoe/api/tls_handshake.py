"""Counts an HTTPS connection from its accept, which `create_server(ssl=...)` would hide."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable

from stickymoe.api.http_connection import UnauthenticatedBudget
from stickymoe.tasks import TaskSet, contain_failure


class _Handshake:
    def __init__(self, client: socket.socket) -> None:
        self._client = client

    def abort_connection(self) -> None:
        with contextlib.suppress(OSError):
            self._client.shutdown(socket.SHUT_RDWR)


async def accept_tls_connections(
    listener: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], asyncio.Protocol],
    budget: UnauthenticatedBudget,
) -> None:
    """Run until cancelled, and then close `listener` and the unfinished handshakes."""
    loop, tasks = asyncio.get_running_loop(), TaskSet()

    async def run_handshake(client: socket.socket) -> None:
        handshake = _Handshake(client)
        budget.add_bytes(handshake, 0)
        try:
            with contextlib.suppress(OSError):
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await loop.connect_accepted_socket(create_protocol, client, ssl=context)
        finally:
            budget.release_bytes(handshake)

    try:
        while True:
            async with contain_failure("HTTPS accept"):
                client, _ = await loop.sock_accept(listener)
                tasks.spawn_task(run_handshake(client))
    finally:
        listener.close()
        await tasks.cancel_tasks()
