"""The client-facing HTTP listener."""

import asyncio
import socket
from collections.abc import Coroutine, Iterable
from functools import partial
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Middleware

from stickymoe.api.dialogue_routes import DialogueRoutes
from stickymoe.api.http.certificate import load_certificate, load_renewed_certificate
from stickymoe.api.http.connection import HttpConnection, UnauthenticatedBudget
from stickymoe.api.http.protocol import TIMEOUTS_KEY, check_expectation, convert_errors
from stickymoe.api.http.request_limiter import create_request_limiter
from stickymoe.api.http.response_headers import ResponseHeaders
from stickymoe.api.http.slow_node_limiter import SlowNodeLimiter
from stickymoe.api.http.tls_handshake import attach_connection
from stickymoe.api.openai.routes import OpenAiRoutes
from stickymoe.config.api_keys import KeyStore
from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.errors import UsageError
from stickymoe.tasks import TaskSet
from stickymoe.timeouts import Timeouts
from stickymoe.transport.rpc.acceptor import Acceptor
from stickymoe.transport.rpc.resolver import create_listeners

LISTEN_BACKLOG = 4096


class HttpServer:
    def __init__(
        self,
        config: NodeConfig,
        timeouts: Timeouts,
        key_store: KeyStore,
        dialogues: EntryLayer,
        extra_routes: Iterable[web.RouteDef],
    ) -> None:
        self._config = config
        self._timeouts = timeouts.http
        self._key_store = key_store
        self._tls_tasks = TaskSet()
        self._acceptor: Acceptor | None = None
        routes = [
            *DialogueRoutes(dialogues, key_store, config.topology.model).list_routes(),
            *OpenAiRoutes(dialogues, key_store, config.topology.model).list_routes(),
            *extra_routes,
        ]
        self.certificate = None if config.https is None else load_certificate(config.https)
        self._limiter = SlowNodeLimiter(dialogues.shedder.get_condition, key_store)
        headers = ResponseHeaders(config, key_store)
        middlewares: list[Middleware] = [
            convert_errors,
            headers.answer_preflight,
            self._limiter.limit_requests,
            create_request_limiter(key_store, dialogues.usage_table),
        ]
        application = web.Application(middlewares=middlewares)
        application[TIMEOUTS_KEY] = timeouts
        application.on_response_prepare.append(headers.add_headers)
        application.add_routes(routes)
        self._runner = web.AppRunner(
            application,
            handler_cancellation=True,
            # aiohttp waits this long twice: before and after it fails a request's body reader.
            shutdown_timeout=(timeouts.http.shutdown_s + 1) / 2,
        )

    async def start(self, is_port_shared: bool) -> None:
        """The kernel spreads the connections to a shared port evenly over its processes."""
        address = self._config.bind_address
        listeners = _create_listeners(address.host, address.http_port, is_port_shared)
        timeout_ms = round(self._timeouts.stalled_client_s * 1000)
        for listener in listeners:  # Accepted connections inherit the option.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
        await self._runner.setup()
        server, loop = self._runner.server, asyncio.get_running_loop()
        assert server is not None
        server.request_handler = partial(check_expectation, server.request_handler)
        budget = UnauthenticatedBudget(has_tls=self.certificate is not None)
        create_connection = partial(
            HttpConnection,
            server,
            self._key_store,
            budget,
            self._limiter,
            loop=loop,
            access_log=None,
            keepalive_timeout=self._timeouts.idle_connection_s,
        )

        def serve_socket(client: socket.socket) -> Coroutine[Any, Any, None]:
            context = None if self.certificate is None else self.certificate.context
            return attach_connection(context, create_connection, budget, client)

        self._acceptor = Acceptor(
            listeners, LISTEN_BACKLOG, serve_socket, self._tls_tasks, self._limiter.refuse_socket
        )

    async def reload_certificate(self) -> None:
        """Open connections keep the previous one. On UsageError, new connections do too."""
        assert self._config.https is not None
        self.certificate = await asyncio.to_thread(load_renewed_certificate, self._config.https)

    async def close(self) -> None:
        """Stop listening, and give running turns `shutdown_s` to finish."""
        if self._acceptor is not None:
            self._acceptor.close()
        # Cancelled without TLS, uvloop would close a transport without telling its protocol.
        if self.certificate is not None:
            await self._tls_tasks.cancel_tasks()
        await self._runner.cleanup()


def _create_listeners(host: str, port: int, is_port_shared: bool) -> list[socket.socket]:
    try:
        return create_listeners(host, port, is_port_shared)
    except OSError as error:
        raise UsageError(f"cannot listen on {host}:{port}: {error}") from error
