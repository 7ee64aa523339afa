from collections import Counter

import numpy as np
import pytest

from stickymoe.bench.load.topics import Topic, compute_zipf_weights


def test_text_has_the_exact_length():
    topic, rng = Topic(1, 0), np.random.default_rng(0)
    for byte_count in [*range(1, 200), 32_000]:
        assert len(topic.generate_text(byte_count, rng).encode()) == byte_count


def test_vocabulary_depends_only_on_seed_and_topic_index():
    assert Topic(1, 3).words == Topic(1, 3).words
    assert Topic(1, 3).words not in (Topic(1, 4).words, Topic(2, 3).words)


def test_letters_follow_zipf_in_a_topic_specific_order():
    top_letters, top_shares = set(), []
    for topic_index in range(16):
        counts = Counter("".join(Topic(1, topic_index).words))
        letter, count = counts.most_common(1)[0]
        top_letters.add(letter)
        top_shares.append(count / counts.total())
    assert len(top_letters) > 8
    assert np.mean(top_shares) == pytest.approx(compute_zipf_weights(26, 1.5)[0], abs=0.02)
