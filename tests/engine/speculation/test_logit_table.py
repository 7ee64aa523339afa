import numpy as np
import pytest

from stickymoe.engine.speculation.draft_pool import DraftPool
from stickymoe.engine.speculation.drafting import (
    choose_thresholds,
    create_drafter,
    draft_from_table,
)
from stickymoe.engine.speculation.logit_table import (
    create_logit_table,
    create_residuals,
    get_residual_bytes,
    predict_logits,
    record_logits,
)
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.structs import Row
from stickymoe.model.sampling import SamplingParams, sample_token
from stickymoe.native.pointer import get_pointer
from tests.support.engines import MODEL

LOGIT_BIAS = MODEL.weights.load_vocabulary().logit_bias
CANDIDATE_IDS = np.flatnonzero(np.isfinite(LOGIT_BIAS))

CONTEXT_IDS = np.zeros(1, np.int32)


@pytest.fixture(scope="module")
def decoder():
    packed_model = open_packed_model(MODEL)
    yield packed_model.decoder


def create_zero_residuals(table):
    residuals = create_residuals(table.size)
    residuals.context_logits = np.zeros((table.size, table.size), np.float32)
    return residuals


def record_samples(table, residuals, means, deviation, rng, count=600):
    """Record noisy logits of the first `len(means)` candidates, in turn."""
    for position in range(1, count + 1):
        index = position % len(means)
        logits = rng.normal(means[index], deviation).astype(np.float32)
        record_logits(table, residuals, index, position, get_pointer(logits))


def test_each_dialogue_learns_its_own_logits_and_they_expire(decoder):
    table, rng = create_logit_table(decoder), np.random.default_rng(1)
    record_samples(table, create_zero_residuals(table), np.zeros((4, table.size)), 1, rng, 4000)
    dialogues = [(create_zero_residuals(table), rng.normal(size=(4, table.size))) for _ in "ab"]
    for residuals, means in dialogues:
        record_samples(table, residuals, means, 1, rng)
    logits = np.zeros(table.size, np.float32)
    for residuals, means in dialogues:
        variance = predict_logits(table, residuals, 2, 601, get_pointer(logits))
        assert np.mean((logits - means[2]) ** 2) < 0.15
        assert variance == pytest.approx(1.05, abs=0.15)
        assert predict_logits(table, residuals, 2, 30_000, get_pointer(logits)) > 1.4 * variance


@pytest.mark.parametrize(("temperature", "deviation"), [(1, 1.5), (1, 0.5), (0.5, 1), (4, 1)])
def test_draft_probabilities_are_calibrated(decoder, temperature, deviation):
    drafter, rng = create_drafter(decoder), np.random.default_rng(2)
    draft = DraftPool(drafter, decoder, 1).acquire_draft(0, "key", CONTEXT_IDS, 1)
    drafter.min_probability = 0.15
    choose_thresholds(drafter, draft, 600, np.inf)
    means = rng.normal(size=(1, drafter.table.size))
    record_samples(drafter.table, draft.residuals, means, deviation, rng)
    outcomes = []
    for seed in range(1000):
        fields = {"seed": seed, "temperature": temperature, "ignore_eos": seed % 2 == 0}
        row = Row(position=600, sampled_token_id=CANDIDATE_IDS[0], **fields)
        draft.token_count = 0
        draft_from_table(drafter.table, decoder, draft, row, 602)
        logits = LOGIT_BIAS.copy()
        logits[CANDIDATE_IDS] += rng.normal(means[0], deviation)
        sampled_id = sample_token(logits, SamplingParams(**fields), 601, decoder.eos_token_id)
        tokens = [draft.tokens[index] for index in range(draft.token_count)]
        outcomes += [(token.probability, token.token_id == sampled_id) for token in tokens]
    predicted, accepted = np.mean(outcomes, axis=0)
    assert predicted == pytest.approx(accepted, abs=0.07)


def test_a_new_dialogue_starts_from_what_others_with_its_token_frequencies_learned(decoder):
    drafter, rng = create_drafter(decoder), np.random.default_rng(3)
    table, pool = drafter.table, DraftPool(drafter, decoder, 1)
    topic_means, logits = rng.normal(size=(2, 4, table.size)), np.zeros(table.size, np.float32)
    errors = []
    for index in range(24):
        topic = index % 2
        context_ids = rng.integers(20, size=3000) + 40 * topic
        draft = pool.acquire_draft(0, str(index), context_ids, 300)
        residuals, draft.computed_row_count = draft.residuals, 1
        predict_logits(table, residuals, 2, 0, get_pointer(logits))
        errors.append(np.mean((logits - topic_means[topic, 2]) ** 2))
        record_samples(table, residuals, topic_means[topic], 1, rng, 300)
        pool.release_draft(0, 300)
    # The mean over both topics would have an error of 0.5.
    assert max(errors[-4:]) < 0.1


def test_pool_retains_the_residuals_of_recent_dialogues(decoder, monkeypatch):
    drafter = create_drafter(decoder)
    capacity = 2 * get_residual_bytes(drafter.table.size)
    monkeypatch.setattr("stickymoe.engine.speculation.draft_pool.RESIDUAL_BYTES_PER_CORE", capacity)
    pool = DraftPool(drafter, decoder, 1)

    def mark_residuals(cache_key, max_tokens=1):
        """Return whether they were marked before."""
        residuals = pool.acquire_draft(0, cache_key, CONTEXT_IDS, max_tokens).residuals
        was_marked, residuals.noise_variance = residuals.noise_variance == 7, 7
        return was_marked

    assert [mark_residuals(key) for key in "abacb"] == [False, False, True, False, False]
    mark_residuals("segment", max_tokens=0)
    assert mark_residuals("c")
    pool.drop_residuals("c")
    assert not mark_residuals("c")
