"""Seeded message text. Each topic has its own letter frequencies, and so its own hot experts."""

import string

import numpy as np
from numpy.typing import NDArray

WORDS_PER_TOPIC = 200
LETTER_ZIPF_EXPONENT = 1.5
MIN_WORD_LENGTH, MAX_WORD_LENGTH = 2, 9


def compute_zipf_weights(count: int, exponent: float) -> NDArray[np.float64]:
    """Return the probabilities of ranks 1 to `count`, proportional to `rank ** -exponent`."""
    weights = np.arange(1, count + 1, dtype=np.float64) ** -exponent
    return np.asarray(weights / weights.sum())


class Topic:
    """A vocabulary that is a function of the workload's `seed` and of `topic_index`."""

    def __init__(self, seed: int, topic_index: int) -> None:
        rng = np.random.default_rng([seed, topic_index])
        letters = rng.permutation(list(string.ascii_lowercase))
        weights = compute_zipf_weights(len(letters), LETTER_ZIPF_EXPONENT)
        word_lengths = rng.integers(MIN_WORD_LENGTH, MAX_WORD_LENGTH + 1, WORDS_PER_TOPIC)
        self.words = ["".join(rng.choice(letters, length, p=weights)) for length in word_lengths]

    def generate_text(self, byte_count: int, rng: np.random.Generator) -> str:
        """Return exactly `byte_count` ASCII bytes of uniformly drawn, space-separated words."""
        word_count = byte_count // (MIN_WORD_LENGTH + 1) + 1
        word_indices = rng.integers(WORDS_PER_TOPIC, size=word_count).tolist()
        return " ".join([self.words[index] for index in word_indices])[:byte_count]
