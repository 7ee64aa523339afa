"""The protocol-neutral dialogue operations of an entry node. HTTP APIs are thin layers on it."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry import node_methods
from stickymoe.dialogues.entry.node_methods import LogState
from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.dialogues.entry.turn_limiter import TurnLimiter
from stickymoe.dialogues.entry.turn_statistics import TurnStatistics
from stickymoe.dialogues.keys import (
    build_dialogue_key,
)
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.dialogues.storage.key_aliases import has_first_turn
from stickymoe.dialogues.storage.records import HistoryCodec
from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.errors import BusyError, RetryableError, ServiceError
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import CompleteEvent, DialoguePage, PageQuery, Turn


class DialogueService:
    """Tenant-scoped operations. Each raises ServiceError, and works at any node."""

    def __init__(
        self,
        node: Channel,
        codec: HistoryCodec,
        router: TurnRouter,
        shedder: TurnShedder,
        usage_table: TenantUsageTable,
    ) -> None:
        self._node = node
        self._codec = codec
        self._router = router
        self._shedder = shedder
        self._limiter = TurnLimiter(usage_table)
        self._user_limiter = usage_table.users
        self.statistics = TurnStatistics()

    async def run_turn(
        self, tenant: Tenant, call: TurnCall, sink: TextSink | None, busy_message: str | None = None
    ) -> CompleteEvent:
        """Run, join or replay a turn, and pass its whole reply to `sink` exactly once.

        Cancelling the call counts as the client's disconnect.
        """
        run, replay = partial(self.route_turn, call), partial(self.replay_turn, call)
        return await self.run_within_limits(
            tenant, call.origin.user_keys, run, replay, sink, busy_message
        )

    async def run_within_limits(
        self,
        tenant: Tenant,
        user_keys: Sequence[str],
        run: Callable[[TextSink], Awaitable[CompleteEvent]],
        replay: Callable[[TextSink], Awaitable[CompleteEvent | None]],
        sink: TextSink | None,
        busy_message: str | None,
    ) -> CompleteEvent:
        """Count and measure one request. If it is over a limit, only `replay` is tried.

        `busy_message` names a limit that the caller has found to be exceeded.
        """
        with self.statistics.measure_turn(sink) as timed_sink, contextlib.ExitStack() as stack:
            try:
                if busy_message is not None:
                    raise BusyError(busy_message)
                self._shedder.raise_if_shedding()
                limits = tenant.max_user_concurrent_turns, tenant.max_user_turns_per_minute
                for user_key in user_keys if any(limits) else ():
                    stack.enter_context(self._user_limiter.count_use(user_key, "turns", *limits))
                self._limiter.acquire_turn(tenant, time.monotonic())
            except RetryableError:
                if (saved := await replay(timed_sink)) is None:
                    raise
                return saved
            try:
                return await run(timed_sink)
            finally:
                self._limiter.release_turn(tenant)

    async def route_turn(self, call: TurnCall, sink: TextSink) -> CompleteEvent:
        """Like `run_turn`, for a request that is already inside `run_within_limits`."""
        return await self._router.run_turn(call, sink)

    async def replay_turn(self, call: TurnCall, sink: TextSink | None) -> CompleteEvent | None:
        """Like `run_turn`, but returns None unless the turn is saved."""
        if (saved := await self._node.call(node_methods.READ_SAVED_TURN, call)) is None:
            return None
        if sink is not None:
            ReplyStream(call, self._codec.tokenizer, sink).finish(saved)
        return saved.complete

    async def count_prompt_tokens(self, turn_input: ChatInput) -> int:
        """Return the context of a turn 0 before its reply."""
        return await self._node.call(node_methods.COUNT_PROMPT_TOKENS, turn_input)

    async def convert_claim(self, claim_key: str) -> None:
        """See `IndexRebuilder.ensure_converted`."""
        await self._node.call(node_methods.CONVERT_CLAIM, claim_key)

    async def list_indexed_ids(self, index_key: str) -> list[str]:
        """Return every id in a trie of `UserIndex`, also those of deleted dialogues."""
        return await self._node.call(node_methods.LIST_INDEXED_IDS, index_key)

    async def list_user_dialogues(
        self, tenant: Tenant, query: PageQuery, is_exclusive: bool
    ) -> DialoguePage:
        return await self._node.call(
            node_methods.LIST_USER_DIALOGUES, (tenant, query, is_exclusive)
        )

    async def erase_user_dialogues(self, tenant: Tenant, user: str) -> None:
        await self._node.call(node_methods.ERASE_USER_DIALOGUES, (tenant, user))

    async def read_view(self, tenant: Tenant, dialogue_id: str) -> LogState:
        key = build_dialogue_key(tenant.name, dialogue_id)
        return await self._node.call(node_methods.READ_LOG, key)

    async def read_payloads(self, tenant: Tenant, public_id: str) -> list[bytes]:
        """Read linearizably. An unknown or deleted dialogue has no payloads."""
        dialogue_id, request_tag = parse_public_id(public_id)
        payloads = (await self.read_view(tenant, dialogue_id)).payloads
        return payloads if has_first_turn(payloads, request_tag) else []

    async def decode_turns(self, payloads: Sequence[bytes], start_index: int = 0) -> list[Turn]:
        # Decoding tokenizes every reply, which would stall the token streams on a long history.
        turns = itertools.starmap(self._codec.decode_turn, enumerate(payloads, start_index))
        return await asyncio.to_thread(list, turns)

    async def delete_dialogue(self, tenant: Tenant, public_id: str) -> None:
        # A client's disconnect must not separate the tombstone from the purge.
        if (error := await asyncio.shield(self._try_delete(tenant, public_id))) is not None:
            raise error

    async def _try_delete(self, tenant: Tenant, public_id: str) -> ServiceError | None:
        """Return an expected error, since the caller may leave without retrieving it."""
        try:
            await self._node.call(node_methods.DELETE_DIALOGUE, (tenant.name, public_id))
        except ServiceError as error:
            return error
        return None
