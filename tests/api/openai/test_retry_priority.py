"""A refused request gains priority at its home, although its retry has another dialogue id."""

from types import SimpleNamespace

import openai
import pytest

from stickymoe.engine.load_control import admission
from stickymoe.engine.load_control.starvation import MIN_WAIT_S
from stickymoe.errors import BusyError
from tests.engine.load_control.test_fair_admission import create_controller, try_call
from tests.support.engines import create_request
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


def is_admitted_after_refusal(monkeypatch, refused_request, later_request):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(admission, "time", clock)
    controller = create_controller(leased_fraction=1.0)
    controller.reserve(create_request("running", 10), 0)
    assert try_call(controller.reserve, refused_request, 0) is None
    clock.now_s = MIN_WAIT_S
    return try_call(controller.reserve, later_request, 0) is not None


@pytest.mark.parametrize("fields", [{"headers": {"Idempotency-Key": "key"}}, {}, {"seed": -1}])
@pytest.mark.parametrize("messages", ["hello", build_messages("hello", "imported", "next")])
async def test_a_retry_gains_priority_from_its_earlier_refusal(
    cluster, monkeypatch, messages, fields
):
    attempts = [await capture_request(cluster, messages, **fields) for _ in range(2)]
    assert is_admitted_after_refusal(monkeypatch, *attempts)


async def test_another_request_gains_no_priority(cluster, monkeypatch):
    refused_request = await capture_request(cluster, "hello")
    for fields in ({"messages": "other"}, {"key": "bob"}, {"user": "ben"}, {"seed": 1}):
        request = await capture_request(cluster, **{"messages": "hello"} | fields)
        assert not is_admitted_after_refusal(monkeypatch, refused_request, request)
