"""A starved first turn returns to the node that has measured its wait."""

from types import SimpleNamespace

import pytest

from stickymoe.dialogues.entry import refused_turns
from stickymoe.engine.load_control.starvation import MIN_WAIT_S, WAITER_TTL_S
from stickymoe.errors import BusyError
from tests.support.waiting import wait_until


def refuse_request(_request, _on_tokens):
    raise BusyError("full")


@pytest.fixture
async def clock(cluster, monkeypatch):
    """At time 0, the last node is the first to refuse the dialogue "large"."""
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(refused_turns, "time", clock)
    entry, names = cluster.nodes[0], [node.config.name for node in cluster.nodes]
    with monkeypatch.context() as patch:
        patch.setattr(entry.dialogues.balancer, "select_home", lambda *_: names.pop())
        for node in cluster.nodes:
            patch.setattr(node.engine, "submit", refuse_request)
        with pytest.raises(BusyError):
            await entry.put_turn("large", 0)
    return clock


@pytest.mark.parametrize(
    ("wait_s", "home_index"), [(MIN_WAIT_S - 1, 0), (MIN_WAIT_S, -1), (WAITER_TTL_S + 1, 0)]
)
async def test_only_a_starved_turn_returns_to_its_first_node(cluster, clock, wait_s, home_index):
    entry, clock.now_s = cluster.nodes[0], wait_s
    assert (await entry.put_turn("other", 0)).home == entry.site
    assert (await entry.put_turn("large", 0)).home == cluster.nodes[home_index].site


@pytest.mark.parametrize("state", ["busy", "draining", "stopped"])
async def test_a_starved_turn_can_start_at_another_node(cluster, clock, state):
    (entry, _, refusing), clock.now_s = cluster.nodes, MIN_WAIT_S
    if state == "busy":
        refusing.engine.submit = refuse_request
    elif state == "draining":
        refusing.dialogues.balancer.set_draining(True)
        await wait_until(lambda: entry.dialogues.balancer.is_draining(refusing.config.name))
    else:
        await refusing.stop()
    assert (await entry.put_turn("large", 0)).home == entry.site
