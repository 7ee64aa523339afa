"""Which sites' results a cache may contain, so that an integrity failure discards no other.

A cache's *sources* are `local_sites`, which cover everything that this process has computed, and
the `source_sites` with which it arrived from a peer or from an earlier process. Only a shared
prefix or a branch makes those local. See journal/bugs/tainted-kv.md.
"""

import functools
from collections.abc import Iterable, Mapping

import msgspec
import xxhash

Sites = frozenset[str]
NO_SITES: Sites = frozenset()
_CACHE_CAPACITY = 1024


class Provenance:
    """A *tag* names a cache's sources, and their failures that were known when it was written."""

    def __init__(self) -> None:
        self.local_sites = NO_SITES
        self._failures: Mapping[str, int] = {}
        # Each turn is spilled and mirrored, nearly always with the same sources.
        self._encode_tag = functools.lru_cache(_CACHE_CAPACITY)(self._compute_tag)

    def add_local_sites(self, sites: Iterable[str]) -> None:
        if not self.local_sites.issuperset(sites):
            self.local_sites = self.local_sites.union(sites)

    def update_failures(self, failures: Mapping[str, int]) -> Sites:
        """Take a value per site that changes with each failure, and return the changed sites."""
        previous, self._failures = self._failures, failures
        self._encode_tag.cache_clear()
        return frozenset(site for site in failures if failures[site] != previous.get(site))

    def create_tag(self, source_sites: Sites) -> str:
        return self._encode_tag(self.local_sites | source_sites)

    def parse_tag(self, tag: str) -> Sites:
        """Raises ValueError if its writer knew other failures of its sources than this node."""
        sites = _list_tagged_sites(tag)
        if tag != self._encode_tag(sites):
            raise ValueError(f"the integrity failures of tag={tag!r} are not the known ones")
        return sites

    def _compute_tag(self, sites: Sites) -> str:
        names = sorted(sites)
        failures = msgspec.msgpack.encode([self._failures.get(name) for name in names])
        return " ".join([xxhash.xxh3_64_hexdigest(failures), *names])


@functools.lru_cache(_CACHE_CAPACITY)
def _list_tagged_sites(tag: str) -> Sites:
    return frozenset(tag.split()[1:])
