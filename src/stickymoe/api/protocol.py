"""Request and response conventions shared by all routes: bodies, bearer keys and errors."""

import asyncio
import logging
import math

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from stickymoe.config.api_keys import KeyStore, Tenant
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

BODY_TIMEOUT_S = 60.0

logger = logging.getLogger(__name__)


def authenticate_tenant(request: web.Request, key_store: KeyStore) -> Tenant:
    tenant = key_store.find_tenant(_get_bearer_key(request))
    if tenant is None:
        raise UnauthorizedError("the bearer key does not belong to a tenant")
    return tenant


def authenticate_admin(request: web.Request, key_store: KeyStore) -> None:
    if not key_store.is_admin_key(_get_bearer_key(request)):
        raise UnauthorizedError("the bearer key is not an admin key")


def _get_bearer_key(request: web.Request) -> str:
    scheme, _, key = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise UnauthorizedError("the header `Authorization: Bearer KEY` is missing")
    return key.strip()


async def read_body(request: web.Request) -> bytes:
    too_large_message = f"the request body exceeds {MAX_BODY_BYTES} bytes"
    if (request.content_length or 0) > MAX_BODY_BYTES:
        raise RequestTooLargeError(too_large_message)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await request.read()
    except web.HTTPRequestEntityTooLarge:
        raise RequestTooLargeError(too_large_message) from None
    except web.RequestPayloadError as error:
        raise InvalidRequestError(f"the request body cannot be decoded: {error}") from None
    except TimeoutError:
        raise InvalidRequestError(f"the body is incomplete after {BODY_TIMEOUT_S:g} s") from None


def create_json_response(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


def to_service_error(error: Exception) -> ServiceError:
    """Log an unexpected exception, and report it as `unavailable`: its outcome is unknown."""
    if isinstance(error, ServiceError):
        return error
    logger.error("request failed", exc_info=error)
    return UnavailableError(f"internal error: {type(error).__name__}")


def to_error_event(error: ServiceError) -> ErrorEvent:
    return ErrorEvent(ErrorDetail(error.code, error.message))


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPNotFound:
        return _create_error_response(NotFoundError(f"unknown path {request.raw_path[:200]!a}"))
    except web.HTTPMethodNotAllowed as error:
        response = _create_error_response(
            InvalidRequestError(f"method={error.method} is not allowed")
        )
        response.set_status(error.status)
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except Exception as error:
        return _create_error_response(to_service_error(error))


def _create_error_response(error: ServiceError) -> web.Response:
    response = create_json_response(to_error_event(error), error.status)
    if isinstance(error, RetryableError):
        response.headers["Retry-After"] = str(max(1, math.ceil(error.retry_after_s)))
    elif isinstance(error, UnauthorizedError):
        response.headers["WWW-Authenticate"] = "Bearer"
    elif isinstance(error, TurnConflictError):
        response.headers["X-Should-Retry"] = "false"  # OpenAI's SDKs retry a 409 by default.
    return response
