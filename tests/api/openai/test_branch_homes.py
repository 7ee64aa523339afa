"""A home that would pass a new dialogue on still keeps a dialogue's first branch."""

import dataclasses

import pytest

from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until


@pytest.mark.parametrize("state", ["ready", "draining", "overloaded"])
async def test_only_the_first_branch_stays_at_a_home_above_average_load(
    cluster, monkeypatch, state
):
    (home, entry_node, _), sender = cluster.nodes, TurnSender("chat", is_streamed=True)
    balancer = home.dialogues.balancer
    first = await sender.send(home, build_messages("hello"))
    await sender.send(home, build_messages("hello", first.text, "next"))
    monkeypatch.setattr(balancer, "select_home", lambda *_: entry_node.config.name)
    balancer.set_draining(state == "draining")
    if state == "overloaded":
        load = dataclasses.replace(home.engine.get_load(), is_overloaded=True)
        monkeypatch.setattr(home.engine, "get_load", lambda: load)
        await wait_until(lambda: balancer.report.is_overloaded)
    for message in ("branch", "another branch"):
        await sender.send(entry_node, build_messages("hello", first.text, message))
    parent_keys = [request.parent_cache_key for request in home.engine.requests[2:]]
    assert parent_keys == ([f"alice/{first.dialogue_id}"] if state == "ready" else [])


async def test_later_branch_stays_at_a_home_that_would_keep_a_new_dialogue(cluster, monkeypatch):
    (home, entry_node, _), sender = cluster.nodes, TurnSender("chat", is_streamed=True)
    first = await sender.send(home, build_messages("hello"))
    await sender.send(home, build_messages("hello", first.text, "next"))
    monkeypatch.setattr(home.dialogues.balancer, "select_home", lambda *_: home.config.name)
    for message in ("branch", "another branch"):
        await sender.send(entry_node, build_messages("hello", first.text, message))
    parent_keys = [request.parent_cache_key for request in home.engine.requests[2:]]
    assert parent_keys == [f"alice/{first.dialogue_id}"] * 2
