import asyncio
import contextlib
import random
import ssl
import struct

import msgspec
import pytest

from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.rpc.tls import create_tls_context
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs
from tests.support.transports import FINGERPRINT, start_services

GET_NAME = Method("get_name", int, str)
HELLO = frames.create_hello(FINGERPRINT)
REQUEST = frames.Request(0, GET_NAME.name, frames.encode_value(0))


def encode_messages(*messages):
    return frames.encode_frame(0, 0, 0, frames.encode_value(messages))


@pytest.fixture
async def configs(tmp_path):
    """Serve on the first config. Afterwards, check that only a valid peer's call has run."""
    configs, callers = create_node_configs(tmp_path / "cluster"), []

    async def record_caller(peer, _request):
        callers.append(peer)
        return peer

    server, client = (Transport(config, FINGERPRINT) for config in configs[:2])
    server.register(GET_NAME, record_caller)
    async with start_services([server, client]):
        yield configs
        assert callers == [await client.call(configs[0].name, GET_NAME, 0, 30)]


async def send_and_wait_for_close(config, tls_context, data):
    address = config.address
    reader, writer = await asyncio.open_connection(address.host, address.peer_port, ssl=tls_context)
    writer.write(data)
    async with asyncio.timeout(30):
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            await reader.read()
    writer.transport.abort()


async def test_plaintext_is_refused_and_the_default_bind_is_loopback(configs):
    assert configs[0].address.host == "127.0.0.1"
    await send_and_wait_for_close(configs[0], None, encode_messages(HELLO, REQUEST))


@pytest.mark.parametrize("has_foreign_certificate", [False, True])
async def test_client_needs_a_certificate_of_the_cluster(
    configs, tmp_path, has_foreign_certificate
):
    context = ssl.create_default_context(cafile=configs[0].ca_file)
    context.check_hostname = False
    if has_foreign_certificate:
        foreign = create_node_configs(tmp_path / "foreign")[2]
        context.load_cert_chain(foreign.certificate_file, foreign.key_file)
    await send_and_wait_for_close(configs[0], context, encode_messages(HELLO, REQUEST))


INVALID_STREAMS = {
    "random bytes": random.Random(0).randbytes(4096),
    "oversized length": struct.pack("<I", frames.MAX_FRAME_BYTES + 1) + bytes(24),
    "no hello": encode_messages(REQUEST),
    "other version": encode_messages(frames.Hello(0, FINGERPRINT), REQUEST),
    "wrong direction": encode_messages(HELLO, frames.Response(0, b""), REQUEST),
}


@pytest.mark.parametrize("case", INVALID_STREAMS)
async def test_invalid_stream_closes_its_connection(configs, case):
    context = create_tls_context(configs[2], is_server=False)
    await send_and_wait_for_close(configs[0], context, INVALID_STREAMS[case])


async def test_other_fingerprint_is_named_in_the_error(configs):
    async with start_services([Transport(configs[2], "other-model")]) as (other,):
        with pytest.raises(PeerUnavailableError, match=f"{FINGERPRINT}.*other-model"):
            await other.call(configs[0].name, GET_NAME, 0, 30)


async def test_server_must_have_the_called_name(configs):
    first, second, third = configs[2].nodes
    nodes = (first, msgspec.structs.replace(second, peer_port=first.peer_port), third)
    config = msgspec.structs.replace(configs[2], nodes=nodes)
    async with start_services([Transport(config, FINGERPRINT)]) as (client,):
        with pytest.raises(PeerUnavailableError, match=f"certificate names '{first.name}'"):
            await client.call(second.name, GET_NAME, 0, 30)


def test_frames_are_parsed_at_any_split():
    stream = encode_messages(HELLO) + encode_messages(REQUEST, frames.Ping())
    for split_index in range(len(stream)):
        parser = frames.FrameParser()
        parts = stream[:split_index], stream[split_index:]
        parsed = [frame.messages for part in parts for frame in parser.parse_frames(part)]
        assert parsed == [[HELLO], [REQUEST, frames.Ping()]]


def test_fuzzed_frames_raise_only_protocol_errors():
    rng = random.Random(0)
    fragment, failure = frames.Fragment(1, memoryview(b"part")), frames.Failure(2, "busy", "text")
    for _ in range(20_000):
        data = bytearray(encode_messages(HELLO, REQUEST, fragment, failure))
        for _ in range(rng.randint(1, 4)):
            data[rng.randrange(len(data))] = rng.randrange(256)
        with contextlib.suppress(frames.ProtocolError):
            frames.FrameParser().parse_frames(bytes(data))


def test_incomplete_payloads_are_limited():
    buffer = frames.FragmentBuffer(max_bytes=10)
    buffer.add_fragment(frames.Fragment(0, memoryview(b"abcdefgh")))
    assert buffer.pop_payload(0, b"i") == b"abcdefghi"
    buffer.add_fragment(frames.Fragment(1, memoryview(bytes(10))))
    with pytest.raises(frames.ProtocolError):
        buffer.add_fragment(frames.Fragment(2, memoryview(bytes(1))))


def test_peers_need_one_protocol_version_in_common():
    local = frames.create_hello(FINGERPRINT, range(5, 7))
    for peer in frames.create_hello(FINGERPRINT, range(6, 9)), frames.Hello(5, FINGERPRINT):
        frames.check_hello(local, peer)
    for peer in frames.create_hello(FINGERPRINT, range(7, 9)), frames.Hello(4, FINGERPRINT):
        with pytest.raises(frames.ProtocolError, match="but this node 5 to 6"):
            frames.check_hello(local, peer)
