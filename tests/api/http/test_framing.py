"""Seeded fuzzing of how a request's body is framed, and the line breaks of event streams."""

import asyncio
import contextlib
import gzip
import http.client
import io
import itertools
import json
import random
import tracemalloc
import zlib

import pytest

from stickymoe.schema import MAX_BODY_BYTES
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import build_messages
from tests.support.waiting import wait_until

TIMEOUT_S = 30  # Half of the server's timeout for a body.
MESSAGE = "café \u2028 0\r\n\r\n"
BODY = json.dumps(
    {"message": MESSAGE, "max_tokens": 4, "stream": False}, ensure_ascii=False
).encode()
OPTIONAL_HEADERS = (
    b"Expect: 100-continue\r\n",
    b"Content-Type: application/x-www-form-urlencoded\r\n",
    # Java's HttpClient and `curl --http2` send this to a plain HTTP server.
    b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n",
)
CHUNKED = b"Transfer-Encoding: chunked\r\n"


def build_head(headers):
    start = b"PUT /v1/dialogues/d/turns/0 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer alice\r\n"
    return start + headers + b"\r\n"


def split_bytes(rng, data, max_part_count):
    cut_count = min(rng.randrange(max_part_count), len(data) - 1)
    offsets = [0, *sorted(rng.sample(range(1, len(data)), cut_count)), len(data)]
    return [data[start:end] for start, end in itertools.pairwise(offsets)]


def encode_chunks(rng, body, max_chunk_count):
    size_lines = (b"%x", b"%X", b"%08x", b"%x;name", b"%x;name=value", b'%x;name="a; b"')
    chunks = [
        b"%b\r\n%b\r\n" % (rng.choice(size_lines) % len(part), part)
        for part in split_bytes(rng, body, max_chunk_count)
    ]
    trailer = rng.choice([b"", b"Checksum: 1\r\n"])
    return b"%b%b\r\n%b\r\n" % (b"".join(chunks), rng.choice(size_lines) % 0, trailer)


def generate_request(rng):
    body = BODY.ljust(rng.choice([0, 0, 0, 70_000, 600_000, MAX_BODY_BYTES]))
    headers = b"".join(header for header in OPTIONAL_HEADERS if rng.random() < 0.3)
    if rng.random() < 0.4:
        name, compress = rng.choice([(b"gzip", gzip.compress), (b"deflate", zlib.compress)])
        headers, body = headers + b"Content-Encoding: %b\r\n" % name, compress(body)
    if rng.random() < 0.3:
        return build_head(headers + b"Content-Length: %d\r\n" % len(body)) + body
    headers += rng.choice([CHUNKED, CHUNKED.upper(), b"transfer-encoding:chunked \r\n"])
    return build_head(headers) + encode_chunks(rng, body, rng.choice([1, 10, 1000, 70_000]))


@contextlib.asynccontextmanager
async def open_connection(cluster):
    address = cluster.nodes[0].config.address
    reader, writer = await asyncio.open_connection(address.host, address.http_port)
    with contextlib.closing(writer):
        yield reader, writer


async def send_parts(connection, parts):
    """Return the status, headers and JSON body of the final response."""
    reader, writer = connection
    async with asyncio.timeout(TIMEOUT_S):
        for part in parts:
            writer.write(part)
            await asyncio.sleep(0.002)
        status = 100
        while status == 100:
            status_line, _, head = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
            status = int(status_line.split()[1])
        headers = http.client.parse_headers(io.BytesIO(head))
        return status, headers, json.loads(await reader.readexactly(int(headers["Content-Length"])))


@pytest.mark.parametrize("seed", range(2))
async def test_valid_bodies_are_served_however_they_are_framed(cluster, seed):
    rng = random.Random(seed)
    saved = await cluster.nodes[0].put_turn("d", 0, MESSAGE, max_tokens=4)
    async with open_connection(cluster) as connection:
        for _ in range(60):
            request = generate_request(rng)
            print(len(request), request[:300])
            status, _, body = await send_parts(connection, split_bytes(rng, request, 6))
            assert (status, body.get("reply")) == (200, saved.reply), body


async def test_incomplete_chunked_bodies_count_by_their_received_bytes(cluster):
    await cluster.nodes[0].put_turn("d", 0, MESSAGE, max_tokens=4)
    async with contextlib.AsyncExitStack() as stack:
        connections = [await stack.enter_async_context(open_connection(cluster)) for _ in range(80)]
        for _, writer in connections:
            writer.write(build_head(CHUNKED) + b"%x\r\n%b\r\n" % (len(BODY), BODY))
        for connection in connections:
            assert (await send_parts(connection, [b"0\r\n\r\n"]))[0] == 200


async def test_malformed_bodies_get_400_at_once_and_are_not_logged(cluster, caplog):
    size, compressed = len(BODY), gzip.compress(BODY)
    gzip_headers = b"Content-Encoding: gzip\r\nContent-Length: %d\r\n"
    cases = [
        (CHUNKED, b"%x\r\n%b\r\n0\r\n\r\n" % (size - 1, BODY)),
        (CHUNKED, b"%x\r\n%b\r\n0\r\n\r\n" % (size + 1, BODY)),
        (CHUNKED, b"0x%x\r\n%b\r\n0\r\n\r\n" % (size, BODY)),
        (CHUNKED, b"%x\n%b\n0\n\n" % (size, BODY)),
        (CHUNKED, b"%x\r\n%b\r\n0\r\nnot a trailer\r\n\r\n" % (size, BODY)),
        (CHUNKED, b"%x\r\n%b\r\n-1\r\n" % (900_000, BODY.ljust(900_000))),
        (CHUNKED, b"f" * 20 + b"\r\n"),
        (CHUNKED, BODY),
        (gzip_headers % size, BODY),
        (gzip_headers % 20, compressed[:20]),
    ]
    for headers, body in cases:
        head = build_head(headers)
        for parts in ([head + body], [head, body]):
            async with open_connection(cluster) as connection:
                status, _, response = await send_parts(connection, parts)
                assert (status, response["error"]["code"]) == (400, "invalid_request"), body[:80]
    assert "caf" not in caplog.text
    assert cluster.count_generations() == 0


@pytest.mark.parametrize(
    ("request_bytes", "expected_status"),
    [
        (b"GET /v1/models HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer secret\r\r\n\r\n", 400),
        (b"GET /v1/dialogues?user=secret name HTTP/1.1\r\nHost: test\r\n\r\n", 400),
        (b"GET /v1/dialogues?user=secret\xc3\xa9\xff HTTP/1.1\r\nHost: test\r\n\r\n", 400),
        (build_head(b"X-Note: secret%b\r\n" % (b"\xff" * 9000)), 400),
        (build_head(b"Content-Length: 2\r\n") + b'{"message": "secret"}', 400),
        (build_head(b"Expect: secret\xff\r\n"), 417),
    ],
    ids=["key", "space", "unencoded", "long_header", "short_length", "expect"],
)
async def test_malformed_requests_get_a_json_error_and_are_not_logged(
    cluster, caplog, request_bytes, expected_status
):
    caplog.set_level("DEBUG")
    async with open_connection(cluster) as connection:
        status, _, response = await send_parts(connection, [request_bytes])
    assert (status, response["error"]["code"]) == (expected_status, "invalid_request")
    assert "secret" not in caplog.text


async def test_unfinished_headers_share_one_budget(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.api.http.connection.MAX_UNAUTHENTICATED_BYTES", 1_000_000)
    request = build_head(b"Content-Length: %d\r\n" % 2_000_000) + BODY.ljust(2_000_000)
    unfinished_head = b"GET /health HTTP/1.1\r\n" + b"X-Note: %b\r\n" % (b"a" * 8000) * 50
    server = cluster.nodes[0].server._runner.server
    async with contextlib.AsyncExitStack() as stack:
        authenticated, *others = [
            await stack.enter_async_context(open_connection(cluster)) for _ in range(9)
        ]
        assert (await send_parts(authenticated, [request]))[0] == 200
        assert (await send_parts(others[0], [request]))[0] == 200
        for _, writer in others:
            writer.write(unfinished_head)
        await wait_until(lambda: len(server.connections) <= 3)
        assert (await send_parts(authenticated, [request]))[0] == 200


async def test_aborted_headers_are_freed_within_one_loop_iteration(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.api.http.connection.MAX_UNAUTHENTICATED_BYTES", 2_000_000)
    unfinished_head = b"GET /health HTTP/1.1\r\n" + b"X-Note: %b\r\n" % (b"a" * 8000) * 50
    server = cluster.nodes[0].server._runner.server
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(50):
            await stack.enter_async_context(open_connection(cluster))
        await wait_until(lambda: len(server.connections) >= 50)
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        for connection in server.connections:
            if connection.transport is not None:
                connection.data_received(unfinished_head)
        assert tracemalloc.get_traced_memory()[1] < 8_000_000


@pytest.mark.parametrize("has_key", [False, True])
async def test_idle_connections_leave_half_of_the_file_descriptors(tmp_path, monkeypatch, has_key):
    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    request = b"GET /v1/models HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %b\r\n\r\n"
    async with run_dialogue_cluster(tmp_path) as cluster, contextlib.AsyncExitStack() as stack:
        cluster.configure_engines(token_limit=1)
        turn = cluster.nodes[0].put_turn("d", 0)
        await turn.wait_for_tokens(1)
        for _ in range(30):
            connection = await stack.enter_async_context(open_connection(cluster))
            await send_parts(connection, [request % (b"alice" if has_key else b"wrong")])
        connection_count = len(cluster.nodes[0].server._runner.server.connections)
        cluster.configure_engines(token_limit=12)
        await turn
        assert connection_count <= 12


async def test_body_after_an_early_error_leaves_its_connection_idle(tmp_path, monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (20, 20))
    head = (
        b"PUT /v1/unknown HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer alice\r\n"
        b"Content-Length: 2\r\n\r\n"
    )
    async with run_dialogue_cluster(tmp_path) as cluster, contextlib.AsyncExitStack() as stack:
        for _ in range(30):
            _, writer = connection = await stack.enter_async_context(open_connection(cluster))
            assert (await send_parts(connection, [head]))[0] == 404
            writer.write(b"{}")
        assert len(cluster.nodes[0].server._runner.server.connections) <= 12


async def test_health_probes_never_fill_the_budget(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.api.http.connection.MAX_UNAUTHENTICATED_BYTES", 200_000)
    for _ in range(100):
        url, headers = f"{cluster.nodes[0].url}/health", {"X-Note": "a" * 8000}
        # The client would repeat a GET on a broken connection.
        async with cluster.session.post(url, headers=headers) as response:
            assert response.status == 405


async def test_damaged_chunk_framing_never_saves_another_message(cluster):
    rng = random.Random(0)
    saved = await cluster.nodes[0].put_turn("d", 0, MESSAGE, max_tokens=4)
    statuses = set()
    for _ in range(200):
        parts = split_bytes(rng, BODY, 5)
        size_lines = [bytearray(b"%02x\r\n" % len(part)) for part in parts]
        rng.choice(size_lines)[rng.randrange(4)] = rng.choice(b"\0\r\n ;-0123456789afgx\xff")
        chunks = b"".join(b"%b%b\r\n" % pair for pair in zip(size_lines, parts, strict=True))
        # The last chunk is longer than any damaged size, so the server never lacks bytes.
        body = chunks + b"200\r\n%b\r\n0\r\n\r\n" % (b" " * 0x200)
        async with open_connection(cluster) as connection:
            status, _, response = await send_parts(connection, [build_head(CHUNKED), body])
        assert status == 400 or response["reply"] == saved.reply
        statuses.add(status)
    assert statuses == {200, 400}


async def test_events_contain_no_unicode_line_separator(cluster):
    reply = "a\u2028b\u2029c\x85d\\\u2028…"
    cluster.configure_engines(forced_reply=reply.encode())

    async def fetch_events(method, path, **body):
        options = {"json": body or None, "headers": {"Authorization": "Bearer alice"}}
        async with cluster.session.request(
            method, cluster.nodes[0].url + path, **options
        ) as response:
            lines = (await response.text()).splitlines()
        return [json.loads(line[6:]) for line in lines if line.startswith("data: {")]

    *tokens, complete = await fetch_events("PUT", "/v1/dialogues/d/turns/0", message="a")
    assert "".join(token["text"] for token in tokens) == complete["reply"] == reply
    chunks = await fetch_events(
        "POST", "/v1/chat/completions", messages=build_messages("b"), stream=True
    )
    assert "".join(chunk["choices"][0]["delta"].get("content", "") for chunk in chunks) == reply
    events = await fetch_events("POST", "/v1/responses", input="c", stream=True)
    replayed = await fetch_events("GET", f"/v1/responses/{events[0]['response']['id']}?stream=true")
    for stream in (events, replayed):
        assert "".join(event.get("delta", "") for event in stream) == reply
