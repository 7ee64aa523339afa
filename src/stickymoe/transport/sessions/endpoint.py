"""Accepts and dials the sessions of a node's expert port. ALPN selects their service."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Awaitable, Callable, Sequence
from functools import cached_property, partial
from typing import NamedTuple

from OpenSSL import SSL

from stickymoe.config.node_config import NodeAddress, NodeConfig
from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc.acceptor import Acceptor
from stickymoe.transport.rpc.resolver import Resolver, create_listeners, get_address_family
from stickymoe.transport.sessions.handshake import Handshaker

logger = logging.getLogger(__name__)

HANDSHAKE_TIMEOUT_S = 5.0
_MAX_PENDING_HANDSHAKES = 1024
_LISTEN_BACKLOG = 128


class Session(NamedTuple):
    tcp_socket: socket.socket
    tls: SSL.Connection
    peer_name: str


class SessionService(NamedTuple):
    protocols: Sequence[bytes]
    """The ALPN names, in descending order of preference."""
    serve_session: Callable[[Session], Awaitable[None]]
    """Runs in one of `tasks`. The endpoint closes the socket afterwards, unless it is detached."""
    tasks: TaskSet


class SessionEndpoint:
    """Listens while it has a service."""

    def __init__(self, config: NodeConfig, resolver: Resolver) -> None:
        self._config = config
        self._resolver = resolver
        self._services: dict[bytes, SessionService] = {}
        self._handshake_timeouts: dict[socket.socket, asyncio.Timeout] = {}
        self._tasks = TaskSet()
        self._acceptor: Acceptor | None = None

    @cached_property
    def _handshaker(self) -> Handshaker:
        return Handshaker(self._config, self._services.keys())

    def add_service(self, service: SessionService) -> None:
        if self._acceptor is None:
            address = self._config.bind_address
            listeners = create_listeners(address.host, address.expert_port)
            self._acceptor = Acceptor(listeners, _LISTEN_BACKLOG, self._serve_socket, self._tasks)
        self._services.update(dict.fromkeys(service.protocols, service))

    async def remove_service(self, service: SessionService) -> None:
        """Also cancels `service.tasks`."""
        for protocol in service.protocols:
            self._services.pop(protocol, None)
        if not self._services and self._acceptor is not None:
            self._acceptor.close()
            self._acceptor = None
            await self._tasks.cancel_tasks()
        await service.tasks.cancel_tasks()

    async def open_session(self, node_name: str, service: SessionService) -> Session:
        """The caller owns the socket. Raises OSError, or KeyError for an unknown node."""
        node = self._config.get_node(node_name)
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            connect = partial(self._connect_to_address, node, service.protocols)
            return await self._resolver.connect_to_host(node.host, connect)

    async def _connect_to_address(
        self, node: NodeAddress, protocols: Sequence[bytes], ip_address: str
    ) -> Session:
        with contextlib.ExitStack() as stack:
            tcp_socket = stack.enter_context(socket.socket(get_address_family(ip_address)))
            tcp_socket.setblocking(False)
            loop = asyncio.get_running_loop()
            await loop.sock_connect(tcp_socket, (ip_address, node.expert_port))
            tls, peer_name = await self._handshaker.perform_handshake(tcp_socket, protocols)
            if peer_name != node.name:
                raise ConnectionError(f"expected a certificate for {node.name}, got {peer_name}")
            stack.pop_all()
        return Session(tcp_socket, tls, peer_name)

    async def _authenticate_peer(self, tcp_socket: socket.socket) -> Session:
        """End the oldest handshake if too many are pending, so that idle ones block no member."""
        timeouts = self._handshake_timeouts
        if len(timeouts) >= _MAX_PENDING_HANDSHAKES:
            oldest_timeout = timeouts.pop(next(iter(timeouts)))
            if not oldest_timeout.expired():
                oldest_timeout.reschedule(0)
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S) as timeout:
                timeouts[tcp_socket] = timeout
                return Session(tcp_socket, *await self._handshaker.perform_handshake(tcp_socket))
        finally:
            timeouts.pop(tcp_socket, None)

    async def _serve_socket(self, tcp_socket: socket.socket) -> None:
        try:
            session = await self._authenticate_peer(tcp_socket)
            service = self._services[session.tls.get_alpn_proto_negotiated()]
            task = asyncio.current_task()
            assert task is not None
            service.tasks.add_task(task)
            await service.serve_session(session)
        except (OSError, KeyError) as error:
            logger.info("expert connection refused", extra={"error": repr(error)})
        finally:
            tcp_socket.close()
