"""The keys of one shard that a sync could not store on a full disk, in bounded memory."""

from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.records import Head

FILTER_BYTES = 64 << 10


class KeyFilter:
    """A Bloom filter with one hash. With 5,000 keys, it also contains 1% of all other keys."""

    def __init__(self) -> None:
        self._bits = bytearray(FILTER_BYTES)

    def add_key(self, key: str) -> None:
        index, mask = _locate_bit(key)
        self._bits[index] |= mask

    def may_contain(self, key: str) -> bool:
        index, mask = _locate_bit(key)
        return bool(self._bits[index] & mask)


class MissingKeys:
    """`overflow` has the keys beyond those of `heads`. Only another sync shows them as stored."""

    def __init__(self) -> None:
        self.heads: dict[str, Head] = {}
        self.overflow: KeyFilter | None = None

    def __bool__(self) -> bool:
        return bool(self.heads or self.overflow)

    def add_key(self, key: str, head: Head, max_head_count: int) -> None:
        if len(self.heads) < max_head_count:
            self.heads[key] = head
        else:
            self.overflow = self.overflow or KeyFilter()
            self.overflow.add_key(key)


def _locate_bit(key: str) -> tuple[int, int]:
    index, offset = divmod(xxh3_64_intdigest(key.encode(), seed=2) % (8 * FILTER_BYTES), 8)
    return index, 1 << offset
