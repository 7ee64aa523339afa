"""Compares Granite's prefill and decode throughput with its roofline and with other servers.

    taskset -c 0-7 python -m benchmarks.granite.throughput \
        --transformers-python PYTHON --llama-batched-bench PROGRAM --gguf granite-Q8_0.gguf

The servers alternate on the same 8 cores. stickymoe is timed through HTTP, from the request to the
saved turn, and its replies are verified. The peers are timed in process.
"""

import argparse
import asyncio
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.granite.client import run_with_client, start_cluster
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.topology import load_topology
from stickymoe.model.registry import load_model
from tests.support.commands import assert_equal_to_reference, run_command


class Prefill(NamedTuple):
    """Prompts that are sent one at a time."""

    prompt_tokens: int
    prompt_count: int


class Decode(NamedTuple):
    stream_count: int
    context_tokens: int
    reply_tokens: int


TOPOLOGY = load_topology(Path(__file__).with_name("one-node.toml"))
COMPUTE_SITE, *LOG_SITES = TOPOLOGY.sites
CORE_COUNT = COMPUTE_SITE.cores_per_node
PREFILLS = [Prefill(512, 3), Prefill(2048, 1)]
DECODE = Decode(stream_count=32, context_tokens=128, reply_tokens=128)
# The same mean context in fewer steps, because the peers take up to a second for each.
PEER_DECODE = Decode(stream_count=32, context_tokens=184, reply_tokens=16)


def read_output(*command, **options):
    environment = os.environ | {"OMP_NUM_THREADS": str(CORE_COUNT)}
    result = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, env=environment, **options
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def compute_roofline(config, macs_per_s, bytes_per_s):
    """Return the rates at which either the multiplications or the memory reads saturate."""
    query_size = config.num_attention_heads * config.head_dim
    projection_size = 2 * (query_size + config.num_key_value_heads * config.head_dim)
    dense_weights = config.num_layers * config.hidden_size * (projection_size + config.num_experts)
    expert_weights = config.num_layers * 3 * config.hidden_size * config.moe_intermediate_size
    head_weights = config.vocab_size * config.hidden_size

    def compute_rate(row_count, mean_context, sampled_count, kv_tokens):
        row_macs = dense_weights + config.num_experts_per_tok * expert_weights
        row_macs += config.num_layers * 2 * query_size * mean_context
        byte_count = dense_weights + config.num_experts * expert_weights + head_weights
        byte_count += kv_tokens * config.kv_bytes_per_token
        macs = row_count * row_macs + sampled_count * head_weights
        return row_count / max(macs / macs_per_s, byte_count / bytes_per_s)

    stream_count, context = DECODE.stream_count, DECODE.context_tokens + DECODE.reply_tokens / 2
    rates = [compute_rate(tokens, tokens / 2, 1, tokens) for tokens, _ in PREFILLS]
    return [*rates, compute_rate(stream_count, context, stream_count, stream_count * context)]


def measure_roofline():
    options = ["--threads", CORE_COUNT, "--filter", "roofline"]
    output = read_output(sys.executable, "-m", "benchmarks.kernels", *options)
    gmacs, gigabytes = (
        CORE_COUNT * float(re.search(rf"([\d.]+) {unit}", output)[1]) for unit in ("GMAC/s", "GB/s")
    )
    print(f"{CORE_COUNT} cores: {gmacs:.0f} GMAC/s, {gigabytes:.1f} GB/s")
    return compute_roofline(load_model(TOPOLOGY.model).config, 1e9 * gmacs, 1e9 * gigabytes)


async def measure_prefill(client, node, prefill):
    messages = [client.sample_message(prefill.prompt_tokens) for _ in range(prefill.prompt_count)]
    start_s, token_count = time.perf_counter(), 0
    for message in messages:
        turn = await client.run_turn(client.create_dialogue(node), message, max_tokens=1)
        token_count += turn.event.usage.prompt_tokens - turn.event.usage.cached_tokens
    return token_count / (time.perf_counter() - start_s)


async def measure_decode(client, node):
    """The contexts are loaded untimed. The time includes the prefill of a short second message."""
    dialogue_ids = [client.create_dialogue(node) for _ in range(DECODE.stream_count)]
    for dialogue_id in dialogue_ids:
        message = client.sample_message(DECODE.context_tokens)
        await client.run_turn(dialogue_id, message, max_tokens=1)
    run_turn = partial(client.run_turn, max_tokens=DECODE.reply_tokens, ignore_eos=True)
    start_s = time.perf_counter()
    turns = await asyncio.gather(*(run_turn(key, "Explain") for key in dialogue_ids))
    elapsed_s = time.perf_counter() - start_s
    assert {turn.event.home for turn in turns} == {COMPUTE_SITE.name}
    return sum(turn.event.usage.completion_tokens for turn in turns) / elapsed_s


async def measure_server(client, nodes):
    await measure_prefill(client, nodes[0], Prefill(512, 1))
    rates = [await measure_prefill(client, nodes[0], prefill) for prefill in PREFILLS]
    return [*rates, await measure_decode(client, nodes[0])]


def measure_stickymoe(cluster, saved_dialogues):
    rates, dialogues = asyncio.run(run_with_client(cluster, measure_server))
    saved_dialogues.extend(dialogues)
    return rates


def measure_transformers(python, variant):
    parameters = json.dumps([TOPOLOGY.model, *variant.split(":"), PREFILLS, PEER_DECODE])
    module = "benchmarks.granite.transformers_peer"
    return json.loads(read_output(python, "-m", module, input=parameters))


def measure_llama_cpp(program, gguf, extra_options):
    def run_benchmark(stream_count, prompt_tokens, reply_tokens):
        options = ["-npp", prompt_tokens, "-ntg", reply_tokens, "-npl", stream_count, "-c", 16384]
        options += ["-pps", "-t", CORE_COUNT, "--output-format", "jsonl", *extra_options.split()]
        lines = read_output(program, "-m", gguf, *options).splitlines()
        return [json.loads(line) for line in lines if line.startswith("{")]

    rates = []
    for prompt_tokens, prompt_count in PREFILLS:
        results = run_benchmark(1, ",".join([str(prompt_tokens)] * prompt_count), 1)
        rates.append(prompt_count * prompt_tokens / sum(result["t_pp"] for result in results))
    [result] = run_benchmark(*PEER_DECODE)
    return [*rates, result["speed_tg"]]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--transformers-python", help="an interpreter with torch and transformers")
    parser.add_argument(
        "--transformers-variants",
        nargs="+",
        default=["bfloat16:grouped_mm"],
        metavar="DTYPE:EXPERTS_IMPLEMENTATION",
    )
    parser.add_argument("--llama-batched-bench", default="llama-batched-bench")
    parser.add_argument("--llama-options", default="", help="passed to llama-batched-bench")
    parser.add_argument("--gguf", type=Path, nargs="+", default=[])
    arguments = parser.parse_args()
    if (cpu_count := len(os.sched_getaffinity(0))) != CORE_COUNT:
        parser.error(f"the affinity mask has {cpu_count} CPUs; select {CORE_COUNT} with taskset")
    return arguments


def print_row(label, values):
    print(f"{label:42}" + "".join(f"{value:14.0f}" for value in values), flush=True)


def list_peer_cases(arguments):
    cases = {}
    if python := arguments.transformers_python:
        for variant in arguments.transformers_variants:
            cases[f"transformers {variant}"] = partial(measure_transformers, python, variant)
    for gguf in arguments.gguf:
        cases[f"llama.cpp {gguf.stem}"] = partial(
            measure_llama_cpp, arguments.llama_batched_bench, gguf, arguments.llama_options
        )
    return cases


def run_cases(cases, round_count):
    headings = [*(f"prefill {prefill.prompt_tokens}" for prefill in PREFILLS), "decode"]
    print(f"{'tokens/s':42}" + "".join(f"{heading:>14}" for heading in headings))
    results = defaultdict(list)
    for name in list(cases) * round_count:
        results[name].append(cases[name]())
        print_row(name, results[name][-1])
    for name, rates in results.items():
        print_row(f"median, {name}", np.median(rates, axis=0))


def main():
    arguments, dialogues = parse_arguments(), []
    interrupt_on_stop_signals()
    with start_cluster(TOPOLOGY) as cluster:
        for site in LOG_SITES:
            cluster_file = cluster.directory.cluster_file
            run_command("drain", site.name, "--cluster", cluster_file, check=True)
        cases = {
            "roofline": measure_roofline,
            "stickymoe": partial(measure_stickymoe, cluster, dialogues),
        }
        run_cases(cases | list_peer_cases(arguments), arguments.rounds)
    assert_equal_to_reference(dialogues, backend="fast")
    print(f"all {len(dialogues)} dialogues equal the reference")


if __name__ == "__main__":
    main()
