"""Inflates a request body and counts its JSON values, in bounded time and memory."""

import contextlib
import reprlib
import zlib

from stickymoe.errors import InvalidRequestError, RequestTooLargeError
from stickymoe.schema import MAX_BODY_BYTES

MAX_JSON_VALUES = 1 << 18

_GZIP_WBITS = zlib.MAX_WBITS | 16
# Some clients send `deflate` without its zlib header.
_WBITS_BY_ENCODING = {"gzip": [_GZIP_WBITS], "deflate": [zlib.MAX_WBITS, -zlib.MAX_WBITS]}
_UNSUPPORTED_ENCODINGS = ("br", "zstd")


def decompress_body(body: bytes, encoding: str) -> bytes:
    """An `encoding` that names no compression, such as `identity` or `utf-8`, is ignored."""
    if encoding in _UNSUPPORTED_ENCODINGS:
        raise InvalidRequestError(f"Content-Encoding={encoding!r} is not gzip or deflate")
    if not body or encoding not in _WBITS_BY_ENCODING:
        return body
    for wbits in _WBITS_BY_ENCODING[encoding]:
        decompressor = zlib.decompressobj(wbits)
        with contextlib.suppress(zlib.error):
            data = decompressor.decompress(body, MAX_BODY_BYTES + 1)
            if len(data) > MAX_BODY_BYTES:
                raise RequestTooLargeError(f"the inflated body exceeds {MAX_BODY_BYTES} bytes")
            if decompressor.eof and not decompressor.unused_data:
                return data
    raise InvalidRequestError(f"body={reprlib.repr(body)} is not one complete {encoding} stream")


def count_json_values(body: bytes) -> int:
    """Count the commas and opening brackets outside strings. Raises RequestTooLargeError."""
    unescaped_body = body.replace(b"\\\\", b"__").replace(b'\\"', b"__")
    # A value and its name have at most four quotes.
    value_count = unescaped_body.count(b'"') // 4
    if value_count <= MAX_JSON_VALUES:
        structure = b"".join(unescaped_body.split(b'"')[::2])
        value_count = max(value_count, sum(map(structure.count, b",[{")))
    if value_count > MAX_JSON_VALUES:
        raise RequestTooLargeError(f"the request body has over {MAX_JSON_VALUES} JSON values")
    return value_count
