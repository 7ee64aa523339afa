"""Lets a turn end the copies that peers have started to this node.

A copy leases its key, and one from a slow former home can last for many minutes.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

INCOMING_COPY_TIMEOUT_S = 2.0


class IncomingCopies:
    def __init__(self) -> None:
        self._keys_by_task: dict[asyncio.Task[bool], str] = {}

    async def run_copy(self, key: str, copy: Coroutine[Any, Any, bool]) -> bool:
        """Return the result of `copy`, or False if `end_copies` cancelled it."""
        task = asyncio.create_task(copy)
        self._keys_by_task[task] = key
        task.add_done_callback(self._keys_by_task.pop)
        try:
            await asyncio.wait([task])
        finally:
            task.cancel()
        return not task.cancelled() and task.result()

    async def end_copies(self, key: str) -> None:
        if tasks := [task for task, other_key in self._keys_by_task.items() if other_key == key]:
            await asyncio.wait(tasks, timeout=INCOMING_COPY_TIMEOUT_S)
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
