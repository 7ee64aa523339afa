"""Polling for conditions that become true in the background."""

import asyncio
import time


async def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"condition is still false after {timeout_s} s"
        await asyncio.sleep(0.01)
