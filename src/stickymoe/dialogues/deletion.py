"""Deletes a dialogue from the log, and purges its KV caches from its homes and standby nodes."""

import asyncio
import contextlib
from collections import defaultdict, deque

from stickymoe.dialogues.balancer import HomeBalancer
from stickymoe.dialogues.home import Home
from stickymoe.dialogues.records import decode_record
from stickymoe.transport.rpc import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog

PURGE: Method[list[str], None] = Method("dialogues.purge", list[str], type(None))
PURGE_TIMEOUT_S = 1.0
PURGE_RETRY_INTERVAL_S = 2.0
# Beyond this, an unreachable node's oldest deleted caches are left to its eviction.
MAX_PENDING_PURGES_PER_NODE = 10_000


class DialogueDeleter:
    def __init__(self, home: Home, balancer: HomeBalancer, transport: Transport) -> None:
        self._home = home
        self._balancer = balancer
        self._transport = transport
        self._pending_keys: defaultdict[str, deque[str]] = defaultdict(
            lambda: deque(maxlen=MAX_PENDING_PURGES_PER_NODE)
        )
        transport.register(PURGE, self._serve_purge)

    async def delete(self, key: str) -> None:
        view = self._home.open_view(key)
        await view.read()
        nodes = _list_homes(view)
        if not view.is_deleted:
            await view.delete()
        await self._purge_caches(key, view, nodes)

    async def delete_if_idle(self, key: str, view: DialogueLog, cutoff_s: float) -> bool:
        """Delete the dialogue unless it has a turn, even a concurrent one, after `cutoff_s`."""
        await view.read()
        payloads, nodes = view.payloads, _list_homes(view)
        if not payloads or decode_record(payloads[-1]).finished_at_s >= cutoff_s:
            return False
        if is_deleted := await view.delete_if_length(len(payloads)):
            await self._purge_caches(key, view, nodes)
        return is_deleted

    async def retry_purges_periodically(self) -> None:
        while True:
            await asyncio.sleep(PURGE_RETRY_INTERVAL_S)
            for node in list(filter(self._balancer.is_alive, self._pending_keys)):
                await self._send_purge(node, list(self._pending_keys.pop(node)))

    async def _purge_caches(self, key: str, view: DialogueLog, homes: set[str]) -> None:
        """`homes` precede the deletion, in which the deleted `view` may have seen a newer one."""
        nodes = homes.union(_list_homes(view), self._balancer.list_standby_nodes(key))
        await asyncio.gather(*(self._send_purge(node, [key]) for node in nodes))

    async def _send_purge(self, node: str, keys: list[str]) -> None:
        if self._balancer.is_alive(node):
            with contextlib.suppress(PeerUnavailableError):
                await self._transport.call(node, PURGE, keys, PURGE_TIMEOUT_S)
                return
        self._pending_keys[node].extend(keys)

    async def _serve_purge(self, _peer: str, keys: list[str]) -> None:
        for key in keys:
            self._home.purge(key)


def _list_homes(view: DialogueLog) -> set[str]:
    nodes = {decode_record(payload).home_node for payload in view.payloads}
    return nodes if view.home is None else nodes | {view.home}
