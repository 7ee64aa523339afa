"""Measure each kernel, and the memory and VNNI rooflines, on one or more busy cores.

    python benchmarks/kernels.py --threads 24
    python benchmarks/kernels.py --model synthetic-large --filter attention

Every figure is per core: the median and the range of the repeats, which alternate between cases.
Times are thread CPU time, so another process on the same CPU does not count.

The roofline of a call is the longer of two times: its cold bytes at the measured read bandwidth
(`memory`), and its multiplications at the measured `vpdpbusd` rate. An attention score takes
`head_dim` MACs for its key, twice that for its value (weights have two bytes), and the multiplier
time of 10 more for its two scales and the denominator. The targets are 70% for decode attention,
and 50% for prefill attention and experts. Both rooflines are measured in the same run, so they
follow the CPU and its other load. A Zen 4 core peaks at 64 MACs per cycle. Only the `vnni`
lowering has the multiplication roofline.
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
from stickymoe.kernels.routing import add_attention_outputs, route_rows
from stickymoe.kernels.sampling import sample_tokens
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Decoder, Row, Workspace
from stickymoe.kernels.tile_memory import load_tile, load_vector, prefetch_bytes, store_tile
from stickymoe.model.registry import load_model
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer, cast_pointer
from stickymoe.native.struct import Struct, allocate_array

MIN_POOL_BYTES = 512 << 20
MAX_DECODE_ROWS = 32
DRAFT_SEQUENCES = 3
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
    draft_rows: Pointer[Row]
    kv_pool: Pointer[np.uint8]
    layer_kv_bytes: int
    expert_addresses: Pointer[np.int64]
    random_integers: Pointer[np.int64]
    iteration: int


def create_fixture(packed_model, context_tokens, is_contiguous, seed):
    config, rng = packed_model.config, np.random.default_rng(seed)
    block_count = (context_tokens + MAX_BATCH_ROWS // 2) // BLOCK_SIZE + 1
    sequence_bytes = config.num_layers * block_count * get_block_bytes(config)
    sequence_count = max(MAX_DECODE_ROWS, MIN_POOL_BYTES // sequence_bytes)
    memory = mmap.mmap(-1, sequence_count * sequence_bytes, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    pool = np.frombuffer(memory, np.uint8).reshape(config.num_layers, -1, get_block_bytes(config))
    tables = rng.permutation(pool.shape[1]).astype(np.int32).reshape(sequence_count, -1)
    if is_contiguous:
        tables.ravel().sort()
    fixture = Fixture(
        decoder=packed_model.decoder,
        workspace=packed_model.create_workspace(),
        buffers=create_activations(packed_model.decoder),
        decode_rows=create_rows([context_tokens - 1] * sequence_count, tables),
        sequence_count=sequence_count,
        prefill_rows=create_rows(range(BLOCK_SIZE), [tables[0]] * BLOCK_SIZE),
        draft_rows=allocate_array(Row, MAX_BATCH_ROWS),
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
    heads = np.int64(0), fixture.decoder.num_key_value_heads
    for iteration in range(start, end):
        rows, _, kv = select_decode_batch(fixture, row_count, iteration)
        attend_rows(
            fixture.decoder, fixture.workspace, rows, row_count, kv, queries, outputs, *heads
        )


@kernel
def run_draft_attention(fixture, row_count, start, end):
    """Divide the rows among `DRAFT_SEQUENCES` sequences, at consecutive positions of each."""
    queries, outputs = fixture.buffers.queries, fixture.buffers.attention_outputs
    rows, heads = fixture.draft_rows, (np.int64(0), fixture.decoder.num_key_value_heads)
    for iteration in range(start, end):
        first_rows, _, kv = select_decode_batch(fixture, DRAFT_SEQUENCES, iteration)
        for row in range(row_count):
            sequence, depth = divmod(row, row_count // DRAFT_SEQUENCES)
            rows[row].block_table = first_rows[sequence].block_table
            rows[row].position = first_rows[sequence].position + depth
        attend_rows(
            fixture.decoder, fixture.workspace, rows, row_count, kv, queries, outputs, *heads
        )


@kernel
def run_prefill_attention(fixture, row_count, start, end):
    queries, outputs = fixture.buffers.queries, fixture.buffers.attention_outputs
    heads = np.int64(0), fixture.decoder.num_key_value_heads
    for iteration in range(start, end):
        rows, kv = fixture.prefill_rows, select_decode_batch(fixture, np.int64(1), iteration)[2]
        attend_rows(
            fixture.decoder, fixture.workspace, rows, row_count, kv, queries, outputs, *heads
        )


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
    heads, channels = (np.int64(0), decoder.num_key_value_heads), (np.int64(0), decoder.hidden_size)
    for iteration in range(start, end):
        rows, layer, kv = select_decode_batch(fixture, row_count, iteration)
        project_qkv(decoder, workspace, layer, rows, row_count, states, kv, buffers.queries, *heads)
        add_attention_outputs(decoder, workspace, layer, row_count, attended, states, *channels)
        route_rows(decoder, workspace, layer, row_count, states, inputs, ids, weights)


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
    cold_bytes: int = 0
    mac_count: int = 0


MEMORY_CASE = Case("roofline: memory", read_memory, 1, "GB/s", READ_BYTES / 1e9, READ_BYTES)
MULTIPLY_CASE = Case("roofline: vpdpbusd", multiply_registers, 1, "GMAC/s", 1024 / 1e9, 0, 1024)
# LLVM would hoist the other lowerings' products out of the loop.
ROOFLINE_CASES = [MULTIPLY_CASE, MEMORY_CASE] if LOWERING == "vnni" else [MEMORY_CASE]


def list_attention_cases(config, context_tokens):
    kv_bytes = context_tokens * config.kv_bytes_per_token // config.num_layers
    score_count = context_tokens * config.num_attention_heads
    row_macs = score_count * (3 * config.head_dim + 10)
    decode = "decode attention", run_decode_attention
    for rows in 1, 16:
        yield Case(*decode, rows, "GB/s", kv_bytes / 1e9, rows * kv_bytes, rows * row_macs)
    draft, rate = ("draft attention", run_draft_attention), ("Gscore/s", score_count / 1e9)
    for rows in 2 * DRAFT_SEQUENCES, 3 * DRAFT_SEQUENCES:
        yield Case(*draft, rows, *rate, DRAFT_SEQUENCES * kv_bytes, rows * row_macs)
    yield Case("prefill attention", run_prefill_attention, 256, *rate, kv_bytes, 256 * row_macs)


def list_cases(config, context_tokens):
    yield from list_attention_cases(config, context_tokens)
    macs = 3 * config.hidden_size * config.moe_intermediate_size
    for name, function, row_counts, cold_bytes in [
        ("random expert", run_random_experts, [1, 2, 3, 8, 32], macs),
        ("cached expert", run_cached_expert, [1, 3, 32], 0),
    ]:
        for rows in row_counts:
            yield Case(name, function, rows, "GMAC/s", macs / 1e9, cold_bytes, rows * macs)
    for name, function, row_counts, unit in [
        ("projections, router", run_projections, [1, 8, MAX_DECODE_ROWS], "row/s"),
        ("output head", run_output_head, [1, 32], "row/s"),
        ("decode step", run_decode_steps, [1, MAX_DECODE_ROWS], "token/s"),
        ("prefill step", run_prefill_steps, [256], "token/s"),
    ]:
        yield from (Case(name, function, rows, unit, 1) for rows in row_counts)


def format_roofline(case, median_seconds):
    """Return the fraction of its roofline that `case` reached, and the resource that sets it."""
    if case in ROOFLINE_CASES:
        return ""
    byte_s = median_seconds[MEMORY_CASE] / MEMORY_CASE.cold_bytes
    mac_s = median_seconds.get(MULTIPLY_CASE, 0) / MULTIPLY_CASE.mac_count
    limit_s, name = max((case.cold_bytes * byte_s, "memory"), (case.mac_count * mac_s, "vpdpbusd"))
    return f"{limit_s / median_seconds[case]:4.0%} of {name}" if limit_s else ""


def measure_call_seconds(case, fixture, duration_s):
    """Run `case` for `duration_s` in a few long batches, so that threads rarely need the GIL."""
    call_count, batch_size, elapsed_s, start_time = 0, 1, 0.0, time.thread_time()
    while elapsed_s < duration_s:
        case.function(fixture, case.row_count, fixture.iteration, fixture.iteration + batch_size)
        fixture.iteration += batch_size
        call_count += batch_size
        elapsed_s = time.thread_time() - start_time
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
    parser.add_argument("--contiguous", action="store_true", help="do not scatter KV blocks")
    arguments = parser.parse_args()
    if not 256 <= arguments.context_tokens <= 32_000:
        parser.error(f"--context-tokens={arguments.context_tokens} is not between 256 and 32000")
    return arguments


def main():
    arguments = parse_arguments()
    packed_model = open_packed_model(load_model(arguments.model))
    context_tokens = arguments.context_tokens
    cases = list_cases(packed_model.config, context_tokens)
    timings = {case: [] for case in ROOFLINE_CASES}
    timings |= {case: [] for case in cases if re.search(arguments.filter, case.name)}
    with ThreadPoolExecutor(arguments.threads) as executor:
        create = partial(create_fixture, packed_model, context_tokens, arguments.contiguous)
        fixtures = list(executor.map(create, range(arguments.threads)))
        for case in timings:
            case.function(fixtures[0], case.row_count, 0, 1)
        for case in list(timings) * arguments.repeats:
            measure = partial(measure_call_seconds, case, duration_s=arguments.duration_s)
            timings[case].append(statistics.harmonic_mean(list(executor.map(measure, fixtures))))
    print(f"{arguments.model}, {LOWERING}, {arguments.threads} threads, context {context_tokens}")
    median_seconds = {case: statistics.median(seconds) for case, seconds in timings.items()}
    for case, seconds in timings.items():
        median_s, units = median_seconds[case], case.row_count * case.units_per_row
        print(
            f"{case.name:<20}{case.row_count:>4} rows"
            f"{units / median_s:>12.2f} {case.unit:<9}"
            f"{format_roofline(case, median_seconds):<16}"
            f"{median_s * 1e6:>11.2f} us/call"
            f"  ({units / max(seconds):.2f}-{units / min(seconds):.2f} {case.unit})"
        )


if __name__ == "__main__":
    main()
