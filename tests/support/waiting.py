"""Polling for conditions that become true in the background."""

import asyncio
import inspect
import time
import traceback
from pathlib import Path

TEST_DIRECTORY = str(Path(__file__).parents[1])


async def wait_until(condition, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, describe_timeout(condition, timeout_s)
        await asyncio.sleep(0.01)


def describe_timeout(condition, timeout_s):
    """Name the condition and the callers in `tests`, which a task's traceback may omit."""
    frames = traceback.extract_stack()[:-2]
    test_frames = [item for item in frames if item.filename.startswith(TEST_DIRECTORY)]
    callers = "".join(traceback.format_list(test_frames))
    source = inspect.getsource(condition) if inspect.isfunction(condition) else repr(condition)
    return f"condition is still false after {timeout_s} s: {source.strip()}\ncalled by:\n{callers}"
