"""Bounds the requests, and the bytes of their bodies, that one tenant holds open at this node."""

from collections import Counter

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from stickymoe.api.protocol import authenticate_tenant, read_body
from stickymoe.config.api_keys import KeyStore
from stickymoe.errors import BusyError
from stickymoe.schema import MAX_BODY_BYTES

MAX_TENANT_BODY_BYTES = 256 << 20


def create_request_limiter(key_store: KeyStore) -> Middleware:
    request_counts, byte_counts = Counter[str](), Counter[str]()

    @web.middleware
    async def limit_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith("/v1/") or request.match_info.http_exception is not None:
            return await handler(request)
        tenant = authenticate_tenant(request, key_store)
        name, limit = tenant.name, tenant.max_concurrent_requests
        if limit is not None and request_counts[name] >= limit:
            raise BusyError(f"tenant {name!r} is at max_concurrent_requests={limit}")
        reserved_bytes = _get_max_body_bytes(request)
        if byte_counts[name] + reserved_bytes > MAX_TENANT_BODY_BYTES:
            raise BusyError(f"tenant {name!r} is at {MAX_TENANT_BODY_BYTES} body bytes in flight")
        request_counts[name] += 1
        byte_counts[name] += reserved_bytes
        try:
            body_bytes = len(await read_body(request))  # aiohttp keeps the body for the handler.
            byte_counts[name] += body_bytes - reserved_bytes
            reserved_bytes = body_bytes
            return await handler(request)
        finally:
            request_counts[name] -= 1
            byte_counts[name] -= reserved_bytes

    return limit_requests


def _get_max_body_bytes(request: web.Request) -> int:
    if not request.body_exists:
        return 0
    if request.content_length is None or "Content-Encoding" in request.headers:
        return MAX_BODY_BYTES
    return min(request.content_length, MAX_BODY_BYTES)
