"""Reads the rows of a damaged SQLite file from its leaf pages.

SQLite reaches a row only through the header, the schema and the interior pages, so damage to one of
them hides intact rows. It also reports a failed read as corruption, which here raises OSError.
The layout is that of https://www.sqlite.org/fileformat2.html. The caller must verify each row.
"""

import math
import os
import struct
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from stickymoe.turn_log.disk_reserve import PAGE_BYTES


def get_min_local_bytes(page_bytes: int) -> int:
    return (page_bytes - 12) * 32 // 255 - 23


OVERFLOW_PAGE_BYTES = PAGE_BYTES - 4
MIN_LOCAL_BYTES = get_min_local_bytes(PAGE_BYTES)

_MAGIC = b"SQLite format 3\0"
_PAGE_SIZES = [1 << exponent for exponent in range(9, 17)]
_MAX_ROW_BYTES = 32 << 20
_TABLE_LEAF_TYPE = 0x0D
_OTHER_TREE_TYPES = (0x02, 0x05, 0x0A)
_LEAF_HEADER_BYTES = 8
_INTEGER_BYTES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}
_CONSTANTS = {8: 0, 9: 1}
_FIRST_STRING_TYPE = 12
_WAL_HEADER_BYTES = 32
_FRAME_HEADER = struct.Struct(">II8sII")

Row = list[int | bytes | str | None]


class PageReader:
    """A row's position is the offset of its cell in the database, with the WAL applied."""

    def __init__(
        self, descriptor: int, wal_descriptor: int | None = None, page_bytes: int = PAGE_BYTES
    ) -> None:
        self._descriptor = descriptor
        self._page_bytes = page_bytes
        self._wal_pages = (
            {} if wal_descriptor is None else _index_committed_frames(wal_descriptor, page_bytes)
        )
        file_page_count = math.ceil(os.fstat(descriptor).st_size / page_bytes)
        self.page_count = max([file_page_count, *self._wal_pages])
        self._preserved_leaves: dict[int, bytes] = {}  # Empty for a page that was not a leaf.

    def preserve_leaves(self, page_numbers: Iterable[int]) -> None:
        """Call before the pages are overwritten, so that all positions stay valid.

        Overflow pages need no copy: they change only after their row is deleted.
        """
        for page_number in page_numbers:
            if page_number <= self.page_count and page_number not in self._preserved_leaves:
                self._preserved_leaves[page_number] = self._read_leaf(page_number)

    def list_row_prefixes(self, page_number: int) -> list[tuple[int, Row]]:
        """Return the position of each row of a page, and the part of the row that is on it."""
        page = self._read_leaf(page_number)
        pointers = page[_LEAF_HEADER_BYTES:][: 2 * int.from_bytes(page[3:5])]
        return [
            ((page_number - 1) * len(page) + offset, _decode_row(_split_cell(page, offset)[0]))
            for (offset,) in struct.iter_unpack(">H", pointers)
            if _LEAF_HEADER_BYTES < offset < len(page)
        ]

    def read_row(self, position: int) -> Row:
        page_index, offset = divmod(position, self._page_bytes)
        prefix, overflow_bytes, page_number = _split_cell(self._read_leaf(page_index + 1), offset)
        parts = [prefix]
        while overflow_bytes > 0 and 0 < page_number <= self.page_count:
            page = self._read_page(page_number)
            parts.append(page[4:][:overflow_bytes])
            overflow_bytes -= len(page) - 4
            page_number = int.from_bytes(page[:4])
        return _decode_row(b"".join(parts))

    def read_row_id(self, position: int) -> int:
        page_index, offset = divmod(position, self._page_bytes)
        page = self._read_leaf(page_index + 1)
        return _decode_varint(page, _decode_varint(page, offset)[1])[0]

    def _read_leaf(self, page_number: int) -> bytes:
        """Return no bytes for a page of another kind."""
        if page_number in self._preserved_leaves:
            return self._preserved_leaves[page_number]
        page = self._read_page(page_number)
        # Overflow and free pages begin with a page number. Any other type is a damaged one.
        is_damaged_type = page[0] > self.page_count >> 24 and page[0] not in _OTHER_TREE_TYPES
        return page if page[0] == _TABLE_LEAF_TYPE or is_damaged_type else b""

    def _read_page(self, page_number: int) -> bytes:
        file_location = self._descriptor, (page_number - 1) * self._page_bytes
        return _read_range(*self._wal_pages.get(page_number, file_location), self._page_bytes)


@contextmanager
def open_pages(path: Path) -> Iterator[PageReader]:
    """Never modifies the file or its WAL."""
    with ExitStack() as cleanup:
        wal_descriptor = None
        with suppress(FileNotFoundError):
            wal_descriptor = cleanup.enter_context(Path(f"{path}-wal").open("rb")).fileno()
        descriptor = cleanup.enter_context(path.open("rb")).fileno()
        yield PageReader(descriptor, wal_descriptor, _read_page_size(descriptor))


def _read_page_size(descriptor: int) -> int:
    """A file that was rebuilt from an SQL dump has another one. No bit flip gives a valid one."""
    header = _read_range(descriptor, 0, len(_MAGIC) + 2)
    page_bytes = header[-2] << 8 | header[-1] << 16
    return page_bytes if header.startswith(_MAGIC) and page_bytes in _PAGE_SIZES else PAGE_BYTES


def _read_range(descriptor: int, offset: int, byte_count: int) -> bytes:
    """Bytes past the end of the file are zeros. A short read can also precede an I/O error."""
    data = b""
    while len(data) < byte_count and (
        chunk := os.pread(descriptor, byte_count - len(data), offset + len(data))
    ):
        data += chunk
    return data.ljust(byte_count, b"\0")


def _index_committed_frames(descriptor: int, page_bytes: int) -> dict[int, tuple[int, int]]:
    """Return `descriptor` and the offset of each page's last committed version in a WAL."""
    header = _read_range(descriptor, 0, _WAL_HEADER_BYTES)
    word_format = ">II" if header[3] & 1 else "<II"
    first_sum, second_sum = struct.unpack(">II", header[24:])
    committed: dict[int, tuple[int, int]] = {}
    uncommitted: dict[int, tuple[int, int]] = {}
    frame_bytes = _FRAME_HEADER.size + page_bytes
    for offset in range(_WAL_HEADER_BYTES, os.fstat(descriptor).st_size, frame_bytes):
        frame = _read_range(descriptor, offset, frame_bytes)
        page_number, committed_page_count, salt, *checksum = _FRAME_HEADER.unpack_from(frame)
        for first, second in struct.iter_unpack(word_format, frame[:8] + frame[-page_bytes:]):
            first_sum = (first_sum + first + second_sum) & 0xFFFFFFFF
            second_sum = (second_sum + second + first_sum) & 0xFFFFFFFF
        if not page_number or salt != header[16:24] or checksum != [first_sum, second_sum]:
            break
        uncommitted[page_number] = descriptor, offset + _FRAME_HEADER.size
        if committed_page_count:
            committed |= uncommitted
            uncommitted.clear()
    return committed


def _split_cell(page: bytes, offset: int) -> tuple[bytes, int, int]:
    """Return a row's bytes on `page`, the count of its other bytes, and their first page number."""
    row_bytes, offset = _decode_varint(page, offset)
    _, offset = _decode_varint(page, offset)
    if row_bytes > _MAX_ROW_BYTES:
        return b"", 0, 0
    local_bytes, min_bytes, max_bytes = row_bytes, get_min_local_bytes(len(page)), len(page) - 35
    if local_bytes > max_bytes:
        local_bytes = min_bytes + (row_bytes - min_bytes) % (len(page) - 4)
    if local_bytes > max_bytes:
        local_bytes = min_bytes
    end = offset + local_bytes
    return page[offset:end], row_bytes - local_bytes, int.from_bytes(page[end : end + 4])


def _decode_row(data: bytes) -> Row:
    """Truncated `data` gives truncated values."""
    header_bytes, type_offset = _decode_varint(data, 0)
    row: Row = []
    end = header_bytes
    while type_offset < min(header_bytes, len(data), MIN_LOCAL_BYTES):
        serial_type, type_offset = _decode_varint(data, type_offset)
        string_bytes = max(serial_type - _FIRST_STRING_TYPE, 0) // 2
        start, end = end, end + _INTEGER_BYTES.get(serial_type, string_bytes)
        value = data[start:end]
        if serial_type in _INTEGER_BYTES:
            row.append(int.from_bytes(value, signed=True))
        elif serial_type < _FIRST_STRING_TYPE:
            row.append(_CONSTANTS.get(serial_type))
        else:
            row.append(value.decode(errors="replace") if serial_type % 2 else value)
    return row


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the value and its end offset. The log has no size or row id of over 56 bits."""
    value = 0
    for byte in data[offset : offset + 8]:
        value, offset = value << 7 | byte & 0x7F, offset + 1
        if byte < 0x80:
            break
    return value, offset
