"""A duplicate does not take an outcome that was superseded before it arrived."""

import asyncio

import pytest

from stickymoe.dialogues.erasure.deletion import CachePurger
from stickymoe.errors import NotFoundError
from stickymoe.turn_log.service import DialogueLog
from tests.support.paused_responses import wait_until_held


@pytest.fixture
def without_deletion_notifications(monkeypatch):
    monkeypatch.setattr(CachePurger, "_add_watch", lambda *_: None)


async def test_duplicate_after_a_deletion_does_not_join_the_saved_turn(
    without_deletion_notifications, cluster, monkeypatch
):
    is_saved, may_complete, append = asyncio.Event(), asyncio.Event(), DialogueLog.append

    async def append_with_late_votes(*arguments):
        result = await append(*arguments)
        is_saved.set()
        await may_complete.wait()
        return result

    monkeypatch.setattr(DialogueLog, "append", append_with_late_votes)
    original = cluster.nodes[0].put_turn("d", 0)
    await is_saved.wait()
    other_node = next(node for node in cluster.nodes if not node.engine.requests)
    await other_node.client.delete_dialogue("d")
    duplicate = cluster.nodes[0].put_turn("d", 0)
    joining = asyncio.create_task(wait_until_held(cluster))
    await asyncio.wait([duplicate.task, joining], return_when=asyncio.FIRST_COMPLETED)
    joining.cancel()
    may_complete.set()
    await asyncio.gather(original.task, return_exceptions=True)
    with pytest.raises(NotFoundError):
        await duplicate
    assert not duplicate.events
