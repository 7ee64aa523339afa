"""Write-once records in the turn log that map a tenant's histories and idempotency keys to turns.

A record holds hashes and a dialogue id, never text. It cannot become wrong, because saved turns
never change and the id of a deleted dialogue is never reused.
"""

from collections.abc import Iterable

import msgspec

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.record_keys import build_record_key
from stickymoe.lru import LruCache
from stickymoe.schema import Exchange
from stickymoe.turn_log.service import DialogueLog, TurnLog

RECORD_CACHE_CAPACITY = 20_000


class Position(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """The address of a turn. The tag is the format version."""

    dialogue_id: str
    index: int


class HistoryIndex:
    """Each method raises UnavailableError without a quorum."""

    def __init__(self, turn_log: TurnLog) -> None:
        self._turn_log = turn_log
        self._records = LruCache[bytes](RECORD_CACHE_CAPACITY)

    async def find_last_turn(
        self, tenant: Tenant, system: str | None, history: Iterable[Exchange]
    ) -> Position | None:
        """Return the saved turn that ends exactly this text."""
        key = _build_history_key(tenant, system, history)
        if (payload := self._records.get(key)) is None:
            view = self._turn_log.open_dialogue(key)
            await view.read()
            payload = self._cache_record(key, view)
        return None if payload is None else msgspec.msgpack.decode(payload, type=Position)

    async def add_history(
        self, tenant: Tenant, system: str | None, history: Iterable[Exchange], last_turn: Position
    ) -> None:
        key = _build_history_key(tenant, system, history)
        await self._decide_record(key, msgspec.msgpack.encode(last_turn))

    async def claim_idempotency_key(self, tenant: Tenant, key: bytes, request_digest: str) -> bool:
        """Bind `key` to a request. Returns False if it is bound to a different one."""
        payload = request_digest.encode()
        decided = await self._decide_record(
            build_record_key(tenant.name, "idempotency-v1", key), payload
        )
        return decided in (payload, None)

    async def _decide_record(self, key: str, payload: bytes) -> bytes | None:
        """Propose `payload`, and return the record's value, or None if it was deleted."""
        if (decided := self._records.get(key)) is not None:
            return decided
        view = self._turn_log.open_dialogue(key)
        await view.append(0, payload)
        return self._cache_record(key, view)

    def _cache_record(self, key: str, view: DialogueLog) -> bytes | None:
        if view.payloads:
            self._records.put(key, view.payloads[0])
        return self._records.get(key)


def _build_history_key(tenant: Tenant, system: str | None, history: Iterable[Exchange]) -> str:
    texts = [(exchange.message, exchange.reply) for exchange in history]
    return build_record_key(tenant.name, "history-v1", system, texts)


def is_record_key(key: str) -> bool:
    """Return whether the log named `key` holds a record instead of a dialogue's turns."""
    return "#" in key
