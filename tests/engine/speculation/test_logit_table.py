import numpy as np
import pytest

from stickymoe.engine.speculation.draft_pool import DraftPool
from stickymoe.engine.speculation.drafting import create_drafter, draft_from_table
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


@pytest.fixture(scope="module")
def decoder():
    packed_model = open_packed_model(MODEL)
    yield packed_model.decoder


def record_samples(table, residuals, means, deviation, rng, count=600):
    """Record noisy logits of the first `len(means)` candidates, in turn."""
    for position in range(1, count + 1):
        index = position % len(means)
        logits = rng.normal(means[index], deviation).astype(np.float32)
        record_logits(table, residuals, index, position, get_pointer(logits))


def test_each_dialogue_learns_its_own_logits_and_they_expire(decoder):
    table, rng = create_logit_table(decoder), np.random.default_rng(1)
    record_samples(table, create_residuals(table.size), np.zeros((4, table.size)), 1, rng, 4000)
    dialogues = [(create_residuals(table.size), rng.normal(size=(4, table.size))) for _ in "ab"]
    for residuals, means in dialogues:
        record_samples(table, residuals, means, 1, rng)
    logits = np.zeros(table.size, np.float32)
    for residuals, means in dialogues:
        variance = predict_logits(table, residuals, 2, 601, get_pointer(logits))
        assert np.mean((logits - means[2]) ** 2) < 0.15
        assert variance == pytest.approx(1.05, abs=0.15)
        assert predict_logits(table, residuals, 2, 30_000, get_pointer(logits)) > 1.7 * variance


@pytest.mark.parametrize(("temperature", "deviation"), [(1, 1.5), (1, 0.5), (0.5, 1), (4, 1)])
def test_draft_probabilities_are_calibrated(decoder, temperature, deviation):
    drafter, rng = create_drafter(decoder), np.random.default_rng(2)
    draft = DraftPool(drafter, decoder, 1).acquire_draft(0, "key", 1)
    means = rng.normal(size=(1, drafter.table.size))
    record_samples(drafter.table, draft.residuals, means, deviation, rng)
    outcomes = []
    for seed in range(1000):
        fields = {"seed": seed, "temperature": temperature, "ignore_eos": seed % 2 == 0}
        row = Row(position=600, sampled_token_id=CANDIDATE_IDS[0], **fields)
        draft.token_count = 0
        draft_from_table(drafter.table, decoder, draft, row, 602, 0.15)
        logits = LOGIT_BIAS.copy()
        logits[CANDIDATE_IDS] += rng.normal(means[0], deviation)
        sampled_id = sample_token(logits, SamplingParams(**fields), 601, decoder.eos_token_id)
        tokens = [draft.tokens[index] for index in range(draft.token_count)]
        outcomes += [(token.probability, token.token_id == sampled_id) for token in tokens]
    predicted, accepted = np.mean(outcomes, axis=0)
    assert predicted == pytest.approx(accepted, abs=0.07)


def test_pool_retains_the_residuals_of_recent_dialogues(decoder, monkeypatch):
    drafter = create_drafter(decoder)
    capacity = 2 * get_residual_bytes(drafter.table.size)
    monkeypatch.setattr("stickymoe.engine.speculation.draft_pool.RESIDUAL_BYTES_PER_CORE", capacity)
    pool = DraftPool(drafter, decoder, 1)

    def mark_residuals(cache_key, max_tokens=1):
        """Return whether they were marked before."""
        residuals = pool.acquire_draft(0, cache_key, max_tokens).residuals
        was_marked, residuals.noise_variance = residuals.noise_variance == 7, 7
        return was_marked

    assert [mark_residuals(key) for key in "abacb"] == [False, False, True, False, False]
    mark_residuals("segment", max_tokens=0)
    assert mark_residuals("c")
    pool.drop_residuals("c")
    assert not mark_residuals("c")
