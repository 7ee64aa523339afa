"""Keeps a reply's tokens on a second node while its entry node is also its home.

Any other reply is on two nodes already. After the crash of such a node, its client's retry reaches
the dialogue's mirror, which then verifies these tokens instead of decoding them again.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import msgspec
from xxhash import xxh3_128_digest

from stickymoe.dialogues.messages import TurnCall
from stickymoe.errors import RetryableError
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

BACKUP_INTERVAL_S = 0.5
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
    timer: asyncio.TimerHandle | None = None


class ReplyBackups:
    """`get_mirror` takes a dialogue's key, and returns None if it has no mirror."""

    def __init__(self, transport: Transport, get_mirror: Callable[[str], str | None]) -> None:
        self._transport = transport
        self._get_mirror = get_mirror
        self._local_replies: dict[str, set[_LocalReply]] = defaultdict(set)
        self._sending_tasks: dict[str, asyncio.Task[None]] = {}
        self._backups: dict[str, _Backup] = {}
        transport.register(UPDATE_BACKUPS, self._store_updates)

    @contextlib.contextmanager
    def back_up_reply(self, call: TurnCall, token_ids: list[int]) -> Iterator[None]:
        """Copy what is appended to `token_ids` inside the block, if a retry can find it."""
        mirror = None if call.has_random_id else self._get_mirror(call.key)
        if mirror is None or not call.is_streamed:
            yield
            return
        reply = _LocalReply(call, token_ids)
        self._local_replies[mirror].add(reply)
        if mirror not in self._sending_tasks:
            self._sending_tasks[mirror] = asyncio.create_task(self._send_periodically(mirror))
        try:
            yield
        finally:
            self._local_replies[mirror].remove(reply)
            if not self._local_replies[mirror]:
                self._sending_tasks.pop(mirror).cancel()

    def restore_tokens(self, call: TurnCall) -> TurnCall:
        """Add the tokens of the call's backup, once: a faulty home's tokens fail the attempt."""
        backup = self._backups.pop(call.key, None)
        if backup is None or call.sent_token_ids or backup.request_digest != _hash_request(call):
            return call
        return msgspec.structs.replace(call, sent_token_ids=tuple(backup.token_ids))

    async def _send_periodically(self, mirror: str) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(BACKUP_INTERVAL_S))
            replies = [
                reply
                for reply in self._local_replies[mirror]
                if len(reply.token_ids) > reply.copied_count
            ]
            if not replies:
                continue
            with contextlib.suppress(RetryableError):
                updates = list(map(_create_update, replies))
                counts = await self._transport.call(
                    mirror, UPDATE_BACKUPS, updates, _CALL_TIMEOUT_S
                )
                for reply, count in zip(replies, counts, strict=True):
                    reply.copied_count = count

    async def _store_updates(self, _peer: str, updates: list[BackupUpdate]) -> list[int]:
        return list(map(self._store_update, updates))

    def _store_update(self, update: BackupUpdate) -> int:
        backup = self._backups.get(update.key)
        if backup is not None and backup.timer is not None:
            backup.timer.cancel()
        if backup is None or backup.request_digest != update.request_digest:
            backup = self._backups[update.key] = _Backup(update.request_digest)
        if update.offset <= len(backup.token_ids):
            backup.token_ids += update.token_ids[len(backup.token_ids) - update.offset :]
        loop = asyncio.get_running_loop()
        backup.timer = loop.call_later(BACKUP_TTL_S, self._backups.pop, update.key, None)
        return len(backup.token_ids)


def _create_update(reply: _LocalReply) -> BackupUpdate:
    reply.request_digest = reply.request_digest or _hash_request(reply.call)
    offset = reply.copied_count
    return BackupUpdate(reply.call.key, reply.request_digest, offset, reply.token_ids[offset:])


def _hash_request(call: TurnCall) -> bytes:
    return xxh3_128_digest(msgspec.msgpack.encode((call.index, call.turn_input)))
