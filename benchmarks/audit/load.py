"""Runs random clients of both APIs in a closed loop."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator

from benchmarks.audit.clients import MAX_TURNS_PER_DIALOGUE, DialogueClient, OpenAiClient
from benchmarks.audit.recorder import Recorder

OPENAI_FRACTION = 0.3
DELETED_FRACTION = 0.2


async def _run_dialogues(
    recorder: Recorder, rng: random.Random, think_s: float, stop_event: asyncio.Event
) -> None:
    while True:
        client_type = OpenAiClient if rng.random() < OPENAI_FRACTION else DialogueClient
        client = client_type(recorder, rng)
        for _ in range(rng.randint(1, MAX_TURNS_PER_DIALOGUE)):
            await asyncio.sleep(rng.uniform(0, 2 * think_s))
            if stop_event.is_set():
                return
            await client.run_random_behavior()
        if isinstance(client, DialogueClient) and rng.random() < DELETED_FRACTION:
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
