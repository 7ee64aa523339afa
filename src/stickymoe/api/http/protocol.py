"""Request and response conventions shared by all routes: bodies, bearer keys and errors."""

import asyncio
import contextlib
import logging
import math
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

import msgspec
from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler

from stickymoe.config.api_keys import Caller, KeyStore
from stickymoe.errors import (
    InvalidRequestError,
    NotFoundError,
    RequestTooLargeError,
    RetryableError,
    ServiceError,
    TurnConflictError,
    UnauthorizedError,
    UnavailableError,
)
from stickymoe.schema import MAX_BODY_BYTES, ErrorDetail, ErrorEvent
from stickymoe.timeouts import Timeouts

MAX_WRITE_BYTES = 64 << 10
TIMEOUTS_KEY = web.AppKey("timeouts", Timeouts)
BODY_KEY = web.RequestKey("body", bytes)
# A message about one field begins with its name.
_PARAMETER_PATTERN = re.compile(r"(?:unknown field ')?(?!body=)(\w+)(?:'?=|\[| has | is nested)")

logger = logging.getLogger(__name__)


def authenticate_caller(request: web.Request, key_store: KeyStore) -> Caller:
    caller = key_store.find_caller(_get_bearer_key(request.headers))
    if caller is None:
        raise UnauthorizedError("the bearer key does not belong to a tenant, or has expired")
    return caller


def authenticate_admin(request: web.Request, key_store: KeyStore) -> None:
    if not key_store.is_admin_key(_get_bearer_key(request.headers)):
        raise UnauthorizedError("the bearer key is not an admin key")


def has_valid_key(headers: Mapping[str, str], key_store: KeyStore) -> bool:
    try:
        key = _get_bearer_key(headers)
    except UnauthorizedError:
        return False
    return key_store.find_tenant(key) is not None or key_store.is_admin_key(key)


def _get_bearer_key(headers: Mapping[str, str]) -> str:
    scheme, _, key = headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise UnauthorizedError("the header `Authorization: Bearer KEY` is missing")
    return key.strip()


async def read_body(request: web.Request, on_size: Callable[[int], None] | None = None) -> bytes:
    """The first call reads the body, and passes `on_size` its declared and each received size."""
    if BODY_KEY in request:
        return request[BODY_KEY]

    def check_size(byte_count: int) -> None:
        if byte_count > MAX_BODY_BYTES:
            raise RequestTooLargeError(f"the request body exceeds {MAX_BODY_BYTES} bytes")
        if on_size is not None:
            on_size(byte_count)

    check_size(request.content_length or 0)
    body, timeout_s = bytearray(), request.app[TIMEOUTS_KEY].http.body_s
    try:
        async with asyncio.timeout(timeout_s):
            while chunk := await request.content.readany():
                body += chunk
                check_size(len(body))
    except web.RequestPayloadError as error:
        raise InvalidRequestError(f"the request body cannot be decoded: {error}") from None
    except TimeoutError:
        raise InvalidRequestError(f"the body is incomplete after {timeout_s:g} s") from None
    request[BODY_KEY] = bytes(body)
    return request[BODY_KEY]


def create_json_response(value: object, status: int = 200) -> web.Response:
    data = msgspec.json.encode(value)
    headers = {"Cache-Control": "no-store", "Content-Length": str(len(data))}
    body = data if len(data) <= MAX_WRITE_BYTES else _split_body(data)
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


async def _split_body(data: bytes) -> AsyncIterator[bytes]:
    """A TLS transport accepts one write of any size without pausing the writer."""
    for offset in range(0, len(data), MAX_WRITE_BYTES):
        yield data[offset : offset + MAX_WRITE_BYTES]


async def send_chunked_headers(request: web.Request, response: web.StreamResponse) -> None:
    if request.version < HttpVersion11:
        # nginx sends HTTP/1.0 by default, and would report a close-delimited body as complete
        # after a crash. This departs from RFC 9112, 6.1, but each chunk holds whole events,
        # so an event parser without chunk decoding ignores the sizes as unknown fields.
        response.headers["Transfer-Encoding"] = "chunked"
        request.writer.enable_chunking()
        response.force_close()
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)


def to_service_error(error: Exception) -> ServiceError:
    """Log an unexpected exception, and report it as `unavailable`: its outcome is unknown."""
    if isinstance(error, ServiceError):
        return error
    logger.error("request failed", exc_info=error)
    return UnavailableError(f"internal error: {type(error).__name__}")


def to_error_event(error: ServiceError) -> ErrorEvent:
    error_type = "server_error" if isinstance(error, RetryableError) else "invalid_request_error"
    match = _PARAMETER_PATTERN.match(error.message) if error_type != "server_error" else None
    return ErrorEvent(ErrorDetail(error.code, error.message, error_type, match and match[1]))


async def check_expectation(
    handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], request: web.BaseRequest
) -> web.StreamResponse:
    """Wraps the application, because aiohttp handles `Expect` before any middleware."""
    expectation = request.headers.get("Expect", "")
    if expectation.lower() in ("", "100-continue") or request.version < HttpVersion11:
        return await handler(request)
    response = create_error_response(InvalidRequestError(f"unknown Expect={expectation[:200]!a}"))
    response.set_status(web.HTTPExpectationFailed.status_code)
    return response


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPNotFound:
        return create_error_response(NotFoundError(f"unknown path {request.raw_path[:200]!a}"))
    except web.HTTPMethodNotAllowed as error:
        response = create_error_response(
            InvalidRequestError(f"method={error.method} is not allowed")
        )
        response.set_status(error.status)
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except Exception as error:
        return create_error_response(to_service_error(error))


def create_error_response(error: ServiceError) -> web.Response:
    response = create_json_response(to_error_event(error), error.status)
    if isinstance(error, RetryableError):
        response.headers["Retry-After"] = str(max(1, math.ceil(error.retry_after_s)))
    elif isinstance(error, UnauthorizedError):
        response.headers["WWW-Authenticate"] = "Bearer"
    elif isinstance(error, TurnConflictError):
        response.headers["X-Should-Retry"] = "false"  # OpenAI's SDKs retry a 409 by default.
    return response
