"""A node's RPC endpoint: listens for peers and connects to them on demand."""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import UsageError
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.timeouts import Timeouts
from stickymoe.transport.emulation.link_emulator import LinkState, schedule_frame
from stickymoe.transport.emulation.site_link import SharedLinkStates, SiteLink
from stickymoe.transport.emulation.timer import PreciseTimer
from stickymoe.transport.rpc.acceptor import Acceptor
from stickymoe.transport.rpc.connection import TICK_INTERVAL_S, ConnectionContext
from stickymoe.transport.rpc.frames import MAX_ITEM_BYTES, encode_payload
from stickymoe.transport.rpc.handshake_limiter import HandshakeLimiter
from stickymoe.transport.rpc.incoming import Handlers, IncomingConnection
from stickymoe.transport.rpc.loop_delay import LoopDelay, get_timeout_allowance_s
from stickymoe.transport.rpc.methods import (
    ItemCallback,
    Method,
    OutcomeCallback,
    PeerUnavailableError,
    Registration,
    RequestT,
    ResponseT,
)
from stickymoe.transport.rpc.outgoing import OutgoingConnection
from stickymoe.transport.rpc.peer import Peer
from stickymoe.transport.rpc.resolver import Resolver, create_listeners
from stickymoe.transport.rpc.tls import create_tls_context
from stickymoe.transport.sessions.endpoint import SessionEndpoint

_HANDSHAKE_TIMEOUT_S = 5.0
_CLOCK_REFRESH_INTERVAL_NS = 5_000_000_000
_LISTEN_BACKLOG = 1024
MIN_CONGESTED_CALL_COUNT = 2


class Transport:
    """Used from one event loop. Concurrent calls may reach their handlers in any order."""

    def __init__(
        self,
        node_config: NodeConfig,
        fingerprint: str,
        link_states: SharedLinkStates | None = None,
        timeouts: Timeouts | None = None,
    ) -> None:
        self.config = node_config
        self.timeouts = timeouts or Timeouts()
        self._link_states = link_states or SharedLinkStates(node_config)
        self.resolver = Resolver(node.host for node in node_config.nodes)
        self.sessions = SessionEndpoint(node_config, self.resolver)
        self.loop_delay = LoopDelay()
        self.fingerprint = fingerprint
        self._client_tls_context = create_tls_context(node_config, is_server=False)
        self._handlers = Handlers()
        self._links: dict[str, SiteLink] = {}
        self._peers: dict[str, Peer] = {}
        self._outgoing: dict[tuple[str, bool], OutgoingConnection] = {}
        self._reachability_callbacks: list[Callable[[str, bool], None]] = []
        self._incoming_close_callbacks: list[Callable[[], None]] = []
        self._is_running = False

    async def start(self, is_listening: bool = True) -> None:
        """Without `is_listening`, only make calls. Raises UsageError if the peer port is in use."""
        if self.config.topology.emulate_links:
            schedule_frame(LinkState(), 0, 0, 0)  # compile before any timeout is running
        serve_socket = partial(
            self._attach_connection, create_tls_context(self.config, is_server=True)
        )
        listeners = self._create_listeners() if is_listening else []
        self._context = ConnectionContext(
            self.config,
            self.fingerprint,
            PreciseTimer(),
            self.loop_delay,
            HandshakeLimiter(self.loop_delay),
        )
        self._server = Acceptor(listeners, _LISTEN_BACKLOG, serve_socket, self._context.tasks)
        self._is_running = True
        self._context.tasks.spawn_essential_task(self._check_timeouts())
        self._context.tasks.spawn_task(self.resolver.prefetch_addresses())

    async def close(self) -> None:
        """Fail pending calls, cancel running handlers and close every connection."""
        if not self._is_running:
            return
        self._is_running = False
        self._server.close()
        for connection in list(self._context.connections):
            connection.close("the local transport is closed")
        await self._context.tasks.cancel_tasks()
        self._context.timer.close()

    def register(
        self,
        method: Method[RequestT, ResponseT],
        handler: Callable[[str, RequestT], Awaitable[ResponseT]],
    ) -> None:
        """Serve `handler(peer_name, request)`. It runs to completion even if the caller leaves."""
        self._handlers.calls[method.name] = Registration(method, handler, is_stream=False)

    def register_callback(
        self,
        method: Method[RequestT, ResponseT],
        handler: Callable[[str, RequestT, OutcomeCallback[ResponseT]], None],
    ) -> None:
        """Serve `handler(peer_name, request, respond)` without a task. Responses are not paced."""
        self._handlers.calls[method.name] = Registration(method, handler, False, uses_callback=True)

    def register_stream(
        self,
        method: Method[RequestT, ResponseT],
        handler: Callable[[str, RequestT, ItemCallback], Awaitable[ResponseT]],
        cancel_delay_s: float = 0.0,
    ) -> None:
        """Serve `handler(peer_name, request, send_item)`.

        It is cancelled with its caller, or `cancel_delay_s` after the loss of its connection.
        """
        self._handlers.calls[method.name] = Registration(method, handler, True, cancel_delay_s)

    def register_notification(
        self, method: Method[RequestT, None], handler: Callable[[str, RequestT], None]
    ) -> None:
        decode = method.request_decoder.decode
        self._handlers.notifications[method.name] = lambda peer, data: handler(peer, decode(data))

    async def call(
        self, node: str, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float
    ) -> ResponseT:
        """Return the response, or raise the handler's ServiceError or PeerUnavailableError.

        The timeout grows with the delay of either event loop: a retry would only add to it.
        """
        connection = self._get_connection(node, method.is_bulk)
        timeout_s += get_timeout_allowance_s(self.loop_delay.delay_s, connection.peer.loop_delay_s)
        try:
            async with asyncio.timeout(timeout_s):
                return await connection.call(method, request, None)
        except TimeoutError:
            message = f"node {node} did not answer {method.name} within {timeout_s:.1f} s"
            raise PeerUnavailableError(message) from None

    def start_call(
        self,
        node: str,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        timeout_s: float,
        on_outcome: OutcomeCallback[ResponseT],
    ) -> None:
        """Like `call`, without a task or a timer, for a `request` that needs no pacing."""
        try:
            connection = self._get_connection(node, method.is_bulk)
        except PeerUnavailableError as error:
            return on_outcome(error)
        timeout_s += get_timeout_allowance_s(self.loop_delay.delay_s, connection.peer.loop_delay_s)
        connection.start_call(method, request, time.monotonic() + timeout_s, on_outcome)

    async def call_on_new_connection(
        self, node: str, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float
    ) -> ResponseT:
        """Like `call`, at the address to which the host of `node` resolves now."""
        peer = self._get_active_peer(node)
        connection = OutgoingConnection(
            self._context, peer, self._client_tls_context, self.resolver, has_priority=True
        )
        try:
            return await asyncio.wait_for(connection.call(method, request, None), timeout_s)
        except TimeoutError:
            message = f"node {node} did not answer {method.name} within {timeout_s:g} s"
            raise PeerUnavailableError(message) from None
        finally:
            connection.close("its only call has ended")

    async def call_stream(
        self,
        node: str,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        on_item: ItemCallback,
        has_backlog: Callable[[], bool] | None = None,
    ) -> ResponseT:
        """Like `call`, with no timeout while the peer is reachable. Items arrive without gaps.

        While `has_backlog` reports that the caller needs no item, the peer's silence is not probed.
        """
        connection = self._get_connection(node, method.is_bulk)
        return await connection.call(method, request, on_item, has_backlog)

    def send_notification(self, node: str, method: Method[RequestT, None], value: RequestT) -> None:
        """Send `value` at most once, without a response or an error. Its handshake goes first."""
        if self._is_running:
            payload = encode_payload(value, MAX_ITEM_BYTES)
            connection = self._get_connection(node, method.is_bulk, has_priority=True)
            connection.send_notification(method.name, payload)

    def send_ping(self, node: str) -> None:
        """Refresh the reachability, round-trip time and clock offset of `node`."""
        if self._is_running:
            self._get_connection(node, is_bulk=False).send_ping()

    def subscribe_reachability(self, callback: Callable[[str, bool], None]) -> None:
        """Call `callback(node, is_reachable)` when a peer in use stops or resumes answering."""
        self._reachability_callbacks.append(callback)

    def subscribe_incoming_close(self, callback: Callable[[], None]) -> None:
        self._incoming_close_callbacks.append(callback)

    def close_incoming_connections(self, reason: str) -> None:
        """Make the peers resolve this node's host again. Subscribers close theirs too."""
        for connection in list(self._context.connections):
            if isinstance(connection, IncomingConnection):
                connection.close(reason)
        for callback in self._incoming_close_callbacks:
            callback()

    def set_peer_available(self, node: str, is_available: bool) -> None:
        self._get_peer(node).set_available(is_available)

    def get_timeout_allowance_s(self, nodes: Iterable[str]) -> float:
        """Return what to add to the timeout of an exchange with `nodes`, for late event loops."""
        delays_s = (self._peers[node].loop_delay_s for node in nodes if node in self._peers)
        return get_timeout_allowance_s(self.loop_delay.delay_s, max(delays_s, default=0.0))

    def set_peer_loop_delay(self, node: str, delay_s: float) -> None:
        self._get_peer(node).loop_delay_s = delay_s

    def is_congested(self, node: str) -> bool:
        """Return whether `node` was recently dead or slow, and has unanswered calls."""
        connection = self._outgoing.get((node, False))
        return (
            connection is not None
            and connection.count_pending_calls() >= MIN_CONGESTED_CALL_COUNT
            and connection.peer.is_suspected
        )

    def get_rtt_s(self, node: str) -> float:
        return self._get_peer(node).get_rtt_s()

    def get_clock_offset_ns(self, node: str) -> int | None:
        """Return the monotonic clock of `node` minus the local one, or None until it is measured.

        A missing or old estimate is refreshed in the background, so poll this method.
        """
        clock = self._get_peer(node).clock
        if time.monotonic_ns() - clock.updated_ns > _CLOCK_REFRESH_INTERVAL_NS:
            self.send_ping(node)
        return clock.offset_ns if clock.has_both_bounds else None

    def get_link_state(self, site: str) -> LinkState:
        return self._get_link(site).state

    def count_connections(self) -> int:
        return len(self._context.connections)

    def set_blocked_sites(self, sites: Iterable[str]) -> None:
        """Silently drop all traffic to and from `sites`, and unblock every other site."""
        blocked_sites = set(sites)
        for site in self.config.topology.sites:
            self._get_link(site.name).set_blocked(site.name in blocked_sites)
        for connection in list(self._context.connections):
            if connection.has_dropped_frames and not connection.peer.link.is_blocked:
                connection.close("frames were dropped while the site was blocked")

    def _create_listeners(self) -> list[socket.socket]:
        address = self.config.bind_address
        try:
            return create_listeners(address.host, address.peer_port)
        except OSError as error:
            endpoint = f"{address.host}:{address.peer_port}"
            raise UsageError(f"cannot listen for peers on {endpoint}: {error}") from None

    async def _attach_connection(self, tls_context: ssl.SSLContext, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: IncomingConnection(self._context, self._handlers, self._get_active_peer),
                client,
                ssl=tls_context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S
                + get_timeout_allowance_s(self.loop_delay.delay_s),
            )

    def _get_link(self, site: str) -> SiteLink:
        if site not in self._links:
            self._links[site] = SiteLink(self._link_states.get_state(site))
        return self._links[site]

    def _get_peer(self, node: str) -> Peer:
        if node not in self._peers:
            address = self.config.get_node(node)
            is_local = node == self.config.name
            link = SiteLink(LinkState()) if is_local else self._get_link(address.site)
            self._peers[node] = Peer(address, link, self._report_reachability)
        return self._peers[node]

    def _get_active_peer(self, node: str) -> Peer:
        """Return the peer for a new connection, or raise PeerUnavailableError."""
        if not self._is_running:
            raise PeerUnavailableError(f"cannot reach node {node}: the transport is not running")
        try:
            return self._get_peer(node)
        except KeyError:
            raise PeerUnavailableError(f"node {node!r} is not in the cluster") from None

    def _get_connection(
        self, node: str, is_bulk: bool, has_priority: bool = False
    ) -> OutgoingConnection:
        connection = self._outgoing.get((node, is_bulk))
        if connection is None or connection.is_closed:
            peer = self._get_active_peer(node)
            connection = OutgoingConnection(
                self._context, peer, self._client_tls_context, self.resolver, has_priority
            )
            self._outgoing[node, is_bulk] = connection
        return connection

    def _report_reachability(self, node: str, is_reachable: bool) -> None:
        for callback in self._reachability_callbacks:
            callback(node, is_reachable)

    async def _check_timeouts(self) -> None:
        while True:
            delay_s, start_s = get_aligned_delay_s(TICK_INTERVAL_S), time.monotonic()
            await asyncio.sleep(delay_s)
            self.loop_delay.add_sample(time.monotonic() - start_s - delay_s)
            for connection in list(self._context.connections):
                connection.check_timeouts()
