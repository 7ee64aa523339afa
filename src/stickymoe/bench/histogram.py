"""Logarithmic latency histograms, which merge across processes by addition."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

# Bucket i counts durations up to BUCKET_LIMITS_S[i]. From 10 us on, limits grow by 0.5%.
BUCKET_LIMITS_S = np.concatenate([[0.0], 1e-5 * 1.005 ** np.arange(3700)])


def create_histogram() -> NDArray[np.int64]:
    return np.zeros(len(BUCKET_LIMITS_S), np.int64)


def add_durations(histogram: NDArray[np.int64], durations_s: ArrayLike) -> None:
    np.add.at(histogram, np.searchsorted(BUCKET_LIMITS_S[:-1], durations_s), 1)


def compute_percentile(histogram: ArrayLike, percent: float) -> float | None:
    """Return the upper limit, in seconds, of the percentile's bucket; None if there is no data."""
    cumulative_counts = np.cumsum(histogram)
    if not cumulative_counts[-1]:
        return None
    bucket = np.searchsorted(cumulative_counts, cumulative_counts[-1] * percent / 100)
    return float(BUCKET_LIMITS_S[bucket])
