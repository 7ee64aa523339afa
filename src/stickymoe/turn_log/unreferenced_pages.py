"""Finds overflow pages that are neither in use nor free, while the log keeps changing.

An overflow page never moves, and a walk in row id order visits every row that exists throughout it.
So a page is unreferenced if the walk misses it, and its contents are the same before and after.
Between transactions, the file without its WAL is the database as of the last checkpoint.
"""

import math
import os
import struct
import zlib
from array import array
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache

from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from stickymoe.turn_log.sqlite_pages import (
    _OTHER_TREE_TYPES,
    _TABLE_LEAF_TYPE,
    OVERFLOW_PAGE_BYTES,
    _decode_varint,
    _read_range,
    _split_cell,
)

# Each read releases the GIL, so it covers several pages.
_PAGES_PER_READ = 16
_PAGES_PER_STEP = 256
_TABLE_INTERIOR_TYPE = 0x05
_MAX_TREE_DEPTH = 20
_ZERO_PAGE = bytes(PAGE_BYTES)


def find_unreferenced_pages(
    descriptor: int, list_table_roots: Callable[[], Iterable[int]]
) -> Iterator[list[int]]:
    """Yield the page numbers that each step found. They include the trunks of the freelist."""
    page_count = os.fstat(descriptor).st_size // PAGE_BYTES
    first_numbers = range(1, page_count + 1, _PAGES_PER_STEP)
    checksums = array("I", [0])  # By page number, with 0 for a page that is not a candidate.
    for first_number in first_numbers:
        checksums.extend(_compute_checksums(descriptor, first_number, page_count))
        yield []
    for root_number in list_table_roots():
        for page_numbers in _list_overflow_pages(descriptor, root_number):
            for page_number in page_numbers:
                if page_number < len(checksums):
                    checksums[page_number] = 0
            yield []
    for first_number in first_numbers:
        current = []
        if any(checksums[first_number : first_number + _PAGES_PER_STEP]):
            current = _compute_checksums(descriptor, first_number, page_count)
        yield [
            page_number
            for page_number, checksum in enumerate(current, first_number)
            if checksum and checksum == checksums[page_number]
        ]


def _compute_checksums(descriptor: int, first_number: int, page_count: int) -> list[int]:
    """Return 0 for a page that is zeroed or does not begin with a page number."""
    data = _read_range(descriptor, (first_number - 1) * PAGE_BYTES, _PAGES_PER_STEP * PAGE_BYTES)
    pages = (data[offset : offset + PAGE_BYTES] for offset in range(0, len(data), PAGE_BYTES))
    return [zlib.crc32(page) | 1 if _may_be_overflow(page, page_count) else 0 for page in pages]


def _may_be_overflow(page: bytes, page_count: int) -> bool:
    """In a file of over 32 GiB, the type of an index page is also the start of a page number."""
    is_linked = int.from_bytes(page[:4]) <= page_count
    return is_linked and page[0] not in _OTHER_TREE_TYPES and page != _ZERO_PAGE


def _list_overflow_pages(descriptor: int, root_number: int) -> Iterator[list[int]]:
    """Yield those of one leaf at a time. Each step descends from the root, which never moves."""
    next_row_id: float = 0
    while next_row_id < math.inf:
        read_page = _create_cached_reader(descriptor)
        leaf, last_row_id = _find_leaf(read_page, root_number, next_row_id)
        page_numbers = []
        for offset in _list_cell_offsets(leaf, 8) if leaf[0] == _TABLE_LEAF_TYPE else ():
            _, remaining_bytes, page_number = _split_cell(leaf, offset)
            while remaining_bytes > 0 and page_number:
                page_numbers.append(page_number)
                if (remaining_bytes := remaining_bytes - OVERFLOW_PAGE_BYTES) > 0:
                    page_number = int.from_bytes(read_page(page_number)[:4])
        yield page_numbers
        next_row_id = max(next_row_id, last_row_id) + 1


def _find_leaf(
    read_page: Callable[[int], bytes], root_number: int, row_id: float
) -> tuple[bytes, float]:
    """Return the leaf for `row_id`, and the highest row id that belongs on it."""
    page, last_row_id = read_page(root_number), math.inf

    def read_cell_key(offset: int) -> int:
        return _decode_varint(page, offset + 4)[0]

    for _ in range(_MAX_TREE_DEPTH):
        if page[0] != _TABLE_INTERIOR_TYPE:
            break
        offsets, child_offset = _list_cell_offsets(page, 12), 8
        if (index := bisect_left(offsets, row_id, key=read_cell_key)) < len(offsets):
            child_offset, last_row_id = offsets[index], read_cell_key(offsets[index])
        page = read_page(int.from_bytes(page[child_offset : child_offset + 4]))
    return page, last_row_id


def _list_cell_offsets(page: bytes, header_bytes: int) -> tuple[int, ...]:
    pointers = page[header_bytes:][: 2 * int.from_bytes(page[3:5])]
    return struct.unpack(f">{len(pointers) // 2}H", pointers)


def _create_cached_reader(descriptor: int) -> Callable[[int], bytes]:
    chunk_bytes = _PAGES_PER_READ * PAGE_BYTES

    @lru_cache(maxsize=16)
    def read_chunk(chunk_index: int) -> bytes:
        return _read_range(descriptor, chunk_index * chunk_bytes, chunk_bytes)

    def read_page(page_number: int) -> bytes:
        chunk_index, offset = divmod(max(page_number - 1, 0) * PAGE_BYTES, chunk_bytes)
        return read_chunk(chunk_index)[offset : offset + PAGE_BYTES]

    return read_page
