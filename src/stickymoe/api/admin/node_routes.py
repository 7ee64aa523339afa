"""The admin API: `/admin/status`, `/admin/links` and `/admin/drain`."""

import reprlib
from collections.abc import Awaitable, Callable

import msgspec

from stickymoe.api.admin.forwarding import AdminHandlers, AdminRequest
from stickymoe.api.http.request_decoding import decode_request
from stickymoe.config.topology import Topology
from stickymoe.dialogues.migration.drain import Drainer
from stickymoe.errors import InvalidRequestError, NotFoundError


class LinksRequest(msgspec.Struct, forbid_unknown_fields=True):
    blocked_sites: list[str]


class DrainRequest(msgspec.Struct, forbid_unknown_fields=True):
    draining: bool


class AdminRoutes:
    """`fetch_status(includes_routing_counts)` describes the node."""

    def __init__(
        self,
        topology: Topology,
        drainer: Drainer,
        fetch_status: Callable[[bool], Awaitable[object]],
        set_blocked_sites: Callable[[list[str]], Awaitable[None]],
    ) -> None:
        self._topology = topology
        self._drainer = drainer
        self._fetch_status = fetch_status
        self._set_blocked_sites = set_blocked_sites

    def list_handlers(self) -> AdminHandlers:
        return {
            ("GET", "/admin/status"): self._get_status,
            ("PUT", "/admin/links"): self._put_links,
            ("PUT", "/admin/drain"): self._put_drain,
        }

    async def _get_status(self, request: AdminRequest) -> object:
        return await self._fetch_status("routing_counts" in request.query)

    async def _put_links(self, request: AdminRequest) -> object:
        if not self._topology.emulate_links:
            raise NotFoundError("/admin/links exists only with emulate_links = true")
        links = decode_request(request.body, LinksRequest)
        site_names = {site.name for site in self._topology.sites}
        if unknown_sites := set(links.blocked_sites) - site_names:
            raise InvalidRequestError(
                f"blocked_sites names the unknown site {reprlib.repr(min(unknown_sites))}"
            )
        await self._set_blocked_sites(links.blocked_sites)
        return links

    async def _put_drain(self, request: AdminRequest) -> object:
        self._drainer.set_draining(decode_request(request.body, DrainRequest).draining)
        return self._drainer.get_status()
