"""Remembers dialogues' homes, so that a turn needs no lookup in the log and no redirect.

A load balancer sends a client's turns to any node of a site, so a site's nodes share their hints.
"""

import asyncio
from collections import defaultdict
from typing import NamedTuple

from stickymoe.lru import LruCache
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

HINT_CAPACITY = 50_000
SHARE_INTERVAL_S = 1.0
MAX_HINTS_PER_MESSAGE = 64


class _Hint(NamedTuple):
    home: str
    is_mirrored: bool = True


SHARE_HINTS: Method[list[tuple[str, _Hint]], None] = Method(
    "dialogues.share_hints", list[tuple[str, _Hint]], type(None)
)


class HomeHints:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._config = transport.config
        self._hints = LruCache[_Hint](HINT_CAPACITY)
        self._entry_sites = LruCache[str](HINT_CAPACITY)
        self._site_names = {site.name for site in self._config.topology.sites}
        self._unsent_hints = defaultdict[str, dict[str, _Hint]](dict)
        transport.register_notification(SHARE_HINTS, self._receive_hints)

    def get_home(self, key: str) -> str | None:
        hint = self._hints.get(key)
        return None if hint is None else hint.home

    def is_mirrored(self, key: str) -> bool:
        """Return False only if the mirror is known to lack the last turn."""
        hint = self._hints.get(key)
        return hint is None or hint.is_mirrored

    def record_home(self, key: str, home: str, is_mirrored: bool) -> None:
        """At the entry node, after a turn."""
        if self._hints.get(key) != (hint := _Hint(home, is_mirrored)):
            self._unsent_hints[self._config.address.site][key] = hint
            self._hints.put(key, hint)

    def record_entry_site(self, key: str, site: str) -> None:
        """At the home, for `announce_move`."""
        self._entry_sites.put(key, site)

    def get_entry_site(self, key: str) -> str:
        """Return the site at which the last turn of `key` entered, or else the local one."""
        site = self._entry_sites.get(key)
        return site if site and site in self._site_names else self._config.address.site

    def announce_move(self, key: str, home: str) -> None:
        """At the former home: tell the site at which the dialogue's last turn entered."""
        self._hints.put(key, hint := _Hint(home))
        if site := self._entry_sites.get(key):
            self._unsent_hints[site][key] = hint

    async def share_periodically(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(SHARE_INTERVAL_S))
            while self._unsent_hints:
                site, hints = self._unsent_hints.popitem()
                self._send_hints(site, list(hints.items()))

    def _send_hints(self, site: str, hints: list[tuple[str, _Hint]]) -> None:
        for node in self._config.nodes:
            if node.site == site and node.name != self._config.name:
                for start in range(0, len(hints), MAX_HINTS_PER_MESSAGE):
                    batch = hints[start : start + MAX_HINTS_PER_MESSAGE]
                    self._transport.send_notification(node.name, SHARE_HINTS, batch)

    def _receive_hints(self, _peer: str, hints: list[tuple[str, _Hint]]) -> None:
        for key, hint in hints:
            self._hints.put(key, hint)
