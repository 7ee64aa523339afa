"""Runs random clients of both APIs in a closed loop."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Iterator

from benchmarks.audit.clients import (
    LONG_MESSAGE_CHARACTERS,
    MAX_TURNS_PER_DIALOGUE,
    OUTSIDER_TENANT,
    SHORT_MESSAGE_CHARACTERS,
    Client,
    DialogueClient,
    RetryTimeoutError,
)
from benchmarks.audit.end_users import run_end_users
from benchmarks.audit.openai_clients import OpenAiClient
from benchmarks.audit.record import Finding
from benchmarks.audit.recorder import Recorder

OPENAI_FRACTION = 0.3
DELETED_FRACTION = 0.2
CLIENTS_PER_END_USER_GROUP = 16
OUTSIDER_FRACTION = 0.3
# Dialogues whose id is in use at a second tenant, which in half of them has the same random seed.
SHARED_ID_FRACTION = 0.2
# Bounds the tokens of a turn with a long message, and those of the short turns that follow it.
LONG_TURN_MAX_TOKENS = 4500
MAX_TOKENS_BESIDE_MESSAGE = 80
SHORT_TURNS_AFTER_LONG = 2


class _DialogueLoop:
    """Runs one dialogue after another until `stop_event` is set."""

    def __init__(
        self, recorder: Recorder, rng: random.Random, think_s: float, stop_event: asyncio.Event
    ) -> None:
        self._recorder = recorder
        self._rng = rng
        self._think_s = think_s
        self._stop_event = stop_event

    async def run_dialogues(self, is_long: bool) -> None:
        while not self._stop_event.is_set():
            clients = self._create_clients()
            # The outsider's dialogue must have only one client.
            has_outsider = len(clients) == 1 and OUTSIDER_TENANT in self._recorder.api_keys
            try:
                async with asyncio.TaskGroup() as tasks:
                    for client in clients:
                        tasks.create_task(self._run_dialogue(client, is_long, has_outsider))
            except* RetryTimeoutError as errors:
                finding = Finding("stalled", clients[0].dialogue_id, str(errors.exceptions[0]))
                self._recorder.findings.append(finding)

    async def run_end_user_groups(self) -> None:
        tenants = [name for name in self._recorder.api_keys if name != OUTSIDER_TENANT]
        while not self._stop_event.is_set():
            tenant = self._rng.choice(tenants)
            try:
                await run_end_users(self._recorder, self._rng, tenant, self._think_s)
            except* RetryTimeoutError as errors:
                self._recorder.findings.append(
                    Finding("stalled", tenant, str(errors.exceptions[0]))
                )

    def _create_clients(self) -> list[Client]:
        rng, tenants = (
            self._rng,
            [name for name in self._recorder.api_keys if name != OUTSIDER_TENANT],
        )
        rng.shuffle(tenants)
        client_type = OpenAiClient if rng.random() < OPENAI_FRACTION else DialogueClient
        dialogue_id, seed = f"{rng.getrandbits(48):012x}", rng.getrandbits(64)
        return [
            client_type(self._recorder, random.Random(seed + rng.randrange(2)), tenant, dialogue_id)
            for tenant in tenants[: 2 if rng.random() < SHARED_ID_FRACTION else 1]
        ]

    async def _run_dialogue(self, client: Client, is_long: bool, has_outsider: bool) -> None:
        for character_range in self._iterate_message_sizes(client, is_long):
            await asyncio.sleep(self._rng.uniform(0, 2 * self._think_s))
            if self._stop_event.is_set():
                return
            client.character_range = character_range
            await client.run_random_behavior()
        if isinstance(client, DialogueClient):
            if is_long:
                await client.send_oversized_turn()
            if self._rng.random() < DELETED_FRACTION:
                await client.delete_during_turn()
                return  # The outsider's copy of a message would count as text that was not purged.
        if has_outsider and self._rng.random() < OUTSIDER_FRACTION:
            await client.run_outsider_requests()

    def _iterate_message_sizes(self, client: Client, is_long: bool) -> Iterator[tuple[int, int]]:
        """A long dialogue has long messages while they certainly fit, and then short ones."""
        max_history_tokens = self._recorder.max_context_tokens - LONG_TURN_MAX_TOKENS
        while is_long and _bound_history_tokens(client) <= max_history_tokens:
            yield LONG_MESSAGE_CHARACTERS
        max_turn_count = SHORT_TURNS_AFTER_LONG if is_long else MAX_TURNS_PER_DIALOGUE
        yield from [SHORT_MESSAGE_CHARACTERS] * self._rng.randint(1, max_turn_count)


def _bound_history_tokens(client: Client) -> int:
    return sum(len(item.message.encode()) + MAX_TOKENS_BESIDE_MESSAGE for item in client.requests)


@contextlib.asynccontextmanager
async def generate_load(
    recorder: Recorder,
    rng: random.Random,
    client_count: int,
    think_s: float,
    long_client_count: int = 0,
) -> AsyncIterator[None]:
    """Run the clients inside the context. Leaving it lets each finish its current turn."""
    stop_event = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        for is_long in [False] * client_count + [True] * long_client_count:
            loop = _DialogueLoop(recorder, random.Random(rng.getrandbits(64)), think_s, stop_event)
            tasks.create_task(loop.run_dialogues(is_long))
        for _ in range(0, client_count, CLIENTS_PER_END_USER_GROUP):
            loop = _DialogueLoop(recorder, random.Random(rng.getrandbits(64)), think_s, stop_event)
            tasks.create_task(loop.run_end_user_groups())
        yield
        stop_event.set()
