"""Polling for conditions that become true in the background."""

import asyncio
import inspect
import time
import traceback


async def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, describe_timeout(condition, timeout_s)
        await asyncio.sleep(0.01)


def describe_timeout(condition, timeout_s):
    """Name the condition and the callers in `tests`, which a task's traceback may omit."""
    frames = traceback.extract_stack()[:-2]
    callers = "".join(traceback.format_list([item for item in frames if "tests/" in item.filename]))
    source = inspect.getsource(condition) if inspect.isfunction(condition) else repr(condition)
    return f"condition is still false after {timeout_s} s: {source.strip()}\ncalled by:\n{callers}"
