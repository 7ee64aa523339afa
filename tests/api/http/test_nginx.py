"""Behind nginx, a client can tell an interrupted stream from a complete one, in every API."""

import asyncio
import contextlib
import json
import math

import aiohttp
import httpx2
import openai
import pytest

from tests.support.cluster import run_cluster
from tests.support.nginx import NGINX_PATH, run_nginx
from tests.support.openai_clients import MODEL_NAME, TIMEOUT_S, build_messages, create_client
from tests.support.waiting import wait_until

pytestmark = pytest.mark.skipif(NGINX_PATH is None, reason="nginx is not installed")


class ErrorEventError(Exception):
    """The dialogue API sent an `error` event."""


STREAM_ERRORS = (
    ErrorEventError,
    aiohttp.ClientPayloadError,
    httpx2.RemoteProtocolError,
    openai.APIError,
)


# Like most applications, these readers do not check that a final event arrived.
async def read_chat_stream(url, key, max_tokens, texts):
    async with create_client(url, key) as client:
        async for chunk in await client.chat.completions.create(
            model=MODEL_NAME,
            messages=build_messages("chat"),
            max_tokens=max_tokens,
            stream=True,
            extra_body={"ignore_eos": True},
        ):
            texts.append(chunk.choices[0].delta.content or "")
    return chunk.choices[0].finish_reason


async def read_response_stream(url, key, max_tokens, texts):
    async with create_client(url, key) as client:
        async for event in await client.responses.create(
            model=MODEL_NAME,
            input="response",
            max_output_tokens=max_tokens,
            stream=True,
            extra_body={"ignore_eos": True},
        ):
            texts.append(getattr(event, "delta", ""))
    return event.type


async def read_dialogue_stream(url, key, max_tokens, texts):
    body = {"message": "dialogue", "max_tokens": max_tokens, "ignore_eos": True}
    options = {"json": body, "headers": {"Authorization": f"Bearer {key}"}}
    async with aiohttp.request("PUT", f"{url}/v1/dialogues/d/turns/0", **options) as response:
        async for line in response.content:
            if line.startswith(b"data: "):
                if "error" in (data := json.loads(line.removeprefix(b"data: "))):
                    raise ErrorEventError(data)
                texts.append(data.get("text", ""))
    return data.get("finish_reason")


@contextlib.asynccontextmanager
async def open_streams(tmp_path, node_url, key, max_tokens):
    """Yield each API's texts, and a future of the readers' outcomes, once every stream has text."""
    texts = {read_chat_stream: [], read_response_stream: [], read_dialogue_stream: []}
    async with run_nginx(tmp_path / "nginx", node_url) as url:
        readers = [read_stream(url, key, max_tokens, texts[read_stream]) for read_stream in texts]
        outcomes = asyncio.gather(*readers, return_exceptions=True)
        await wait_until(lambda: all(map(any, texts.values())), TIMEOUT_S)
        yield texts.values(), outcomes


def assert_all_raised(outcomes):
    assert all(isinstance(outcome, STREAM_ERRORS) for outcome in outcomes), outcomes


async def test_streams_of_a_killed_node_raise(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster:
        node = cluster.nodes[0]
        async with open_streams(tmp_path, node.url, cluster.api_key, 6000) as (_, outcomes):
            cluster.kill(node.site)
            assert_all_raised(await outcomes)


@pytest.mark.parametrize("is_relayed", [False, True], ids=["home", "relay"])
async def test_streams_that_outlast_a_graceful_stop_raise(cluster, tmp_path, timeouts, is_relayed):
    timeouts.http.shutdown_s = 0.5
    node = cluster.nodes[0]
    await node.stop()
    await node.start()  # The server reads the timeout when it is created.
    node.dialogues.balancer.set_draining(is_relayed)
    await cluster.wait_until_converged()
    cluster.configure_engines(token_limit=5)
    async with open_streams(tmp_path, node.url, "alice", 100) as (_, outcomes):
        assert node.engine.running_count == (0 if is_relayed else 3)
        await node.stop(is_graceful=True)
        assert_all_raised(await outcomes)


@pytest.mark.parametrize(("is_stopping", "max_tokens"), [(False, 5000), (True, 50)])
async def test_complete_streams_arrive_whole(cluster, tmp_path, is_stopping, max_tokens):
    node, reply = cluster.nodes[0], "0123456789" * (max_tokens // 10)
    cluster.configure_engines(token_limit=5, forced_reply=reply.encode())
    async with open_streams(tmp_path, node.url, "alice", max_tokens) as (texts, outcomes):
        async with asyncio.TaskGroup() as tasks:
            if is_stopping:
                tasks.create_task(node.stop(is_graceful=True))
                await wait_until(lambda: node.dialogues.balancer.report.is_draining)
            cluster.configure_engines(token_limit=math.inf)
        assert await outcomes == ["length", "response.completed", "length"]
    assert list(map("".join, texts)) == [reply] * 3
