"""Predicts a row's logits from its input token (journal/draft-prediction.md).

The prediction is a sum of four terms, all learned online: the node's mean logits after that token,
the `context_regression`, the dialogue's mean residual over all tokens, and its residual after that
token. The last is a Kalman filter whose state drifts as the context grows. Logits are restricted to
the candidates: the tokens whose `logit_bias` is finite. A prediction never changes a reply, so
workers update the node's means without a lock.
"""

import math

import numpy as np

from stickymoe.kernels.lowering import round_to_int32
from stickymoe.kernels.structs import Decoder
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import convert_lanes, get_scalar, reduce_sum
from stickymoe.kernels.tile_memory import fill_tile, load_vector, store_vector
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct, allocate_array

_MAX_TABLE_VOCAB_SIZE = 320
_MAX_MEAN_SAMPLES = 1024
_PRIOR_DIALOGUE_SAMPLES, _MAX_DIALOGUE_SAMPLES = 12, 200
_PRIOR_NOISE_VARIANCE = 1.7
_RESIDUAL_VARIANCE = 0.6
"""The prior variance of a token's residual, in `noise_variance`s."""
_DRIFT_POSITIONS = 2000.0
"""The distance at which the correlation of a token's residuals falls to 1 / e."""
_RESIDUAL_STEP = 2.0**-8
"""The unit of the fixed-point residuals."""


class LogitTable(Struct):
    """The state that a node's dialogues share."""

    size: int
    """The candidate count rounded up to `LANES`, or 0 if the vocabulary is too large."""
    candidate_ids: Pointer[np.int64]
    candidate_indices: Pointer[np.int64]
    """The inverse of `candidate_ids`. Other token ids can only end a prompt. They share the end
    token's index, because no row follows that token.
    """
    logit_bias: Pointer[np.float32]
    mean_logits: Pointer[np.float32]
    sample_counts: Pointer[np.int64]


class TokenFilter(Struct):
    position: np.int32
    explained_variance: np.float32
    """The fraction of the residual's variance that its estimate explained at `position`."""


class Residuals(Struct):
    """How one dialogue's logits differ from `mean_logits`."""

    context_logits: Pointer[np.float32]
    """By [token, candidate]. Valid only during a reply, whose draft owns the memory."""
    common_logits: Pointer[np.float32]
    token_logits: Pointer[np.int16]
    filters: Pointer[TokenFilter]
    sample_count: int
    noise_variance: float
    """The variance of a logit around its exact residual."""


def create_logit_table(decoder: Decoder) -> LogitTable:
    if decoder.vocab_size > _MAX_TABLE_VOCAB_SIZE:
        return LogitTable()
    bias = np.array([decoder.logit_bias[index] for index in range(decoder.vocab_size)], np.float32)
    is_candidate = np.isfinite(bias)
    is_candidate[decoder.eos_token_id] = True
    candidate_ids = np.flatnonzero(is_candidate)
    padding = -len(candidate_ids) % LANES
    size = len(candidate_ids) + padding
    indices = is_candidate.cumsum() - 1
    return LogitTable(
        size=size,
        candidate_ids=np.pad(candidate_ids, (0, padding), "edge"),
        candidate_indices=np.where(is_candidate, indices, indices[decoder.eos_token_id]),
        logit_bias=np.pad(bias[candidate_ids], (0, padding), constant_values=-np.inf),
        mean_logits=np.zeros((size, size), np.float32),
        sample_counts=np.zeros(size, np.int64),
    )


def create_residuals(table_size: int) -> Residuals:
    return Residuals(
        common_logits=np.zeros(table_size, np.float32),
        token_logits=np.zeros((table_size, table_size), np.int16),
        filters=allocate_array(TokenFilter, table_size),
        sample_count=_PRIOR_DIALOGUE_SAMPLES,
        noise_variance=_PRIOR_NOISE_VARIANCE,
    )


def get_residual_bytes(table_size: int) -> int:
    return Residuals.size_bytes + table_size * (4 + 2 * table_size + TokenFilter.size_bytes)


@inline_kernel
def _advance_filter(token_filter: TokenFilter, position: int) -> tuple[float, float]:
    """Return the decay of the estimate until `position`, and its error in `noise_variance`s."""
    decay = math.exp(-abs(position - int(token_filter.position)) / _DRIFT_POSITIONS)
    return decay, _RESIDUAL_VARIANCE * (1 - float(token_filter.explained_variance) * decay * decay)


@inline_kernel
def _load_residuals(token_logits: Pointer[np.int16], decay: float) -> Tile:
    return convert_lanes(load_vector(token_logits, LANES), np.float32) * (decay * _RESIDUAL_STEP)


@kernel
def predict_logits(
    table: LogitTable, residuals: Residuals, index: int, position: int, logits: Pointer[np.float32]
) -> float:
    """Write the `logits` of candidate `index` at `position`; return the variance of their error."""
    decay, variance = _advance_filter(residuals.filters[index], position)
    offset = index * table.size
    for start in range(0, table.size, LANES):
        values = load_vector(table.mean_logits + (offset + start), LANES)
        values += load_vector(residuals.context_logits + (offset + start), LANES)
        values += load_vector(residuals.common_logits + start, LANES)
        values += _load_residuals(residuals.token_logits + (offset + start), decay)
        store_vector(logits + start, values)
    return residuals.noise_variance * (1 + variance)


@kernel
def record_logits(
    table: LogitTable, residuals: Residuals, index: int, position: int, logits: Pointer[np.float32]
) -> None:
    """Learn from the `logits` that the model computed for candidate `index` at `position`."""
    token_filter = residuals.filters[index]
    if token_filter.position == position:
        return  # Rows that differ only in their ancestors are not independent samples.
    decay, variance = _advance_filter(token_filter, position)
    token_gain = variance / (1 + variance)
    token_filter.position, token_filter.explained_variance = (
        position,
        1 - token_gain / _RESIDUAL_VARIANCE,
    )
    table.sample_counts[index] = min(table.sample_counts[index] + 1, _MAX_MEAN_SAMPLES)
    residuals.sample_count = min(residuals.sample_count + 1, _MAX_DIALOGUE_SAMPLES)
    mean_gain, common_gain = 1 / table.sample_counts[index], 1 / residuals.sample_count
    mean_logits = table.mean_logits + index * table.size
    token_logits = residuals.token_logits + index * table.size
    context_logits = residuals.context_logits + index * table.size
    square_sums = fill_tile(np.int64(0), 1, LANES)
    for start in range(0, table.size, LANES):
        actual = load_vector(logits + start, LANES) - load_vector(context_logits + start, LANES)
        means = load_vector(mean_logits + start, LANES)
        means += (actual - means) * mean_gain
        common = load_vector(residuals.common_logits + start, LANES)
        specific = _load_residuals(token_logits + start, decay)
        errors = actual - means - common - specific
        specific += errors * (token_gain * (1 - common_gain))
        steps = round_to_int32(specific / _RESIDUAL_STEP)
        store_vector(mean_logits + start, means)
        store_vector(residuals.common_logits + start, common + errors * common_gain)
        store_vector(token_logits + start, convert_lanes(steps, np.int16))
        square_sums += convert_lanes(round_to_int32(errors * errors / _RESIDUAL_STEP), np.int64)
    noise_variance = get_scalar(reduce_sum(square_sums)) * _RESIDUAL_STEP / (1 + variance)
    residuals.noise_variance += common_gain * (
        noise_variance / table.size - residuals.noise_variance
    )


@kernel
def extract_residuals(
    table: LogitTable, residuals: Residuals, fraction: float, totals: Pointer[np.float32]
) -> None:
    """Write the filters' estimates to `totals` by [token, candidate], and reduce by `fraction`."""
    common_logits, token_logits = residuals.common_logits, residuals.token_logits
    for offset in range(0, table.size * table.size, table.size):
        for index in range(table.size):
            steps = token_logits[offset + index]
            totals[offset + index] = common_logits[index] + steps * _RESIDUAL_STEP
            token_logits[offset + index] = np.int16(steps * (1 - fraction))
    for index in range(table.size):
        common_logits[index] *= 1 - fraction
