"""Remembers dialogues' homes, so that a turn needs no lookup in the log and no redirect.

A load balancer sends a client's turns to any node of a site, so a site's nodes share their hints.
"""

import asyncio
from collections import defaultdict

from stickymoe.lru import LruCache
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

HINT_CAPACITY = 50_000
SHARE_INTERVAL_S = 1.0
MAX_HINTS_PER_MESSAGE = 64

SHARE_HINTS: Method[list[tuple[str, str]], None] = Method(
    "dialogues.share_hints", list[tuple[str, str]], type(None)
)


class HomeHints:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._config = transport.config
        self._homes = LruCache[str](HINT_CAPACITY)
        self._entry_sites = LruCache[str](HINT_CAPACITY)
        self._site_names = {site.name for site in self._config.topology.sites}
        self._unsent_hints = defaultdict[str, dict[str, str]](dict)
        transport.register_notification(SHARE_HINTS, self._receive_hints)

    def get_home(self, key: str) -> str | None:
        return self._homes.get(key)

    def record_home(self, key: str, home: str) -> None:
        """At the entry node, after a turn."""
        if self._homes.get(key) != home:
            self._unsent_hints[self._config.address.site][key] = home
            self._homes.put(key, home)

    def record_entry_site(self, key: str, site: str) -> None:
        """At the home, for `announce_move`."""
        self._entry_sites.put(key, site)

    def get_entry_site(self, key: str) -> str:
        """Return the site at which the last turn of `key` entered, or else the local one."""
        site = self._entry_sites.get(key)
        return site if site and site in self._site_names else self._config.address.site

    def announce_move(self, key: str, home: str) -> None:
        """At the former home: tell the site at which the dialogue's last turn entered."""
        self._homes.put(key, home)
        if site := self._entry_sites.get(key):
            self._unsent_hints[site][key] = home

    async def share_periodically(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(SHARE_INTERVAL_S))
            while self._unsent_hints:
                site, homes = self._unsent_hints.popitem()
                self._send_hints(site, list(homes.items()))

    def _send_hints(self, site: str, hints: list[tuple[str, str]]) -> None:
        for node in self._config.nodes:
            if node.site == site and node.name != self._config.name:
                for start in range(0, len(hints), MAX_HINTS_PER_MESSAGE):
                    batch = hints[start : start + MAX_HINTS_PER_MESSAGE]
                    self._transport.send_notification(node.name, SHARE_HINTS, batch)

    def _receive_hints(self, _peer: str, hints: list[tuple[str, str]]) -> None:
        for key, home in hints:
            self._homes.put(key, home)
