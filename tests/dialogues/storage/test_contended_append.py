"""An index record's write that overlaps an accepted data loss."""

import asyncio

from stickymoe.dialogues.storage import contended_append
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.entry_reader import HistoryLostError


async def test_write_after_lost_entries_is_unavailable(cluster, monkeypatch, timeouts):
    async def lose_entries(*_arguments):
        view._proposer.reset_history()
        raise HistoryLostError

    timeouts.log.operation_s = 600
    view = cluster.nodes[0].log.open_dialogue("alice#record")
    await contended_append.propose_entry(view, 0, "first")
    monkeypatch.setattr(view, "_update_view", lose_entries)
    write = contended_append.propose_entry(view, 1, "second")
    (outcome,) = await asyncio.gather(write, return_exceptions=True)
    assert isinstance(outcome, UnavailableError)
