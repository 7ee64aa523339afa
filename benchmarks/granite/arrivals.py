"""Sends the support workload's turns to the step loop of one node that holds every expert.

    python -m benchmarks.granite.arrivals --variants merges_prompts=0 merges_prompts=1

The variants set fields of the scheduler, and alternate on the same arrivals. There is no history
load: each turn prefills the end of one of four prompts again, in a copy of its KV. Times are taken
at the engine, without pacing, and 20 ms are allowed for the entry node.
"""

import argparse
import asyncio
import os
import select
import time

import numpy as np

from benchmarks.step_loop import allocate_pool, create_executor
from stickymoe.bench.load import english_text
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.load_control.prefill_planning import PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.engine.warmup import prepare_engine
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.slo import is_on_time

MODEL = "ibm-granite/granite-3.1-1b-a400m-instruct"
PROMPT_COUNT, SLOTS_PER_PROMPT, SHARED_BLOCK_COUNT = 4, 16, 7
MAX_REPLY_TOKENS, FRAMING_TOKENS, ENTRY_DELAY_S = 600, 12, 0.02
TIMERS = "decode_attention_ns", "prefill_attention_ns", "dense_ns", "expert_ns", "spin_ns"


def create_prompt(tokenizer, seed):
    rng = np.random.default_rng(seed)
    system = english_text.generate_sentences(english_text.POLICY_SENTENCES, 9000, rng)
    message = english_text.generate_sentences(english_text.CUSTOMER_SENTENCES, 5000, rng)
    return tokenizer.encode_prompt(message, system, True)


def draw_length(rng, mean, sigma, max_length):
    return min(round(rng.lognormal(np.log(mean) - sigma**2 / 2, sigma)) + 1, max_length)


class Node:
    def __init__(self, model, epoll, worker_count):
        self.prompts = [create_prompt(model.source.tokenizer, n) for n in range(PROMPT_COUNT)]
        block_count = count_blocks(max(map(len, self.prompts)) + MAX_REPLY_TOKENS)
        shape = PROMPT_COUNT, SLOTS_PER_PROMPT, block_count
        self.tables = np.arange(np.prod(shape), dtype=np.int32).reshape(shape)
        self.tables[..., :SHARED_BLOCK_COUNT] = self.tables[:, :1, :SHARED_BLOCK_COUNT]
        self.free_tables = [asyncio.Queue() for _ in self.prompts]
        self.pool = allocate_pool(model.config, self.tables.size)
        self.executor = create_executor(model, self.pool, epoll, worker_count)
        home = PrefillNode("home", worker_count, 0.0)
        self.planner = PrefillPlanner(model.config, lambda: home, list)

    async def compute_prompts(self):
        for index, tables in enumerate(self.tables):
            self.free_tables[index].put_nowait(tables[0])
            await self.run_turn(index, len(self.prompts[index]), 1, 0)
            for table in tables[1:]:
                own = slice(SHARED_BLOCK_COUNT, None)
                self.pool[:, table[own]] = self.pool[:, tables[0, own]]
                self.free_tables[index].put_nowait(table)

    async def run_turn(self, prompt_index, message_count, reply_count, seed):
        """Return each token's time since the request."""
        start_s, times_s, token_ids = time.monotonic(), [], self.prompts[prompt_index]
        table, cached_count = (
            await self.free_tables[prompt_index].get(),
            len(token_ids) - message_count,
        )
        sampling = SamplingParams(reply_count, 0.7, seed=seed, ignore_eos=True)
        request = GenerationRequest(str(seed), token_ids, message_count, sampling)
        sequence = self.executor.start_sequence(
            request,
            table[: count_blocks(request.max_length)],
            self.planner.plan_range(cached_count, len(token_ids), True).schedule,
            lambda new_ids: times_s.extend([time.monotonic() - start_s] * len(new_ids)),
            resident_count=cached_count,
        )
        await sequence.status
        self.free_tables[prompt_index].put_nowait(table)
        return np.array(times_s) + ENTRY_DELAY_S


async def track_pass_time(scheduler):
    statistics = scheduler.statistics
    while True:
        latency_ns, row_count = statistics.decode_latency_ns, statistics.decode_rows
        await asyncio.sleep(0.5)
        if row_count := statistics.decode_rows - row_count:
            scheduler.drafter.pass_ns = (statistics.decode_latency_ns - latency_ns) // row_count


async def measure_variant(node, options, seed):
    rng, statistics, tasks = np.random.default_rng(seed), node.executor.scheduler.statistics, []
    counters = statistics.get_fields()
    for index in range(int(options.turns_per_s * options.duration_s)):
        await asyncio.sleep(rng.exponential(1 / options.turns_per_s))
        message_count = FRAMING_TOKENS + draw_length(rng, 40, 1.7, 400)
        reply_count = 1 + draw_length(rng, 120, 0.8, MAX_REPLY_TOKENS - 1)
        turn = node.run_turn(rng.integers(PROMPT_COUNT), message_count, reply_count, index)
        tasks.append(asyncio.create_task(turn))
    turns = await asyncio.gather(*tasks)
    growth = {name: value - counters[name] for name, value in statistics.get_fields().items()}
    first_token_ms = np.percentile([1000 * times_s[0] for times_s in turns], [50, 90]).round()
    timers = " ".join(f"{growth[name] / growth['decode_tokens'] / 1e6:.2f}" for name in TIMERS)
    return (
        f"pass {growth['decode_latency_ns'] / growth['decode_rows'] / 1e6:.1f} ms, "
        f"{1 + growth['accepted_tokens'] / growth['decode_rows']:.2f} tokens; "
        f"first token {first_token_ms} ms; "
        f"{sum(not is_on_time(0, times_s) for times_s in turns)} of {len(turns)} late; "
        f"core-ms per token {timers}"
    )


async def compare_variants(options):
    with select.epoll() as epoll:
        node = Node(prepare_engine(load_model(MODEL)), epoll, len(os.sched_getaffinity(0)))
        scheduler = node.executor.scheduler
        scheduler.drafter.set_fields(is_enabled=True, min_probability=options.draft_threshold)
        node.executor.start()
        node.executor.assign_cpus()
        await node.compute_prompts()
        tracker = asyncio.create_task(track_pass_time(scheduler))
        print(f"Prompts of {list(map(len, node.prompts))} tokens. Timers: {' '.join(TIMERS)}")
        for seed in range(options.repeats):
            for variant in options.variants:
                settings = (setting.split("=") for setting in variant.split(","))
                scheduler.set_fields(**{name: int(value) for name, value in settings})
                print(f"{variant}: {await measure_variant(node, options, seed)}", flush=True)
        tracker.cancel()
        node.executor.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns-per-s", type=float, default=3.5)
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--draft-threshold", type=float, default=0.25)
    parser.add_argument("--variants", nargs="+", default=["merges_prompts=1"])
    parser.add_argument("--repeats", type=int, default=3)
    asyncio.run(compare_variants(parser.parse_args()))


if __name__ == "__main__":
    main()
