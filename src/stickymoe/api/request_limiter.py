"""Bounds one tenant's open requests at this node, their bytes, and the time spent parsing them."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from stickymoe.api.body_decoding import count_json_values, decompress_body
from stickymoe.api.protocol import BODY_KEY, authenticate_tenant, read_body
from stickymoe.config.api_keys import KeyStore
from stickymoe.errors import BusyError
from stickymoe.schema import MAX_BODY_BYTES

MAX_TENANT_BODY_BYTES = 256 << 20
# An uncompressed body of this size costs about as much as the rest of its request.
MAX_UNPACED_BODY_BYTES = 16 << 10
# A parsed JSON value takes about as much memory and time as this much text.
JSON_VALUE_BYTES = 64
TENANT_PARSE_BYTES_PER_S = 32 << 20
MAX_PARSE_WAIT_S = 5.0
# A function that counts a response's bytes until its handler returns. It may raise BusyError.
RESERVE_BYTES_KEY = web.RequestKey[Callable[[int], None]]("reserve_bytes")


def create_request_limiter(key_store: KeyStore) -> Middleware:
    request_counts, byte_counts = Counter[str](), Counter[str]()
    parse_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @web.middleware
    async def limit_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith("/v1/") or request.match_info.http_exception is not None:
            return await handler(request)
        tenant = authenticate_tenant(request, key_store)
        name, limit = tenant.name, tenant.max_concurrent_requests
        if limit is not None and request_counts[name] >= limit:
            raise BusyError(f"tenant {name!r} is at max_concurrent_requests={limit}")
        header_bytes = sum(len(field) + len(value) for field, value in request.raw_headers)
        reserved_bytes = 0

        def reserve_bytes(body_bytes: int) -> None:
            nonlocal reserved_bytes
            added_bytes = max(0, header_bytes + body_bytes - reserved_bytes)
            if byte_counts[name] + added_bytes > MAX_TENANT_BODY_BYTES:
                raise BusyError(
                    f"tenant {name!r} is at {MAX_TENANT_BODY_BYTES} body bytes in flight"
                )
            byte_counts[name] += added_bytes
            reserved_bytes += added_bytes

        request[RESERVE_BYTES_KEY] = reserve_bytes
        request_counts[name] += 1
        try:
            body_bytes = len(await read_body(request, reserve_bytes))
            if body_bytes > MAX_UNPACED_BODY_BYTES or "Content-Encoding" in request.headers:
                await _admit_large_body(request, parse_locks[name], reserve_bytes)
            return await handler(request)
        finally:
            request.pop(BODY_KEY, None)  # An idle connection keeps its last request.
            request_counts[name] -= 1
            byte_counts[name] -= reserved_bytes

    return limit_requests


async def _admit_large_body(
    request: web.Request, parse_lock: asyncio.Lock, reserve_bytes: Callable[[int], None]
) -> None:
    """Inflate the body, and delay the tenant's next one by the cost of parsing this one.

    Parsing runs on the event loop, where consecutive bodies would delay heartbeats and votes.
    """
    try:
        async with asyncio.timeout(MAX_PARSE_WAIT_S):
            await parse_lock.acquire()
    except TimeoutError:
        raise BusyError(
            f"the tenant is at {TENANT_PARSE_BYTES_PER_S} body bytes per second"
        ) from None
    cost_bytes = MAX_BODY_BYTES  # Applies to a refused body.
    try:
        encoding = request.headers.get("Content-Encoding", "").lower()
        body = decompress_body(request[BODY_KEY], encoding)
        cost_bytes = len(body) + JSON_VALUE_BYTES * count_json_values(body)
        reserve_bytes(cost_bytes)
        request[BODY_KEY] = body
    finally:
        # The delay starts in the next iteration of the loop, after the handler has parsed the body.
        loop = asyncio.get_running_loop()
        loop.call_soon(loop.call_later, cost_bytes / TENANT_PARSE_BYTES_PER_S, parse_lock.release)
