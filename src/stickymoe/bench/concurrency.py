"""Bounded concurrency for untimed requests."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")


async def run_bounded(
    function: Callable[[T], Awaitable[None]], items: Iterable[T], concurrency: int
) -> None:
    """Apply `function` to all items, `concurrency` at a time. The first error cancels the rest."""
    iterator = iter(items)

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    tasks = [asyncio.create_task(consume_items()) for _ in range(concurrency)]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
