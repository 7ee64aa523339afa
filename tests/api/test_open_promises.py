"""Expected failures: documented behaviour that the API does not yet have."""

import asyncio
import math

import pytest

from stickymoe.errors import BusyError
from tests.support.openai_clients import TurnSender


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-replay-at-request-limit.md"
)
async def test_replay_is_not_refused_at_the_request_limit(cluster):
    node = cluster.nodes[0]
    await node.put_turn("saved", 0, key="serial")
    cluster.configure_engines(token_limit=2)
    running_turn = node.put_turn("running", 0, key="serial")
    await running_turn.wait_for_tokens(2)
    (replay,) = await asyncio.gather(
        node.put_turn("saved", 0, key="serial").task, return_exceptions=True
    )
    cluster.configure_engines(token_limit=math.inf)
    await running_turn
    assert not isinstance(replay, BusyError)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-erasure-misses-branch.md"
)
async def test_erasure_reaches_the_copy_in_a_branch_of_another_end_user(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "private text", user="ann")
    branch = await sender.send(node, "next", user="ben", previous_response_id=first.id)
    url, headers = f"{node.url}/v1/dialogues", {"Authorization": "Bearer alice"}
    async with cluster.session.delete(f"{url}?user=ann", headers=headers) as response:
        response.raise_for_status()
    async with cluster.session.get(f"{url}/{branch.dialogue_id}", headers=headers) as response:
        assert "private text" not in await response.text()
