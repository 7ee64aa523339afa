"""A deletion outlives its client."""

import asyncio
import gc

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.errors import UnavailableError
from tests.support.waiting import wait_until


async def test_deletion_that_fails_after_a_disconnect_logs_no_error(cluster, monkeypatch, caplog):
    deletion_tasks, may_fail = [], asyncio.Event()

    async def fail_later(*_arguments):
        deletion_tasks.append(asyncio.current_task())
        await may_fail.wait()
        raise UnavailableError("no quorum")

    gc.collect()  # The failed tasks of earlier tests log the same error.
    caplog.clear()
    monkeypatch.setattr(DialogueDeleter, "delete", fail_later)
    service = cluster.nodes[0].entry.service
    request = asyncio.create_task(service.delete_dialogue(Tenant(name="alice"), "d"))
    await wait_until(lambda: deletion_tasks)
    request.cancel()
    await asyncio.gather(request, return_exceptions=True)
    may_fail.set()
    await asyncio.wait([deletion_tasks.pop()])
    del request
    gc.collect()
    assert "never retrieved" not in caplog.text
