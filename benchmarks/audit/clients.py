"""Clients that roam, duplicate, edit, disconnect, stall, read and delete."""

import abc
import asyncio
import contextlib
import itertools
import random
import string
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, ClassVar

from msgspec.structs import replace

from benchmarks.audit.openai_api import CHAT_PATH, RESPONSES_PATH
from benchmarks.audit.record import Operation
from benchmarks.audit.recorder import DisconnectError, Recorder
from stickymoe.client import TokenCallback
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.schema import Exchange, TokenEvent, TurnRequest

RETRY_TIMEOUT_S = 180.0
RETRYABLE_OUTCOMES = ("busy", "unavailable", "no_response", "disconnected")
MAX_TURNS_PER_DIALOGUE = 24
ALPHABET = 'etaoin shrdlu\n"é歪🙂'
SHORT_MESSAGE_CHARACTERS = (1, 24)
LONG_MESSAGE_CHARACTERS = (800, 2850)  # 1,000 to 4,000 bytes of ALPHABET.
IDEMPOTENCY_KEY_FRACTION = 0.5
# This tenant has no clients of its own. It only repeats other tenants' requests.
OUTSIDER_TENANT = "outsider"


class RetryTimeoutError(TimeoutError):
    """A request kept failing for `RETRY_TIMEOUT_S`."""


class Client(abc.ABC):
    """The client of one dialogue. Each `run_*` method ends with one more turn decided."""

    BEHAVIOR_WEIGHTS: ClassVar[dict[Callable[[Any], Awaitable[object]], float]]

    def __init__(
        self,
        recorder: Recorder,
        rng: random.Random,
        tenant: str = DEFAULT_TENANT,
        dialogue_id: str = "",
    ) -> None:
        self.tenant = tenant
        self.dialogue_id = dialogue_id or f"{rng.getrandbits(48):012x}"
        self.entry_node = recorder.choose_node(rng)
        self.requests: list[TurnRequest] = []
        self.character_range = SHORT_MESSAGE_CHARACTERS
        self._marker = f"<{tenant}:{self.dialogue_id}>"
        self._recorder = recorder
        self._rng = rng

    @abc.abstractmethod
    async def send_request(
        self, request: TurnRequest, on_token: TokenCallback | None = None
    ) -> Operation:
        """Make one attempt at the entry node."""

    @abc.abstractmethod
    async def run_outsider_requests(self) -> None:
        """As `OUTSIDER_TENANT`, try to reach this dialogue and its cache."""

    async def run_random_behavior(self) -> None:
        behaviors, weights = zip(*self.BEHAVIOR_WEIGHTS.items(), strict=True)
        await self._rng.choices(behaviors, weights)[0](self)

    def create_request(self, character_count: int = 0, max_tokens: int = 0) -> TurnRequest:
        """The message starts with a marker, by which disks.py finds deleted text."""
        rng = self._rng
        text = "".join(
            rng.choices(ALPHABET, k=character_count or rng.randint(*self.character_range))
        )
        ignore_eos = bool(max_tokens) or rng.random() < 0.5
        stop_count = 0 if ignore_eos else rng.choice([0, 0, 0, 16])
        stop = (rng.choices(string.ascii_letters, k=rng.randint(1, 2)) for _ in range(stop_count))
        return TurnRequest(
            message=self._marker + text,
            system=rng.choice([None, "Be brief."]) if not self.requests else None,
            max_tokens=max_tokens or rng.randint(1, 8 if rng.random() < 0.95 else 48),
            temperature=rng.choice([0.0, 0.7, 1.0]),
            top_p=rng.choice([0.9, 1.0]),
            seed=rng.getrandbits(63),
            ignore_eos=ignore_eos,
            stop=tuple(map("".join, stop)),
        )

    async def _send_and_disconnect(self) -> TurnRequest:
        """Disconnect after a random token, the last included, or after a random time."""
        request = self.create_request()
        token_limit = self._rng.randint(1, request.max_tokens or 1)

        def disconnect_at_limit(progress: TokenEvent) -> None:
            if progress.token_count >= token_limit:
                raise DisconnectError

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._rng.choice([None, self._rng.uniform(0, 0.1)])):
                await self.send_request(request, disconnect_at_limit)
        return request

    async def _send_with_retries(
        self, send: Callable[[str], Awaitable[Operation]], node: str = ""
    ) -> Operation:
        """Retries ignore Retry-After, so that more of them overlap with the failed attempt."""
        deadline, max_delay_s = time.monotonic() + RETRY_TIMEOUT_S, 0.05
        operation = await send(node or self._recorder.choose_node(self._rng))
        while operation.outcome in RETRYABLE_OUTCOMES:
            if time.monotonic() > deadline:
                raise RetryTimeoutError(f"still failing after {RETRY_TIMEOUT_S:g} s: {operation}")
            await asyncio.sleep(self._rng.uniform(0, max_delay_s))
            max_delay_s = min(3 * max_delay_s, 2.0)
            operation = await send(self._recorder.choose_node(self._rng))
        return operation


class DialogueClient(Client):
    _history_token_count = 0
    _home_site = ""

    async def send_request(
        self, request: TurnRequest, on_token: TokenCallback | None = None
    ) -> Operation:
        return await self._recorder.put_turn(
            self.entry_node, self.tenant, self.dialogue_id, len(self.requests), request, on_token
        )

    async def run_turn(self, *requests: TurnRequest) -> Operation:
        """Race `requests` for the next index: the first at the entry node, the others anywhere."""
        requests = requests or (replace(self.create_request(), stream=self._rng.random() < 0.8),)
        index = len(self.requests)
        operations = await asyncio.gather(
            self._put_with_retries(index, requests[0], self.entry_node),
            *(self._put_with_retries(index, request) for request in requests[1:]),
        )
        winner = next((item for item in operations if item.event), operations[0])
        assert winner.request is not None
        self.requests.append(winner.request)
        self.entry_node = winner.node
        if winner.event:
            usage = winner.event.usage
            self._history_token_count = usage.prompt_tokens + usage.completion_tokens
            self._home_site = winner.event.home
        return winner

    async def run_outsider_requests(self) -> None:
        """Enter at the home's site, so that the same id is likely to get the same home."""
        outsider = DialogueClient(self._recorder, self._rng, OUTSIDER_TENANT, self.dialogue_id)
        nodes = [node.name for node in self._recorder.cluster.nodes if node.site == self._home_site]
        outsider.entry_node = self._rng.choice(nodes or [self.entry_node])
        await outsider.read_dialogue()
        await outsider._put_with_retries(len(self.requests), replace(self.requests[0], system=None))
        await outsider.run_turn(self.requests[0])
        await outsider.delete_during_turn()

    async def run_roaming_turn(self) -> None:
        self.entry_node = self._recorder.choose_node(self._rng)
        await self.run_turn()

    async def run_duplicated_turn(self) -> None:
        request = self.create_request()
        await self.run_turn(request, request, replace(request, stream=False))

    async def run_competing_turns(self) -> None:
        await self.run_turn(self.create_request(), self.create_request())

    async def run_disconnected_turn(self) -> None:
        await self.run_turn(await self._send_and_disconnect())

    async def run_edited_retry(self) -> None:
        """The original is sent again only after the edit's outcome, so it is a replay or a 409."""
        original, edited = await self._send_and_disconnect(), self.create_request()
        await self._put_with_retries(len(self.requests), edited)
        await self.run_turn(original, edited)

    async def run_turn_with_reads(self) -> None:
        turn = asyncio.create_task(self.run_turn())
        await asyncio.wait([turn], timeout=self._rng.uniform(0, 0.3))
        await asyncio.gather(turn, self.read_dialogue())
        await self.read_dialogue()

    async def run_turn_after_other_requests(self) -> None:
        """First send a skipped index, an oversized turn, a replay and an edit of a saved turn."""
        index = len(self.requests)
        skipping_request = replace(self.create_request(), system=None)
        await self._put_with_retries(index + 2 * MAX_TURNS_PER_DIALOGUE, skipping_request)
        await self.send_oversized_turn()
        if index > 0:
            saved_index = self._rng.randrange(index)
            await self._put_with_retries(saved_index, self.requests[saved_index])
            await self._put_with_retries(saved_index, self.create_request())
        await self.run_turn()

    async def send_oversized_turn(self) -> None:
        """The turn would fit if the server dropped a part of the history or the message."""
        max_tokens = self._recorder.max_context_tokens - self._history_token_count
        await self._put_with_retries(len(self.requests), self.create_request(1, max_tokens))

    async def run_turn_with_stalled_reader(self) -> None:
        request = self.create_request(max_tokens=32)
        stalled = self._recorder.put_turn(
            self.entry_node,
            self.tenant,
            self.dialogue_id,
            len(self.requests),
            request,
            is_stalled=True,
        )
        await asyncio.gather(stalled, self.run_turn(request))

    async def read_dialogue(self) -> Operation:
        return await self._send_with_retries(
            lambda node: self._recorder.get_dialogue(node, self.tenant, self.dialogue_id)
        )

    async def delete_during_turn(self) -> None:
        turn = asyncio.create_task(self.run_turn())
        await asyncio.wait([turn], timeout=self._rng.uniform(0, 0.3))
        await asyncio.gather(
            turn,
            self._send_with_retries(
                lambda node: self._recorder.delete_dialogue(node, self.tenant, self.dialogue_id)
            ),
        )
        await self._put_with_retries(0, self.requests[0])
        await self.read_dialogue()

    async def _put_with_retries(
        self, index: int, request: TurnRequest, node: str = ""
    ) -> Operation:
        return await self._send_with_retries(
            lambda node: self._recorder.put_turn(
                node, self.tenant, self.dialogue_id, index, request
            ),
            node,
        )

    BEHAVIOR_WEIGHTS: ClassVar = {
        run_turn: 50,
        run_roaming_turn: 15,
        run_duplicated_turn: 7,
        run_competing_turns: 6,
        run_disconnected_turn: 6,
        run_edited_retry: 6,
        run_turn_with_reads: 6,
        run_turn_after_other_requests: 3,
        run_turn_with_stalled_reader: 1,
    }


class OpenAiClient(Client):
    """Resends its history to chat completions, or names the previous response."""

    def __init__(
        self, recorder: Recorder, rng: random.Random, tenant: str, dialogue_id: str
    ) -> None:
        super().__init__(recorder, rng, tenant, dialogue_id)
        self._marker = f"<{dialogue_id}>"  # Tenants with equal seeds send identical requests.
        self._idempotency_keys: dict[int, str] = {}  # By the request's seed.
        self._key_indices = itertools.count()
        self._path = rng.choice([CHAT_PATH, RESPONSES_PATH])
        self._history: tuple[Exchange, ...] = ()
        self._response_id = ""

    def create_request(self, character_count: int = 0, max_tokens: int = 0) -> TurnRequest:
        request = super().create_request(character_count, max_tokens)
        if self._rng.random() < IDEMPOTENCY_KEY_FRACTION:
            self._assign_idempotency_key(request)
        if not self.requests:
            return request
        return replace(request, system=self.requests[0].system, history=self._history)

    async def send_request(
        self, request: TurnRequest, on_token: TokenCallback | None = None
    ) -> Operation:
        return await self._post_request(request, self.entry_node, on_token)

    async def run_turn(self, *requests: TurnRequest) -> None:
        """Send `requests` at once to any nodes, and continue one of the resulting branches."""
        requests = requests or (replace(self.create_request(), stream=self._rng.random() < 0.8),)
        operations = await asyncio.gather(*map(self._post_with_retries, requests))
        operation = self._rng.choice([item for item in operations if item.event] or operations)
        if operation.request and operation.event:
            self.requests.append(operation.request)
            self._history += (Exchange(operation.request.message, operation.event.reply),)
            self._response_id, self.entry_node = operation.response_id, operation.node

    async def run_duplicated_turn(self) -> None:
        request = await self._send_and_disconnect()
        await self.run_turn(request, request, replace(request, stream=False))

    async def run_edited_retry(self) -> None:
        original, edited = await self._send_and_disconnect(), self.create_request()
        await self.run_turn(original, edited, original, replace(edited, stream=False))

    async def run_turn_with_read(self) -> None:
        await self.run_turn()
        if self._path == RESPONSES_PATH and self.requests:
            await self._read_last_response(self.tenant)

    async def run_outsider_requests(self) -> None:
        """Name the last response, and then send its request with the whole history."""
        if not self.requests:
            return
        request = self.requests[-1]
        post = partial(self._recorder.post_turn, tenant=OUTSIDER_TENANT, idempotency_key="")
        post = partial(post, request=request, previous_response_id=self._response_id)
        if self._path == RESPONSES_PATH:
            await self._read_last_response(OUTSIDER_TENANT)
            await self._send_with_retries(partial(post, path=RESPONSES_PATH, is_foreign=True))
        await self._send_with_retries(partial(post, path=CHAT_PATH), self.entry_node)

    async def _read_last_response(self, tenant: str) -> None:
        await self._send_with_retries(
            lambda node: self._recorder.get_response(
                node, tenant, self._response_id, self.requests[-1], tenant != self.tenant
            )
        )

    async def run_turns_with_one_key(self) -> None:
        """Race two requests for one Idempotency-Key, and then send both again."""
        requests = self.create_request(), self.create_request()
        self._assign_idempotency_key(*requests)
        await asyncio.gather(*map(self._post_with_retries, requests))
        await self.run_turn(*requests)

    def _assign_idempotency_key(self, *requests: TurnRequest) -> None:
        """Clients with one `dialogue_id` in different tenants use the same keys."""
        key = f"{self.dialogue_id}-{next(self._key_indices)}"
        self._idempotency_keys |= {request.seed: key for request in requests}

    async def _post_request(
        self, request: TurnRequest, node: str, on_token: TokenCallback | None = None
    ) -> Operation:
        key = self._idempotency_keys.get(request.seed, "")
        return await self._recorder.post_turn(
            node, self.tenant, self._path, self._response_id, key, request, on_token
        )

    async def _post_with_retries(self, request: TurnRequest) -> Operation:
        send = partial(self._post_request, request)
        operation = await self._send_with_retries(send)
        if operation.outcome == "turn_conflict":  # Only once: the retry starts a branch.
            return await self._send_with_retries(send)
        return operation

    BEHAVIOR_WEIGHTS: ClassVar = {
        run_turn: 70,
        run_turn_with_read: 10,
        run_duplicated_turn: 12,
        run_edited_retry: 8,
        run_turns_with_one_key: 8,
    }
