"""Inflates a request body and counts its JSON values, in bounded time and memory."""

import reprlib
import zlib
from collections.abc import Callable

from aiohttp.compression_utils import (
    BrotliDecompressor,
    DecompressionBaseHandler,
    ZLibDecompressor,
    ZSTDDecompressor,
)

from stickymoe.errors import InvalidRequestError, RequestTooLargeError
from stickymoe.schema import MAX_BODY_BYTES

MAX_JSON_VALUES = 1 << 18
MAX_ENCODING_COUNT = 2

_DECOMPRESSORS: dict[str, Callable[[bytes], DecompressionBaseHandler]] = {
    "br": lambda _body: BrotliDecompressor(),
    # Some clients send `deflate` without its zlib header.
    "deflate": lambda body: ZLibDecompressor("deflate", body[0] & 0xF != zlib.DEFLATED),
    "gzip": lambda _body: ZLibDecompressor("gzip"),
    "x-gzip": lambda _body: ZLibDecompressor("gzip"),
    "zstd": lambda _body: ZSTDDecompressor(),
}


def decompress_body(body: bytes, encodings: str) -> bytes:
    """An encoding that names no compression, such as `identity` or `utf-8`, is ignored."""
    names = [name for name in map(str.strip, encodings.split(",")) if name in _DECOMPRESSORS]
    if len(names) > MAX_ENCODING_COUNT:
        raise InvalidRequestError(
            f"Content-Encoding={reprlib.repr(encodings)} has over {MAX_ENCODING_COUNT} encodings"
        )
    for name in reversed(names):
        try:
            body = body and _DECOMPRESSORS[name](body).decompress_sync(body, MAX_BODY_BYTES + 1)
        except Exception as error:  # The codecs' errors have no common base.
            raise InvalidRequestError(f"body={reprlib.repr(body)} is not {name}: {error}") from None
        if len(body) > MAX_BODY_BYTES:
            raise RequestTooLargeError(f"the inflated body exceeds {MAX_BODY_BYTES} bytes")
    return body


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
