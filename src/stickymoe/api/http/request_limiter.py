"""Bounds one tenant's open requests at this node, their bytes, and the time spent parsing them.

A replay is recognized only after parsing, so requests over a limit share a further allowance.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from stickymoe.api.http.body_decoding import count_json_values, decompress_body
from stickymoe.api.http.protocol import BODY_KEY, TIMEOUTS_KEY, authenticate_caller, read_body
from stickymoe.config.api_keys import KeyStore, Tenant
from stickymoe.dialogues.entry.tenant_usage import RequestUsage, TenantUsageTable
from stickymoe.errors import BusyError
from stickymoe.schema import MAX_BODY_BYTES

MAX_TENANT_BODY_BYTES = 256 << 20
# Of one end user's client secrets: concurrent requests of any kind, and those per minute.
SECRET_REQUEST_LIMITS = 16, 600
MAX_REPLAY_REQUESTS = 256
MAX_REPLAY_BODY_BYTES = 64 << 20
# An uncompressed body of this size costs about as much as the rest of its request.
MAX_UNPACED_BODY_BYTES = 16 << 10
# A parsed JSON value takes about as much memory and time as this much text.
JSON_VALUE_BYTES = 64
TENANT_PARSE_BYTES_PER_S = 32 << 20
# A function that counts a response's bytes until its handler returns. It may raise BusyError.
RESERVE_BYTES_KEY = web.RequestKey[Callable[[int], None]]("reserve_bytes")
# Set for a request over a limit, which must get `busy` unless it is a replay.
BUSY_MESSAGE_KEY = web.RequestKey("busy_message", str)


class _Reservation:
    """Counts one request against its tenant's limits, or else against the allowance for replays."""

    def __init__(self, request: web.Request, tenant: Tenant, table: TenantUsageTable) -> None:
        self.busy_message: str | None = None
        self._tenant = tenant
        usage = table.get_usage(tenant.name)
        self._lock, self._usage, self._replay_usage = (
            table.lock,
            usage.requests,
            usage.replay_requests,
        )
        self._header_bytes = sum(len(field) + len(value) for field, value in request.raw_headers)
        self._may_be_replay = request.method == "PUT" or (
            request.method == "POST" and bool(request.headers.get("Idempotency-Key"))
        )
        self._charged_usage: RequestUsage | None = None
        self._byte_count = 0

    def reserve_bytes(self, body_bytes: int) -> None:
        with self._lock:
            is_first_call = self._charged_usage is None
            self._remove_charge()
            self._byte_count = max(self._byte_count, self._header_bytes + body_bytes)
            self.busy_message = self.busy_message or self._describe_excess(is_first_call)
            if self.busy_message and not (self._may_be_replay and self._fits_replay_allowance()):
                raise BusyError(self.busy_message)
            self._charged_usage = self._replay_usage if self.busy_message else self._usage
            self._charged_usage.request_count += 1
            self._charged_usage.byte_count += self._byte_count

    def release(self) -> None:
        with self._lock:
            self._remove_charge()

    def _describe_excess(self, is_new_request: bool) -> str | None:
        name, limit = self._tenant.name, self._tenant.max_concurrent_requests
        if is_new_request and limit is not None and self._usage.request_count >= limit:
            return f"tenant {name!r} is at max_concurrent_requests={limit}"
        if self._usage.byte_count + self._byte_count > MAX_TENANT_BODY_BYTES:
            return f"tenant {name!r} is at {MAX_TENANT_BODY_BYTES} body bytes in flight"
        return None

    def _remove_charge(self) -> None:
        if self._charged_usage is not None:
            self._charged_usage.request_count -= 1
            self._charged_usage.byte_count -= self._byte_count
            self._charged_usage = None

    def _fits_replay_allowance(self) -> bool:
        """Large requests, which may be slow to arrive, leave half of it to small ones."""
        fraction = 0.5 if self._byte_count > MAX_UNPACED_BODY_BYTES else 1.0
        return (
            self._replay_usage.request_count < fraction * MAX_REPLAY_REQUESTS
            and self._replay_usage.byte_count + self._byte_count <= fraction * MAX_REPLAY_BODY_BYTES
        )


def create_request_limiter(key_store: KeyStore, usage_table: TenantUsageTable) -> Middleware:
    parse_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @web.middleware
    async def limit_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith("/v1/") or request.match_info.http_exception is not None:
            return await handler(request)
        tenant, _, user = authenticate_caller(request, key_store)
        if user is None:
            return await serve_request(request, handler, tenant)
        with usage_table.users.count_use(
            f"{tenant.name}/{user}", "requests", *SECRET_REQUEST_LIMITS
        ):
            return await serve_request(request, handler, tenant)

    async def serve_request(
        request: web.Request, handler: Handler, tenant: Tenant
    ) -> web.StreamResponse:
        name = tenant.name
        reservation = _Reservation(request, tenant, usage_table)
        request[RESERVE_BYTES_KEY] = reserve_bytes = reservation.reserve_bytes
        try:
            body_bytes = len(await read_body(request, reserve_bytes))
            if body_bytes > MAX_UNPACED_BODY_BYTES or "Content-Encoding" in request.headers:
                await _admit_large_body(request, parse_locks[name], reserve_bytes)
            if reservation.busy_message:
                request[BUSY_MESSAGE_KEY] = reservation.busy_message
            return await handler(request)
        finally:
            request.pop(BODY_KEY, None)  # An idle connection keeps its last request.
            reservation.release()

    return limit_requests


async def _admit_large_body(
    request: web.Request, parse_lock: asyncio.Lock, reserve_bytes: Callable[[int], None]
) -> None:
    """Inflate the body, and delay the tenant's next one by the cost of parsing this one.

    Parsing runs on the event loop, where consecutive bodies would delay heartbeats and votes.
    """
    try:
        async with asyncio.timeout(request.app[TIMEOUTS_KEY].http.parse_wait_s):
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
