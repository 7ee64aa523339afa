import asyncio
import contextlib
import random
import time
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import test_utils, web

from stickymoe.client import (
    ClusterClient,
    ConnectionFailedError,
    NodeClient,
    SilenceTimeoutError,
    create_session,
)
from stickymoe.errors import BusyError, TurnConflictError, UnavailableError
from stickymoe.schema import CompleteEvent, TokenEvent, TurnRequest, Usage
from tests.support.ports import reserve_ports

REQUEST = TurnRequest(message="hello")
TOKENS = [TokenEvent(text, 1) for text in ("é", "", "歪\n\ndata: ", "🙂\u2028")]
REPLY = "".join(token.text for token in TOKENS)
COMPLETE = CompleteEvent(0, REPLY, "stop", "digest", "a", ["a", "b"], Usage(1, 0, 4))


def encode_event(name, data):
    return b"event: %b\ndata: %b\n\n" % (name.encode(), msgspec.json.encode(data))


TOKEN_STREAM = b": comment\n\n" + b"".join(encode_event("token", token) for token in TOKENS)
FULL_STREAM = TOKEN_STREAM + encode_event("complete", COMPLETE)


def create_stream_handler(*chunks, delay_s=0.001):
    async def handle_request(request):
        response = web.StreamResponse()
        await response.prepare(request)
        for chunk in chunks:
            await asyncio.sleep(delay_s)
            await response.write(chunk)
        return response

    return handle_request


def create_error_handler(status, code, headers=None):
    async def handle_request(_request):
        body = {"error": {"code": code, "message": "reason"}}
        return web.json_response(body, status=status, headers=headers)

    return handle_request


async def handle_without_response(_request):
    await asyncio.Event().wait()


@pytest.fixture
async def start_server():
    async with contextlib.AsyncExitStack() as servers:

        async def start_server(handler):
            server = await servers.enter_async_context(test_utils.RawTestServer(handler))
            return f"http://127.0.0.1:{server.port}"

        yield start_server


@pytest.fixture
async def session():
    async with create_session() as session:
        yield session


@pytest.mark.parametrize("seed", range(10))
async def test_events_are_parsed_across_arbitrary_chunk_boundaries(start_server, session, seed):
    offsets = [0, *sorted(random.Random(seed).sample(range(1, len(FULL_STREAM)), 8 * seed)), None]
    url = await start_server(
        create_stream_handler(*(FULL_STREAM[part] for part in map(slice, offsets, offsets[1:])))
    )
    tokens = []
    assert await NodeClient(session, url, "k").put_turn("d", 0, REQUEST, tokens.append) == COMPLETE
    assert tokens == TOKENS


@pytest.mark.parametrize(
    ("handler", "expected_error"),
    [
        (create_stream_handler(TOKEN_STREAM), ConnectionFailedError),
        (create_stream_handler(FULL_STREAM[:-9]), ConnectionFailedError),
        (create_stream_handler(b"event: complete\ndata: {}\n\n"), ConnectionFailedError),
        (
            create_stream_handler(
                encode_event("error", {"error": {"code": "unavailable", "message": "reason"}})
            ),
            UnavailableError,
        ),
        (create_error_handler(502, "bad_gateway"), ConnectionFailedError),
        (create_error_handler(409, "turn_conflict"), TurnConflictError),
    ],
)
async def test_failed_attempt_raises_a_typed_error(start_server, session, handler, expected_error):
    client = NodeClient(session, await start_server(handler), "k")
    with pytest.raises(expected_error):
        await client.put_turn("d", 0, REQUEST)


@pytest.mark.parametrize(
    "handler", [handle_without_response, create_stream_handler(FULL_STREAM, delay_s=60)]
)
async def test_silent_node_times_out(start_server, session, handler):
    client = NodeClient(session, await start_server(handler), "k", silence_timeout_s=0.1)
    with pytest.raises(SilenceTimeoutError):
        await client.put_turn("d", 0, REQUEST)


async def test_comments_postpone_the_silence_timeout(start_server, session):
    handler = create_stream_handler(*[b": comment\n\n"] * 30, FULL_STREAM, delay_s=0.05)
    client = NodeClient(session, await start_server(handler), "k", silence_timeout_s=1)
    assert await client.put_turn("d", 0, REQUEST) == COMPLETE


async def test_retry_moves_to_a_working_node_and_stays_there(start_server, session):
    urls = [
        f"http://127.0.0.1:{reserve_ports(1)}",
        await start_server(create_stream_handler(b": comment\n\n")),
        await start_server(create_error_handler(429, "busy", {"Retry-After": "2"})),
        await start_server(create_stream_handler(FULL_STREAM)),
    ]
    client = ClusterClient(session, urls, "k")
    errors = []
    start_time = time.monotonic()
    for _ in range(2):
        assert await client.put_turn("d", 0, REQUEST, on_retry=errors.append) == COMPLETE
    assert list(map(type, errors)) == [ConnectionFailedError, ConnectionFailedError, BusyError]
    assert time.monotonic() - start_time >= 2


@pytest.mark.parametrize("is_first_token_wrong", [False, True])
async def test_broken_stream_is_resumed_after_its_last_token(
    start_server, session, is_first_token_wrong
):
    async def send_one_token(request):
        assert (await request.json())["resumable"]
        index = int(request.headers.get("Last-Event-ID", 0))
        token = TokenEvent("wrong", 1) if is_first_token_wrong and not index else TOKENS[index]
        end = encode_event("complete", COMPLETE) * (index == len(TOKENS) - 1)
        return await create_stream_handler(encode_event("token", token) + end)(request)

    client, tokens = ClusterClient(session, [await start_server(send_one_token)], "k"), []
    assert await client.put_turn("d", 0, REQUEST, tokens.append, lambda _: tokens.clear())
    assert tokens == ([TokenEvent(REPLY, 4)] if is_first_token_wrong else TOKENS)


async def test_silence_timeout_grows_until_a_slow_turn_completes(start_server, session):
    url = await start_server(create_stream_handler(FULL_STREAM, delay_s=0.3))
    client = ClusterClient(session, [url], "k", silence_timeout_s=0.1)
    assert await client.put_turn("d", 0, REQUEST) == COMPLETE


@pytest.mark.parametrize(("silent_count", "expected_retry_count"), [(4, 1), (7, 2)])
async def test_a_silent_site_is_skipped_without_longer_timeouts(
    session, monkeypatch, silent_count, expected_retry_count
):
    timeouts_s = []

    async def put_turn(node, *_):
        timeouts_s.append(node._timeout.sock_read)
        if node.url == "silent":
            raise SilenceTimeoutError
        return COMPLETE

    monkeypatch.setattr(NodeClient, "put_turn", put_turn)
    urls = ["silent"] * silent_count + ["working"] * (10 - silent_count)
    assert await ClusterClient(session, urls, "k").put_turn("d", 0, REQUEST) == COMPLETE
    assert timeouts_s == [30] * (expected_retry_count + 1)


@pytest.mark.parametrize("silent_index", range(4))
async def test_every_url_is_tried_before_any_is_repeated(session, monkeypatch, silent_index):
    tried_urls = []

    async def put_turn(node, *_):
        assert node.url not in tried_urls
        tried_urls.append(node.url)
        if node.url == "4":
            return COMPLETE
        raise SilenceTimeoutError if node.url == str(silent_index) else ConnectionFailedError

    monkeypatch.setattr(NodeClient, "put_turn", put_turn)
    assert await ClusterClient(session, list("012345"), "k").put_turn("d", 0, REQUEST) == COMPLETE


async def test_the_retry_timeout_restarts_only_when_a_stream_gets_further(start_server, session):
    attempt_count = 0

    async def handle_request(request):
        nonlocal attempt_count
        attempt_count += 1
        tokens = TOKEN_STREAM * (attempt_count <= 2) + b": comment\n\n"
        return await create_stream_handler(tokens, delay_s=1)(request)

    client = ClusterClient(session, [await start_server(handle_request)], "k", retry_timeout_s=1)
    with pytest.raises(ConnectionFailedError):
        await client.put_turn("d", 0, REQUEST)
    assert attempt_count == 3


@pytest.mark.parametrize(("is_streamed", "expected_attempt_count"), [(False, 4), (True, 2)])
async def test_the_retry_timeout_restarts_when_a_padded_attempt_lasts_longer(
    session, monkeypatch, is_streamed, expected_attempt_count
):
    clock, durations_s = SimpleNamespace(time_s=0), [30, 130, 140, 135]

    async def put_turn(*_):
        clock.time_s += durations_s.pop(0)
        raise SilenceTimeoutError if clock.time_s == 30 else ConnectionFailedError

    monkeypatch.setattr(NodeClient, "put_turn", put_turn)
    monkeypatch.setattr(
        "stickymoe.client.cluster_client.time", SimpleNamespace(monotonic=lambda: clock.time_s)
    )
    request = TurnRequest(message="hello", stream=is_streamed)
    with pytest.raises(ConnectionFailedError):
        await ClusterClient(session, ["a", "b"], "k").put_turn("d", 0, request)
    assert 4 - len(durations_s) == expected_attempt_count


async def test_the_retry_timeout_restarts_after_a_padded_attempt_that_ends_in_silence(
    session, monkeypatch
):
    clock, durations_s = SimpleNamespace(time_s=0), [30, 130 + 60, 120]

    async def put_turn(*_):
        clock.time_s += durations_s.pop(0)
        raise SilenceTimeoutError

    monkeypatch.setattr(NodeClient, "put_turn", put_turn)
    monkeypatch.setattr(
        "stickymoe.client.cluster_client.time", SimpleNamespace(monotonic=lambda: clock.time_s)
    )
    request = TurnRequest(message="hello", stream=False)
    with pytest.raises(SilenceTimeoutError):
        await ClusterClient(session, ["a", "b"], "k").put_turn("d", 0, request)
    assert not durations_s


async def test_final_error_is_not_retried(start_server, session):
    url = await start_server(create_error_handler(409, "turn_conflict"))
    with pytest.raises(TurnConflictError):
        await ClusterClient(session, [url], "k").put_turn("d", 0, REQUEST, on_retry=pytest.fail)


async def test_last_error_is_raised_after_the_retry_timeout(start_server, session):
    url = await start_server(create_error_handler(429, "busy", {"Retry-After": "7"}))
    with pytest.raises(BusyError) as raised:
        await ClusterClient(session, [url], "k", retry_timeout_s=1).get_dialogue("d")
    assert raised.value.retry_after_s == 7
