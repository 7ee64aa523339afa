"""The replica's thread when its disk stalls, or a callback or a background step fails."""

import asyncio
import shutil
import threading
import time
from unittest.mock import Mock

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.timeouts import LogTimeouts
from stickymoe.turn_log import disk_thread
from stickymoe.turn_log.core.records import PURGED_HEAD
from stickymoe.turn_log.job_queue import MAX_BATCH_JOBS, MAX_QUEUED_JOBS, JobKind
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.log_cluster import WAIT_TIMEOUT_S
from tests.support.log_stores import create_log_file
from tests.support.waiting import wait_until

SHORT_TIMEOUT_S = 0.15


@pytest.fixture
async def worker(tmp_path, timeouts):
    worker = ReplicaWorker("node", create_log_file(tmp_path), timeouts.log)
    await worker.run_job(read_head)
    yield worker
    await worker.close()


@pytest.fixture
def disk_resumed(worker):
    event = threading.Event()
    yield event
    event.set()


def read_head(replica):
    return replica.store.get_head("key")


def purge_key(replica):
    replica.store.put_head("key", PURGED_HEAD)


async def test_stalled_disk_fails_every_job_and_is_reported_until_it_resumes(
    worker, disk_resumed, monkeypatch, timeouts
):
    worker.on_purge = Mock()
    started = threading.Event()
    jobs = [purge_key, lambda _: started.set(), lambda _: disk_resumed.wait(), *[read_head] * 300]
    calls = asyncio.gather(*map(worker.run_job, jobs), return_exceptions=True)
    await wait_until(started.is_set)
    with monkeypatch.context() as patch:
        patch.setattr(timeouts.log, "disk_stall_s", SHORT_TIMEOUT_S)
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            outcomes = await calls
    assert {type(outcome) for outcome in outcomes} == {UnavailableError}
    assert worker.get_statistics(0).disk_state == "disk failed"
    with pytest.raises(UnavailableError, match="no progress"):
        await worker.run_job(read_head)

    disk_resumed.set()

    await wait_until(lambda: worker._thread.stall_error is None)
    assert await worker.run_job(read_head) == PURGED_HEAD
    assert worker.get_statistics(0).disk_state is None
    worker.on_purge.assert_called_once_with({"key"})


async def test_stalled_disk_of_an_idle_node_is_reported_and_does_not_block_its_stop(
    cluster, disk_resumed, monkeypatch, timeouts
):
    node, *others = cluster.nodes
    await asyncio.gather(*(other.stop() for other in others))
    timeouts.log.disk_stall_s = SHORT_TIMEOUT_S
    monkeypatch.setattr(SqliteStore, "maintain_files", lambda _: not disk_resumed.wait())

    await wait_until(lambda: node.log.get_statistics().disk_state == "disk failed")
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        await node.stop()


async def test_pause_of_the_process_is_not_a_stall(timeouts):
    thread, resumed = disk_thread.DiskThread("test", timeouts.log), threading.Event()
    timeouts.log.disk_stall_s = SHORT_TIMEOUT_S
    call = asyncio.create_task(thread.run_function(resumed.wait))
    await asyncio.sleep(0)
    time.sleep(2 * SHORT_TIMEOUT_S)
    await asyncio.sleep(SHORT_TIMEOUT_S / 5)
    timeouts.log.disk_stall_s = LogTimeouts().disk_stall_s
    resumed.set()

    assert await call
    await thread.close()


async def test_stall_ends_although_its_function_never_started(disk_resumed, monkeypatch, timeouts):
    thread = disk_thread.DiskThread("test", timeouts.log)
    thread._executor.submit(disk_resumed.wait)  # As if the thread got no CPU time.
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(timeouts.log, "disk_stall_s", SHORT_TIMEOUT_S)
        await thread.run_function(Mock())

    disk_resumed.set()

    await wait_until(lambda: thread.stall_error is None)
    await thread.close()


async def test_statistics_do_not_access_the_disk(worker, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", Mock(side_effect=AssertionError))

    statistics = worker.get_statistics(0)

    assert statistics.file_bytes > 0 and statistics.disk_free_bytes > 0


async def test_failed_purge_callback_does_not_block_later_jobs(worker):
    worker.on_purge = Mock(side_effect=RuntimeError("injected"))

    async with asyncio.timeout(WAIT_TIMEOUT_S):
        await worker.run_job(purge_key)
        assert await worker.run_job(read_head) == PURGED_HEAD


@pytest.mark.parametrize("method_name", ["maintain_files", "iterate_keys"])
async def test_unexpected_error_does_not_end_a_background_loop(cluster, monkeypatch, method_name):
    method = Mock(side_effect=RuntimeError("injected"))
    monkeypatch.setattr(cluster.nodes[0].log._worker.store, method_name, method)

    await wait_until(lambda: method.call_count >= 2)


async def test_busy_event_loop_submits_several_batches_at_once(worker):
    calls = asyncio.gather(
        *(worker.run_job(read_head, JobKind.REQUEST) for _ in range(MAX_QUEUED_JOBS))
    )
    initial_batch_count, iteration_count = worker.queue.batch_count, 0

    while not calls.done():
        time.sleep(0.1)
        iteration_count += 1
        await asyncio.sleep(0)

    assert worker.queue.batch_count - initial_batch_count == MAX_QUEUED_JOBS // MAX_BATCH_JOBS
    assert iteration_count < MAX_QUEUED_JOBS // MAX_BATCH_JOBS


async def test_stall_while_the_file_opens_does_not_block_the_stop(tmp_path, disk_resumed, timeouts):
    log_file = create_log_file(tmp_path / "stalled")
    log_file.open_store = Mock(side_effect=disk_resumed.wait)
    worker = ReplicaWorker("node", log_file, timeouts.log)
    job = asyncio.create_task(worker.run_job(read_head))
    await wait_until(lambda: log_file.open_store.called)
    timeouts.log.disk_stall_s = SHORT_TIMEOUT_S
    job.cancel()

    await wait_until(asyncio.create_task(worker.close()).done)
