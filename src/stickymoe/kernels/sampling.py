"""The output head: logits, seeded sampling and the hash of the final hidden state."""

import math

import numpy as np

from stickymoe.kernels.linear import apply_linear, compute_channels, get_output_stride
from stickymoe.kernels.quantization import normalize_rows
from stickymoe.kernels.softmax import add_vectors, compute_masses, find_argmax
from stickymoe.kernels.structs import Decoder, Row, Workspace
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import (
    convert_lanes,
    get_scalar,
    reduce_max,
    reduce_sum,
    select_lanes,
    view_lanes,
)
from stickymoe.kernels.tile_memory import fill_tile, get_lane_indices, load_vector, store_vector
from stickymoe.model.arithmetic import MASS_SCALE
from stickymoe.model.arrays import Float32Array
from stickymoe.model.hashing import GOLDEN_GAMMA, MIX_MULTIPLIERS
from stickymoe.model.noise import LN_2, LOG_COEFFICIENTS, UNIFORM_SCALE
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer, get_pointer

# Bounds the memory for logits.
MAX_LOGIT_ROWS = 32


def allocate_logits(vocab_size: int, row_count: int) -> tuple[Float32Array, Pointer[np.float32]]:
    """Return the memory for `Row.logits`, and a view of it without each row's padding."""
    padded = np.empty((row_count, vocab_size + -vocab_size % LANES), np.float32)
    return padded[:, :vocab_size], get_pointer(padded)


@inline_kernel
def _hash_uint64(values: Tile) -> Tile:
    mixed = values + GOLDEN_GAMMA
    mixed = (mixed ^ (mixed >> 30)) * MIX_MULTIPLIERS[0]
    mixed = (mixed ^ (mixed >> 27)) * MIX_MULTIPLIERS[1]
    return mixed ^ (mixed >> 31)


@inline_kernel
def _hash_hidden_state(hidden_state: Pointer[np.float32], size: int) -> Tile:
    sums = fill_tile(np.uint64(0), 1, LANES)
    for start in range(0, size, LANES):
        bits = view_lanes(load_vector(hidden_state + start, LANES), np.uint32)
        channels = get_lane_indices(np.uint64, LANES) + start
        sums += _hash_uint64((channels << 32) | convert_lanes(bits, np.uint64))
    return reduce_sum(sums)


@inline_kernel
def _compute_negative_log(values: Tile) -> Tile:
    bits = view_lanes(values, np.int32)
    exponents = convert_lanes(126 - (bits >> 23), np.float32)
    mantissas = view_lanes((bits & 0x007FFFFF) | 0x3F000000, np.float32)
    ratios = (1 - mantissas) / (1 + mantissas)
    squares = ratios * ratios
    linear, cubic, quintic = LOG_COEFFICIENTS
    return exponents * LN_2 + ((squares * quintic + cubic) * squares + linear) * ratios


@inline_kernel
def _generate_noise(hash_inputs: Tile) -> Tile:
    odd_integers = convert_lanes(_hash_uint64(hash_inputs) >> 40, np.int32) | 1
    return _compute_negative_log(convert_lanes(odd_integers, np.float32) * UNIFORM_SCALE)


@inline_kernel
def compute_noise_key(seed: np.uint64, position: int) -> Tile:
    """Return the value that, plus a token id, is the hash input of that token's noise."""
    return _hash_uint64(_hash_uint64(fill_tile(seed, 1, LANES)) + position)


@inline_kernel
def generate_gumbel_noise(hash_inputs: Tile) -> Tile:
    """Return the sampling noise as an addend of base-2 logits at temperature 1."""
    return _compute_negative_log(_generate_noise(hash_inputs)) * (1 / LN_2)


@inline_kernel
def _sum_masses(masses: Pointer[np.int32], size: int, threshold: int) -> int:
    """Return the sum of the masses that are at least `threshold`."""
    sums = fill_tile(np.int64(0), 1, LANES)
    for start in range(0, size, LANES):
        values = load_vector(masses + start, LANES)
        sums += convert_lanes(select_lanes(values, values >= threshold, 0), np.int64)
    return int(get_scalar(reduce_sum(sums)))


@inline_kernel
def _find_mass_threshold(masses: Pointer[np.int32], size: int, top_p: np.float32) -> int:
    """Bisect for the largest threshold that retains `top_p` of the total mass."""
    low, high = 1, int(MASS_SCALE)
    required_mass = math.ceil(np.float64(top_p) * _sum_masses(masses, size, low))
    while low < high:
        middle = (low + high + 1) // 2
        if _sum_masses(masses, size, middle) >= required_mass:
            low = middle
        else:
            high = middle - 1
    return low


@inline_kernel
def _perturb_logits(row: Row, logits: Pointer[np.float32], size: int) -> None:
    """Replace each logit with its mass divided by its noise, or with 0 outside `top_p`."""
    max_logit, masses = logits[find_argmax(logits, size)], cast_pointer(logits, np.int32)
    for start in range(0, size, LANES):
        exponents = (load_vector(logits + start, LANES) - max_logit) / row.temperature
        store_vector(masses + start, compute_masses(exponents))
    threshold = _find_mass_threshold(masses, size, row.top_p) if row.top_p < 1 else 1
    hash_inputs = compute_noise_key(row.seed, row.position) + get_lane_indices(np.uint64, LANES)
    for start in range(0, size, LANES):
        values = load_vector(masses + start, LANES)
        retained = convert_lanes(select_lanes(values, values >= threshold, 0), np.float32)
        if get_scalar(reduce_max(values)) >= threshold:
            retained /= _generate_noise(hash_inputs + start)
        store_vector(logits + start, retained)


@kernel
def select_token(decoder: Decoder, row: Row, logits: Pointer[np.float32]) -> int:
    """Return the sampled id, or `eos_token_id` if it is any end token. Overwrites `logits`."""
    if row.ignore_eos:
        logits[decoder.eos_token_id] = -np.inf
        for index in range(decoder.extra_end_token_count):
            logits[decoder.extra_end_tokens[index]] = -np.inf
    if row.temperature != 0:
        _perturb_logits(row, logits, decoder.vocab_size)
    token_id = find_argmax(logits, decoder.vocab_size)
    for index in range(decoder.extra_end_token_count):
        if token_id == decoder.extra_end_tokens[index]:
            return decoder.eos_token_id
    return token_id


@inline_kernel
def compute_logits(
    decoder: Decoder, workspace: Workspace, row_count: int, hidden_states: Pointer[np.float32]
) -> int:
    """Write logits, without `logit_bias`, to `workspace.float_rows`. Return its row stride."""
    size, inputs = decoder.hidden_size, workspace.quantized_rows
    normalize_rows(decoder, hidden_states, row_count, inputs)
    weights = decoder.lm_head
    return apply_linear(workspace, weights, size, decoder.vocab_size, inputs, row_count, weights)


@kernel
def compute_logit_part(
    decoder: Decoder,
    workspace: Workspace,
    row_count: int,
    hidden_states: Pointer[np.float32],
    logits: Pointer[np.float32],
    first_id: int,
    end_id: int,
) -> None:
    """Write whole panels of `compute_logits` to `logits`, whose rows have the same stride."""
    size, inputs, weights = decoder.hidden_size, workspace.quantized_rows, decoder.lm_head
    normalize_rows(decoder, hidden_states, row_count, inputs)
    stride = compute_channels(
        workspace, weights, size, decoder.vocab_size, inputs, row_count, weights, first_id, end_id
    )
    for start in range(first_id, row_count * stride, stride):
        copy_elements(logits + start, workspace.float_rows + start, end_id - first_id)


@kernel
def sample_logits(
    decoder: Decoder,
    rows: Pointer[Row],
    row_count: int,
    hidden_states: Pointer[np.float32],
    logits: Pointer[np.float32],
) -> None:
    """Like `sample_tokens`, with the rows' result of `compute_logits`, which it overwrites."""
    size, padded_size = decoder.hidden_size, decoder.vocab_size + -decoder.vocab_size % LANES
    for index in range(row_count):
        row, row_logits = rows[index], logits + index * get_output_stride(decoder.vocab_size)
        add_vectors(row_logits, decoder.logit_bias, decoder.vocab_size)
        if row.exports_logits:
            offset = (row.position - row.first_position) * padded_size
            copy_elements(row.logits + offset, row_logits, padded_size)
        else:
            row.sampled_token_id = select_token(decoder, row, row_logits)
        row.state_hash = get_scalar(_hash_hidden_state(hidden_states + index * size, size))


@kernel
def sample_tokens(
    decoder: Decoder,
    workspace: Workspace,
    rows: Pointer[Row],
    row_count: int,
    hidden_states: Pointer[np.float32],
) -> None:
    """Set `sampled_token_id` and `state_hash` of each row from its final hidden state."""
    for start in range(0, row_count, MAX_LOGIT_ROWS):
        count = min(MAX_LOGIT_ROWS, row_count - start)
        states = hidden_states + start * decoder.hidden_size
        compute_logits(decoder, workspace, count, states)
        sample_logits(decoder, rows + start, count, states, workspace.float_rows)
