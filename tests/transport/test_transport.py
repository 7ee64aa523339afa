import asyncio
import os
import random
import time
from unittest.mock import Mock

import pytest

from stickymoe.errors import BusyError, NotFoundError, UsageError
from stickymoe.transport.emulation.site_link import SharedLinkStates
from stickymoe.transport.rpc import frames, incoming, outgoing
from stickymoe.transport.rpc.connection import SILENCE_TIMEOUT_S, TICK_INTERVAL_S
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology
from tests.support.transports import FINGERPRINT, start_services, start_transports
from tests.support.waiting import wait_until

ECHO = Method("echo", bytes, bytes)
COUNT = Method("count", int, str, item_type=int)
CLIENT, SERVER = "edge-1-0", "edge-2-0"
TIMEOUT_S = 60


async def echo_request(_peer, request):
    return request


class EndlessStream:
    """A stream handler that sends consecutive integers until it is cancelled."""

    def __init__(self, client, server, has_backlog=None):
        self.items = []
        self.is_cancelled = False
        server.register_stream(COUNT, self.send_items)
        call = client.call_stream(SERVER, COUNT, 0, self.items.append, has_backlog)
        self.call = asyncio.create_task(call)

    async def send_items(self, _peer, index, send_item):
        try:
            while True:
                send_item(index)
                index += 1
                await asyncio.sleep(0.005)
        finally:
            self.is_cancelled = True


@pytest.fixture
async def transports(tmp_path, request):
    topology = create_topology(link_fields=getattr(request, "param", None))
    async with start_transports(tmp_path, topology) as transports:
        for transport in transports:
            transport.register(ECHO, echo_request)
        yield transports[:2]


@pytest.mark.parametrize("node", [CLIENT, SERVER])
async def test_concurrent_payloads_of_any_size_are_echoed(transports, node):
    rng = random.Random(0)
    sizes = [0, 1, 16_381, 16_382, 59_997, 3_000_000] + [rng.randrange(200_000) for _ in range(40)]
    payloads = [rng.randbytes(size) for size in sizes]
    calls = [transports[0].call(node, ECHO, payload, TIMEOUT_S) for payload in payloads]
    assert await asyncio.gather(*calls) == payloads


async def test_oversized_payload_is_refused_before_sending(transports):
    with pytest.raises(ValueError, match="exceeds the limit"):
        await transports[0].call(SERVER, ECHO, bytes(frames.MAX_PAYLOAD_BYTES), TIMEOUT_S)


@pytest.mark.parametrize(
    ("error", "expected_type", "expected_message"),
    [
        (BusyError("no room", 7), BusyError, "no room"),
        (NotFoundError("no id \ud800"), NotFoundError, "no id"),
        (KeyError("private text"), PeerUnavailableError, "echo raised KeyError$"),
    ],
)
async def test_handler_errors_reach_the_caller(transports, error, expected_type, expected_message):
    async def raise_error(_peer, _request):
        raise error

    client, server = transports
    server.register(ECHO, raise_error)
    with pytest.raises(expected_type, match=expected_message) as raised:
        await client.call(SERVER, ECHO, b"", TIMEOUT_S)
    if expected_type is BusyError:
        assert raised.value.retry_after_s == 7


@pytest.mark.parametrize(
    ("node", "method", "request_value", "expected_message"),
    [
        ("absent-0", ECHO, b"", "not in the cluster"),
        (SERVER, COUNT, 1, "not registered"),
        (SERVER, ECHO, 1, "ValidationError"),
        (SERVER, Method("echo", bytes, int), b"", "invalid response"),
    ],
)
async def test_invalid_calls_fail(transports, node, method, request_value, expected_message):
    with pytest.raises(PeerUnavailableError, match=expected_message):
        await transports[0].call(node, method, request_value, TIMEOUT_S)
    assert await transports[0].call(SERVER, ECHO, b"x", TIMEOUT_S) == b"x"


async def test_timeout_leaves_the_handler_running_and_counted(transports, monkeypatch):
    client, server = transports
    release, finished = asyncio.Event(), []

    async def wait_for_release(_peer, request):
        await release.wait()
        finished.append(request)
        return request

    monkeypatch.setattr(incoming, "MAX_CONCURRENT_CALLS", 1)
    server.register(ECHO, wait_for_release)
    with pytest.raises(PeerUnavailableError, match="did not answer"):
        await client.call(SERVER, ECHO, b"first", 0.1)
    with pytest.raises(BusyError):
        await client.call(SERVER, ECHO, b"second", TIMEOUT_S)
    release.set()
    await wait_until(lambda: finished == [b"first"])


async def test_stream_items_precede_the_response_and_the_peer_is_named(transports):
    async def send_items(peer, item_count, send_item):
        for index in range(item_count):
            send_item(index)
        return peer

    client, server = transports
    server.register_stream(COUNT, send_items)
    items = []
    assert await client.call_stream(SERVER, COUNT, 20_000, items.append) == CLIENT
    assert items == list(range(20_000))


async def test_cancellation_reaches_the_stream_handler(transports):
    stream = EndlessStream(*transports)
    await wait_until(lambda: stream.items)
    stream.call.cancel()
    item_count = len(stream.items)
    await wait_until(lambda: stream.is_cancelled)
    assert len(stream.items) == item_count


async def test_caller_pings_only_a_peer_that_was_silent_for_a_tick(transports, monkeypatch):
    monkeypatch.setattr(outgoing, "KEEP_ALIVE_INTERVAL_S", TIMEOUT_S)
    stream = EndlessStream(*transports)
    await wait_until(lambda: stream.items)
    (connection,) = transports[0]._context.connections
    connection.send_ping = Mock()
    connection._deliver_frame(frames.Frame(0, 0, 0, []))
    connection.check_timeouts()
    connection.send_ping.assert_not_called()
    connection.check_timeouts()
    connection.send_ping.assert_called_once()
    assert stream.call.cancel()


async def test_a_silent_peer_is_probed_only_once_the_backlog_has_ended(transports, monkeypatch):
    monkeypatch.setattr(outgoing, "KEEP_ALIVE_INTERVAL_S", TIMEOUT_S)
    has_backlog = Mock(return_value=True)
    stream = EndlessStream(*transports, has_backlog)
    await wait_until(lambda: len(stream.items) > 1)
    (connection,) = transports[0]._context.connections
    await wait_until(lambda: not connection._is_ping_pending)
    connection.send_ping = Mock()
    for _ in range(100):
        connection.check_timeouts()
    connection.send_ping.assert_not_called()
    has_backlog.return_value = False
    connection.check_timeouts()
    connection.send_ping.assert_called_once()
    for _ in range(100):
        connection.check_timeouts()
    with pytest.raises(PeerUnavailableError, match="no frame received"):
        await stream.call


async def test_active_stream_outlives_the_silence_timeout(transports, monkeypatch):
    monkeypatch.setattr(outgoing, "KEEP_ALIVE_INTERVAL_S", TICK_INTERVAL_S)
    monkeypatch.setattr(incoming, "_STREAM_TIMEOUT_S", SILENCE_TIMEOUT_S)
    stream = EndlessStream(*transports)
    await asyncio.sleep(SILENCE_TIMEOUT_S + 3 * TICK_INTERVAL_S)
    assert not stream.is_cancelled
    assert stream.call.cancel()


async def test_callback_error_ends_only_its_own_stream(transports):
    stream = EndlessStream(*transports)
    with pytest.raises(ZeroDivisionError):
        await transports[0].call_stream(SERVER, COUNT, 0, lambda item: 1 / item)
    await wait_until(lambda: stream.is_cancelled)
    assert stream.call.cancel()


@pytest.mark.parametrize("blocking_index", [0, 1])
async def test_partition_ends_a_stream_on_both_sides(transports, blocking_index):
    stream = EndlessStream(*transports)
    await wait_until(lambda: stream.items)
    transports[blocking_index].set_blocked_sites(["edge-1", "edge-2"])
    with pytest.raises(PeerUnavailableError):
        await stream.call
    await wait_until(lambda: stream.is_cancelled)


async def test_short_partition_leaves_no_gap_in_a_stream(transports):
    stream = EndlessStream(*transports)
    await wait_until(lambda: stream.items)
    transports[1].set_blocked_sites(["edge-1"])
    await asyncio.sleep(0.2)
    transports[1].set_blocked_sites([])
    with pytest.raises(PeerUnavailableError):
        await stream.call
    assert stream.items == list(range(len(stream.items)))


async def test_blocked_site_is_silent_in_both_directions_until_healed(transports):
    client, server = transports
    client.set_blocked_sites(["edge-2"])
    assert client.get_link_state("edge-2").is_blocked
    for caller, node in ((client, SERVER), (server, CLIENT)):
        with pytest.raises(PeerUnavailableError, match="did not answer"):
            await caller.call(node, ECHO, b"", 0.3)
    assert await client.call("edge-3-0", ECHO, b"x", TIMEOUT_S) == b"x"
    client.set_blocked_sites([])
    await wait_until(lambda: server.count_connections() == 0)
    assert await client.call(SERVER, ECHO, b"x", TIMEOUT_S) == b"x"
    assert await server.call(CLIENT, ECHO, b"x", TIMEOUT_S) == b"x"


async def test_first_call_after_a_restart_succeeds(transports):
    client, server = transports
    stream = EndlessStream(client, server)
    await wait_until(lambda: stream.items)
    await server.close()
    with pytest.raises(PeerUnavailableError):
        await stream.call
    with pytest.raises(PeerUnavailableError, match="cannot connect"):
        await client.call(SERVER, ECHO, b"", TIMEOUT_S)
    async with start_services([Transport(server.config, FINGERPRINT)]) as (restarted,):
        restarted.register(ECHO, echo_request)
        assert await client.call(SERVER, ECHO, b"x", TIMEOUT_S) == b"x"


@pytest.mark.parametrize("transports", [{"bandwidth_mbps": 0.01}], indirect=True)
async def test_close_ends_calls_that_wait_for_bandwidth(transports):
    client = transports[0]
    calls = [client.call(SERVER, ECHO, bytes(100_000), 3600) for _ in range(2)]
    outcomes = asyncio.gather(*calls, return_exceptions=True)
    await asyncio.sleep(0.2)
    await client.close()
    assert [isinstance(outcome, PeerUnavailableError) for outcome in await outcomes] == [True] * 2


async def test_idle_connections_close_and_reopen(transports, monkeypatch):
    client, server = transports
    monkeypatch.setattr(outgoing, "IDLE_TIMEOUT_S", 0.5)
    assert client.count_connections() == 0
    await client.call(SERVER, ECHO, b"", TIMEOUT_S)
    await wait_until(lambda: client.count_connections() == server.count_connections() == 0)
    assert await client.call(SERVER, ECHO, b"x", TIMEOUT_S) == b"x"


async def test_port_in_use_is_a_usage_error(transports):
    with pytest.raises(UsageError, match="cannot listen for peers"):
        await Transport(transports[0].config, FINGERPRINT).start()


async def test_second_transport_of_a_node_makes_calls_on_the_shared_link(transports):
    config = transports[0].config
    link_states = SharedLinkStates(config)
    caller = Transport(config, FINGERPRINT, link_states)
    await caller.start(is_listening=False)
    try:
        assert await caller.call(SERVER, ECHO, b"x", TIMEOUT_S) == b"x"
    finally:
        await caller.close()
    assert link_states.get_state("edge-2").busy_until_ns > 0


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_shares_the_link_states(tmp_path):
    link_states = SharedLinkStates(create_node_configs(tmp_path)[0])
    if (pid := os.fork()) == 0:
        link_states.get_state("edge-2").busy_until_ns = 7
        os._exit(0)
    os.waitpid(pid, 0)
    assert link_states.get_state("edge-2").busy_until_ns == 7


@pytest.mark.parametrize("transports", [{"rtt_ms": 2.6}], indirect=True)
async def test_round_trip_is_never_shorter_than_the_link(transports):
    for _ in range(100):
        start_ns = time.monotonic_ns()
        await transports[0].call(SERVER, ECHO, b"", TIMEOUT_S)
        assert time.monotonic_ns() - start_ns >= 2_600_000


@pytest.mark.parametrize("transports", [{"bandwidth_mbps": 8}], indirect=True)
async def test_large_payloads_occupy_the_link_one_fragment_at_a_time(transports):
    client = transports[0]
    link = client.get_link_state("edge-2")
    start_s = time.monotonic()
    calls = asyncio.gather(*(client.call(SERVER, ECHO, bytes(100_000), 60) for _ in range(4)))
    while not calls.done():
        assert link.busy_until_ns - time.monotonic_ns() < 2 * 1500 * link.ns_per_byte
        await client.call(SERVER, ECHO, b"", TIMEOUT_S)
    assert await calls == [bytes(100_000)] * 4
    assert time.monotonic() - start_s >= 0.4


async def test_clock_offset_on_one_machine_is_zero_on_both_sides(transports):
    client, server = transports
    assert client.get_clock_offset_ns(SERVER) is None
    await wait_until(lambda: client.get_clock_offset_ns(SERVER) is not None)
    await wait_until(lambda: server.get_clock_offset_ns(CLIENT) is not None)
    assert client.get_clock_offset_ns(SERVER) == server.get_clock_offset_ns(CLIENT) == 0
