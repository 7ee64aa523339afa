"""A replay is served at any node."""

import asyncio
import math

import pytest

from stickymoe.api.http.slow_node_limiter import MAX_RUNNING_REQUESTS
from stickymoe.errors import UnavailableError


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a quorum read tells a replay from a new turn"
)
async def test_saturated_node_serves_a_replay(cluster):
    node = cluster.nodes[0]
    expected = await node.put_turn("saved", 0)
    cluster.configure_engines(token_limit=1)
    turns = [node.put_turn(f"running-{index}", 0) for index in range(MAX_RUNNING_REQUESTS)]
    await asyncio.gather(*(turn.wait_for_tokens(1) for turn in turns))
    node.membership.is_saturated = True
    (replay,) = await asyncio.gather(node.put_turn("saved", 0), return_exceptions=True)
    cluster.configure_engines(token_limit=math.inf)
    await asyncio.gather(*turns)
    assert not isinstance(replay, UnavailableError)
    assert replay.reply == expected.reply


async def test_stalled_node_starts_no_quorum_read(cluster):
    node = cluster.nodes[0]
    node.membership.is_saturated, node.membership.timer_error_s = True, 1.0
    with pytest.raises(UnavailableError, match="starved of CPU time"):
        await node.put_turn("new", 0)
