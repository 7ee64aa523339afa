"""Refuses the requests for which a node that is starved of CPU time has no time.

Any later refusal of a turn costs a quorum read, because the turn may be a replay. One iteration of
the event loop can take 5 s, and a new connection needs five to reach a middleware. So a complete
request without TLS is refused in the iteration that first sees it.
"""

import asyncio
import contextlib
import re
import socket
from collections.abc import Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from stickymoe.api.http.protocol import authenticate_caller, create_error_response, to_error_event
from stickymoe.config.api_keys import KeyStore
from stickymoe.dialogues.entry.shedding import NodeCondition
from stickymoe.errors import UnavailableError

MAX_RUNNING_REQUESTS = 4
# With later timers, a failed quorum read's ten iterations and timeout would approach 15 s.
MAX_TIMER_ERROR_S = 0.6

_MAX_PEEKED_BYTES = 64 << 10
_REQUEST_LINE_PATTERN = re.compile(rb"(GET|PUT|POST|DELETE) /v1/")
_CONTENT_LENGTH_PATTERN = re.compile(rb"\r\ncontent-length: *(\d{1,9})", re.IGNORECASE)
_BEARER_KEY_PATTERN = re.compile(rb"\r\nauthorization:[ \t]*bearer +([!-~]+)", re.IGNORECASE)
_ERROR = UnavailableError(
    f"the node is slow: it is starved of CPU time, and runs at most {MAX_RUNNING_REQUESTS} "
    "requests at once: retry at another site"
)
_BODY = msgspec.json.encode(to_error_event(_ERROR))
REFUSAL_BYTES = (
    b"HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n"
    b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%b" % (len(_BODY), _BODY)
)


class SlowNodeLimiter:
    def __init__(self, get_condition: Callable[[], NodeCondition], key_store: KeyStore) -> None:
        self._get_condition = get_condition
        self._key_store = key_store
        self._running_count = 0
        self._arriving_count = 0  # The requests that passed `should_refuse_data` in this iteration.

    @web.middleware
    async def limit_requests(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith("/v1/"):
            return await handler(request)
        if self._running_count >= self._get_limit() and self._get_condition().is_saturated:
            authenticate_caller(request, self._key_store)
            return create_error_response(_ERROR)
        self._running_count += 1
        try:
            return await handler(request)
        finally:
            self._running_count -= 1

    def should_refuse_data(self, data: bytes) -> bool:
        """`data` must be a whole request: any later byte would reset the closed connection."""
        if not (self._get_condition().is_saturated and _REQUEST_LINE_PATTERN.match(data)):
            return False
        if self._running_count + self._arriving_count < self._get_limit():
            self._arriving_count += 1
            asyncio.get_running_loop().call_soon(self._reset_arriving_count)
            return False
        headers, separator, body = data.partition(b"\r\n\r\n")
        length_match = _CONTENT_LENGTH_PATTERN.search(headers)
        is_whole = bool(separator) and len(body) == (int(length_match[1]) if length_match else 0)
        return is_whole and self._has_tenant_key(headers)

    def refuse_socket(self, client: socket.socket) -> bool:
        """Return whether the request on a new connection was answered."""
        with contextlib.suppress(OSError):
            data = (
                client.recv(_MAX_PEEKED_BYTES, socket.MSG_PEEK)
                if self._get_condition().is_saturated
                else b""
            )
            if self.should_refuse_data(data):
                client.recv(len(data))
                client.send(REFUSAL_BYTES)
                return True
        return False

    def _has_tenant_key(self, headers: bytes) -> bool:
        """Any other request proceeds to its 401, which clients do not retry."""
        key_match = _BEARER_KEY_PATTERN.search(headers)
        return bool(key_match and self._key_store.find_tenant(key_match[1].decode()))

    def _get_limit(self) -> int:
        return (
            MAX_RUNNING_REQUESTS if self._get_condition().timer_error_s <= MAX_TIMER_ERROR_S else 0
        )

    def _reset_arriving_count(self) -> None:
        self._arriving_count = 0
