"""Expected failures at the limits of the log's queues, timeouts and scans."""

import asyncio
import math
import random
from contextlib import AsyncExitStack
from functools import partial
from itertools import count, islice, product
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from stickymoe.errors import LogQueueError, RetryableError, UnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log import (
    moved_shards,
    scrubber,
    tombstone_sweeper,
    transfer_limiter,
)
from stickymoe.turn_log.address_checker import AddressChecker
from stickymoe.turn_log.core import entry_reader
from stickymoe.turn_log.core.acceptor import merge_suffix
from stickymoe.turn_log.core.messages import Accept, LogSuffix, Purge, Read, ReadEntries
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.ranges import READ_PAGE_BYTES
from stickymoe.turn_log.core.records import PURGED_HEAD, TOMBSTONE
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from stickymoe.turn_log.job_queue import MAX_BATCH_JOBS, MAX_QUEUED_JOBS, JobKind
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.log_cluster import LogNode
from tests.support.log_stores import get_shard
from tests.support.waiting import wait_until
from tests.turn_log.simulation.cluster import ignore_marks
from tests.turn_log.test_deleted_text import erase_nothing
from tests.turn_log.test_rebalance import rebalance_until_complete

KEY = "tenant/dialogue"
TEXT = b"confidential"
# These replace intervals of 2 to 3 s and the promised 30 s.
ERASURE_INTERVAL_S = 0.05
ERASURE_TIMEOUT_S = 2


def expect_failure(topic):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{topic}.md")


@pytest.fixture
async def dialogue_cluster(tmp_path, timeouts):
    async with run_dialogue_cluster(tmp_path, create_topology(3), timeouts) as cluster:
        yield cluster


async def stop_node(cluster, node):
    """Return the other nodes, once they have detected the failure."""
    await node.stop()
    peers = [peer for peer in cluster.nodes if peer is not node]
    await wait_until(lambda: not any(peer.membership.is_alive(node.config.name) for peer in peers))
    return peers


def list_keys_of_same_shard(key_count):
    keys = (f"tenant/{index}" for index in count())
    return list(islice((key for key in keys if get_shard(key) == get_shard(KEY)), key_count))


async def wait_until_replicated(replicas, key, payloads):
    for replica in replicas:
        await replica.wait_until_stored(key, payloads)


async def store_payload(replicas, key, payload):
    view = await replicas[0].append_payloads(key, [payload])
    await wait_until_replicated(replicas, key, [payload])
    return view


async def assert_text_is_erased(nodes):
    await wait_until(
        lambda: all(TEXT not in node.read_disk_bytes() for node in nodes), ERASURE_TIMEOUT_S
    )


async def test_replay_is_not_refused_during_large_reads_of_other_tenants(
    dialogue_cluster, monkeypatch
):
    keys = [f"tenant{index}/dialogue" for index in range(transfer_limiter.MAX_LARGE_READS)]
    await assert_replay_during_large_reads(dialogue_cluster, monkeypatch, keys)


@expect_failure("replay-in-transfer-queue")
async def test_replay_is_not_refused_during_large_reads_of_its_tenant(
    dialogue_cluster, monkeypatch
):
    keys = ["alice/other"] * transfer_limiter.MAX_LARGE_READS_PER_TENANT
    await assert_replay_during_large_reads(dialogue_cluster, monkeypatch, keys)


async def assert_replay_during_large_reads(dialogue_cluster, monkeypatch, keys):
    monkeypatch.setattr(entry_reader, "LARGE_READ_BYTES", 0)
    dialogue_cluster.timeouts.log.transfer_queue_s = 0.01
    nodes, message = dialogue_cluster.nodes, random.Random(0).randbytes(5000).hex()
    async with AsyncExitStack() as reads:
        for node, key in product(nodes, keys):
            limiter = node.log._environment.transfers
            await reads.enter_async_context(limiter.limit_large_reads(key))
        saved = await nodes[0].put_turn("large", 0, message)
        entry_node, home = await stop_node(dialogue_cluster, dialogue_cluster.get_node(saved.home))
        balancer = entry_node.dialogues.balancer
        monkeypatch.setattr(balancer, "select_home", lambda *_: home.config.name)

        try:
            replayed = await entry_node.put_turn("large", 0, message)
        except RetryableError as error:
            raise AssertionError(f"the replay got status={error.status}: {error}") from None

    assert replayed.reply == saved.reply


async def test_large_append_without_a_quorum_fails_within_the_timeout(
    cluster, monkeypatch, timeouts
):
    slow_replica, *failed_replicas = replicas = cluster.get_replicas(KEY)
    home = next(node for node in cluster.nodes if node not in replicas)
    view = await home.append_payloads(KEY, [b"first"])
    for replica in failed_replicas:
        await replica.stop()
    call_stream = home.transport.call_stream

    def hold_transfer(peer, method, request, on_item):
        is_held = peer == slow_replica.name and isinstance(request, Accept)
        return asyncio.Future() if is_held else call_stream(peer, method, request, on_item)

    monkeypatch.setattr(home.transport, "call_stream", hold_transfer)
    timeouts.log.operation_s = 1
    append = asyncio.create_task(view.append(1, bytes(2 * READ_PAGE_BYTES)))

    finished, _ = await asyncio.wait([append], timeout=2 * timeouts.log.operation_s)

    append.cancel()
    assert finished, "the append outlasted twice `operation_s`"
    assert isinstance(append.exception(), UnavailableError)


async def test_large_append_does_not_wait_for_the_transfers_of_reads(
    cluster, monkeypatch, timeouts
):
    replicas = cluster.get_replicas(KEY)
    home = next(node for node in cluster.nodes if node not in replicas)
    view = await home.append_payloads(KEY, [b"first"])
    environment, call_stream = home.log._environment, home.transport.call_stream

    def hold_reads(peer, method, request, on_item):
        is_held = isinstance(request, ReadEntries)
        return asyncio.Future() if is_held else call_stream(peer, method, request, on_item)

    monkeypatch.setattr(home.transport, "call_stream", hold_reads)
    timeouts.log.transfer_queue_s = 0.01
    for replica in replicas * transfer_limiter.MAX_CALLS_PER_NODE:
        environment.tasks.spawn_task(environment.call(replica.name, ReadEntries("other", 0)))

    (outcome,) = await asyncio.gather(
        view.append(1, bytes(READ_PAGE_BYTES)), return_exceptions=True
    )

    assert outcome is True


async def test_interrupted_deletion_completes_before_the_first_scan_ends(
    cluster, monkeypatch, timeouts
):
    replicas = cluster.get_replicas(KEY)
    for key in list_keys_of_same_shard(2):
        await store_payload(replicas, key, b"older")
    view = await store_payload(replicas, KEY, TEXT)
    with monkeypatch.context() as patch:
        patch.setattr(Proposer, "_try_purge", AsyncMock(side_effect=UnavailableError("crash")))
        # An interrupted sweep would leave different heads, whose merge finds the tombstone.
        patch.setattr(tombstone_sweeper.TombstoneSweeper, "_complete_deletion", AsyncMock())
        with pytest.raises(UnavailableError, match="crash"):
            await view.delete()
        await wait_until_replicated(replicas, KEY, [TEXT, TOMBSTONE])
        await cluster.stop()
    # The scan pauses after each key, so that the older keys take as long as a large log.
    timeouts.log.scan_slice_s = 0
    monkeypatch.setattr(scrubber, "URGENT_DUTY_CYCLE", 1e-9)
    timeouts.log.scan_pause_s = 600
    timeouts.log.scan_start_s = 0
    timeouts.log.sweep_interval_s = ERASURE_INTERVAL_S

    await cluster.start()
    await cluster.wait_until_caught_up()

    await assert_text_is_erased(replicas)


async def test_former_holder_erases_text_after_missing_many_purges(
    stopped_cluster, monkeypatch, timeouts
):
    monkeypatch.setattr(moved_shards, "MAX_RECENT_PURGES", 2)
    timeouts.log.moved_shard_interval_s = ERASURE_INTERVAL_S
    await stopped_cluster.start()
    await stopped_cluster.wait_until_caught_up()
    client, former_holder, _ = replicas = stopped_cluster.get_replicas(KEY)
    view = await store_payload(replicas, KEY, TEXT)
    monkeypatch.setattr(Replica, "erase_moved_shards", erase_nothing)
    await rebalance_until_complete(client, lost_sites=[former_holder.site])
    await former_holder.stop()
    members = client.log.shard_map.get_members(KEY)
    replicas = [node for node in stopped_cluster.nodes if node.name in members]
    await wait_until_replicated(replicas, KEY, [TEXT])
    await view.delete()
    await wait_until_replicated(replicas, KEY, [])
    for key in list_keys_of_same_shard(4):
        await (await store_payload(replicas, key, b"later")).delete()
        await wait_until_replicated(replicas, key, [])

    await former_holder.start()

    await assert_text_is_erased([former_holder])


async def test_old_process_does_not_fence_a_successor_that_answers_late(
    cluster, tmp_path, monkeypatch, timeouts
):
    old, start_transport, response_delay_s = cluster.nodes[0], Transport.start, 0
    late_count = 0

    async def start_isolated(transport):
        await start_transport(transport)
        cluster.isolate_node(old)

    async def serve_incarnation(checker, _peer, _request):
        nonlocal late_count
        late_count += response_delay_s > 0
        await asyncio.sleep(response_delay_s)
        return checker._worker.status.incarnation

    await old.stop()
    with monkeypatch.context() as patch:
        patch.setattr(Transport, "start", start_isolated)
        await old.start()
    old.release_address()
    monkeypatch.setattr(AddressChecker, "_serve_incarnation", serve_incarnation)
    successor = LogNode(replace(old.config, data_dir=tmp_path / "successor"), old.timeouts)
    cluster.nodes.append(successor)
    await successor.start()
    await wait_until(lambda: not successor.log.catching_up_shards)
    incarnation = successor.log._worker.status.incarnation
    response_delay_s = math.inf

    # Only unanswered calls get the short timeout: an answered check includes a TLS handshake.
    with monkeypatch.context() as patch:
        patch.setattr(timeouts.log, "address_check_s", 0.05)
        old.transport.set_blocked_sites([])
        await wait_until(lambda: late_count > 2 * len(cluster.nodes))
    assert (old.log.is_fenced, successor.log.is_fenced) == (False, False)
    response_delay_s = 0

    await wait_until(lambda: old.log.is_fenced or successor.log.is_fenced)
    assert (old.log.is_fenced, successor.log.is_fenced) == (True, False)
    # A fenced process at the node's address restarts with a new incarnation, and is then unfenced.
    assert successor.log._worker.status.incarnation == incarnation


async def test_deleted_text_leaves_the_unreferenced_pages_of_a_restored_log(cluster, monkeypatch):
    # As in earlier releases. A moved head would make the copy corrupt, which a salvage repairs.
    monkeypatch.setattr(SqliteStore, "_move_to_last_row", lambda _store, _key: None)
    node = cluster.get_replicas(KEY)[0]
    worker, log_path = node.log._worker, node.config.data_dir / LOG_FILE_NAME

    def read_after_checkpoint():
        worker.store.reset_wal()
        return log_path.read_bytes()

    view = await store_payload([node], KEY, TEXT * 2000)
    copy_offset = await node.run_on_store(lambda store: store.reserve.count_used_bytes())
    # Page splits move the rows of KEY past copy_offset. Its overflow pages stay before it.
    for key in list_keys_of_same_shard(30):
        await store_payload([node], key, b"later")
    # This turn splits the full leaf page, so that the deletion changes no root page.
    await view.append(1, b"second")
    await node.wait_until_stored(KEY, view.payloads)
    before_deletion = await worker.run_between_batches(read_after_checkpoint)
    await view.delete()
    await node.wait_until_stored(KEY, [])
    after_deletion = await worker.run_between_batches(read_after_checkpoint)
    await node.stop()
    for path in list(log_path.parent.iterdir()):  # A new directory would be quarantined.
        path.unlink()
    log_path.write_bytes(before_deletion[:copy_offset] + after_deletion[copy_offset:])

    with ignore_marks():
        await node.start()
        await node.log._scrubber.first_scan_ended.wait()
        await cluster.wait_until_caught_up()

    await assert_text_is_erased([node])


async def test_new_turn_gets_busy_from_full_log_queues(dialogue_cluster, monkeypatch, timeouts):
    monkeypatch.setattr("stickymoe.turn_log.job_queue.MAX_QUEUED_JOBS", 0)
    timeouts.log.operation_s = 1

    with pytest.raises(RetryableError) as error:
        await dialogue_cluster.nodes[0].put_turn("dialogue", 0)

    assert error.value.status == 429


@pytest.mark.parametrize(("full_count", "status"), [(3, 429), (2, 503)])
async def test_append_gets_busy_only_if_every_replica_refused_it(
    dialogue_cluster, monkeypatch, full_count, status
):
    """One replica that has the turn may still save it, which `busy` would deny."""
    for node in dialogue_cluster.nodes[:full_count]:
        queue = node.log._worker.queue
        monkeypatch.setattr(queue, "add_job", partial(refuse_accepts, queue.add_job))

    with pytest.raises(RetryableError) as error:
        await dialogue_cluster.nodes[0].put_turn("dialogue", 0)

    assert error.value.status == status


def refuse_accepts(add_job, job, kind, on_outcome):
    if kind in (JobKind.ADMITTED, JobKind.DEFERRED):
        raise LogQueueError("the queue is full")
    add_job(job, kind, on_outcome)


async def test_sync_step_is_not_refused_behind_a_full_queue_of_votes(cluster):
    node, peer, *_ = cluster.nodes
    environment = node.log._environment
    votes = [environment.call(node.name, Read(KEY, None)) for _ in range(MAX_QUEUED_JOBS)]
    sync_step = environment.run_on_replica(Replica.begin_sync, peer.name, False)

    *_, outcome = await asyncio.gather(*votes, sync_step, return_exceptions=True)

    assert not isinstance(outcome, UnavailableError), outcome


@pytest.mark.parametrize("is_catching_up", [True, False])
async def test_sync_step_precedes_queued_votes(cluster, is_catching_up):
    node, peer, _ = cluster.get_replicas(KEY)
    if is_catching_up:
        await peer.stop()
        await node.stop()
        await node.start()
    environment, worker = node.log._environment, node.log._worker
    votes = [environment.call(node.name, Read(KEY, None)) for _ in range(10 * MAX_BATCH_JOBS)]
    initial_batch_count = worker.queue.batch_count
    sync_step = environment.run_on_replica(lambda _: worker.queue.batch_count - initial_batch_count)

    *_, earlier_batch_count = await asyncio.gather(*votes, sync_step)

    assert earlier_batch_count <= 1


async def test_purge_precedes_a_full_queue_of_votes(cluster):
    node = cluster.get_replicas(KEY)[0]
    requests = [*[Read(KEY, None)] * MAX_QUEUED_JOBS, Purge(KEY)]
    calls = (node.log._environment.call(node.name, request) for request in requests)

    *votes, outcome = await asyncio.gather(*calls, return_exceptions=True)

    assert not isinstance(outcome, UnavailableError), outcome
    assert votes[0].head.is_purged


@pytest.mark.parametrize("is_catching_up", [True, False])
async def test_source_serves_only_a_catch_up_before_its_queued_votes(
    cluster, monkeypatch, is_catching_up
):
    node, source, _ = cluster.get_replicas(KEY)
    session = await node.log._environment.run_on_replica(Replica.begin_sync, source.name, False)
    monkeypatch.setattr(source.log.abstentions, "get_shard_mask", lambda _: int(is_catching_up))
    requests = [*[Read(KEY, None)] * MAX_QUEUED_JOBS, session.request]
    *votes, registration = (
        asyncio.create_task(source.log._server.handle_request(node.name, request))
        for request in requests
    )

    await asyncio.wait([votes[MAX_BATCH_JOBS]])

    is_served = registration.done() and registration.exception() is None
    await asyncio.gather(*votes, registration, return_exceptions=True)
    assert is_served == is_catching_up


async def test_repair_of_a_missed_purge_does_not_wait_behind_queued_votes(cluster):
    node = cluster.get_replicas(KEY)[0]
    environment = node.log._environment
    suffix = LogSuffix(KEY, PURGED_HEAD, 0, [])
    votes = [environment.call(node.name, Read(KEY, None)) for _ in range(10 * MAX_BATCH_JOBS)]
    repair_step = environment.run_on_replica(lambda replica: merge_suffix(replica.store, suffix))

    *_, last_vote, _ = await asyncio.gather(*votes, repair_step)

    assert last_vote.head.is_purged


async def test_purge_is_not_refused_behind_a_full_queue_of_purges(cluster):
    node = cluster.get_replicas(KEY)[0]
    requests = [Purge(KEY)] * (2 * MAX_QUEUED_JOBS + 1)
    calls = (node.log._environment.call(node.name, request) for request in requests)

    *_, outcome = await asyncio.gather(*calls, return_exceptions=True)

    assert not isinstance(outcome, UnavailableError), outcome


async def test_backlog_of_purges_shares_few_commits(cluster):
    node, purge_count = cluster.get_replicas(KEY)[0], 8 * MAX_BATCH_JOBS
    environment, queue = node.log._environment, node.log._worker.queue
    batch_counts = set()

    def record_batch(_outcome):
        batch_counts.add(queue.batch_count)

    for _ in range(purge_count):
        environment.submit_local_request(Purge(KEY), record_batch)
    initial_batch_count = queue.batch_count
    await environment.call(node.name, Purge(KEY))

    assert max(batch_counts) - initial_batch_count <= 2
