"""Sampling that depends on the reply so far. The server and `reference` share this code."""

import math
from collections import Counter
from collections.abc import Callable

import numpy as np

from stickymoe.errors import InvalidRequestError
from stickymoe.model.arithmetic import MASS_SCALE, compute_masses
from stickymoe.model.arrays import Float32Array, Int32Array
from stickymoe.model.grammar import GrammarMatcher
from stickymoe.model.model import Model
from stickymoe.model.sampling import SamplingParams, sample_token
from stickymoe.model.tool_calls import CALL_MARKER
from stickymoe.schema import Decoding, Logprobs

_LN_2 = 0.6931471805599453
_MIN_LOGIT = np.float32(-1e30)
"""A grammar may allow only tokens to which the model gives a logit of minus infinity."""
_MIN_LOGPROB = -9999.0

TokenSelector = Callable[[Float32Array, int], int]
"""Equals `sample_token` for the reply's parameters, given logits and their position."""


def check_decoding(model: Model, decoding: Decoding) -> GrammarMatcher | None:
    """Raise InvalidRequestError unless `model` can apply `decoding`. Return its matcher."""
    for token_id, _ in decoding.logit_bias:
        if token_id >= model.config.vocab_size:
            raise InvalidRequestError(f"logit_bias has the unknown token id {token_id}")
    return GrammarMatcher(model, decoding.grammar) if decoding.grammar else None


class Sampler:
    """Samples the tokens of one reply in order, with the steps of docs/model.md."""

    def __init__(self, model: Model, sampling: SamplingParams, prompt_ids: Int32Array) -> None:
        assert sampling.decoding is not None
        self.logprobs: Logprobs = []
        self.token_ids: list[int] = []
        self._sampling, self._decoding = sampling, sampling.decoding
        self._tokenizer, self._prompt_length = model.tokenizer, len(prompt_ids)
        self._end_token_ids = [model.config.eos_token_id, *model.config.extra_end_token_ids]
        self._matcher = check_decoding(model, self._decoding)
        biases = dict(self._decoding.logit_bias)
        self._biased_ids = np.array(list(biases), np.int64)
        self._biases = np.array([bias / _LN_2 for bias in biases.values()], np.float32)
        self._token_counts = Counter[int]()
        self._is_in_context = np.zeros(model.config.vocab_size, np.bool_)
        self._is_in_context[prompt_ids] = True

    def sample_token(self, logits: Float32Array, select_token: TokenSelector | None = None) -> int:
        """Return the next token from its base-2 `logits`, which this overwrites."""
        position = self._prompt_length + len(self.token_ids) - 1
        np.maximum(logits, _MIN_LOGIT, out=logits)
        model_logits = None if self._decoding.top_logprobs is None else logits.copy()
        self._apply_penalties(logits)
        if self._decoding.has_optional_calls and not self.token_ids:
            self._choose_reply_kind(logits, position)
        self._remove_candidates(logits)
        if select_token is None:
            token_id = sample_token(logits, self._sampling, position, *self._end_token_ids)
        else:
            token_id = select_token(logits, position)
        if model_logits is not None:
            self._record_logprobs(model_logits, token_id)
        self.token_ids.append(token_id)
        self._token_counts[token_id] += 1
        self._is_in_context[token_id] = True
        is_last = len(self.token_ids) == self._sampling.max_tokens
        if is_last or token_id == self._end_token_ids[0]:
            self._matcher = None
        if self._matcher is not None:
            self._matcher.add_token(token_id)
        return token_id

    def predict_tokens(self) -> list[int]:
        """Return the usual tokens of the text that the grammar requires next."""
        data = self._matcher.predicted_bytes if self._matcher else b""
        return self._tokenizer.encode_text(data.decode(errors="ignore")).tolist() if data else []

    def _apply_penalties(self, logits: Float32Array) -> None:
        decoding, counts = self._decoding, self._token_counts
        if decoding.logit_bias:
            logits[self._biased_ids] += self._biases
        if decoding.repetition_penalty != 1:
            values, penalty = logits[self._is_in_context], np.float32(decoding.repetition_penalty)
            logits[self._is_in_context] = np.where(values > 0, values / penalty, values * penalty)
        if decoding.frequency_penalty or decoding.presence_penalty:
            frequencies = np.fromiter(counts.values(), np.float64, len(counts))
            penalties = frequencies * decoding.frequency_penalty + decoding.presence_penalty
            token_ids = np.fromiter(counts, np.int64, len(counts))
            logits[token_ids] -= (penalties / _LN_2).astype(np.float32)

    def _choose_reply_kind(self, logits: Float32Array, position: int) -> None:
        """A model that would answer in prose may rank a call above JSON, and then never answers."""
        assert self._matcher is not None
        token_bytes, marker = self._tokenizer.token_bytes, CALL_MARKER[:1].encode()
        token_id = sample_token(logits, self._sampling, position, *self._end_token_ids)
        # A special token that starts calls has no bytes.
        is_call = token_id != self._end_token_ids[0] and token_bytes[token_id][:1] in (marker, b"")
        for index in np.flatnonzero(~self._matcher.is_forbidden).tolist():
            if token_bytes[index].startswith(marker) != is_call:
                logits[index] = -np.inf

    def _remove_candidates(self, logits: Float32Array) -> None:
        decoding, temperature = self._decoding, np.float32(self._sampling.temperature)
        if self._matcher is not None:
            np.putmask(logits, self._matcher.is_forbidden, -np.inf)
        if self._sampling.ignore_eos:
            logits[self._end_token_ids] = -np.inf
        if temperature and 0 < decoding.top_k < len(logits):
            token_ids = _find_largest(logits, decoding.top_k)
            values = logits[token_ids]
            logits.fill(-np.inf)
            logits[token_ids] = values
        if temperature and decoding.min_p:
            min_mass = math.ceil(decoding.min_p * float(MASS_SCALE))
            np.putmask(logits, compute_masses(logits, temperature) < min_mass, -np.inf)

    def _record_logprobs(self, logits: Float32Array, token_id: int) -> None:
        """The integer masses make the normalizer the same on every machine."""
        mass_sum = int(compute_masses(logits).sum(dtype=np.int64))
        offset = float(logits.max()) + float(np.float32(math.log2(mass_sum / float(MASS_SCALE))))
        count = self._decoding.top_logprobs
        top_ids = _find_largest(logits, count).tolist() if count else []
        self.logprobs.append(
            [
                (index, max(round((float(logits[index]) - offset) * _LN_2, 6), _MIN_LOGPROB))
                for index in [token_id, *sorted(top_ids, key=lambda index: -logits[index])]
            ]
        )


def _find_largest(logits: Float32Array, count: int) -> Int32Array:
    """Return the ids of the `count` largest logits. Ties go to the lowest ids, in that order."""
    threshold = np.partition(logits, -count)[-count]
    token_ids = np.flatnonzero(logits > threshold), np.flatnonzero(logits == threshold)
    return np.concatenate(token_ids)[:count].astype(np.int32)
