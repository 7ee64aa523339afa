"""Counts an HTTPS connection from its accept, which `create_server(ssl=...)` would hide."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from typing import cast

from stickymoe.api.http_connection import UnauthenticatedBudget
from stickymoe.tasks import TaskSet


class TlsHandshake(asyncio.Protocol):
    """Passes the connection to the result of `create_protocol` once it is encrypted."""

    def __init__(
        self,
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.Protocol],
        budget: UnauthenticatedBudget,
        tasks: TaskSet,
    ) -> None:
        self.transport: asyncio.Transport | None = None
        self._context = context
        self._create_protocol = create_protocol
        self._budget = budget
        self._tasks = tasks
        self._early_data = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.pause_reading()
        self._tasks.spawn_task(self._start_tls(self.transport))
        self._budget.add_bytes(self, 0)

    def data_received(self, data: bytes) -> None:
        """Keep the plaintext that arrives with the handshake's last message."""
        self._early_data += data

    async def _start_tls(self, transport: asyncio.Transport) -> None:
        tls_transport = None
        if not transport.is_closing():
            with contextlib.suppress(OSError):
                tls_transport = await asyncio.get_running_loop().start_tls(
                    transport, self, self._context, server_side=True
                )
        self._budget.release_bytes(self)
        if tls_transport is not None and not transport.is_closing():
            protocol = self._create_protocol()
            tls_transport.set_protocol(protocol)
            protocol.connection_made(tls_transport)
            protocol.data_received(self._early_data)
