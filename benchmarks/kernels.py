"""Measure each kernel, and the memory and VNNI rooflines, on one or more busy cores.

    python benchmarks/kernels.py --threads 24
    python benchmarks/kernels.py --model synthetic-large --filter attention

Every figure is per core: the median and the range of the repeats, which alternate between cases.
"""

import argparse
import mmap
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from stickymoe.kernels.attention import attend_rows
from stickymoe.kernels.experts import run_experts
from stickymoe.kernels.forward import Activations, create_activations, run_layers
from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kernels.lowering import LOWERING, add_byte_products
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.projections import project_qkv
from stickymoe.kernels.routing import route_rows
from stickymoe.kernels.sampling import sample_tokens
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Decoder, Row, Workspace
from stickymoe.kernels.tile_memory import load_tile, load_vector, prefetch_bytes, store_tile
from stickymoe.model.registry import load_model
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer, cast_pointer
from stickymoe.native.struct import Struct, allocate_array

MIN_POOL_BYTES = 512 << 20
MAX_DECODE_ROWS = 32
READ_BYTES = 1 << 20
RANDOM_COUNT = 1 << 16


class Fixture(Struct):
    """The memory of one thread. Each decode row is another sequence, so that its KV is cold."""

    decoder: Decoder
    workspace: Workspace
    buffers: Activations
    decode_rows: Pointer[Row]
    sequence_count: int
    prefill_rows: Pointer[Row]
    kv_pool: Pointer[np.uint8]
    layer_kv_bytes: int
    expert_addresses: Pointer[np.int64]
    random_integers: Pointer[np.int64]
    iteration: int


def create_fixture(packed_model, context_tokens, seed):
    config, rng = packed_model.config, np.random.default_rng(seed)
    block_count = (context_tokens + MAX_BATCH_ROWS // 2) // BLOCK_SIZE + 1
    sequence_bytes = config.num_layers * block_count * get_block_bytes(config)
    sequence_count = max(MAX_DECODE_ROWS, MIN_POOL_BYTES // sequence_bytes)
    memory = mmap.mmap(-1, sequence_count * sequence_bytes, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    pool = np.frombuffer(memory, np.uint8).reshape(config.num_layers, -1, get_block_bytes(config))
    tables = rng.permutation(pool.shape[1]).astype(np.int32).reshape(sequence_count, -1)
    fixture = Fixture(
        decoder=packed_model.decoder,
        workspace=packed_model.create_workspace(),
        buffers=create_activations(packed_model.decoder),
        decode_rows=create_rows([context_tokens - 1] * sequence_count, tables),
        sequence_count=sequence_count,
        prefill_rows=create_rows(range(BLOCK_SIZE), [tables[0]] * BLOCK_SIZE),
        kv_pool=pool,
        layer_kv_bytes=pool[0].nbytes,
        expert_addresses=packed_model.get_expert_addresses(),
        random_integers=rng.integers(0, 2**31, RANDOM_COUNT),
    )
    # Every block is a copy of one that the model computed.
    run_prefill_steps(fixture, BLOCK_SIZE, 0, 1)
    pool[:] = pool[:, tables[0, :1]]
    positions = np.arange(MAX_BATCH_ROWS) + context_tokens - MAX_BATCH_ROWS // 2
    fixture.prefill_rows = create_rows(positions.tolist(), [tables[0]] * MAX_BATCH_ROWS)
    return fixture


def create_rows(positions, block_tables):
    rows = allocate_array(Row, len(positions))
    for index, (position, table) in enumerate(zip(positions, block_tables, strict=True)):
        rows[index].set_fields(position=position, block_table=table, temperature=1, top_p=1)
    return rows


@kernel
def select_decode_batch(fixture, row_count, iteration):
    """Return the rows, the layer and its KV, cycling through the whole pool."""
    batch, layer = divmod(iteration, fixture.decoder.num_layers)
    rows = fixture.decode_rows + batch % (fixture.sequence_count // row_count) * row_count
    return rows, layer, fixture.kv_pool + layer * fixture.layer_kv_bytes


@kernel
def read_memory(fixture, _row_count, start, end):
    chunk_count = fixture.decoder.num_layers * fixture.layer_kv_bytes // READ_BYTES
    sums = load_vector(fixture.buffers.expert_sums, 64)
    for iteration in range(start, end):
        words = cast_pointer(fixture.kv_pool + iteration % chunk_count * READ_BYTES, np.int32)
        for word in range(0, READ_BYTES // 4, 64):
            prefetch_bytes(words + (word + 2048), 256)
            sums += load_vector(words + word, 64)
    store_tile(fixture.buffers.expert_sums, 64, sums)


@kernel
def multiply_registers(fixture, _row_count, start, end):
    words = fixture.buffers.expert_sums
    sums = load_tile(words, 64, 4, 64)
    unsigned = load_vector(cast_pointer(words, np.uint32), 64)
    for _ in range(start, end):
        sums = add_byte_products(sums, words, 1, unsigned)
    store_tile(words, 64, sums)


@kernel
def run_decode_attention(fixture, row_count, start, end):
    queries, outputs = fixture.buffers.queries, fixture.buffers.attention_outputs
    for iteration in range(start, end):
        rows, _, kv = select_decode_batch(fixture, row_count, iteration)
        attend_rows(fixture.decoder, fixture.workspace, rows, row_count, kv, queries, outputs)


@kernel
def run_prefill_attention(fixture, row_count, start, end):
    queries, outputs = fixture.buffers.queries, fixture.buffers.attention_outputs
    for iteration in range(start, end):
        rows, kv = fixture.prefill_rows, select_decode_batch(fixture, np.int64(1), iteration)[2]
        attend_rows(fixture.decoder, fixture.workspace, rows, row_count, kv, queries, outputs)


@kernel
def run_expert_calls(fixture, row_count, expert_index):
    """Send `row_count` rows to one expert, given by its index among those of all layers."""
    decoder, buffers = fixture.decoder, fixture.buffers
    ids, weights, sums = buffers.topk_ids, buffers.topk_weights, buffers.expert_sums
    for call in range(row_count * decoder.num_experts_per_tok):
        ids[call] = -1
    for row in range(row_count):
        ids[row * decoder.num_experts_per_tok] = 0
    addresses, inputs = fixture.expert_addresses + expert_index, buffers.expert_inputs
    run_experts(decoder, fixture.workspace, addresses, row_count, inputs, ids, weights, sums)


@kernel
def run_cached_expert(fixture, row_count, start, end):
    for _ in range(start, end):
        run_expert_calls(fixture, row_count, np.int64(0))


@kernel
def run_random_experts(fixture, row_count, start, end):
    expert_count = fixture.decoder.num_layers * fixture.decoder.num_experts
    for iteration in range(start, end):
        expert_index = fixture.random_integers[iteration % RANDOM_COUNT] % expert_count
        run_expert_calls(fixture, row_count, expert_index)


@kernel
def run_projections(fixture, row_count, start, end):
    decoder, workspace, buffers = fixture.decoder, fixture.workspace, fixture.buffers
    states, attended = buffers.hidden_states, buffers.attention_outputs
    inputs, ids, weights = buffers.expert_inputs, buffers.topk_ids, buffers.topk_weights
    for iteration in range(start, end):
        rows, layer, kv = select_decode_batch(fixture, row_count, iteration)
        project_qkv(decoder, workspace, layer, rows, row_count, states, kv, buffers.queries)
        route_rows(decoder, workspace, layer, row_count, attended, states, inputs, ids, weights)


@kernel
def run_output_head(fixture, row_count, start, end):
    for _ in range(start, end):
        rows, states = fixture.decode_rows, fixture.buffers.hidden_states
        sample_tokens(fixture.decoder, fixture.workspace, rows, row_count, states)


@kernel
def run_step(fixture, rows, row_count, iteration):
    """Run all layers on random printable ASCII token ids."""
    for row in range(row_count):
        random_integer = fixture.random_integers[(iteration * row_count + row) % RANDOM_COUNT]
        rows[row].token_id = 32 + random_integer % 95
    memory = fixture.kv_pool, fixture.layer_kv_bytes, fixture.expert_addresses
    run_layers(fixture.decoder, fixture.workspace, fixture.buffers, rows, row_count, *memory)


@kernel
def run_decode_steps(fixture, row_count, start, end):
    for iteration in range(start, end):
        rows = select_decode_batch(fixture, row_count, iteration * fixture.decoder.num_layers)[0]
        run_step(fixture, rows, row_count, iteration)
        run_output_head(fixture, row_count, iteration, iteration + 1)


@kernel
def run_prefill_steps(fixture, row_count, start, end):
    for iteration in range(start, end):
        run_step(fixture, fixture.prefill_rows, row_count, iteration)


class Case(NamedTuple):
    name: str
    function: Any
    row_count: int
    unit: str
    units_per_row: float


def list_cases(config, context_tokens):
    kv_gigabytes = context_tokens * config.kv_bytes_per_token / config.num_layers / 1e9
    gigascores = context_tokens * config.num_attention_heads / 1e9
    expert_gmacs = 3 * config.hidden_size * config.moe_intermediate_size / 1e9
    table = [
        ("roofline: memory", read_memory, [1], "GB/s", READ_BYTES / 1e9),
        ("decode attention", run_decode_attention, [1, 16], "GB/s", kv_gigabytes),
        ("prefill attention", run_prefill_attention, [256], "Gscore/s", gigascores),
        ("random expert", run_random_experts, [1, 2, 3, 8, 32], "GMAC/s", expert_gmacs),
        ("cached expert", run_cached_expert, [1, 3, 32], "GMAC/s", expert_gmacs),
        ("projections, router", run_projections, [1, 8], "row/s", 1),
        ("output head", run_output_head, [1, 32], "row/s", 1),
        ("decode step", run_decode_steps, [1, MAX_DECODE_ROWS], "token/s", 1),
        ("prefill step", run_prefill_steps, [256], "token/s", 1),
    ]
    if LOWERING == "vnni":  # LLVM would hoist the portable products out of the loop.
        table.insert(0, ("roofline: vpdpbusd", multiply_registers, [1], "GMAC/s", 1024 / 1e9))
    return [
        Case(name, function, row_count, unit, units_per_row)
        for name, function, row_counts, unit, units_per_row in table
        for row_count in row_counts
    ]


def measure_call_seconds(case, fixture, duration_s):
    """Run `case` for `duration_s` in a few long batches, so that threads rarely need the GIL."""
    call_count, batch_size, elapsed_s, start_time = 0, 1, 0.0, time.perf_counter()
    while elapsed_s < duration_s:
        case.function(fixture, case.row_count, fixture.iteration, fixture.iteration + batch_size)
        fixture.iteration += batch_size
        call_count += batch_size
        elapsed_s = time.perf_counter() - start_time
        batch_size = min(30 * call_count, int((duration_s / elapsed_s - 1) * call_count) + 1)
    return elapsed_s / call_count


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", default="synthetic-small")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--context-tokens", type=int, default=5600)
    parser.add_argument("--duration-s", type=float, default=0.2, help="per case and repeat")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--filter", default="", help="regular expression for case names")
    arguments = parser.parse_args()
    if not 256 <= arguments.context_tokens <= 32_000:
        parser.error(f"--context-tokens={arguments.context_tokens} is not between 256 and 32000")
    return arguments


def main():
    arguments = parse_arguments()
    packed_model = open_packed_model(load_model(arguments.model))
    context_tokens = arguments.context_tokens
    cases = list_cases(packed_model.config, context_tokens)
    timings = {case: [] for case in cases if re.search(arguments.filter, case.name)}
    with ThreadPoolExecutor(arguments.threads) as executor:
        create = partial(create_fixture, packed_model, context_tokens)
        fixtures = list(executor.map(create, range(arguments.threads)))
        for case in timings:
            case.function(fixtures[0], case.row_count, 0, 1)
        for case in list(timings) * arguments.repeats:
            measure = partial(measure_call_seconds, case, duration_s=arguments.duration_s)
            timings[case].append(statistics.harmonic_mean(list(executor.map(measure, fixtures))))
    print(f"{arguments.model}, {LOWERING}, {arguments.threads} threads, context {context_tokens}")
    for case, seconds in timings.items():
        median_s = statistics.median(seconds)
        print(
            f"{case.name:<20}{case.row_count:>4} rows"
            f"{case.row_count * case.units_per_row / median_s:>12.2f} {case.unit:<9}"
            f"{median_s * 1e6:>11.2f} us/call ({min(seconds) * 1e6:.2f}-{max(seconds) * 1e6:.2f})"
        )


if __name__ == "__main__":
    main()
