"""Drafts from earlier occurrences of a sequence's last tokens (journal/draft-prediction.md).

Only the sequence's own context is read, so acceptance reveals nothing about other dialogues.
"""

import numpy as np

from stickymoe.engine.speculation.drafting import MAX_DRAFT_TOKENS, Draft
from stickymoe.kernels.structs import Workspace
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer

_MAX_MATCH_LENGTH = 16
_MEDIAN_MATCH_LENGTH = 2
"""A single match of this length predicts the next token half of the time."""


@inline_kernel
def _predict_successor(
    token_ids: Pointer[np.int32], position: int, weights: Pointer[np.float32]
) -> tuple[int, float]:
    """Return the most probable token after `position`, and its probability.

    Each earlier match adds the square of its length to the weight of the token that followed it.
    """
    for end in range(position):
        if token_ids[end] == token_ids[position]:
            weights[token_ids[end + 1]] = 0
    best_id, best_weight, total_weight, max_length = 0, 0.0, 0, 1
    for end in range(position):
        if token_ids[end] != token_ids[position]:
            continue
        length, limit, successor_id = 1, min(_MAX_MATCH_LENGTH, end + 1), token_ids[end + 1]
        while length < limit and token_ids[end - length] == token_ids[position - length]:
            length += 1
        weights[successor_id] += length * length
        total_weight, max_length = total_weight + length * length, max(max_length, length)
        if weights[successor_id] >= best_weight:
            best_id, best_weight = successor_id, weights[successor_id]
    return best_id, best_weight / (total_weight + _MEDIAN_MATCH_LENGTH * max_length)


@kernel
def draft_from_prompt(
    workspace: Workspace,
    draft: Draft,
    token_ids: Pointer[np.int32],
    position: int,
    max_position: int,
    min_probability: float,
) -> None:
    """Write a chain of probable tokens to the empty `draft` and to `token_ids` after `position`."""
    probability = 1.0
    while position < max_position and draft.token_count < MAX_DRAFT_TOKENS:
        token_id, acceptance = _predict_successor(token_ids, position, workspace.float_rows)
        position, probability = position + 1, probability * acceptance
        if probability <= min_probability:
            return
        token = draft.tokens[draft.token_count]
        token.token_id, token.position, token.probability = token_id, position, probability
        token_ids[position] = token_id
        draft.token_count += 1
