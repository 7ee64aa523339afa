"""A loopback TCP proxy on every link between sites, for partitions that nodes are not told of.

A blocked direction is not read, so its bytes and its end of stream arrive after the partition
heals, as TCP retransmission would deliver them.
"""

import asyncio
import contextlib
import multiprocessing
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import cast

import uvloop
from msgspec.structs import replace

from stickymoe.cluster.addresses import LOOPBACK_HOST
from stickymoe.config.files import write_json_file
from stickymoe.config.node_config import load_node_config

Direction = tuple[str, str]
"""The sending site and the receiving site."""
Route = tuple[Direction, int]
"""The direction in which a connection is opened, and the port that it reaches."""

START_TIMEOUT_S = 120.0


class LinkProxy:
    def __init__(self, control: Connection) -> None:
        self._control = control
        self._block_counts = Counter[Direction]()
        self._redirects: dict[Route, Route] = {}

    def set_redirects(self, redirects: dict[Route, Route]) -> None:
        """New connections on each key's route take the value's route."""
        self._redirects = redirects
        self.block_directions(())

    def block_directions(self, directions: Collection[Direction]) -> None:
        self._block_counts.update(directions)
        self._control.send((set(self._block_counts), self._redirects))

    def unblock_directions(self, directions: Collection[Direction]) -> None:
        """A direction stays blocked while a concurrent fault also blocks it."""
        self._block_counts -= Counter(directions)
        self.block_directions(())


@contextlib.contextmanager
def run_link_proxy(config_files: Sequence[Path]) -> Iterator[LinkProxy]:
    """Start the proxy process, and replace the remote ports in each node's configuration."""
    configs = [load_node_config(path) for path in config_files]
    routes = {
        ((config.site.name, peer.site), port)
        for config in configs
        for peer in config.nodes
        for port in (peer.peer_port, peer.expert_port)
        if peer.site != config.site.name
    }
    context = multiprocessing.get_context("spawn")
    control, child_control = context.Pipe()
    process = context.Process(target=_run_process, args=(routes, child_control), daemon=True)
    process.start()
    child_control.close()
    try:
        if not control.poll(START_TIMEOUT_S):
            raise TimeoutError(f"the link proxy did not start within {START_TIMEOUT_S:g} s")
        proxy_ports = control.recv()
        for path, config in zip(config_files, configs, strict=True):
            ports = {
                port: proxy_port
                for ((site, _), port), proxy_port in proxy_ports.items()
                if site == config.site.name
            }
            nodes = tuple(
                replace(peer, peer_port=ports[peer.peer_port], expert_port=ports[peer.expert_port])
                if peer.peer_port in ports
                else peer
                for peer in config.nodes
            )
            write_json_file(path, replace(config, nodes=nodes))
        yield LinkProxy(control)
    finally:
        process.kill()
        process.join()


class _Endpoint(asyncio.Protocol):
    """One of a proxied connection's two sockets. What it receives travels in `direction`."""

    def __init__(self, server: "_ProxyServer", direction: Direction) -> None:
        self.direction = direction
        self.transport: asyncio.Transport
        self.peer: _Endpoint | None = None
        self._server = server
        self._pending_data = b""
        self._is_closed = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._pending_data += data
        self.forward_data()

    def connection_lost(self, _error: Exception | None) -> None:
        self._is_closed = True
        self.forward_data()

    def forward_data(self) -> None:
        if self.peer is None or self.direction in self._server.blocked_directions:
            self._server.paused_endpoints.add(self)
            if not self.transport.is_closing():
                self.transport.pause_reading()
            return
        if not self.peer.transport.is_closing():
            self.peer.transport.write(self._pending_data)
        self._pending_data = b""
        if self._is_closed:
            self.peer.transport.close()

    def resume_forwarding(self) -> None:
        self._server.paused_endpoints.discard(self)
        if not self.transport.is_closing():
            self.transport.resume_reading()
        if self.peer is not None:
            self.forward_data()


class _ProxyServer:
    def __init__(self) -> None:
        self.blocked_directions: set[Direction] = set()
        self.paused_endpoints: set[_Endpoint] = set()
        self._redirects: dict[Route, Route] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve_routes(self, routes: Collection[Route], control: Connection) -> None:
        """Runs until the parent closes `control`."""
        loop, ports = asyncio.get_running_loop(), {}
        for route in routes:
            server = await loop.create_server(partial(self._accept_client, route), LOOPBACK_HOST, 0)
            ports[route] = server.sockets[0].getsockname()[1]
        control.send(ports)
        with contextlib.suppress(EOFError):
            while True:
                self.blocked_directions, self._redirects = await asyncio.to_thread(control.recv)
                for endpoint in list(self.paused_endpoints):
                    endpoint.resume_forwarding()

    def _accept_client(self, route: Route) -> _Endpoint:
        direction, port = self._redirects.get(route, route)
        client = _Endpoint(self, direction)
        task = asyncio.create_task(self._connect_upstream(client, port))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return client

    async def _connect_upstream(self, client: _Endpoint, port: int) -> None:
        create_endpoint = partial(_Endpoint, self, client.direction[::-1])
        try:
            _, upstream = await asyncio.get_running_loop().create_connection(
                create_endpoint, LOOPBACK_HOST, port
            )
        except OSError:
            client.transport.abort()
            return
        client.peer, upstream.peer = upstream, client
        client.resume_forwarding()
        upstream.resume_forwarding()


def _run_process(routes: Collection[Route], control: Connection) -> None:
    uvloop.run(_ProxyServer().serve_routes(routes, control))
