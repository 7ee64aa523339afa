"""Makes the text of compressed turns visible to a search of a node's raw files."""

import contextlib
import re
import zlib

from stickymoe.dialogues.storage.turn_record import COMPRESSION_LEVEL

_ZLIB_HEADER_PATTERN = re.compile(re.escape(zlib.compress(b"", COMPRESSION_LEVEL)[:2]))
# `decompress` returns nothing of a chunk that has an error, such as the end of a page.
_CHUNK_BYTES = 16


def append_decompressed_text(data: bytes) -> bytes:
    """Return `data`, followed by the output of each whole or truncated zlib stream in it."""
    parts = [data]
    for match in _ZLIB_HEADER_PATTERN.finditer(data):
        decompressor = zlib.decompressobj()
        with contextlib.suppress(zlib.error):
            for start in range(match.start(), len(data), _CHUNK_BYTES):
                parts.append(decompressor.decompress(data[start : start + _CHUNK_BYTES]))
                if decompressor.eof:
                    break
    return b"".join(parts)
