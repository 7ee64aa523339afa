"""Expected failures: documented behaviour that the API does not yet have."""

import asyncio
import math

import openai
import pytest

from stickymoe.engine.starvation import MIN_WAIT_S, StarvationGuard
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


WITHOUT_PRIORITY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-starved-turns.md"
)


@pytest.mark.parametrize(
    "headers", [{"Idempotency-Key": "key"}, pytest.param({}, marks=WITHOUT_PRIORITY)]
)
async def test_a_retry_gains_priority_from_its_earlier_refusal(cluster, headers):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    guard, cache_keys = StarvationGuard(), []

    def refuse_request(request, _on_tokens):
        cache_keys.append(request.cache_key)
        raise BusyError("full")

    cluster.configure_engines(submit=refuse_request)
    for _ in range(2):
        with pytest.raises(openai.RateLimitError):
            await sender.send(node, "hello", headers=headers)
    guard.record_refusal(cache_keys[0], 0)
    assert guard.has_priority(cache_keys[-1], MIN_WAIT_S)
