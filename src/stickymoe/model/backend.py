"""The interface between `stickymoe reference` and an implementation of the decoder."""

from typing import NamedTuple, Protocol

from stickymoe.model.arrays import Int32Array, UInt64Array
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams


class Samples(NamedTuple):
    """The sampled token id and the hash of the final hidden state, per sampled row."""

    token_ids: Int32Array
    state_hashes: UInt64Array


class Backend(Protocol):
    """A decoder with all experts and the KV cache of one sequence, used by one thread at a time."""

    def set_extra_end_tokens(self, token_ids: tuple[int, ...]) -> None:
        """Replace the model's `extra_end_token_ids` for later calls."""
        ...

    def run_tokens(
        self,
        token_ids: Int32Array,
        start_position: int,
        sample_count: int,
        sampling: SamplingParams,
        sampler: Sampler | None = None,
    ) -> Samples:
        """Run one or more tokens, and sample a successor for each of the last `sample_count` >= 1.

        The KV cache is kept below `start_position` and overwritten from there, so position 0
        starts a new sequence. The caller keeps positions below `MAX_CONTEXT_TOKENS`.
        `sampler` is required if `sampling.decoding` is set.
        """
        ...
