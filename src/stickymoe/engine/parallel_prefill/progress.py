"""Bounds the wait for a sequence whose KV depends on other nodes."""

import asyncio
from collections.abc import Sequence
from typing import Any

from stickymoe.engine.executor import RunningSequence


async def wait_while_progressing(
    sequence: RunningSequence, futures: Sequence[asyncio.Future[Any]], timeout_s: float
) -> bool:
    """Wait for one of `futures`. Return False once `sequence` has gained no KV in `timeout_s`."""
    while True:
        position_count = sequence.kv_lengths.sum()
        done, _ = await asyncio.wait(
            futures, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        if done or sequence.kv_lengths.sum() == position_count:
            return bool(done)
