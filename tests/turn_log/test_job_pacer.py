"""Bulk work on a replica gets a limited share of its CPU time."""

import asyncio
import time

from stickymoe.turn_log import job_pacer
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.job_pacer import JobPacer

JOB_CPU_TIME_S = 0.005


def use_cpu_time(*_arguments):
    deadline_s = time.thread_time() + JOB_CPU_TIME_S
    while time.thread_time() < deadline_s:
        pass


async def test_concurrent_callers_share_one_limit(cluster, monkeypatch):
    monkeypatch.setattr(job_pacer, "BURST_CPU_TIME_S", 0)
    pacer, caller_count, round_count = JobPacer(cluster.nodes[0].log._environment), 4, 6

    async def run_jobs():
        for _ in range(round_count):
            await pacer.run_job(use_cpu_time)

    start_s = time.monotonic()
    await asyncio.gather(*(run_jobs() for _ in range(caller_count)))

    cpu_time_s = caller_count * (round_count - 1) * JOB_CPU_TIME_S
    assert time.monotonic() - start_s >= cpu_time_s / job_pacer.MAX_CPU_FRACTION


async def test_catch_up_merges_every_page_through_the_pacer(cluster, monkeypatch):
    node, peer, _ = cluster.get_replicas("key")
    await peer.append_payloads("key", [b"payload"])
    await node.wipe_disk()
    run_job, functions = JobPacer.run_job, []

    async def record_job(pacer, function, *arguments):
        functions.append(function)
        return await run_job(pacer, function, *arguments)

    monkeypatch.setattr(JobPacer, "run_job", record_job)
    await node.start(is_joining=True)
    await node.wait_until_stored("key", [b"payload"])

    assert Replica.merge_suffixes in functions
