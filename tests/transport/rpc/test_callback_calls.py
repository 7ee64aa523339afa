"""Calls that have no task on either side."""

import asyncio

import pytest

from stickymoe.errors import BusyError
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from tests.support.transports import start_transports

DOUBLE = Method("double", int, int)


def raise_error(_peer, _request, _respond):
    raise RuntimeError("injected")


async def get_outcome(tmp_path, handler, timeout_s=60):
    async with start_transports(tmp_path) as (client, server, *_):
        server.register_callback(DOUBLE, handler)
        outcome = asyncio.get_running_loop().create_future()
        client.start_call(server.config.name, DOUBLE, 21, timeout_s, outcome.set_result)
        return await outcome


async def test_response_reaches_the_callback(tmp_path):
    assert await get_outcome(tmp_path, lambda _peer, value, respond: respond(2 * value)) == 42


@pytest.mark.parametrize(
    ("handler", "timeout_s", "expected_type", "expected_text"),
    [
        (lambda _peer, _value, respond: respond(BusyError("full")), 60, BusyError, "full"),
        (lambda _peer, _value, respond: respond("text"), 60, PeerUnavailableError, "invalid"),
        (raise_error, 60, PeerUnavailableError, "raised RuntimeError"),
        (lambda *_: None, 0, PeerUnavailableError, "timed out"),
    ],
)
async def test_error_reaches_the_callback(
    tmp_path, handler, timeout_s, expected_type, expected_text
):
    outcome = await get_outcome(tmp_path, handler, timeout_s)

    assert type(outcome) is expected_type and expected_text in outcome.message
