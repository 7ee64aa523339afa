"""Finds the home of a conversation from a digest of its history.

A home announces each saved reply to a few replicas of the digest's shard. Hints exist only in
memory. A missing or wrong one costs a rebuild.
"""

import asyncio
from collections.abc import Sequence

from stickymoe.errors import RetryableError
from stickymoe.lru import LruCache
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import HINT_FALLBACK_TIMEOUT_S, HINT_TIMEOUT_MARGIN_S, TurnLog

HOLDER_COUNT = 3
# About 25 MB, and an hour of hints at 10 turns per second and node.
HINT_CAPACITY = 120_000
# A client resends the last reply, or has stopped or edited it and resends the one before.
LOOKUP_DIGEST_COUNT = 2

ANNOUNCE_HOME: Method[str, None] = Method("dialogues.announce_home", str, type(None))
# The response is empty if the callee has no hint.
GET_HOME = Method("dialogues.get_home", str, str)


class ConversationHints:
    def __init__(self, transport: Transport, membership: Membership, turn_log: TurnLog) -> None:
        self._node_name = transport.config.name
        self._transport = transport
        self._membership = membership
        self._turn_log = turn_log
        self._homes = LruCache[str](HINT_CAPACITY)
        transport.register_notification(ANNOUNCE_HOME, self._receive_announcement)
        transport.register(GET_HOME, self._serve_hint)

    def announce_home(self, digest: str, is_lookup_likely: bool = True) -> None:
        """A client of the dialogue API rarely resends its history, so one holder is enough."""
        self._homes.put(digest, self._node_name)
        for node in self._list_holders(digest)[: None if is_lookup_likely else 1]:
            if node != self._node_name:
                self._transport.send_notification(node, ANNOUNCE_HOME, digest)

    def get_home(self, digest: str) -> str | None:
        """Return the last home that this node has announced, or has received as a holder."""
        return self._homes.get(digest)

    async def fetch_home(self, digests: Sequence[str], retry_key: str | None = None) -> str | None:
        """Return the hint for the latest of `digests` that has one, else for `retry_key`."""
        names = [*reversed(digests[-LOOKUP_DIGEST_COUNT:]), *filter(None, [retry_key])]
        if names and (home := await self._ask_nearest_holder(names[0])):
            return home
        lookups = [asyncio.create_task(self._ask_all_holders(name)) for name in names]
        try:
            for lookup in lookups:
                if home := await lookup:
                    return home
            return None
        finally:
            for lookup in lookups:
                lookup.cancel()

    async def _ask_nearest_holder(self, digest: str) -> str | None:
        holders = filter(self._membership.is_available, self._list_holders(digest))
        if (node := min(holders, key=self._membership.get_rtt_s, default=None)) is None:
            return None
        timeout_s = self._membership.get_rtt_s(node) + HINT_TIMEOUT_MARGIN_S
        return await self._ask_node(node, digest, timeout_s)

    async def _ask_all_holders(self, digest: str) -> str | None:
        """Return the first hint to arrive. A holder may be slow, or have restarted."""
        calls = [
            asyncio.create_task(self._ask_node(node, digest, HINT_FALLBACK_TIMEOUT_S))
            for node in filter(self._membership.is_available, self._list_holders(digest))
        ]
        try:
            for call in asyncio.as_completed(calls):
                if home := await call:
                    return home
            return None
        finally:
            for task in calls:
                task.cancel()

    async def _ask_node(self, node: str, digest: str, timeout_s: float) -> str | None:
        if node == self._node_name:
            return self.get_home(digest)
        try:
            return await self._transport.call(node, GET_HOME, digest, timeout_s) or None
        except RetryableError:
            return None

    def _list_holders(self, digest: str) -> tuple[str, ...]:
        return self._turn_log.shard_map.get_members(digest)[:HOLDER_COUNT]

    def _receive_announcement(self, peer: str, digest: str) -> None:
        self._homes.put(digest, peer)

    async def _serve_hint(self, _peer: str, digest: str) -> str:
        return self.get_home(digest) or ""
