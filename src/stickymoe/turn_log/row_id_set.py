"""An ordered set of row ids, in two bytes each."""

from array import array
from bisect import bisect_left, bisect_right

_CHUNK_SIZE = 1 << 16


class RowIdSet:
    def __init__(self) -> None:
        self._chunks: dict[int, array[int]] = {}

    def encode_chunks(self) -> dict[int, bytes]:
        return {index: offsets.tobytes() for index, offsets in self._chunks.items()}

    def load_chunks(self, chunks: dict[int, bytes]) -> None:
        self._chunks = {index: array("H", data) for index, data in chunks.items()}

    def set_membership(self, row_id: int, is_member: bool) -> None:
        chunk_index, offset = divmod(row_id, _CHUNK_SIZE)
        offsets = self._chunks.setdefault(chunk_index, array("H"))
        bounds = bisect_left(offsets, offset), bisect_right(offsets, offset)
        offsets[slice(*bounds)] = array("H", [offset] if is_member else [])
        if not offsets:
            del self._chunks[chunk_index]

    def list_ids(self, after_id: int, limit: int) -> list[int]:
        row_ids: list[int] = []
        for chunk_index in sorted(self._chunks):
            first_id, offsets = chunk_index * _CHUNK_SIZE, self._chunks[chunk_index]
            if first_id + _CHUNK_SIZE > after_id and len(row_ids) < limit:
                start = bisect_right(offsets, after_id - first_id)
                row_ids += (first_id + offset for offset in offsets[start : start + limit])
        return row_ids[:limit]
