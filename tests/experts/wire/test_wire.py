"""Bad input on a test node's own expert port."""

import asyncio
import contextlib
import random
import socket
import ssl
import struct

import pytest

from stickymoe.experts.wire import connector
from stickymoe.experts.wire.frames import PROTOCOL_VERSIONS
from stickymoe.transport.sessions import endpoint
from stickymoe.transport.sessions.handshake import Handshaker
from tests.support.configs import create_node_configs, create_topology
from tests.support.engines import assert_matches_reference, create_request, start_engines

HEADER = struct.Struct("<qqiHBB24x")
REQUEST_HEADER = struct.Struct("<qqiHBBH22x")
PROBE_FRAME = HEADER.pack(0, 7, HEADER.size, 0, 0, 5)


async def exchange_bytes(node, credentials, content, checksum=None, versions=PROTOCOL_VERSIONS):
    """Send `content` and return the first header of the response, or b"" if the node closes."""
    context = ssl.create_default_context(cafile=node.transport.config.ca_file)
    checksum = checksum or node.engine.packed_model.checksum
    context.set_alpn_protocols([f"stickymoe-experts/{item}/{checksum}" for item in versions])
    if credentials is not None:
        context.load_cert_chain(credentials.certificate_file, credentials.key_file)
    address = node.transport.config.address
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        reader, writer = await asyncio.open_connection(
            address.host, address.expert_port, ssl=context, server_hostname=node.name
        )
        with contextlib.closing(writer):
            writer.write(content)
            return await asyncio.wait_for(reader.read(HEADER.size), 60)
    return b""


async def assert_serves(node):
    request = create_request("key", 10)
    assert_matches_reference(request, await node.generate(request))


async def test_only_members_with_the_same_model_can_connect(tmp_path):
    foreign_config = create_node_configs(tmp_path / "foreign")[0]
    async with start_engines(tmp_path / "cluster") as (member, node, _):
        config = member.transport.config
        assert HEADER.unpack(await exchange_bytes(node, config, PROBE_FRAME))[1] == 7
        assert await exchange_bytes(node, None, PROBE_FRAME) == b""
        assert await exchange_bytes(node, foreign_config, PROBE_FRAME) == b""
        assert await exchange_bytes(node, config, PROBE_FRAME, "other-model") == b""
        assert await exchange_bytes(node, config, PROBE_FRAME, versions=[0]) == b""
        await assert_serves(member)


@pytest.mark.parametrize("versions", [(range(3, 6), range(4, 8)), (range(4, 8), range(3, 6))])
async def test_a_handshake_selects_the_highest_common_version(tmp_path, versions):
    config = create_node_configs(tmp_path)[0]
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as client,
        listener.accept()[0] as server,
    ):
        handshakes = []
        for tcp_socket, item in zip((client, server), versions, strict=True):
            tcp_socket.setblocking(False)
            protocols = [b"stickymoe-experts/%d/model" % version for version in reversed(item)]
            offered = protocols if tcp_socket is client else ()
            handshakes.append(Handshaker(config, protocols).perform_handshake(tcp_socket, offered))
        for session, _ in await asyncio.gather(*handshakes):
            assert session.get_alpn_proto_negotiated() == b"stickymoe-experts/5/model"


@pytest.mark.parametrize(
    "content",
    [
        random.Random(0).randbytes(4096),
        HEADER.pack(0, 1, 2**31 - 1, 1, 0, 1),
        HEADER.pack(0, 1, -8, 0, 0, 1),
        HEADER.pack(0, 1, HEADER.size, 0, 24, 1),
        HEADER.pack(0, 1, HEADER.size, 0, 0, 3),
        HEADER.pack(0, 1, HEADER.size, 0, 0, 99),
    ],
    ids=["random", "oversized", "negative-size", "layer", "unsolicited-response", "kind"],
)
async def test_malformed_frame_closes_its_connection(tmp_path, content):
    async with start_engines(tmp_path) as (member, node, _):
        assert await exchange_bytes(node, member.transport.config, content) == b""
        await assert_serves(member)


async def test_fuzzed_request_payloads_get_a_response_only_with_valid_calls(tmp_path):
    rng, valid_count = random.Random(2), 0
    async with start_engines(tmp_path) as (member, node, _):
        row_bytes = node.engine.dispatcher.exchange.input_row_bytes
        for request_id in range(100):
            row_count = rng.choice([0, 1, 3, 256])
            experts = rng.sample([0, 1, 5, 17, 30, 62, 63, 64, 2**15 - 1], 2)
            call_counts = rng.choices(rng.choice([[1], [1, 2], [1, 2], [2, 3]]), k=row_count)
            call_counts += rng.choice([[], [], [], [1]])
            codes = [2 * rng.choice(experts) + (i == 0) for n in call_counts for i in range(n)]
            if codes and rng.random() < 0.1:
                codes[0] -= 1
            is_valid = not codes or (
                codes[0] % 2
                and max(codes) < 128
                and max(call_counts) < 3
                and not call_counts[row_count:]
            )
            payload = rng.randbytes(row_count * row_bytes + 4 * len(codes))
            payload += struct.pack(f"<{len(codes)}H", *codes)
            payload += bytes(-len(payload) % 8)
            size, layer, kind = HEADER.size + len(payload), rng.randrange(24), rng.choice([1, 2])
            header = REQUEST_HEADER.pack(0, request_id, size, row_count, layer, kind, len(codes))
            response = await exchange_bytes(node, member.transport.config, header + payload)
            assert (HEADER.unpack(response)[1] == request_id) if is_valid else (response == b"")
            valid_count += bool(is_valid)
        assert 20 < valid_count < 80
        await assert_serves(member)


async def test_a_node_without_link_emulation_ignores_a_peers_delivery_time(tmp_path):
    """The peer's clock may be far ahead, and only an emulating node measures its offset."""
    frame = HEADER.pack(2**61, 7, HEADER.size, 0, 0, 5)
    async with start_engines(tmp_path, create_topology(emulate_links=False)) as (member, node, _):
        response = await exchange_bytes(node, member.transport.config, frame)
    assert HEADER.unpack(response)[1] == 7


async def test_connections_without_a_certificate_cannot_lock_out_a_member(tmp_path, monkeypatch):
    monkeypatch.setattr(connector, "CHANNEL_COUNT", connector.OUTBOUND_CHANNEL_COUNT + 4)
    monkeypatch.setattr(endpoint, "_MAX_PENDING_HANDSHAKES", 4)
    async with start_engines(tmp_path) as (member, node, _), contextlib.AsyncExitStack() as stack:
        address = node.transport.config.address
        for _ in range(8):
            _, writer = await asyncio.open_connection(address.host, address.expert_port)
            stack.callback(writer.close)
        assert await exchange_bytes(node, member.transport.config, PROBE_FRAME)
