"""An entry's side of `/health`, `/metrics` and the admin API, which its node answers."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from urllib.parse import parse_qsl

import msgspec
from aiohttp import web

from stickymoe.api.http.protocol import (
    authenticate_admin,
    create_json_response,
    has_valid_key,
    read_body,
)
from stickymoe.config.api_keys import KeyStore
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.errors import UnavailableError
from stickymoe.transport.rpc.methods import Method

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
HEALTH_TIMEOUT_S = 2.0

Route = tuple[str, str]
"""An HTTP method and a path."""


class AdminRequest(msgspec.Struct, frozen=True):
    """A request with an admin key."""

    route: Route
    query: dict[str, str]
    body: bytes


AdminHandlers = dict[Route, Callable[[AdminRequest], Awaitable[object]]]
"""Each returns the value of its JSON response."""

RUN_ADMIN_REQUEST = Method("node.run_admin_request", AdminRequest, bytes)
GET_METRICS = Method("node.get_metrics", bool, bytes)
"""Takes whether to include the series that name peers."""
CHECK_HEALTH: Method[None, None] = Method("node.check_health", type(None), type(None))


class ForwardingRoutes:
    def __init__(self, node: Channel, key_store: KeyStore, admin_routes: Iterable[Route]) -> None:
        self._node = node
        self._key_store = key_store
        self._admin_routes = admin_routes

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/health", self._get_health),
            web.get("/metrics", self._get_metrics),
            *(web.route(*route, self._forward_admin_request) for route in self._admin_routes),
        ]

    async def _get_health(self, _request: web.Request) -> web.Response:
        """The node answers only if all of its processes do, so a stopped one fails the check."""
        try:
            async with asyncio.timeout(HEALTH_TIMEOUT_S):
                await self._node.call(CHECK_HEALTH, None)
        except TimeoutError:
            message = f"a process of this node did not answer within {HEALTH_TIMEOUT_S:g} s"
            raise UnavailableError(message) from None
        return create_json_response({"status": "ok"})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        has_key = has_valid_key(request.headers, self._key_store)
        body = await self._node.call(GET_METRICS, has_key)
        return web.Response(body=body, headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def _forward_admin_request(self, request: web.Request) -> web.Response:
        authenticate_admin(request, self._key_store)
        route = "GET" if request.method == "HEAD" else request.method, request.path
        query_string = request.rel_url.raw_query_string.encode(errors="replace").decode()
        query = dict(parse_qsl(query_string, keep_blank_values=True))
        forwarded = AdminRequest(route, query, await read_body(request))
        return create_json_response(
            msgspec.Raw(await self._node.call(RUN_ADMIN_REQUEST, forwarded))
        )
