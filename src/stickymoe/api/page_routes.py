"""The built-in page: static files that call the public and admin APIs from the browser."""

from importlib import resources
from pathlib import PurePath

from aiohttp import web

CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
HEADERS = {
    # Trusted Types without a policy makes the browser refuse every string-to-HTML assignment.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def list_page_routes() -> list[web.RouteDef]:
    """Return one route per file, so that no request names a path on disk."""
    files = (resources.files("stickymoe.api") / "page").iterdir()
    return [
        _create_route(file.name, CONTENT_TYPES[suffix], file.read_bytes())
        for file in files
        if (suffix := PurePath(file.name).suffix) in CONTENT_TYPES
    ]


def _create_route(name: str, content_type: str, body: bytes) -> web.RouteDef:
    async def get_file(_request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=HEADERS)

    return web.get("/" if name == "index.html" else f"/page/{name}", get_file)
