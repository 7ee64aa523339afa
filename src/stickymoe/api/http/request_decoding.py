"""Decodes a request's JSON body or query, with errors that name the field and its value."""

import json
import re
import reprlib
from collections.abc import Container
from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec

from stickymoe.errors import InvalidRequestError

RequestT = TypeVar("RequestT", bound=msgspec.Struct)


def decode_request(body: bytes, request_type: type[RequestT]) -> RequestT:
    """Parse a request body. Raises InvalidRequestError naming the invalid field and its value."""
    return convert_fields(decode_fields(body, request_type.__struct_fields__), request_type)


def decode_query(query_string: str, query_type: type[RequestT]) -> RequestT:
    """Parse a percent-encoded query. Raises InvalidRequestError like `decode_request`."""
    fields: dict[str, str] = {}
    for name, value in parse_qsl(query_string, keep_blank_values=True, errors="surrogateescape"):
        if name in fields:
            raise InvalidRequestError(f"{reprlib.repr(name)}={reprlib.repr(value)} is repeated")
        fields[name] = value
    _check_fields(fields, query_type.__struct_fields__)
    return convert_fields(fields, query_type, is_strict=False)


def decode_fields(body: bytes, known_names: Container[str] | None) -> dict[str, Any]:
    """Parse a JSON object that has valid Unicode, and only `known_names` unless that is None."""
    try:
        # Unlike msgspec.json, this parser accepts a BOM and keeps invalid values for the message.
        fields = json.loads(body.decode("utf-8-sig", "surrogateescape"))
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"body={reprlib.repr(body)} is not JSON: {error}") from None
    if not isinstance(fields, dict):
        raise InvalidRequestError(f"body={reprlib.repr(fields)} is not a JSON object")
    _check_fields(fields, fields if known_names is None else known_names)
    return fields


def _check_fields(fields: dict[str, Any], known_names: Container[str]) -> None:
    for name, value in fields.items():
        if name not in known_names:
            raise InvalidRequestError(f"unknown field {reprlib.repr(name)}={reprlib.repr(value)}")
        _check_unicode(name, value)


def convert_fields(
    fields: dict[str, Any], request_type: type[RequestT], is_strict: bool = True
) -> RequestT:
    try:
        return msgspec.convert(fields, request_type, strict=is_strict)
    except msgspec.ValidationError as error:
        match = re.fullmatch(r"(.*) - at `\$\.(\w+)([\w.\[\]]*)`", str(error), re.DOTALL)
        if match is None:
            raise InvalidRequestError(str(error)) from None
        reason, name, path = match.groups()
        reason = f"{reason[:200]} at {name}{path}" if path else reason
        raise InvalidRequestError(f"{name}={reprlib.repr(fields[name])}: {reason}") from None


def _check_unicode(name: str, value: object) -> None:
    label = ascii(name[:64])[1:-1]
    try:
        msgspec.json.encode(value)
    except RecursionError:
        raise InvalidRequestError(f"{label} is nested too deeply") from None
    except UnicodeEncodeError as error:
        raise InvalidRequestError(
            f"{label} has invalid Unicode {error.object[error.start]!a} at index {error.start}"
        ) from None
