"""The admin API: `/admin/status`, `/admin/links` and `/admin/drain`."""

import reprlib
from collections.abc import Callable

import msgspec
from aiohttp import web

from stickymoe.api.http.protocol import authenticate_admin, create_json_response, read_body
from stickymoe.config.api_keys import KeyStore
from stickymoe.dialogues.migration.drain import Drainer
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.schema import decode_request
from stickymoe.transport.transport import Transport


class LinksRequest(msgspec.Struct, forbid_unknown_fields=True):
    blocked_sites: list[str]


class DrainRequest(msgspec.Struct, forbid_unknown_fields=True):
    draining: bool


class AdminRoutes:
    """`get_status(includes_routing_counts)` describes the node."""

    def __init__(
        self,
        key_store: KeyStore,
        transport: Transport,
        drainer: Drainer,
        get_status: Callable[[bool], object],
    ) -> None:
        self._key_store = key_store
        self._transport = transport
        self._drainer = drainer
        self._get_node_status = get_status

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/admin/status", self._get_status),
            web.put("/admin/links", self._put_links),
            web.put("/admin/drain", self._put_drain),
        ]

    async def _get_status(self, request: web.Request) -> web.Response:
        authenticate_admin(request, self._key_store)
        return create_json_response(self._get_node_status("routing_counts" in request.query))

    async def _put_links(self, request: web.Request) -> web.Response:
        authenticate_admin(request, self._key_store)
        topology = self._transport.config.topology
        if not topology.emulate_links:
            raise NotFoundError("/admin/links exists only with emulate_links = true")
        links = decode_request(await read_body(request), LinksRequest)
        if unknown_sites := set(links.blocked_sites) - {site.name for site in topology.sites}:
            raise InvalidRequestError(
                f"blocked_sites names the unknown site {reprlib.repr(min(unknown_sites))}"
            )
        self._transport.set_blocked_sites(links.blocked_sites)
        return create_json_response(links)

    async def _put_drain(self, request: web.Request) -> web.Response:
        authenticate_admin(request, self._key_store)
        self._drainer.set_draining(decode_request(await read_body(request), DrainRequest).draining)
        return create_json_response(self._drainer.get_status())
