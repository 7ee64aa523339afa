"""Predicts a sequence's next tokens without running the model (journal/speculative-decoding.md).

With a small vocabulary, the drafter predicts logits and applies the true sampling noise to them.
With a large one it uses prompt lookup. Either gives each candidate a probability, and the draft is
the tree of all paths that are probable enough.
"""

import math

import numpy as np

from stickymoe.engine.speculation.logit_table import (
    LogitTable,
    Residuals,
    create_logit_table,
    predict_logits,
    record_logits,
)
from stickymoe.kernels.sampling import (
    MAX_LOGIT_ROWS,
    compute_logits,
    compute_noise_key,
    generate_gumbel_noise,
)
from stickymoe.kernels.softmax import compute_masses, find_argmax
from stickymoe.kernels.structs import Decoder, Row, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import convert_lanes, get_scalar, reduce_sum, view_lanes
from stickymoe.kernels.tile_memory import fill_tile, load_vector, store_vector
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer
from stickymoe.native.struct import Struct

MAX_DRAFT_TOKENS = MAX_LOGIT_ROWS - 1
_SCORE_SCALE = 2.2
"""A base-2 softmax with this scale approximates the argmax under unit Gaussian errors."""
_MIN_VARIANCE = 1e-6
_REJECTED_ROW_VARIANCE = 0.4
"""The error of logits that were computed with wrong ancestors, in `noise_variance`s."""
_REFILL_DECAY_TOKENS = 2.2
"""Each so many spare tokens in the jitter buffer divide the refill value of the next by e."""
_ROW_COST_POSITIONS = 3000
"""A row's cost besides attention, as the context length whose attention costs the same."""
_MEAN_POSITION = 5800


class DraftToken(Struct):
    token_id: int
    position: int
    probability: float
    """The estimated probability that this token and all of its ancestors are accepted."""


class Draft(Struct):
    """The speculation state of one sequence. The batch that holds the sequence owns it."""

    tokens: Pointer[DraftToken]
    """A tree in preorder: a token's parent is the nearest earlier one with a lower position."""
    token_count: int
    thresholds: Pointer[np.float64]
    """By depth, from 0: the probability above which a token gets a row."""
    accepted_count: int
    residuals: Residuals
    context_logits: Pointer[np.float32]
    """The memory of `residuals.context_logits`."""
    computed_rows: Pointer[Row]
    """The last pass's rows. A rejected one predicts a later row of its token and position."""
    computed_row_count: int
    computed_logits: Pointer[np.float32]
    """By [computed row, candidate], in a worker's workspace."""
    scores: Pointer[np.float32]
    """Scratch memory for one value per candidate."""
    kv_records: Pointer[np.uint8]
    """By [draft token, layer]: the KV of the rows whose slot is not their position."""


class Drafter(Struct):
    table: LogitTable
    is_enabled: bool
    min_probability: float
    row_delay: float
    row_delay_per_position: float
    """What a row adds to the pass, as a fraction of it. No token's value makes up for that."""
    refill_value: float
    """What a token that keeps a jitter buffer from underflow adds to 1 / `min_probability`."""
    pass_ns: int


def create_drafter(decoder: Decoder) -> Drafter:
    return Drafter(table=create_logit_table(decoder))


@kernel
def choose_thresholds(drafter: Drafter, draft: Draft, position: int, spare_count: float) -> None:
    """Write `draft.thresholds` for a jitter buffer with `spare_count` tokens left after the pass.

    A row's probability times its token's value must exceed its cost. A token is worth more the
    fewer precede it in the buffer, so a low buffer gets a wide tree (journal/draft-sizes.md).
    """
    row_cost = (position + _ROW_COST_POSITIONS) / (_MEAN_POSITION + _ROW_COST_POSITIONS)
    refill_value = drafter.refill_value / math.sqrt(row_cost)
    row_delay = drafter.row_delay + position * drafter.row_delay_per_position
    for depth in range(MAX_DRAFT_TOKENS + 1):
        urgency = math.exp(-max(spare_count + depth, 0.0) / _REFILL_DECAY_TOKENS)
        token_value = 1 / drafter.min_probability + refill_value * urgency
        draft.thresholds[depth] = 1 / token_value + row_delay


@kernel
def learn_from_rows(
    table: LogitTable,
    decoder: Decoder,
    workspace: Workspace,
    draft: Draft,
    rows: Pointer[Row],
    row_count: int,
    hidden_states: Pointer[np.float32],
) -> None:
    """Learn from a sequence's final `hidden_states`, and set `draft.computed_rows`."""
    stride = compute_logits(decoder, workspace, row_count, hidden_states)
    draft.computed_rows, draft.computed_row_count = rows, row_count
    draft.computed_logits = workspace.float_rows
    for row_index in range(row_count):
        row = rows[row_index]
        logits = draft.computed_logits + row_index * table.size
        for index in range(table.size):
            logits[index] = workspace.float_rows[row_index * stride + table.candidate_ids[index]]
        input_index = table.candidate_indices[row.token_id]
        record_logits(table, draft.residuals, input_index, row.position, logits)


@inline_kernel
def _estimate_logits(table: LogitTable, draft: Draft, token_id: int, position: int) -> float:
    """Write a row's expected logits to `draft.scores`; return the variance of their error."""
    for row_index in range(draft.computed_row_count):
        row = draft.computed_rows[row_index]
        if row.position == position and row.token_id == token_id:
            copy_elements(draft.scores, draft.computed_logits + row_index * table.size, table.size)
            return _REJECTED_ROW_VARIANCE * draft.residuals.noise_variance
    index = table.candidate_indices[token_id]
    return predict_logits(table, draft.residuals, index, position, draft.scores)


@inline_kernel
def _score_successors(
    table: LogitTable, decoder: Decoder, draft: Draft, row: Row, token_id: int, position: int
) -> int:
    """Write each candidate's int32 probability mass to `draft.scores`; return their sum."""
    scores, eos_index = draft.scores, table.candidate_indices[decoder.eos_token_id]
    variance = _estimate_logits(table, draft, token_id, position)
    noise_key = compute_noise_key(row.seed, position)
    for start in range(0, table.size, LANES):
        token_ids = view_lanes(load_vector(table.candidate_ids + start, LANES), np.uint64)
        logits = load_vector(scores + start, LANES) + load_vector(table.logit_bias + start, LANES)
        noise = generate_gumbel_noise(noise_key + token_ids)
        store_vector(scores + start, logits + noise * row.temperature)
    if row.ignore_eos:
        scores[eos_index] = -np.inf
    max_score, masses = scores[find_argmax(scores, table.size)], cast_pointer(scores, np.int32)
    scale = _SCORE_SCALE / math.sqrt(max(variance, _MIN_VARIANCE))
    sums = fill_tile(np.int64(0), 1, LANES)
    for start in range(0, table.size, LANES):
        values = compute_masses((load_vector(scores + start, LANES) - max_score) * scale)
        store_vector(masses + start, values)
        sums += convert_lanes(values, np.int64)
    masses[eos_index] = 0  # No row follows the end token.
    return int(get_scalar(reduce_sum(sums)))


@kernel
def draft_from_table(
    table: LogitTable,
    decoder: Decoder,
    draft: Draft,
    row: Row,
    max_position: int,
) -> None:
    """Append to the empty `draft` the probable continuations of the token that `row` sampled.

    `draft.computed_rows` and `draft.thresholds` must be current. The stack of the depth-first
    search grows downward from the end of `draft.tokens`.
    """
    masses, stack_top = cast_pointer(draft.scores, np.int32), MAX_DRAFT_TOKENS
    token_id, position, probability = row.sampled_token_id, row.position + 1, 1.0
    while True:
        min_probability = draft.thresholds[position - row.position - 1]
        if position < max_position and probability > min_probability:
            scale = probability / _score_successors(table, decoder, draft, row, token_id, position)
            for index in range(table.size):
                if scale * masses[index] > min_probability and stack_top > draft.token_count:
                    stack_top -= 1
                    child = draft.tokens[stack_top]
                    child.token_id, child.position = table.candidate_ids[index], position + 1
                    child.probability = scale * masses[index]
        if stack_top == MAX_DRAFT_TOKENS:
            return
        token = draft.tokens[stack_top]
        token_id, position, probability = token.token_id, token.position, token.probability
        if draft.token_count < stack_top:
            copy_elements(draft.tokens + draft.token_count, draft.tokens + stack_top, 1)
        draft.token_count += 1
        stack_top += 1
