"""Finds data in the log file that no key refers to, so that no deletion can erase it.

A copy of a running node's files can combine pages from before and after a deletion. The layout of
the freelist is that of https://www.sqlite.org/fileformat2.html.
"""

import os
import struct
from collections.abc import Iterator

from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from stickymoe.turn_log.sqlite_store import MAX_ENTRY_COUNT, SqliteStore
from stickymoe.turn_log.unreferenced_pages import find_unreferenced_pages

_KEYS_PER_STEP = 64
_MAX_ROW_ID = (1 << 63) - 1
_FREELIST_OFFSET = 32
# The file header and each trunk page have a trunk's page number, followed by a count of pages.
_LINK = struct.Struct(">II")
_MAX_LEAVES_PER_TRUNK = (PAGE_BYTES - _LINK.size) // 4


def scan_for_stray_data(store: SqliteStore) -> Iterator[bool]:
    """Yield whether each step found any. `store` may change between steps."""
    yield from _scan_entry_rows(store)
    yield from _scan_free_pages(store.reserve.fileno())
    if not store.has_checked_page_references:  # Only a restore leaves such pages.
        yield from _scan_page_references(store)
        store.has_checked_page_references = True


def _scan_page_references(store: SqliteStore) -> Iterator[bool]:
    def list_table_roots() -> list[int]:
        rows = store.connection.execute(
            "SELECT CAST(rootpage AS INTEGER) FROM sqlite_master WHERE type = 'table' AND rootpage"
        )
        return [root_number for (root_number,) in rows]

    descriptor, trunk_numbers = store.reserve.fileno(), set[int]()
    for page_numbers in find_unreferenced_pages(descriptor, list_table_roots):
        if not trunk_numbers.issuperset(page_numbers):
            trunk_numbers = _list_trunks(descriptor) or set()
        yield not trunk_numbers.issuperset(page_numbers)


def _scan_entry_rows(store: SqliteStore) -> Iterator[bool]:
    last_id = 0
    while True:
        rows = store.list_keys(last_id, _KEYS_PER_STEP)
        is_last = len(rows) < _KEYS_PER_STEP
        end_id = _MAX_ROW_ID if is_last else (rows[-1][0] + 1) * MAX_ENTRY_COUNT
        (row_count,) = store.connection.execute(
            "SELECT count(*) FROM entries WHERE id >= ? AND id < ?",
            (min((last_id + 1) * MAX_ENTRY_COUNT, _MAX_ROW_ID), min(end_id, _MAX_ROW_ID)),
        ).fetchone()
        yield row_count > sum(store.get_head(key).length for _, key in rows)
        if is_last or rows[-1][0] <= last_id:
            return
        last_id = rows[-1][0]


def _scan_free_pages(descriptor: int) -> Iterator[bool]:
    """Between transactions, the file without its WAL is the database as of the last checkpoint."""
    trunk_numbers = _list_trunks(descriptor)
    yield trunk_numbers is None
    while trunk_numbers:
        trunk_number = trunk_numbers.pop()
        if _has_only_zeroed_leaves(descriptor, trunk_number):
            yield False
        else:  # The page may have been reused since it was listed.
            current_numbers = _list_trunks(descriptor) or set()
            trunk_numbers &= current_numbers
            yield trunk_number in current_numbers


def _list_trunks(descriptor: int) -> set[int] | None:
    """Return the page numbers of the freelist's trunks, or None if the list is inconsistent."""
    page_number, remaining_count = _LINK.unpack_from(_read_page(descriptor, 1), _FREELIST_OFFSET)
    page_numbers = set[int]()
    while page_number and remaining_count > 0 and page_number not in page_numbers:
        page_numbers.add(page_number)
        page_number, leaf_count = _LINK.unpack_from(_read_page(descriptor, page_number))
        remaining_count -= 1 + leaf_count
    return None if page_number or remaining_count else page_numbers


def _has_only_zeroed_leaves(descriptor: int, trunk_number: int) -> bool:
    trunk = _read_page(descriptor, trunk_number)
    _, leaf_count = _LINK.unpack_from(trunk)
    return leaf_count <= _MAX_LEAVES_PER_TRUNK and all(
        page_number and _read_page(descriptor, page_number) == bytes(PAGE_BYTES)
        for page_number in struct.unpack_from(f">{leaf_count}I", trunk, _LINK.size)
    )


def _read_page(descriptor: int, page_number: int) -> bytes:
    return os.pread(descriptor, PAGE_BYTES, (page_number - 1) * PAGE_BYTES).ljust(PAGE_BYTES, b"\0")
