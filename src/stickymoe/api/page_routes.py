"""The built-in page: static files that call the public and admin APIs from the browser."""

import json
from collections.abc import Callable
from importlib import resources
from pathlib import PurePath

from aiohttp import web

from stickymoe.api.http.node_origins import list_fallback_origins, list_origins
from stickymoe.config.node_config import NodeConfig

CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
# Trusted Types without a policy makes the browser refuse every string-to-HTML assignment.
SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src {sources}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)
HEADERS = {
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
_PROXY_HEADERS = "Forwarded", "X-Forwarded-For", "X-Real-IP", "Via"


def list_page_routes(config: NodeConfig) -> list[web.RouteDef]:
    """Return one route per file, so that no request names a path on disk."""
    own_origins = list_origins(config, config.address)
    fallback_origins = list_fallback_origins(config)

    def select_fallbacks(request: web.Request) -> list[str]:
        """Behind a proxy, the nodes' addresses are private, and the proxy replaces a node."""
        is_proxied = any(name in request.headers for name in _PROXY_HEADERS)
        is_direct = f"{request.scheme}://{request.host}" in own_origins and not is_proxied
        return fallback_origins if is_direct else []

    def create_route(name: str, get_body: Callable[[list[str]], bytes]) -> web.RouteDef:
        async def get_file(request: web.Request) -> web.Response:
            origins = select_fallbacks(request)
            policy = SECURITY_POLICY.format(sources=" ".join(["'self'", *origins]))
            return web.Response(
                body=get_body(origins),
                content_type=CONTENT_TYPES[PurePath(name).suffix],
                charset="utf-8",
                headers=HEADERS | {"Content-Security-Policy": policy},
            )

        return web.get("/" if name == "index.html" else f"/page/{name}", get_file)

    def create_file_route(name: str, body: bytes) -> web.RouteDef:
        return create_route(name, lambda _origins: body)

    files = (resources.files("stickymoe.api") / "page").iterdir()
    return [
        create_route("fallback_origins.js", _encode_module),
        *(
            create_file_route(file.name, file.read_bytes())
            for file in files
            if PurePath(file.name).suffix in CONTENT_TYPES
        ),
    ]


def _encode_module(origins: list[str]) -> bytes:
    return f"export default {json.dumps(origins)};\n".encode()
