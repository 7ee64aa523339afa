"""Predicts a dialogue's residuals from its token frequencies (journal/draft-prediction.md).

A dialogue's own filters need a sample of each token, and lag after a long message. Most of what
they learn is a function of the context's token frequencies, which a node learns from all of its
dialogues by recursive least squares. It predicts before a reply and learns after it, both on the
event loop, so workers read only the prediction.
"""

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.speculation.logit_table import LogitTable, Residuals, extract_residuals
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import zero_elements
from stickymoe.native.pointer import Pointer, get_pointer

Features = NDArray[np.float64]

_FEATURE_COUNT = 96
_PRIOR_TOKEN_COUNT = 400
"""Added to each context, uniformly, because a short one's frequencies are mostly noise."""
_PRIOR_WEIGHT_VARIANCE = 10.0
_FULL_WEIGHT_TOKEN_COUNT = 300
"""A shorter reply counts as that fraction of a sample."""


def compute_features(context_ids: NDArray[np.int32]) -> Features:
    """Return a unit vector: the square roots of the frequencies of the token ids' hashes."""
    counts = np.bincount(context_ids % _FEATURE_COUNT, minlength=_FEATURE_COUNT)
    smoothed_counts = counts + _PRIOR_TOKEN_COUNT / _FEATURE_COUNT
    features: Features = np.sqrt(smoothed_counts / smoothed_counts.sum())
    return features


@kernel
def sum_weighted_rows(
    matrix: Pointer[np.float32], size: int, factors: Pointer[np.float64], sums: Pointer[np.float32]
) -> None:
    zero_elements(sums, size)
    for feature in range(_FEATURE_COUNT):
        row, factor = matrix + feature * size, np.float32(factors[feature])
        for index in range(size):
            sums[index] += factor * row[index]


@kernel
def add_outer_product(
    matrix: Pointer[np.float32], size: int, factors: Pointer[np.float64], terms: Pointer[np.float32]
) -> None:
    for feature in range(_FEATURE_COUNT):
        row, factor = matrix + feature * size, np.float32(factors[feature])
        for index in range(size):
            row[index] += factor * terms[index]


class ContextRegression:
    def __init__(self, table: LogitTable) -> None:
        self._table, self._size = table, table.size**2
        self._weights = get_pointer(np.zeros((_FEATURE_COUNT, self._size), np.float32))
        self._errors = get_pointer(np.zeros(self._size, np.float32))
        self._covariance = _PRIOR_WEIGHT_VARIANCE * np.eye(_FEATURE_COUNT)

    def predict_residuals(self, features: Features, residuals: Residuals) -> None:
        """Write `residuals.context_logits`."""
        sum_weighted_rows(
            self._weights, self._size, get_pointer(features), residuals.context_logits
        )

    def learn_residuals(self, features: Features, residuals: Residuals, token_count: int) -> None:
        """Move to the weights part of what `residuals` learned in a reply of `token_count`."""
        direction = self._covariance @ features
        noise_variance = max(_FULL_WEIGHT_TOKEN_COUNT / token_count, 1)
        gains = direction / (noise_variance + features @ direction)
        self._covariance -= np.outer(gains, direction)
        extract_residuals(self._table, residuals, float(gains @ features), self._errors)
        add_outer_product(self._weights, self._size, get_pointer(gains), self._errors)
