"""The headers that any response may get: trace ids, the mark of a replay, and those of CORS."""

import re

from aiohttp import web
from aiohttp.typedefs import Handler

from stickymoe.api.http.node_origins import list_origins
from stickymoe.config.api_keys import KeyStore
from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.messages import TraceIds

IS_REPLAY_KEY = web.RequestKey("is_replay", bool)
PREFLIGHT_TTL_S = 7200

# An invalid value is ignored, as W3C Trace Context requires.
_ECHOED_PATTERNS = {
    "X-Request-Id": re.compile(r"[ -~]{1,512}"),
    "traceparent": re.compile(r"00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}"),
}
_HEADER_NAMES_PATTERN = re.compile(r"[ -~]*")


def get_trace_ids(request: web.Request) -> TraceIds | None:
    """Return None unless the request has a `traceparent` with the sampled flag."""
    traceparent = _get_valid_header(request, "traceparent")
    if traceparent is None or not int(traceparent[-2:], 16) & 1:
        return None
    return TraceIds(traceparent, _get_valid_header(request, "X-Request-Id"))


def _get_valid_header(request: web.Request, name: str) -> str | None:
    value = request.headers.get(name)
    return value if value and _ECHOED_PATTERNS[name].fullmatch(value) else None


class ResponseHeaders:
    """CORS is not aiohttp-cors's, whose origins cannot change with the reloaded keys."""

    def __init__(self, config: NodeConfig, key_store: KeyStore) -> None:
        self._node_origins = {item for node in config.nodes for item in list_origins(config, node)}
        self._key_store = key_store

    @web.middleware
    async def answer_preflight(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.method != "OPTIONS" or not self._allows_origin(request):
            return await handler(request)
        names = request.headers.get("Access-Control-Request-Headers", "")
        headers = {
            "Access-Control-Allow-Methods": "GET, PUT, POST, DELETE",
            "Access-Control-Allow-Headers": names if _HEADER_NAMES_PATTERN.fullmatch(names) else "",
            "Access-Control-Max-Age": str(PREFLIGHT_TTL_S),
        }
        return web.Response(status=204, headers=headers)

    async def add_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        headers = response.headers
        for name in _ECHOED_PATTERNS:
            if value := _get_valid_header(request, name):
                headers[name] = value
        if request.get(IS_REPLAY_KEY):
            headers["Idempotent-Replayed"] = "true"
        if self._allows_origin(request):
            # No cookie is a credential here, so the wildcards expose nothing else.
            headers["Access-Control-Allow-Origin"] = headers["Access-Control-Expose-Headers"] = "*"
            headers.add("Vary", "Origin")

    def _allows_origin(self, request: web.Request) -> bool:
        origins, origin = self._key_store.allowed_origins, request.headers.get("Origin")
        if origin in self._node_origins:  # Another node's built-in page continues here.
            return request.path.startswith(("/v1/", "/health", "/admin/cluster"))
        is_allowed = origin is not None and (origin in origins or "*" in origins)
        return is_allowed and request.path.startswith(("/v1/", "/health"))
