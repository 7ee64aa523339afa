"""Checksums of packed weights by chunk, so that any part of a mapping can be verified again."""

from collections.abc import Iterator
from typing import NamedTuple

import xxhash

MAX_CHUNK_BYTES = 512 << 10


class Chunk(NamedTuple):
    """A byte range of the packed model file, within one expert or one other section."""

    start: int
    end: int
    checksum: bytes

    def is_intact(self, file_bytes: memoryview) -> bool:
        return xxhash.xxh3_64_digest(file_bytes[self.start : self.end]) == self.checksum


def hash_chunks(data: memoryview, file_offset: int, unit_bytes: int) -> Iterator[Chunk]:
    """Hash `data`, which starts at `file_offset`. No chunk spans two units of `unit_bytes`."""
    for unit_start in range(0, len(data), unit_bytes):
        unit_end = unit_start + unit_bytes
        for start in range(unit_start, unit_end, MAX_CHUNK_BYTES):
            end = min(start + MAX_CHUNK_BYTES, unit_end)
            checksum = xxhash.xxh3_64_digest(data[start:end])
            yield Chunk(file_offset + start, file_offset + end, checksum)
