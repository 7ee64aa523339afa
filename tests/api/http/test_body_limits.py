"""What compressed, large and deeply structured bodies may cost a node."""

import asyncio
import gzip
import importlib
import io
import itertools
import json
import sys
import time
import zlib
from functools import partial

import brotli
import pytest
from aiohttp.http_parser import DeflateBuffer

from stickymoe.api import dialogue_routes
from stickymoe.schema import MAX_BODY_BYTES

zstd = importlib.import_module(
    "compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd"
)

TURN_BODY = b'{"message": "hello", "max_tokens": 1, "stream": false}'


async def send_body(cluster, body, encoding=None, key="alice", path="/v1/dialogues/d/turns/0"):
    headers = {"Authorization": f"Bearer {key}"}
    headers |= {"Content-Encoding": encoding} if encoding else {}
    send_request = cluster.session.put if "turns" in path else cluster.session.post
    url = cluster.nodes[0].url + path
    async with send_request(url, data=io.BytesIO(body), headers=headers) as response:
        return response.status, await response.text()


async def test_a_body_without_a_key_is_not_inflated(cluster, monkeypatch):
    inflated_chunks = []
    monkeypatch.setattr(DeflateBuffer, "feed_data", lambda *chunk: inflated_chunks.append(chunk))
    assert (await send_body(cluster, gzip.compress(TURN_BODY), "gzip", key="wrong"))[0] == 401
    assert inflated_chunks == []


@pytest.mark.parametrize(
    ("encoding", "compress"),
    [
        ("GZIP", gzip.compress),
        ("deflate", zlib.compress),
        ("deflate", partial(zlib.compress, wbits=-zlib.MAX_WBITS)),
        ("identity", bytes),
        ("x-gzip", lambda body: gzip.compress(body[:9]) + gzip.compress(body[9:])),
        ("br", partial(brotli.compress, quality=1)),
        ("zstd", zstd.compress),
        ("zstd, gzip", lambda body: gzip.compress(zstd.compress(body))),
    ],
)
async def test_the_body_limit_applies_after_inflation(cluster, encoding, compress):
    for size, expected_status in [(MAX_BODY_BYTES, 200), (MAX_BODY_BYTES + 1, 413)]:
        status, _ = await send_body(cluster, compress(TURN_BODY.ljust(size)), encoding)
        assert status == expected_status


async def test_json_values_are_limited_but_punctuation_in_text_is_not(cluster):
    async def send_metadata(metadata):
        messages = [{"role": "user", "content": "hello"}]
        body = json.dumps({"messages": messages, "max_tokens": 1, "metadata": metadata})
        return await send_body(cluster, body.encode(), path="/v1/chat/completions")

    for metadata in ([[]] * 300_000, ["\\"] * 300_000, dict.fromkeys(range(270_000), "")):
        status, text = await send_metadata(metadata)
        assert status == 413 and "262144 JSON values" in text
    for metadata in ([0] * 262_000, '",[{\\' * 400_000):
        assert (await send_metadata(metadata))[0] == 200


async def test_a_tenant_parses_large_bodies_at_a_bounded_rate(cluster, monkeypatch):
    parse_intervals, decode_request = [], dialogue_routes.decode_request

    def record_interval(*arguments):
        start_time, request = time.monotonic(), decode_request(*arguments)
        parse_intervals.append((start_time, time.monotonic()))
        return request

    monkeypatch.setattr(dialogue_routes, "decode_request", record_interval)
    body = gzip.compress(TURN_BODY.ljust(MAX_BODY_BYTES))
    results = await asyncio.gather(*(send_body(cluster, body, "gzip") for _ in range(3)))
    assert [status for status, _ in results] == [200] * 3
    assert all(after[0] - before[1] > 0.1 for before, after in itertools.pairwise(parse_intervals))


async def test_the_parse_rate_refuses_only_that_tenants_large_bodies(
    cluster, monkeypatch, timeouts
):
    monkeypatch.setattr("stickymoe.api.http.request_limiter.TENANT_PARSE_BYTES_PER_S", 1)
    timeouts.http.parse_wait_s = 0.1
    large_body = TURN_BODY.ljust(100_000)
    assert (await send_body(cluster, large_body))[0] == 200
    assert (await send_body(cluster, large_body))[0] == 429
    assert (await send_body(cluster, TURN_BODY))[0] == 200
    assert (await send_body(cluster, large_body, key="bob"))[0] == 200
