"""Builds turn 0 of a branch: a new dialogue that imports a conversation's history."""

import asyncio
import dataclasses
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.history_index import History, HistoryIndex, HistoryRecord, SavedPrefix
from stickymoe.dialogues.request_claims import Position, get_request_tag, is_legacy_id
from stickymoe.dialogues.storage.records import decode_record, resolve_user_keys
from stickymoe.errors import NotFoundError, RetryableError
from stickymoe.model.chat_input import to_turn
from stickymoe.schema import Exchange, Turn, TurnInput

PARAGRAPH_SEPARATOR = "\n\n"
MISSING_TURN = "the turn does not exist"


@dataclass(frozen=True)
class PreviousTurn:
    """The turn that a request follows.

    If `replaced_length` is set, the request's `system` replaces that many leading characters of
    the saved system message, and the rest follows as another paragraph.
    """

    position: Position
    replaced_length: int | None = None
    request_tag: str | UnsetType = UNSET
    """Unset instead of empty, which keeps the digests in the claims of earlier releases valid."""


@dataclass(frozen=True)
class TurnPlan:
    """A request in the form in which its dialogue saves it."""

    turn_input: TurnInput
    user_keys: tuple[str, ...]
    prefix: SavedPrefix = dataclasses.field(default_factory=SavedPrefix)
    has_stripped_reply: bool = False
    """Whether the reply after `prefix` is a saved one too, apart from outer whitespace."""


class BranchBuilder:
    def __init__(self, dialogues: DialogueService, index: HistoryIndex) -> None:
        self._dialogues = dialogues
        self._index = index

    async def import_history(self, turn_input: TurnInput, record: HistoryRecord) -> TurnPlan:
        """Import the sent history, with the sampled token ids of the replies that are saved."""
        history, prefix = record.history, SavedPrefix()
        if record.first_turn is None and record.shared_entry is None and history.exchanges:
            record, prefix = await asyncio.gather(
                self._find_similar_record(history), self._read_prefix_of_stripped_reply(history)
            )
        has_stripped_reply = prefix.dialogue_id is not None
        if len(record.turns) > 1 and record.shared_entry is None:  # A legacy history was repeated.
            record = await self._index.add_turn(record.history, record.turns[-1], self.read_prefix)
        if record.shared_entry is not None:
            prefix = await self._index.restore_shared_prefix(record)
        elif record.first_turn is not None:
            messages = [*(exchange.message for exchange in history.exchanges), turn_input.message]
            next_message = messages[len(record.history.exchanges)] if record.is_exclusive else None
            prefix = await self.read_prefix(history.tenant, record.first_turn, next_message)
        if not all(map(_has_equal_text, prefix.exchanges, history.exchanges)):
            prefix = SavedPrefix()  # Another turn has filled the slot of one that was lost.
        exchanges = prefix.exchanges + history.exchanges[len(prefix.exchanges) :]
        turn_input = replace(turn_input, history=exchanges)
        return TurnPlan(turn_input, history.user_keys, prefix, has_stripped_reply)

    async def import_turns(
        self, turn_input: TurnInput, sent: History, previous: PreviousTurn
    ) -> TurnPlan:
        """Import the turns through `previous`. Raises NotFoundError.

        The branch inherits their end users only if the request names none.
        """
        position = previous.position
        payloads = await self._dialogues.read_payloads(sent.tenant, position.dialogue_id)
        if position.index >= len(payloads):
            raise NotFoundError(MISSING_TURN)
        origin = decode_record(payloads[position.index]).origin
        if get_request_tag(origin.request_id) != (previous.request_tag or ""):
            raise NotFoundError(MISSING_TURN)
        # Any conversation with the response's id may have sent the next turn.
        prefix = await self._decode_prefix(position, payloads, next_message=None)
        system = to_turn(decode_record(payloads[0]).turn_input).system
        if previous.replaced_length is not None:
            # `replaced_length` includes the separator, which even an empty remainder follows.
            length = previous.replaced_length
            remainder = None if system is None or len(system) < length else system[length:]
            system = join_paragraphs(sent.system, remainder)
        user_keys = resolve_user_keys(sent.user_keys, payloads[: position.index + 1])
        turn_input = replace(turn_input, system=system, history=prefix.exchanges + sent.exchanges)
        return TurnPlan(turn_input, user_keys, prefix)

    async def read_prefix(
        self, tenant: Tenant, last_turn: Position, next_message: str | None = None
    ) -> SavedPrefix:
        """Return the exchanges through `last_turn`, or none if it does not exist."""
        payloads = await self._dialogues.read_payloads(tenant, last_turn.dialogue_id)
        return await self._decode_prefix(last_turn, payloads, next_message)

    async def read_legacy_record(self, history: History) -> HistoryRecord:
        """Legacy records do not distinguish end users."""
        record = await self._index.read_record(dataclasses.replace(history, user_keys=()))
        is_legacy = record.first_turn is not None and is_legacy_id(record.first_turn.dialogue_id)
        return record if is_legacy else HistoryRecord(history)

    async def may_have_truncated_reply(self, record: HistoryRecord) -> bool:
        """Return whether the last reply may be the beginning of another turn's.

        A client that stops a stream keeps a part of the reply, even if all of it is saved.
        """
        history = record.history
        for position in self._index.list_alternative_turns(history):
            if position == record.first_turn:
                continue
            try:
                payloads = await self._dialogues.read_payloads(history.tenant, position.dialogue_id)
            except RetryableError:
                return True
            if position.index >= len(payloads):
                return True
            reply = decode_record(payloads[position.index]).reply
            if reply.lstrip().startswith(history.exchanges[-1].reply.strip()):
                return True
        return False

    async def _find_similar_record(self, history: History) -> HistoryRecord:
        # Clients alter the last reply by stripping it, or by resending a part of it.
        shortened = dataclasses.replace(history, exchanges=history.exchanges[:-1])
        if not history.user_keys:
            return await self._index.read_record(shortened)
        legacy_record, record = await asyncio.gather(
            self.read_legacy_record(history), self._index.read_record(shortened)
        )
        return record if legacy_record.first_turn is None else legacy_record

    async def _read_prefix_of_stripped_reply(self, history: History) -> SavedPrefix:
        """Return what precedes the last reply, if that is a saved one without outer whitespace.

        Only its receiver has that reply, so `cached_tokens` confirms no guess of its message.
        """
        reply = history.exchanges[-1].reply.strip()
        for position in self._index.list_alternative_turns(history) if reply else ():
            payloads = await self._dialogues.read_payloads(history.tenant, position.dialogue_id)
            record = decode_record(payloads[position.index]) if payloads[position.index :] else None
            if record is not None and record.reply.strip() == reply:
                exchanges = (await self._decode_prefix(position, payloads, None)).exchanges
                return SavedPrefix(exchanges[:-1], position.dialogue_id, record.usage.prompt_tokens)
        return SavedPrefix()

    async def _decode_prefix(
        self, last_turn: Position, payloads: Sequence[bytes], next_message: str | None
    ) -> SavedPrefix:
        """Reuse the next saved turn's cache if its message is exactly `next_message`.

        `cached_tokens` reveals a match, so pass None unless that turn is the sender's own.
        """
        turn_count = last_turn.index + 1
        if len(payloads) < turn_count:
            return SavedPrefix()
        exchanges = _list_exchanges(await self._dialogues.decode_turns(payloads[:turn_count]))
        if len(payloads) > turn_count:
            turn_count += (
                decode_record(payloads[turn_count]).turn_input.messages[-1].content == next_message
            )
        token_count = self._dialogues.count_history_tokens(payloads[:turn_count])
        return SavedPrefix(exchanges, last_turn.dialogue_id, token_count)


def remove_context(turn_input: TurnInput) -> TurnInput:
    """Return the form of a request that follows its saved history in the same dialogue."""
    return replace(turn_input, system=None, history=UNSET)


def join_paragraphs(*texts: str | None) -> str | None:
    """Join the texts that are not None, or return None if all are."""
    present_texts = [text for text in texts if text is not None]
    return PARAGRAPH_SEPARATOR.join(present_texts) if present_texts else None


def _has_equal_text(first: Exchange, second: Exchange) -> bool:
    return (first.message, first.reply) == (second.message, second.reply)


def _list_exchanges(turns: Iterable[Turn]) -> tuple[Exchange, ...]:
    exchanges: list[Exchange] = []
    for turn in turns:
        exchanges += turn.history or ()
        exchanges.append(Exchange(turn.message, turn.reply or "", turn.reply_token_ids))
    return tuple(exchanges)
