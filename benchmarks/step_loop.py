"""Times the step loop of one node that holds every expert, without a cluster.

    python -m benchmarks.step_loop --model NAME --workers 6 --streams 1 20 --shared-tokens 1792

Each stream continues a context whose KV blocks are copies of one computed block, so its replies
mean nothing. It first prefills `--message-tokens`, and then decodes.
"""

import argparse
import asyncio
import mmap
import os
import select
import time

import numpy as np

from stickymoe.config.policies import Policies
from stickymoe.engine.executor import Executor
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.load_control.costs import estimate_costs
from stickymoe.engine.load_control.prefill_planning import PrefillSchedule
from stickymoe.engine.step_loop.allocation import create_scheduler, create_workers
from stickymoe.engine.warmup import prepare_engine
from stickymoe.experts.exchange.allocation import create_exchange
from stickymoe.experts.exchange.state import LOCAL_PEER, WAKEUP_KEY
from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.native.poller import create_poller, register_reader

TIMERS = "decode_attention_ns", "prefill_attention_ns", "dense_ns", "expert_ns", "spin_ns"


def allocate_pool(config, block_count):
    block_bytes = get_block_bytes(config)
    memory = mmap.mmap(-1, config.num_layers * block_count * block_bytes, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8).reshape(config.num_layers, block_count, block_bytes)


def create_executor(model, pool, epoll, worker_count):
    config, poller = model.config, create_poller(epoll.fileno())
    exchange = create_exchange(model.decoder, Policies(), worker_count)
    holders = np.full(config.num_layers * config.num_experts, 1 << LOCAL_PEER)
    exchange.set_fields(
        holders=holders,
        routing_counts=np.zeros_like(holders),
        poller=poller,
        urgent_poller=poller,
        poll_interval_ns=10**6,
        wakeup_fd=os.eventfd(0, os.EFD_NONBLOCK),
    )
    register_reader(poller, exchange.wakeup_fd, WAKEUP_KEY)
    scheduler = create_scheduler(model.decoder, exchange, estimate_costs(config), pool)
    scheduler.set_fields(max_cohort_size=MAX_BATCH_ROWS, max_cohort_count=1)
    return Executor(scheduler, create_workers(model, worker_count), pool)


async def run_streams(executor, tables, cached_count, message_count, reply_count):
    """Return the duration in seconds, and the growth of the counters."""
    sequences, rng = [], np.random.default_rng(1)
    statistics, start_s = executor.scheduler.statistics, time.perf_counter()
    counters = statistics.get_fields()
    for index, table in enumerate(tables):
        token_ids = rng.integers(32, 127, cached_count + message_count, np.int32)
        sampling = SamplingParams(reply_count, 0.7, seed=index, ignore_eos=True)
        request = GenerationRequest(str(index), token_ids, message_count, sampling)
        schedule = PrefillSchedule(cached_count, MAX_BATCH_ROWS, 0, 1, 1)
        blocks = table[: count_blocks(request.max_length)]
        sequences.append(
            executor.start_sequence(request, blocks, schedule, len, resident_count=cached_count)
        )
    await asyncio.gather(*(sequence.status for sequence in sequences))
    growth = {name: value - counters[name] for name, value in statistics.get_fields().items()}
    return time.perf_counter() - start_s, growth


def print_timers(label, duration_s, growth, count):
    timers = ", ".join(f"{name[:-3]} {growth[name] / count / 1e6:.1f}" for name in TIMERS)
    print(f"{label}: {1000 * duration_s / count:.1f} ms; core-ms: {timers}", flush=True)


async def measure_passes(options):
    model, context_count = prepare_engine(load_model(options.model)), options.context_tokens
    block_count = count_blocks(
        context_count + max(options.message_tokens, options.reply_tokens) + 2
    )
    tables = np.arange(max(options.streams) * block_count, dtype=np.int32).reshape(-1, block_count)
    pool, shared_count = (
        allocate_pool(model.config, tables.size),
        options.shared_tokens // BLOCK_SIZE,
    )
    for index, table in enumerate(tables):
        table[:shared_count] = tables[index % options.prompts, :shared_count]
    with select.epoll() as epoll:
        executor = create_executor(model, pool, epoll, options.workers)
        executor.scheduler.drafter.set_fields(
            is_enabled=options.draft_threshold < 1, min_probability=options.draft_threshold
        )
        executor.start()
        executor.assign_cpus()
        await run_streams(executor, tables[:1], 0, BLOCK_SIZE, 4)
        pool[:] = pool[:, :1]
        for _ in range(options.repeats):
            result = await run_streams(
                executor, tables[:1], context_count, options.message_tokens, 1
            )
            print_timers(f"prefill of {options.message_tokens}", *result, 1)
            for count in options.streams:
                result = await run_streams(
                    executor, tables[:count], context_count, 1, options.reply_tokens
                )
                pass_count, draft_count = result[1]["decode_batches"], result[1]["drafted_tokens"]
                label = f"pass of {count} with {draft_count / pass_count:.1f} drafts"
                print_timers(label, *result, pass_count)
        executor.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="ibm-granite/granite-3.1-1b-a400m-instruct")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--streams", type=int, nargs="+", default=[1, 20])
    parser.add_argument("--context-tokens", type=int, default=3100)
    parser.add_argument("--shared-tokens", type=int, default=1792)
    parser.add_argument("--prompts", type=int, default=4, help="distinct shared prefixes")
    parser.add_argument("--message-tokens", type=int, default=256)
    parser.add_argument("--reply-tokens", type=int, default=60)
    parser.add_argument("--draft-threshold", type=float, default=1.0)
    parser.add_argument("--repeats", type=int, default=3)
    asyncio.run(measure_passes(parser.parse_args()))


if __name__ == "__main__":
    main()
