"""Logs whose transfer takes longer than the timeouts of a vote."""

import asyncio
from contextlib import AsyncExitStack, suppress

import pytest

from stickymoe.errors import BusyError
from stickymoe.turn_log import transfer_limiter
from stickymoe.turn_log.core.messages import (
    RESPONSE_TYPES,
    Accept,
    ExchangeMaps,
    Fetch,
    GetReport,
    ListHeads,
    ReadEntries,
    Register,
    Vote,
)
from stickymoe.turn_log.core.ranges import READ_PAGE_BYTES
from stickymoe.turn_log.core.records import count_payload_bytes
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.request_server import RequestServer
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"
PAYLOADS = [bytes([index]) * READ_PAGE_BYTES for index in range(5)]


class RemoteReader:
    """Counts the payload bytes that `node` receives, and holds its pages from `held_index` on."""

    def __init__(self, node, monkeypatch):
        self.node, self.byte_count = node, 0
        self.held_index, self.held_count = len(PAYLOADS), 0
        for name in ("call", "call_stream"):
            monkeypatch.setattr(
                node.transport, name, self._wrap_call(getattr(node.transport, name))
            )

    def _wrap_call(self, call):
        async def call_and_count(peer, method, request, *arguments):
            if isinstance(request, ReadEntries) and request.start_index >= self.held_index:
                self.held_count += 1
                await wait_until(lambda: request.start_index < self.held_index)
            response = await call(peer, method, request, *arguments)
            if isinstance(response, Vote):
                self.byte_count += count_payload_bytes(response.entries)
            return response

        return call_and_count


async def store_payloads(cluster):
    await cluster.get_replicas(KEY)[0].append_payloads(KEY, PAYLOADS)
    for replica in cluster.get_replicas(KEY):
        await replica.wait_until_stored(KEY, PAYLOADS)


@pytest.fixture
async def reader(cluster, monkeypatch):
    await store_payloads(cluster)
    node = next(node for node in cluster.nodes if node not in cluster.get_replicas(KEY))
    return RemoteReader(node, monkeypatch)


async def test_concurrent_reads_transfer_and_hold_one_copy(reader):
    views = await asyncio.gather(*(reader.node.read_dialogue(KEY) for _ in range(20)))

    assert views[0].payloads == PAYLOADS
    assert all(view.payloads[0] is views[0].payloads[0] for view in views)
    assert reader.byte_count == sum(map(len, PAYLOADS))


async def test_retry_resumes_an_interrupted_transfer(reader):
    reader.held_index = 3
    read = asyncio.create_task(reader.node.read_dialogue(KEY))
    await wait_until(lambda: reader.held_count)
    read.cancel()
    await asyncio.wait([read])
    del read
    reader.held_index = len(PAYLOADS)

    assert (await reader.node.read_dialogue(KEY)).payloads == PAYLOADS
    assert reader.byte_count == sum(map(len, PAYLOADS))


async def test_transfer_time_does_not_count_as_a_missing_quorum(reader, timeouts):
    reader.held_index = 3
    first_read = asyncio.create_task(reader.node.read_dialogue(KEY))
    await wait_until(lambda: reader.held_count)
    timeouts.log.operation_s = 0.01
    second_read = asyncio.create_task(reader.node.read_dialogue(KEY))

    finished, _ = await asyncio.wait([second_read], timeout=0.2)

    assert not finished
    second_read.cancel()
    reader.held_index = len(PAYLOADS)
    assert (await first_read).payloads == PAYLOADS


async def test_large_read_beyond_the_limit_gets_busy(reader, monkeypatch, timeouts):
    monkeypatch.setattr(transfer_limiter, "MAX_LARGE_READS_PER_TENANT", 0)
    timeouts.log.transfer_queue_s = 0.01
    reader.node.log._environment.transfers = transfer_limiter.TransferLimiter(timeouts.log)

    with pytest.raises(BusyError, match="reads of large dialogues") as error:
        await reader.node.read_dialogue(KEY)
    assert error.value.status == 429


async def test_large_accept_that_no_quorum_needs_is_cancelled(cluster, monkeypatch):
    home, _, slow = cluster.get_replicas(KEY)
    call_stream, endless_transfer = home.transport.call_stream, asyncio.Future()

    def call_or_hang(peer, method, request, on_item):
        is_held = peer == slow.name and isinstance(request, Accept)
        return endless_transfer if is_held else call_stream(peer, method, request, on_item)

    monkeypatch.setattr(home.transport, "call_stream", call_or_hang)
    await home.append_payloads(KEY, [2 * PAYLOADS[0]])

    await wait_until(endless_transfer.cancelled)


async def test_catch_up_outlasts_the_timeout_of_a_vote(cluster, monkeypatch, timeouts):
    node = cluster.get_replicas(KEY)[0]
    await store_payloads(cluster)
    await node.wipe_disk()
    run_request = RequestServer._run_peer_request

    async def serve_slowly(log, peer, request):
        if isinstance(request, ListHeads | Fetch):
            await asyncio.sleep(timeouts.log.call_s + 0.1)
        return await run_request(log, peer, request)

    monkeypatch.setattr(RequestServer, "_run_peer_request", serve_slowly)
    await node.start()

    await node.wait_until_stored(KEY, PAYLOADS)


@pytest.mark.parametrize("request_type", [Register, GetReport, ExchangeMaps])
async def test_message_about_every_shard_has_no_fixed_timeout(cluster, timeouts, request_type):
    """Up to 100 KB each, which takes 8 s at 0.1 Mbit/s."""
    node, peer, *_ = cluster.nodes
    environment = node.log._environment
    session = await environment.run_on_replica(Replica.begin_sync, peer.name, True)
    requests = [session.request, GetReport(), ExchangeMaps(environment.shard_map)]
    (request,) = (request for request in requests if isinstance(request, request_type))
    timeouts.log.call_s = 0

    assert isinstance(await environment.call(peer.name, request), RESPONSE_TYPES[request_type])


async def test_fragmented_accept_has_no_fixed_timeout(cluster, timeouts):
    view = await cluster.nodes[0].append_payloads(KEY, [b"first"])
    timeouts.log.call_s = 0

    assert await view.append(1, bytes(32 << 10))


async def test_pages_come_from_the_voter_with_the_faster_link(cluster, reader, monkeypatch):
    thin = cluster.get_replicas(KEY)[0]
    reader.node.transport.get_link_state(thin.site).ns_per_byte *= 100
    environment, page_sources = reader.node.log._environment, set()
    broadcast, call = environment.broadcast, environment.call

    async def receive_thin_vote_first(requests, _is_sufficient):
        votes = await broadcast(requests, lambda _: False)
        return sorted(votes, key=lambda vote: vote.node != thin.name)

    def record_source(node, request):
        if isinstance(request, ReadEntries):
            page_sources.add(node)
        return call(node, request)

    monkeypatch.setattr(environment, "broadcast", receive_thin_vote_first)
    monkeypatch.setattr(environment, "call", record_source)

    assert (await reader.node.read_dialogue(KEY)).payloads == PAYLOADS
    assert thin.name not in page_sources


async def test_one_tenant_cannot_take_every_large_read(timeouts):
    timeouts.log.transfer_queue_s = 0.01
    limiter = transfer_limiter.TransferLimiter(timeouts.log)

    async with AsyncExitStack() as reads:
        with suppress(BusyError):
            for index in range(transfer_limiter.MAX_LARGE_READS):
                await reads.enter_async_context(limiter.limit_large_reads(f"alice/{index}"))

        await reads.enter_async_context(limiter.limit_large_reads("bob/dialogue"))
        with pytest.raises(BusyError, match="tenant"):
            await reads.enter_async_context(limiter.limit_large_reads("alice/dialogue"))


async def test_second_large_read_of_a_tenant_gets_busy_at_the_node_limit(timeouts):
    timeouts.log.transfer_queue_s = 0.01
    limiter = transfer_limiter.TransferLimiter(timeouts.log)

    async with AsyncExitStack() as reads:
        for index in range(transfer_limiter.MAX_LARGE_READS):
            await reads.enter_async_context(limiter.limit_large_reads(f"tenant{index}/first"))

        with pytest.raises(BusyError):
            await reads.enter_async_context(limiter.limit_large_reads("tenant0/second"))
