"""Counts a connection from its accept, which `create_server(ssl=...)` would hide."""

import asyncio
import socket
import ssl
from collections.abc import Callable

from stickymoe.api.http.connection import HttpConnection, UnauthenticatedBudget

# Its expiry discards the unsent end of a response. Until then, the connection counts as idle.
TLS_SHUTDOWN_TIMEOUT_S = 620.0


async def attach_connection(
    context: ssl.SSLContext | None,
    create_protocol: Callable[[], HttpConnection],
    budget: UnauthenticatedBudget,
    client: socket.socket,
) -> None:
    """Return after the TLS handshake, if there is a `context`."""
    connection, loop = create_protocol(), asyncio.get_running_loop()
    connection.handshake_socket = client
    budget.add_bytes(connection, 0)
    try:
        await loop.connect_accepted_socket(
            lambda: connection,
            client,
            ssl=context,
            ssl_shutdown_timeout=TLS_SHUTDOWN_TIMEOUT_S if context else None,
        )
    except OSError:
        budget.release_bytes(connection)
