"""Unstreamed turns that outlast a proxy's read timeout, in every API."""

import asyncio
import json
import math
from types import SimpleNamespace

import aiohttp
import pytest

from stickymoe.api.openai import reply_writer
from stickymoe.errors import UnavailableError
from tests.support.nginx import NGINX_PATH, run_nginx
from tests.support.openai_clients import build_messages
from tests.support.paused_responses import wait_until_started
from tests.support.waiting import wait_until

REPLY = "0123456789"
READ_TIMEOUT_S = 10
REQUESTS = (
    ("PUT", "/v1/dialogues/d/turns/0", {"message": "a"}),
    ("POST", "/v1/chat/completions", {"messages": build_messages("b")}),
    ("POST", "/v1/responses", {"input": "c"}),
)

requires_nginx = pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not installed")


async def send_turn(cluster, url, request):
    """Return the id of the dialogue."""
    method, path, body = request
    headers = {"Authorization": "Bearer alice"}
    options = {"json": body | {"stream": False}, "headers": headers, "raise_for_status": True}
    async with cluster.session.request(method, url + path, **options) as response:
        assert f'"{REPLY}"' in json.dumps(await response.json())
        return response.headers.get("X-Dialogue-Id", "d")


def start_turns(cluster, url):
    cluster.configure_engines(token_limit=5, forced_reply=REPLY.encode())
    return [asyncio.create_task(send_turn(cluster, url, request)) for request in REQUESTS]


def count_running_generations(cluster):
    return sum(node.engine.running_count for node in cluster.nodes)


async def finish_turns(cluster, turns):
    cluster.configure_engines(token_limit=math.inf)
    dialogue_ids = set(await asyncio.gather(*turns))
    dialogues = await asyncio.gather(*map(cluster.nodes[0].client.get_dialogue, dialogue_ids))
    assert [turn.reply for dialogue in dialogues for turn in dialogue.turns] == [REPLY] * 3


@requires_nginx
@pytest.mark.parametrize("http_version", ["1.0", "1.1"])
async def test_turns_outlast_the_read_timeout_of_nginx(cluster, tmp_path, timeouts, http_version):
    timeouts.http.padding_interval_s = 1
    async with run_nginx(
        tmp_path / "nginx", cluster.nodes[0].url, READ_TIMEOUT_S, http_version
    ) as url:
        turns = start_turns(cluster, url)
        finished_turns, _ = await asyncio.wait(turns, timeout=1.2 * READ_TIMEOUT_S)
        assert not finished_turns
        await finish_turns(cluster, turns)
    assert cluster.count_generations() == 3


async def test_a_disconnect_cancels_the_turn(cluster):
    turns = start_turns(cluster, cluster.nodes[0].url)
    await wait_until(lambda: count_running_generations(cluster) == 3)
    for turn in turns:
        turn.cancel()
    await cluster.wait_until_idle()


async def test_late_failure_is_a_status_unless_padding_has_begun(cluster, timeouts):
    cluster.configure_engines(token_limit=5, forced_reply=REPLY.encode())
    unpadded = cluster.nodes[0].put_turn("unpadded", 0, stream=False)
    await wait_until(lambda: count_running_generations(cluster) == 1)
    timeouts.http.padding_interval_s = 0.001
    padded = start_turns(cluster, cluster.nodes[0].url)
    await wait_until(lambda: count_running_generations(cluster) == 4)
    cluster.configure_engines(failure=UnavailableError("no replica"))
    errors = await asyncio.gather(unpadded, *padded, return_exceptions=True)
    assert list(map(type, errors)) == [UnavailableError] + [aiohttp.ClientPayloadError] * 3


async def test_a_deletion_ends_a_padded_completion_without_a_connection_error(cluster, timeouts):
    """An SDK retries a connection error, which would save the deleted history again."""
    cluster.configure_engines(forced_reply=REPLY.encode())
    node = cluster.nodes[0]
    timeouts.http.padding_interval_s = 0.001
    cluster.configure_engines(token_limit=5)
    async with cluster.session.post(
        f"{node.url}/v1/chat/completions",
        json={"messages": build_messages("b", REPLY, "next")},
        headers={"Authorization": "Bearer alice"},
    ) as response:
        await wait_until_started(cluster)
        await node.client.delete_dialogue(response.headers["X-Dialogue-Id"])
        [body] = await asyncio.gather(response.read(), return_exceptions=True)
    # An SDK would return a JSON body as a success.
    assert isinstance(body, bytes) and body.lstrip().startswith(b"error: ")
    assert json.loads(body.lstrip().removeprefix(b"error: "))["error"]["code"] == "not_found"


async def test_long_reply_with_a_prompt_start_keeps_its_error_status(cluster, monkeypatch):
    async def sleep_until_generating(_delay_s):
        await wait_until_started(cluster)
        has_expired.set()

    has_expired = asyncio.Event()
    patched_asyncio = SimpleNamespace(**vars(asyncio) | {"sleep": sleep_until_generating})
    monkeypatch.setattr(reply_writer, "asyncio", patched_asyncio)
    cluster.configure_engines(token_limit=5)
    turn = asyncio.create_task(send_turn(cluster, cluster.nodes[0].url, REQUESTS[1]))
    await has_expired.wait()
    cluster.configure_engines(failure=UnavailableError("no replica"))
    [error] = await asyncio.gather(turn, return_exceptions=True)
    assert isinstance(error, aiohttp.ClientResponseError) and error.status == 503
