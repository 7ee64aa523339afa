import asyncio
import contextlib
import time

import pytest

from stickymoe.bench.load.timestamped_http import Response, TimestampedHttpClient
from stickymoe.client import ConnectionFailedError, SilenceTimeoutError

HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
CHUNKED = HEAD + b"3\r\na\r\n\r\n10\r\n" + b"b" * 16 + b"\r\n0\r\n\r\n"
REFUSAL = b"HTTP/1.1 429 Too Many Requests\r\nRetry-After: 2\r\nContent-Length: 4\r\n\r\nbusy"


@pytest.mark.parametrize("read_size", [1, 2, 7, 1000])
@pytest.mark.parametrize(
    ("data", "expected"), [(CHUNKED, (b"a\r\n" + b"b" * 16, b"")), (REFUSAL, (b"", b"busy"))]
)
def test_a_response_is_parsed_however_it_is_split(data, expected, read_size):
    body, error_body = bytearray(), bytearray()
    response = Response(body.extend, error_body.extend)
    for start in range(0, len(data), read_size):
        assert not response.is_complete
        response.feed_data(data[start : start + read_size])
    assert response.is_complete and (body, error_body) == expected


@contextlib.asynccontextmanager
async def serve_requests(answer_request):
    """Yield a function that sends one request, and the server's side of each connection."""
    client, writers = TimestampedHttpClient(), []

    async def serve_connection(reader, writer):
        writers.append(writer)
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while await reader.readuntil(b"\r\n\r\n"):
                answer_request(writer)

    async def send_request(silence_timeout_s=60):
        response = Response(len, len)
        await client.send_request(url, "PUT /", {}, b"", response, silence_timeout_s)
        return response

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        url = f"http://localhost:{server.sockets[0].getsockname()[1]}"
        yield send_request, writers
        for writer in writers:
            writer.close()


async def test_a_stall_of_the_client_does_not_delay_the_receive_time():
    write_times = []

    def answer_and_stall(writer):
        before_s = time.time()
        writer.write(CHUNKED)
        time.sleep(0.2)  # The client shares this event loop.
        write_times.append((before_s, time.time()))

    async with serve_requests(answer_and_stall) as (send_request, _):
        await send_request()  # The kernel may turn timestamps on only during the first request.
        response = await send_request()
    assert write_times[1][0] <= response.receive_unix_s < write_times[1][1]


async def test_a_connection_is_reused_until_the_server_closes_it():
    async with serve_requests(lambda writer: writer.write(REFUSAL)) as (send_request, writers):
        assert [(await send_request()).status for _ in range(2)] == [429, 429]
        (writer,) = writers
        writer.close()
        await writer.wait_closed()
        assert (await send_request()).headers["retry-after"] == "2"
        assert len(writers) == 2


@pytest.mark.parametrize("data", [HEAD + b"3\r\na", b"text\r\n\r\n", HEAD + b"size\r\n"])
async def test_a_truncated_or_invalid_response_is_a_failed_connection(data):
    def answer_and_close(writer):
        writer.write(data)
        writer.close()

    async with serve_requests(answer_and_close) as (send_request, _):
        with pytest.raises(ConnectionFailedError):
            await send_request()


async def test_a_silent_stream_times_out():
    async with serve_requests(lambda writer: writer.write(HEAD)) as (send_request, _):
        with pytest.raises(SilenceTimeoutError):
            await send_request(silence_timeout_s=0.05)
