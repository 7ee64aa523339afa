"""Keeps a reply's tokens at another site while its entry node and its home are at the same one.

Any other reply is at two sites already. After the loss of that node or site, the new home fetches
the tokens for its client's retry, and verifies them instead of decoding them again.
"""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import msgspec
from xxhash import xxh3_128_digest

from stickymoe.config.node_config import NodeAddress, NodeConfig
from stickymoe.dialogues.messages import TurnCall
from stickymoe.errors import RetryableError
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

BACKUP_TTL_S = 40.0
"""Outlasts the 30 s for which `stickymoe.client` waits on a silent stream."""
_CALL_TIMEOUT_S = 1.0


class BackupUpdate(msgspec.Struct, array_like=True, gc=False):
    key: str
    request_digest: bytes
    offset: int
    token_ids: list[int]


UPDATE_BACKUPS = Method("dialogues.update_reply_backups", list[BackupUpdate], list[int])
"""Returns how many tokens the callee has of each reply."""
FETCH_BACKUP = Method("dialogues.fetch_reply_backup", tuple[str, bytes], list[int])
DISCARD_BACKUP: Method[str, None] = Method("dialogues.discard_reply_backup", str, type(None))


@dataclass(eq=False)
class _LocalReply:
    call: TurnCall
    token_ids: list[int]
    request_digest: bytes = b""
    copied_count: int = 0


@dataclass
class _Backup:
    request_digest: bytes
    token_ids: list[int] = field(default_factory=list)
    expiry_s: float = 0.0


def select_backup_nodes(config: NodeConfig, home: str) -> list[str]:
    """Return a node of each of the two sites nearest to `home`, whose own site comes last.

    All of a home's backups go to one node, so that they take one message per interval.
    """
    if not (addresses := [node for node in config.nodes if node.name == home]):
        return []
    (address,), topology = addresses, config.topology

    def rank_node(node: NodeAddress) -> tuple[bool, float, str, int]:
        offset = (node.index - address.index) % topology.get_site(node.site).node_count
        rtt_ms = topology.get_link(address.site, node.site).rtt_ms
        return node.site == address.site, rtt_ms, node.site, offset

    nodes_by_site: dict[str, str] = {}
    for node in sorted((node for node in config.nodes if node != address), key=rank_node):
        nodes_by_site.setdefault(node.site, node.name)
    return list(nodes_by_site.values())[:2]


class ReplyBackups:
    def __init__(self, transport: Transport, is_alive: Callable[[str], bool]) -> None:
        self._transport = transport
        self._timeouts = transport.timeouts.dialogues
        self._is_alive = is_alive
        self._select_nodes = functools.cache(
            functools.partial(select_backup_nodes, transport.config)
        )
        self._local_replies: set[_LocalReply] = set()
        self._sending_task: asyncio.Task[None] | None = None
        self._backups: dict[str, _Backup] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None
        transport.register(UPDATE_BACKUPS, self._store_updates)
        transport.register(FETCH_BACKUP, self._get_tokens)
        transport.register_notification(DISCARD_BACKUP, self._discard_backup)

    @contextlib.contextmanager
    def back_up_reply(self, call: TurnCall, token_ids: list[int]) -> Iterator[None]:
        """Copy what is appended to `token_ids` inside the block, if a retry can find it."""
        if call.has_random_id or not call.is_streamed:
            yield
            return
        reply = _LocalReply(call, token_ids)
        self._local_replies.add(reply)
        self._sending_task = self._sending_task or asyncio.create_task(self._send_periodically())
        try:
            yield
        finally:
            self._local_replies.remove(reply)
            if not self._local_replies and self._sending_task is not None:
                self._sending_task.cancel()
                self._sending_task = None

    async def restore_tokens(self, call: TurnCall) -> TurnCall:
        """Add the tokens that a home which `call` excludes has backed up. They may be wrong.

        They stay here for the retry of a refusal, which excludes no node after the takeover.
        """
        nodes = self._list_holders(call)
        if call.sent_token_ids or call.has_random_id or not (nodes or call.key in self._backups):
            return call
        request = call.key, _hash_request(call)
        results = await asyncio.gather(*(self._fetch_tokens(node, request) for node in nodes))
        updates = [BackupUpdate(*request, 0, token_ids) for token_ids in results if token_ids]
        await self._store_updates("", updates)
        token_ids = await self._get_tokens("", request)
        return msgspec.structs.replace(call, sent_token_ids=tuple(token_ids))

    def discard_tokens(self, call: TurnCall) -> None:
        """A faulty home's tokens would fail every attempt."""
        self._backups.pop(call.key, None)
        for node in self._list_holders(call):
            self._transport.send_notification(node, DISCARD_BACKUP, call.key)

    def _list_holders(self, call: TurnCall) -> set[str]:
        nodes = {node for home in call.excluded_nodes for node in self._select_nodes(home)}
        return set(
            filter(self._is_alive, nodes - call.excluded_nodes - {self._transport.config.name})
        )

    async def _fetch_tokens(self, node: str, request: tuple[str, bytes]) -> list[int]:
        try:
            return await self._transport.call(node, FETCH_BACKUP, request, _CALL_TIMEOUT_S)
        except RetryableError:
            return []

    async def _send_periodically(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(self._timeouts.reply_backup_interval_s))
            replies = [
                reply for reply in self._local_replies if len(reply.token_ids) > reply.copied_count
            ]
            nodes = self._select_nodes(self._transport.config.name)
            if not replies or (node := next(filter(self._is_alive, nodes), None)) is None:
                continue
            with contextlib.suppress(RetryableError):
                updates = list(map(_create_update, replies))
                counts = await self._transport.call(node, UPDATE_BACKUPS, updates, _CALL_TIMEOUT_S)
                for reply, count in zip(replies, counts, strict=True):
                    reply.copied_count = count

    async def _store_updates(self, _peer: str, updates: list[BackupUpdate]) -> list[int]:
        expiry_s = time.monotonic() + BACKUP_TTL_S
        counts = [self._store_update(update, expiry_s) for update in updates]
        if self._expiry_timer is None:
            self._remove_expired_backups()
        return counts

    def _store_update(self, update: BackupUpdate, expiry_s: float) -> int:
        backup = self._backups.get(update.key)
        if backup is None or backup.request_digest != update.request_digest:
            backup = self._backups[update.key] = _Backup(update.request_digest)
        if update.offset <= len(backup.token_ids):
            backup.token_ids += update.token_ids[len(backup.token_ids) - update.offset :]
        backup.expiry_s = expiry_s
        return len(backup.token_ids)

    async def _get_tokens(self, _peer: str, request: tuple[str, bytes]) -> list[int]:
        key, request_digest = request
        backup = self._backups.get(key)
        return backup.token_ids if backup and backup.request_digest == request_digest else []

    def _discard_backup(self, _peer: str, key: str) -> None:
        self._backups.pop(key, None)

    def _remove_expired_backups(self) -> None:
        now_s, loop = time.monotonic(), asyncio.get_running_loop()
        self._backups = {key: item for key, item in self._backups.items() if item.expiry_s > now_s}
        self._expiry_timer = None
        if self._backups:
            self._expiry_timer = loop.call_later(
                self._timeouts.reply_expiry_interval_s, self._remove_expired_backups
            )


def _create_update(reply: _LocalReply) -> BackupUpdate:
    reply.request_digest = reply.request_digest or _hash_request(reply.call)
    offset = reply.copied_count
    return BackupUpdate(reply.call.key, reply.request_digest, offset, reply.token_ids[offset:])


def _hash_request(call: TurnCall) -> bytes:
    return xxh3_128_digest(msgspec.msgpack.encode((call.index, call.turn_input)))
