"""The load: clients that roam, duplicate, edit, disconnect, stall, read and delete."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from msgspec.structs import replace

from benchmarks.audit.record import Operation
from benchmarks.audit.recorder import DisconnectError, Recorder
from stickymoe.client import TokenCallback
from stickymoe.config.topology import MAX_CONTEXT_TOKENS
from stickymoe.schema import TokenEvent, TurnRequest

RETRY_TIMEOUT_S = 180.0
RETRYABLE_OUTCOMES = ("busy", "unavailable", "no_response", "disconnected")
MAX_TURNS_PER_DIALOGUE = 24
ALPHABET = 'etaoin shrdlu\n"é歪🙂'


class DialogueClient:
    """The client of one dialogue. Each `run_*` method ends with the next index decided."""

    def __init__(self, recorder: Recorder, rng: random.Random, dialogue_id: str = "") -> None:
        self.dialogue_id = dialogue_id or f"{rng.getrandbits(48):012x}"
        self.entry_node = recorder.choose_node(rng)
        self.requests: list[TurnRequest] = []
        self._recorder = recorder
        self._rng = rng

    def create_request(self, character_count: int = 0, max_tokens: int = 0) -> TurnRequest:
        """The message starts with `<dialogue_id>`, by which disks.py finds deleted text."""
        rng = self._rng
        text = "".join(rng.choices(ALPHABET, k=character_count or rng.randint(1, 24)))
        return TurnRequest(
            message=f"<{self.dialogue_id}>{text}",
            system=rng.choice([None, "Be brief."]) if not self.requests else None,
            max_tokens=max_tokens or rng.randint(1, 8),
            temperature=rng.choice([0.0, 0.7, 1.0]),
            top_p=rng.choice([0.9, 1.0]),
            seed=rng.getrandbits(63),
            ignore_eos=bool(max_tokens) or rng.random() < 0.5,
        )

    async def send_request(
        self, request: TurnRequest, on_token: TokenCallback | None = None
    ) -> Operation:
        """Make one attempt at the entry node."""
        return await self._recorder.put_turn(
            self.entry_node, self.dialogue_id, len(self.requests), request, on_token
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
        return winner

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
        await self._put_with_retries(index + 2 * MAX_TURNS_PER_DIALOGUE, self.create_request())
        await self._put_with_retries(index, self.create_request(max_tokens=MAX_CONTEXT_TOKENS))
        saved_index = self._rng.randrange(index)
        await self._put_with_retries(saved_index, self.requests[saved_index])
        await self._put_with_retries(saved_index, self.create_request())
        await self.run_turn()

    async def run_turn_with_stalled_reader(self) -> None:
        request = self.create_request(max_tokens=32)
        stalled = self._recorder.put_turn(
            self.entry_node, self.dialogue_id, len(self.requests), request, is_stalled=True
        )
        await asyncio.gather(stalled, self.run_turn(request))

    async def read_dialogue(self) -> Operation:
        return await self._retry(lambda node: self._recorder.get_dialogue(node, self.dialogue_id))

    async def delete_during_turn(self) -> None:
        turn = asyncio.create_task(self.run_turn())
        await asyncio.wait([turn], timeout=self._rng.uniform(0, 0.3))
        await asyncio.gather(
            turn, self._retry(lambda node: self._recorder.delete_dialogue(node, self.dialogue_id))
        )
        await self._put_with_retries(0, self.requests[0])
        await self.read_dialogue()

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

    async def _put_with_retries(
        self, index: int, request: TurnRequest, node: str = ""
    ) -> Operation:
        return await self._retry(
            lambda node: self._recorder.put_turn(node, self.dialogue_id, index, request), node
        )

    async def _retry(
        self, send: Callable[[str], Awaitable[Operation]], node: str = ""
    ) -> Operation:
        """Retries ignore Retry-After, so that more of them overlap with the failed attempt."""
        deadline, max_delay_s = time.monotonic() + RETRY_TIMEOUT_S, 0.05
        operation = await send(node or self._recorder.choose_node(self._rng))
        while operation.outcome in RETRYABLE_OUTCOMES:
            if time.monotonic() > deadline:
                raise TimeoutError(f"still failing after {RETRY_TIMEOUT_S:g} s: {operation}")
            await asyncio.sleep(self._rng.uniform(0, max_delay_s))
            max_delay_s = min(3 * max_delay_s, 2.0)
            operation = await send(self._recorder.choose_node(self._rng))
        return operation


BEHAVIOR_WEIGHTS: dict[Callable[[DialogueClient], Awaitable[object]], float] = {
    DialogueClient.run_turn: 50,
    DialogueClient.run_roaming_turn: 15,
    DialogueClient.run_duplicated_turn: 7,
    DialogueClient.run_competing_turns: 6,
    DialogueClient.run_disconnected_turn: 6,
    DialogueClient.run_edited_retry: 6,
    DialogueClient.run_turn_with_reads: 6,
    DialogueClient.run_turn_after_other_requests: 3,
    DialogueClient.run_turn_with_stalled_reader: 1,
}


async def _run_dialogues(
    recorder: Recorder, rng: random.Random, think_s: float, stop_event: asyncio.Event
) -> None:
    while True:
        client = DialogueClient(recorder, rng)
        turn_count = rng.randint(2, MAX_TURNS_PER_DIALOGUE)
        behaviors, weights = list(BEHAVIOR_WEIGHTS), list(BEHAVIOR_WEIGHTS.values())
        for behavior in rng.choices(behaviors, weights, k=turn_count):
            await asyncio.sleep(rng.uniform(0, 2 * think_s))
            if stop_event.is_set():
                return
            if client.requests or behavior is not DialogueClient.run_turn_after_other_requests:
                await behavior(client)
        if rng.random() < 0.2:
            await client.delete_during_turn()


@contextlib.asynccontextmanager
async def generate_load(
    recorder: Recorder, rng: random.Random, client_count: int, think_s: float
) -> AsyncIterator[None]:
    """Run the clients inside the context. Leaving it lets each finish its current turn."""
    stop_event = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        for _ in range(client_count):
            client_rng = random.Random(rng.getrandbits(64))
            tasks.create_task(_run_dialogues(recorder, client_rng, think_s, stop_event))
        yield
        stop_event.set()
