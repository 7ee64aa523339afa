"""A refused request gains priority at its home, although its retry has another dialogue id."""

import openai
import pytest

from stickymoe.errors import BusyError
from tests.support.openai_clients import TurnSender, build_messages


async def capture_request(cluster, messages, key="alice", **fields):
    """Return the `GenerationRequest` of an attempt that every home refuses."""
    requests = []

    def refuse_request(request, _on_tokens):
        requests.append(request)
        raise BusyError("full")

    cluster.configure_engines(submit=refuse_request)
    with pytest.raises(openai.RateLimitError):
        await TurnSender("responses", False, key).send(cluster.nodes[0], messages, **fields)
    return requests[-1]


@pytest.mark.parametrize("fields", [{"headers": {"Idempotency-Key": "key"}}, {}, {"seed": -1}])
@pytest.mark.parametrize("messages", ["hello", build_messages("hello", "imported", "next")])
async def test_a_retry_gains_priority_from_its_earlier_refusal(cluster, messages, fields):
    attempts = [await capture_request(cluster, messages, **fields) for _ in range(2)]
    assert attempts[0].waiter_key == attempts[1].waiter_key


async def test_another_request_gains_no_priority(cluster):
    refused_request = await capture_request(cluster, "hello")
    for fields in ({"messages": "other"}, {"key": "bob"}, {"user": "ben"}, {"seed": 1}):
        request = await capture_request(cluster, **{"messages": "hello"} | fields)
        assert request.waiter_key != refused_request.waiter_key
