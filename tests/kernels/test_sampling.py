"""The output head equals the specification for every kind of sampling parameter."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.kernels.sampling import sample_tokens
from stickymoe.model.digest import hash_hidden_states
from stickymoe.model.registry import create_synthetic_model
from stickymoe.model.sampling import SamplingParams, sample_token
from stickymoe.model.synthetic import SyntheticWeights
from tests.support.kernels import KernelHarness, create_model, create_rows

PARAMETER_VALUES = {
    "temperature": [0.0, 1e-300, 1e-44, 0.05, 1.0, 1e6],
    "top_p": [1e-300, 1e-6, 0.5, 0.95, 1.0],
    "seed": [0, 2**63, 2**64 - 1],
    "ignore_eos": [False, True],
}


class UnmaskedWeights(SyntheticWeights):
    """Any token can be sampled, and the end token is likely."""

    def load_vocabulary(self):
        logit_bias = np.zeros(self.config.vocab_size, np.float32)
        logit_bias[self.config.eos_token_id] = 4 * self.lm_head_gain
        return dataclasses.replace(super().load_vocabulary(), logit_bias=logit_bias)


@pytest.mark.parametrize(("vocab_size", "lm_head_gain"), [(320, 2.0), (333, 0.0), (49_155, 2.0)])
def test_rows_with_mixed_parameters_equal_the_specification(vocab_size, lm_head_gain):
    config = replace(create_model().config, name="unmasked", vocab_size=vocab_size)
    weights = UnmaskedWeights(config, lm_head_gain=lm_head_gain)
    harness, rng = KernelHarness(create_synthetic_model(weights)), np.random.default_rng(0)
    parameters = [
        dict(zip(PARAMETER_VALUES, values, strict=True))
        for values in itertools.product(*PARAMETER_VALUES.values())
    ]
    states = rng.standard_normal((len(parameters), config.hidden_size), np.float32)
    rows = create_rows([fields | {"position": int(rng.integers(32_768))} for fields in parameters])

    harness.call_kernel(sample_tokens, rows, len(parameters), states)

    logits, state_hashes = harness.reference.compute_logits(states), hash_hidden_states(states)
    for index, fields in enumerate(parameters):
        row, sampling = rows[index], SamplingParams(**fields)
        expected = sample_token(logits[index], sampling, row.position, config.eos_token_id)
        assert (row.sampled_token_id, row.state_hash) == (expected, state_hashes[index]), fields
