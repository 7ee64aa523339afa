"""Clients that roam, duplicate, edit, disconnect, stall, read and delete."""

import abc
import asyncio
import contextlib
import random
import string
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, ClassVar

from msgspec.structs import replace

from benchmarks.audit.record import Operation
from benchmarks.audit.recorder import DisconnectError, Recorder
from stickymoe.client import TokenCallback
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.schema import TokenEvent, TurnRequest

RETRY_TIMEOUT_S = 180.0
RETRYABLE_OUTCOMES = ("busy", "unavailable", "no_response", "disconnected")
MAX_TURNS_PER_DIALOGUE = 24
ALPHABET = 'etaoin shrdlu\n"é歪🙂'
SHORT_MESSAGE_CHARACTERS = (1, 24)
LONG_MESSAGE_CHARACTERS = (800, 2850)  # 1,000 to 4,000 bytes of ALPHABET.
# This tenant has no clients of its own. It only repeats other tenants' requests.
OUTSIDER_TENANT = "outsider"

Sender = Callable[[str], Awaitable[Operation]]
"""Makes one attempt at the named node."""


class RetryTimeoutError(TimeoutError):
    """A request kept failing for `RETRY_TIMEOUT_S`."""


async def send_with_retries(
    recorder: Recorder, rng: random.Random, send: Sender, node: str = ""
) -> Operation:
    """Retries ignore Retry-After, so that more of them overlap with the failed attempt."""
    deadline, max_delay_s = time.monotonic() + RETRY_TIMEOUT_S, 0.05
    operation = await send(node or recorder.choose_node(rng))
    while operation.outcome in RETRYABLE_OUTCOMES:
        if time.monotonic() > deadline:
            raise RetryTimeoutError(f"still failing after {RETRY_TIMEOUT_S:g} s: {operation}")
        await asyncio.sleep(rng.uniform(0, max_delay_s))
        max_delay_s = min(3 * max_delay_s, 2.0)
        operation = await send(recorder.choose_node(rng))
    return operation


async def send_and_disconnect(
    rng: random.Random, send: Callable[[TokenCallback], Awaitable[Operation]], max_tokens: int
) -> None:
    """Disconnect after a random token, the last included, or after a random time."""
    token_limit = rng.randint(1, max_tokens)

    def disconnect_at_limit(progress: TokenEvent) -> None:
        if progress.token_count >= token_limit:
            raise DisconnectError

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(rng.choice([None, rng.uniform(0, 0.1)])):
            await send(disconnect_at_limit)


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
        request = self.create_request()
        await send_and_disconnect(
            self._rng, partial(self.send_request, request), request.max_tokens or 1
        )
        return request

    async def _send_with_retries(self, send: Sender, node: str = "") -> Operation:
        return await send_with_retries(self._recorder, self._rng, send, node)


class DialogueClient(Client):
    _history_token_count = 0
    _home_site = ""

    @property
    def user(self) -> str | None:
        """A quarter of the dialogues have an end user, who has the same name in every tenant."""
        return f"user-{self.dialogue_id}" if self.dialogue_id[-1] in "0123" else None

    def create_request(self, character_count: int = 0, max_tokens: int = 0) -> TurnRequest:
        return replace(super().create_request(character_count, max_tokens), user=self.user)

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

    async def send_deletion(self, node: str) -> Operation:
        if self.user:
            return await self._recorder.delete_user(self.tenant, self.user, node)
        return await self._recorder.delete_dialogue(node, self.tenant, self.dialogue_id)

    async def delete_during_turn(self) -> None:
        if self.user:
            await self._send_with_retries(
                partial(self._recorder.list_dialogues, self.tenant, self.user, 1)
            )
        turn = asyncio.create_task(self.run_turn())
        await asyncio.wait([turn], timeout=self._rng.uniform(0, 0.3))
        await asyncio.gather(
            turn,
            self._send_with_retries(self.send_deletion),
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
