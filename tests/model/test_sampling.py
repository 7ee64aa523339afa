import numpy as np
import pytest
from numpy.testing import assert_allclose

from stickymoe.model.hashing import generate_hashes, hash_uint64
from stickymoe.model.noise import generate_noise
from stickymoe.model.sampling import SamplingParams, sample_token

LOGITS = np.array([*np.log2([0.1, 0.5, 0.1, 0.3]), -np.inf], np.float32)
EOS_TOKEN_ID = 1


def test_hash_is_splitmix64():
    assert hash_uint64(np.zeros(1, np.uint64))[0] == 0xE220A8397B1DCDAF


def test_noise_is_the_negative_logarithm_of_a_uniform():
    uniforms = ((generate_hashes(7, 3, 10**6) >> 40) | 1) / 2**24
    assert_allclose(generate_noise(7, 3, 10**6), -np.log(uniforms), rtol=1e-4)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("fields", "expected_weights"),
    [
        ({}, [1, 5, 1, 3, 0]),
        ({"temperature": 0.5}, [1, 25, 1, 9, 0]),
        ({"temperature": 1e6}, [1, 1, 1, 1, 0]),
        ({"temperature": 1e-42}, [0, 1, 0, 0, 0]),
        ({"temperature": 1e-300}, [0, 1, 0, 0, 0]),
        ({"temperature": 0, "ignore_eos": True}, [0, 0, 0, 1, 0]),
        ({"ignore_eos": True, "seed": -1}, [1, 0, 1, 3, 0]),
        ({"top_p": 1e-300}, [0, 1, 0, 0, 0]),
        ({"top_p": 0.6}, [0, 5, 0, 3, 0]),
        ({"top_p": 0.85}, [1, 5, 1, 3, 0]),  # Equal masses are kept together.
    ],
)
def test_token_frequencies(fields, expected_weights):
    sampling = SamplingParams(**fields)
    token_ids = [sample_token(LOGITS, sampling, position, EOS_TOKEN_ID) for position in range(4000)]
    frequencies = np.bincount(token_ids, minlength=5) / len(token_ids)
    expected = np.array(expected_weights) / sum(expected_weights)
    assert_allclose(frequencies, expected, atol=0.025)
    assert not frequencies[expected == 0].any()


def test_greedy_ties_go_to_the_lowest_id():
    assert sample_token(np.array([0, 2, 2], np.float32), SamplingParams(temperature=0), 0, 0) == 1
