"""The audit's client records every documented response."""

import aiohttp
import pytest
from aiohttp import test_utils, web

from benchmarks.audit.openai_api import CHAT_PATH, RESPONSES_PATH, AuditClient
from benchmarks.audit.record import Operation
from stickymoe.errors import NotFoundError
from stickymoe.schema import TurnRequest


async def send_padded_error(_request):
    text = '  error: {"error": {"code": "not_found", "message": "deleted"}}'
    return web.json_response(text=text, headers={"X-Dialogue-Id": "a", "X-Turn-Index": "0"})


@pytest.mark.parametrize("path", [CHAT_PATH, RESPONSES_PATH])
async def test_error_in_a_padded_body_is_raised(path):
    operation = Operation("POST", "", "", request=TurnRequest(message="a", stream=False), path=path)
    async with (
        test_utils.RawTestServer(send_padded_error) as server,
        aiohttp.ClientSession() as session,
    ):
        client = AuditClient(session, f"http://{server.host}:{server.port}", "key")
        with pytest.raises(NotFoundError, match="deleted"):
            await client.post_turn(operation, lambda _event: None)
