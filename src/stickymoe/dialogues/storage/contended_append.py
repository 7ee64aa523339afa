"""Appends to an index record that many nodes may write at the same moment."""

import asyncio
import contextlib
import random
import time

import msgspec

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.service import DialogueLog

MAX_BACKOFF_S = 0.2


async def propose_entry(view: DialogueLog, index: int, entry: object) -> None:
    """Decide slot `index`, which may get another writer's entry. Raises UnavailableError.

    The log's own attempts suffice for two competing homes, but more writers can preempt them all.
    """
    deadline_s = time.monotonic() + view.timeout_s
    while True:
        try:
            await view.append(index, msgspec.msgpack.encode(entry))
            return
        except UnavailableError:
            if time.monotonic() >= deadline_s:
                raise
        await asyncio.sleep(random.uniform(0, MAX_BACKOFF_S))
        with contextlib.suppress(UnavailableError):
            await view.read()  # Learns the winner's entry without preempting anyone.
        if index > len(view.payloads):
            raise UnavailableError(f"a data loss removed the record's entries before index={index}")
