"""The retry of a starved first turn goes to the node that keeps memory free for it."""

import dataclasses

from stickymoe.dialogues.balancing.balancer import LOAD_TOPIC
from tests.support.waiting import wait_until


async def test_a_new_dialogue_follows_its_reservation(cluster, monkeypatch):
    entry, _, reserving = cluster.nodes
    load = dataclasses.replace(reserving.engine.get_load(), reserving_key="alice/large")
    monkeypatch.setattr(reserving.engine, "get_load", lambda: load)
    name = reserving.config.name
    await wait_until(lambda: entry.membership.get_value(LOAD_TOPIC, name).reserving_key)
    assert (await entry.put_turn("other", 0)).home == entry.site
    assert (await entry.put_turn("large", 0)).home == reserving.site
