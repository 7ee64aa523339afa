"""Predicts a sequence's next tokens without running the model (journal/speculative-decoding.md).

With a small vocabulary, the drafter learns the mean logits that follow each token and applies the
true sampling noise to them. With a large one it uses prompt lookup. Either gives each candidate a
probability, and the draft is the tree of all paths that are probable enough. A draft never changes
a reply, so workers update the shared logit table without a lock.
"""

import math

import numpy as np

from stickymoe.kernels.sampling import compute_logits, write_noise
from stickymoe.kernels.structs import Decoder, Row, Workspace
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct, allocate_array

MAX_DRAFT_TOKENS = 31
_MAX_TABLE_VOCAB_SIZE = 1024
_MAX_TABLE_SAMPLES = 256
_RESIDUAL_RATE = 0.05
_SCORE_SCALE = 1.15
"""Calibrates the softmax of the table's scores to the measured acceptance."""
_LOOKUP_PROBABILITIES = (0.0, 0.2, 0.45, 0.6)
"""The acceptance of prompt lookup, by the number of matching tokens."""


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
    accepted_count: int
    residual_logits: Pointer[np.float32]
    """A moving average of the logit table's error on this sequence."""
    layer_inputs: Pointer[np.float32]
    """Hidden states by [draft token, layer], from which overwritten KV is recomputed."""


class Drafter(Struct):
    table_size: int
    """The vocabulary size, or 0 to use prompt lookup."""
    mean_logits: Pointer[np.float32]
    sample_counts: Pointer[np.int64]
    is_enabled: bool
    min_probability: float
    min_probability_per_position: float


def create_drafter(decoder: Decoder) -> Drafter:
    table_size = decoder.vocab_size if decoder.vocab_size <= _MAX_TABLE_VOCAB_SIZE else 0
    return Drafter(
        table_size=table_size,
        mean_logits=np.zeros((table_size, table_size), np.float32),
        sample_counts=np.zeros(table_size, np.int64),
    )


def create_draft(drafter: Drafter, decoder: Decoder) -> Draft:
    shape = (MAX_DRAFT_TOKENS, decoder.num_layers, decoder.hidden_size)
    return Draft(
        tokens=allocate_array(DraftToken, MAX_DRAFT_TOKENS),
        residual_logits=np.zeros(drafter.table_size, np.float32),
        # Prompt lookup never branches, so it overwrites no KV.
        layer_inputs=np.empty(shape if drafter.table_size else 0, np.float32),
    )


@kernel
def update_logit_table(
    drafter: Drafter,
    decoder: Decoder,
    workspace: Workspace,
    draft: Draft,
    token_id: int,
    hidden_state: Pointer[np.float32],
) -> None:
    """Learn from the final `hidden_state` of a row whose input was `token_id`."""
    compute_logits(decoder, workspace, 1, hidden_state)
    sample_count = min(drafter.sample_counts[token_id] + 1, _MAX_TABLE_SAMPLES)
    drafter.sample_counts[token_id] = sample_count
    mean_logits = drafter.mean_logits + token_id * drafter.table_size
    for index in range(drafter.table_size):
        error = workspace.float_rows[index] - mean_logits[index] - draft.residual_logits[index]
        mean_logits[index] += error / sample_count
        draft.residual_logits[index] += _RESIDUAL_RATE * error


@kernel
def _score_successors(
    drafter: Drafter,
    decoder: Decoder,
    draft: Draft,
    row: Row,
    token_id: int,
    weights: Pointer[np.float32],
) -> float:
    """Replace the sampling noise in `weights` with unnormalised probabilities; return their sum."""
    mean_logits = drafter.mean_logits + token_id * drafter.table_size
    max_score, total_weight = -math.inf, 0.0
    for index in range(drafter.table_size):
        score = mean_logits[index] + draft.residual_logits[index] + decoder.logit_bias[index]
        if row.ignore_eos and index == decoder.eos_token_id:
            score = -math.inf
        if score > -math.inf:
            score -= row.temperature * np.log2(weights[index])
        weights[index] = score
        max_score = max(max_score, weights[index])
    for index in range(drafter.table_size):
        exponent = np.float32(_SCORE_SCALE * (weights[index] - max_score))
        weights[index] = np.exp2(exponent) if exponent > -math.inf else 0
        total_weight += weights[index]
    return total_weight


@kernel
def draft_from_table(
    drafter: Drafter,
    decoder: Decoder,
    workspace: Workspace,
    draft: Draft,
    row: Row,
    max_position: int,
    min_probability: float,
) -> None:
    """Append to the empty `draft` the probable continuations of the token that `row` sampled.

    The stack of the depth-first search grows downward from the end of `draft.tokens`.
    """
    weights, stack_top = workspace.float_rows, MAX_DRAFT_TOKENS
    token_id, position, probability = row.sampled_token_id, row.position + 1, 1.0
    while True:
        if position < max_position:
            write_noise(row.seed, position, drafter.table_size, weights)
            scale = probability / _score_successors(drafter, decoder, draft, row, token_id, weights)
            weights[decoder.eos_token_id] = 0  # No row follows the end token.
            for index in range(drafter.table_size):
                if scale * weights[index] > min_probability and stack_top > draft.token_count:
                    stack_top -= 1
                    child = draft.tokens[stack_top]
                    child.token_id, child.position = index, position + 1
                    child.probability = scale * weights[index]
        if stack_top == MAX_DRAFT_TOKENS:
            return
        token = draft.tokens[stack_top]
        token_id, position, probability = token.token_id, token.position, token.probability
        if draft.token_count < stack_top:
            copy_elements(draft.tokens + draft.token_count, draft.tokens + stack_top, 1)
        draft.token_count += 1
        stack_top += 1


@kernel
def _find_longest_match(token_ids: Pointer[np.int32], position: int) -> tuple[int, int]:
    """Return the end and length of the latest longest earlier match of the tokens to `position`."""
    best_end, best_length, max_length = 0, 0, len(_LOOKUP_PROBABILITIES) - 1
    for end in range(position - 1, -1, -1):
        length, limit = 0, min(max_length, end + 1)
        while length < limit and token_ids[end - length] == token_ids[position - length]:
            length += 1
        if length > best_length:
            best_end, best_length = end, length
    return best_end, best_length


@kernel
def draft_from_prompt(
    draft: Draft,
    token_ids: Pointer[np.int32],
    position: int,
    max_position: int,
    min_probability: float,
) -> None:
    """Append to the empty `draft` what followed an earlier match of the tokens up to `position`."""
    end, match_length = _find_longest_match(token_ids, position)
    probability, max_length = 1.0, len(_LOOKUP_PROBABILITIES) - 1
    for index in range(min(MAX_DRAFT_TOKENS, position - end, max_position - position)):
        probability *= _LOOKUP_PROBABILITIES[min(match_length + index, max_length)]
        if probability <= min_probability:
            return
        token = draft.tokens[index]
        token.token_id, token.position = token_ids[end + index + 1], position + index + 1
        token.probability = probability
        draft.token_count += 1
