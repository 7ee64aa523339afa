"""Seeded sampling: a pure function of the logits, the parameters and the position."""

import math

import msgspec
import numpy as np

from stickymoe.model.arithmetic import compute_masses
from stickymoe.model.arrays import Float32Array, Int32Array
from stickymoe.model.noise import generate_noise
from stickymoe.schema import Decoding


class SamplingParams(msgspec.Struct, frozen=True):
    """`temperature` and `top_p` take effect as float32, and `seed` modulo 2**64."""

    max_tokens: int = 256
    temperature: float = 1.0
    top_p: float = 1.0
    seed: int = 0
    ignore_eos: bool = False
    decoding: Decoding | None = None
    """If set, the reply needs a `Sampler`."""


def find_mass_threshold(masses: Int32Array, top_p: float) -> int:
    """Return the largest threshold such that the masses at or above it reach `top_p` of the total.

    Equal masses are kept or dropped together, so a kernel can bisect instead of sorting.
    """
    descending = np.sort(masses)[::-1]
    cumulative = np.cumsum(descending, dtype=np.int64)
    required_mass = math.ceil(float(np.float32(top_p)) * float(cumulative[-1]))
    return int(descending[np.searchsorted(cumulative, required_mass)])


def sample_token(
    logits: Float32Array, sampling: SamplingParams, position: int, *end_token_ids: int
) -> int:
    """Sample from the base-2 logits of the input row at `position`. Ties go to the lowest id.

    Each of `end_token_ids` is returned as the first one, since none of them enters the context.
    """
    if sampling.ignore_eos:
        logits = logits.copy()
        logits[list(end_token_ids)] = -np.inf
    token_id = _select_token(logits, sampling, position)
    return end_token_ids[0] if token_id in end_token_ids else token_id


def _select_token(logits: Float32Array, sampling: SamplingParams, position: int) -> int:
    temperature = np.float32(sampling.temperature)
    if temperature == 0:
        return int(logits.argmax())
    masses = compute_masses(logits, temperature)
    masses[masses < find_mass_threshold(masses, sampling.top_p)] = 0
    # The Gumbel-max trick, exponentiated: one logarithm per token instead of two.
    noise = generate_noise(sampling.seed, position, len(logits))
    return int((masses.astype(np.float32) / noise).argmax())
