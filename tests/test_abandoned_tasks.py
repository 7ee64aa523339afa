"""An expected error of a task that its caller has cancelled is not logged as a node's error."""

import asyncio
import gc

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.tasks import stop_on_failure


@pytest.mark.parametrize(
    ("error_type", "is_cancelled", "expected_count"),
    [(UnavailableError, True, 0), (UnavailableError, False, 1), (ValueError, True, 1)],
)
async def test_error_that_overtakes_a_cancellation(
    caplog, error_type, is_cancelled, expected_count
):
    async def raise_error():
        if is_cancelled:
            tasks[0].cancel()
        raise error_type("failed")

    async def gather_children():
        await asyncio.gather(raise_error(), asyncio.sleep(0))

    gc.collect()  # Finalizes the failed tasks of earlier tests.
    caplog.clear()
    with stop_on_failure(asyncio.Event(), lambda: True):
        tasks = [asyncio.create_task(gather_children())]
        await asyncio.wait(tasks)
        assert not tasks.pop().cancelled()
        await asyncio.sleep(0)
        gc.collect()
    assert caplog.text.count("never retrieved") == expected_count
