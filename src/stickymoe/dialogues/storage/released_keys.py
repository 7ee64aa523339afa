"""Finds the turn of an idempotency key that only release 4ef07f7 saw.

That release saved just the request's digest under the key. It derived the turn's position from the
key and the request's text, so no upgrade can find it: only a retry has both.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.storage.key_aliases import ReleasedPosition
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.records import HistoryCodec, decode_record
from stickymoe.dialogues.storage.released_branches import build_branch_key
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.errors import NotFoundError
from stickymoe.model.chat_input import ChatInput, to_turn
from stickymoe.schema import Exchange, Message, Turn

_DEFAULT_MAX_TOKENS = 256
_MAX_DERIVED_IDS = 16
_SCALAR_FIELDS = ("message", "system", "max_tokens", "temperature", "top_p", "seed", "ignore_eos")


class LogContent(Protocol):
    @property
    def payloads(self) -> list[bytes]: ...

    @property
    def is_deleted(self) -> bool: ...


class ReleasedTurnLocator:
    """`read_log` takes the part of a log's name that follows `tenant_name`.

    `list_ids` takes a name from `build_branch_key`.
    """

    def __init__(
        self,
        tenant_name: str,
        idempotency_key: bytes,
        codec: HistoryCodec,
        read_log: Callable[[str], Awaitable[LogContent]],
        list_ids: Callable[[str], Awaitable[list[str]]],
    ) -> None:
        self._tenant_name = tenant_name
        self._idempotency_key = idempotency_key
        self._codec = codec
        self._read_log = read_log
        self._list_ids = list_ids

    async def find_position(
        self,
        turn_input: ChatInput,
        previous: Position | None,
        instructions_length: int,
        request_digest: str,
    ) -> Position | None:
        """Return None unless the request has `request_digest`. Raises NotFoundError."""
        messages = tuple(Message(item.role, item.content) for item in turn_input.messages)
        max_tokens = turn_input.max_tokens or _DEFAULT_MAX_TOKENS
        request = to_turn(replace(turn_input, messages=messages, max_tokens=max_tokens))
        for replaced_length in (None, instructions_length):
            if _hash_request(request, previous, replaced_length) == request_digest:
                break
        else:
            return None
        if previous is None:
            previous, branches = await self._list_history_branches(request)
            for branch in branches:
                if (position := await self._find_branch(branch)) is not None:
                    return position
        elif replaced_length is not None or request.history:  # The release always branched.
            previous = None
        if previous is not None and await self._is_appended(request, previous):
            return Position(previous.dialogue_id, previous.turn_index + 1)
        if (position := await self._find_indexed_branch(request)) is None:
            raise NotFoundError("the turn of this Idempotency-Key was deleted, or never saved")
        return position

    async def _is_appended(self, request: Turn, previous: Position) -> bool:
        saved = await self._read_input(Position(previous.dialogue_id, previous.turn_index + 1))
        if saved is None or (context := await self._read_context(previous)) is None:
            return False
        if (saved.max_tokens or 0) < _DEFAULT_MAX_TOKENS == request.max_tokens:
            # That is the default within the remaining context, unless the request has branched.
            branch = await self._read_log(next(self._derive_ids(_copy_context(context, request))))
            if not (branch.payloads or branch.is_deleted):
                saved = replace(saved, max_tokens=_DEFAULT_MAX_TOKENS)
        return _copy_context(request, saved) == request

    async def _read_input(self, position: Position) -> Turn | None:
        payloads = (await self._read_log(position.dialogue_id)).payloads[position.turn_index :]
        return to_turn(decode_record(payloads[0]).turn_input) if payloads else None

    async def _find_indexed_branch(self, request: Turn) -> Position | None:
        """The dialogue that a branch has copied may be deleted, so it supplies its own context."""
        for dialogue_id in await self._list_ids(build_branch_key(self._tenant_name, request)):
            saved = await self._read_input(position := Position(dialogue_id, 0))
            if saved and dialogue_id in self._derive_ids(_copy_context(saved, request)):
                return position
        return None

    async def _list_history_branches(self, request: Turn) -> tuple[Position | None, list[Turn]]:
        """Return the turn that ends the history, and `request` with each known set of token ids."""
        history, branches, last_turn = request.history or (), [request], None
        for count in range(max(1, len(history) - 1), len(history) + 1):
            last_turn = await self._find_last_turn(request.system, history[:count])
            if last_turn is not None and (saved := await self._read_context(last_turn)):
                branches.append(
                    replace(request, history=(*(saved.history or ()), *history[count:]))
                )
        return last_turn, branches

    async def _find_last_turn(
        self, system: str | None, history: Sequence[Exchange]
    ) -> Position | None:
        texts = [(exchange.message, exchange.reply) for exchange in history]
        name = "#" + compute_digest(self._tenant_name, "history-v1", system, texts)
        for payload in (await self._read_log(name)).payloads[:1]:
            with contextlib.suppress(msgspec.DecodeError):  # A later release wrote the record.
                position = msgspec.msgpack.decode(payload, type=ReleasedPosition)
                return Position(position.dialogue_id, position.index)
        return None

    async def _read_context(self, last_turn: Position) -> Turn | None:
        """Return the `system` and `history` of a turn that follows `last_turn`."""
        payloads = (await self._read_log(last_turn.dialogue_id)).payloads
        if last_turn.turn_index >= len(payloads):
            return None
        payloads = payloads[: last_turn.turn_index + 1]
        messages = await asyncio.to_thread(self._codec.list_messages, payloads)
        return to_turn(ChatInput((*messages, Message("user", ""))))

    async def _find_branch(self, branch: Turn) -> Position | None:
        for dialogue_id in self._derive_ids(branch):
            if not (log := await self._read_log(dialogue_id)).is_deleted:
                return Position(dialogue_id, 0) if log.payloads else None
        return None

    def _derive_ids(self, branch: Turn) -> Iterator[str]:
        """A retry after a deletion got the digest of the deleted id."""
        dialogue_id = compute_digest(self._tenant_name, self._idempotency_key, _list_fields(branch))
        for _ in range(_MAX_DERIVED_IDS):
            yield dialogue_id
            dialogue_id = compute_digest(dialogue_id)


def _list_fields(request: Turn) -> dict[str, object]:
    values = {name: getattr(request, name) for name in (*_SCALAR_FIELDS, "stop", "history")}
    return {name: value for name, value in values.items() if value is not msgspec.UNSET}


def _hash_request(request: Turn, previous: Position | None, replaced_length: int | None) -> str:
    fields = previous and {
        "position": ReleasedPosition(*previous),
        "replaced_length": replaced_length,
    }
    return compute_digest(_list_fields(request), fields)


def _copy_context(source: Turn, target: Turn) -> Turn:
    return replace(target, system=source.system, history=source.history)
