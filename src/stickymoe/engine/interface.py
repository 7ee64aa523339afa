"""The types through which the turn lifecycle uses the engine."""

import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from stickymoe.capacity.stream_model import StreamModel
from stickymoe.errors import ContextLengthExceededError, InvalidRequestError
from stickymoe.kv_cache.shared_prefix import SharedPrefix, hash_prefix
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import FinishReason, Logprobs

TokenCallback = Callable[[list[int]], None]


@dataclass(frozen=True)
class GenerationRequest:
    cache_key: str
    prompt_token_ids: NDArray[np.int32]
    """The whole context before the reply."""
    new_token_count: int
    """The tokens of this turn's own message. Uncached tokens before them are a rebuild."""
    sampling: SamplingParams
    parent_cache_key: str | None = None
    """A cache whose common prefix is copied if `cache_key` has no reusable tokens of its own."""
    parent_token_count: int = sys.maxsize
    """Limits that copy: the length of a longer match would reveal another conversation's text."""
    shared_token_count: int = 0
    """The leading tokens whose KV is shared by the tenant's requests with the same `cache_salt`."""
    cache_salt: str = ""
    retry_key: str | None = None
    """Common to the attempts of a request whose `cache_key` changes with each attempt."""
    end_user: str = ""
    """Identifies the tenant's end user, if the request names one. Admission is fair by it."""
    forced_token_ids: Sequence[int] = ()
    """The reply's known first tokens. One prefill checks them; a mismatch is `UnavailableError`.

    The callback then gets them like any others, and the result is the same as without them.
    """
    is_displaced: bool = False
    """Whether a node that should have served the turn is lost. Admission then prefers it."""

    @property
    def max_length(self) -> int:
        return len(self.prompt_token_ids) + self.sampling.max_tokens

    @property
    def prefilled_token_ids(self) -> Sequence[int]:
        """A `Sampler` needs the logits of every row, so it takes forced tokens as drafts."""
        return () if self.sampling.decoding else self.forced_token_ids

    @property
    def waiter_key(self) -> str:
        """Identifies the request's earlier refusals."""
        return self.retry_key or self.cache_key

    @property
    def tenant_name(self) -> str:
        """`cache_key` is "TENANT/DIALOGUE"."""
        return self.cache_key[: max(0, self.cache_key.find("/"))]

    @cached_property
    def shared_prefix(self) -> SharedPrefix:
        token_ids = self.prompt_token_ids[:-1][: self.shared_token_count]
        return hash_prefix(f"{self.tenant_name}/{self.cache_salt}", token_ids)

    def get_context_ids(self, sampled_ids: Sequence[int]) -> NDArray[np.int32]:
        """Return the prompt and `sampled_ids`, or until there are any, the forced tokens' rows."""
        reply_ids = sampled_ids or self.prefilled_token_ids[: self.sampling.max_tokens - 1]
        return np.concatenate([self.prompt_token_ids, np.array(reply_ids, np.int32)])

    def get_parent_prompt(self) -> NDArray[np.int32]:
        """Return the prompt to look up in the parent's cache, which never covers its last token."""
        return self.prompt_token_ids[: self.parent_token_count + 1]

    def check_limits(self, context_limit: int, vocab_size: int) -> None:
        """Raise unless kernels, which check no index, may use every position and token id."""
        if (token_count := self.max_length) > context_limit:
            raise ContextLengthExceededError(
                f"the prompt and max_tokens ({token_count} tokens) exceed "
                f"the context limit of {context_limit} tokens"
            )
        check_token_ids(self.prompt_token_ids, vocab_size)
        if (forced_count := len(self.forced_token_ids)) > self.sampling.max_tokens:
            raise InvalidRequestError(
                f"{forced_count} forced tokens exceed max_tokens={self.sampling.max_tokens}"
            )
        if forced_count:
            check_token_ids(np.array(self.forced_token_ids), vocab_size)


def check_token_ids(token_ids: NDArray[np.integer], vocab_size: int) -> None:
    if not (len(token_ids) and 0 <= token_ids.min() <= token_ids.max() < vocab_size):
        raise InvalidRequestError(f"token_ids must be one or more ids from 0 to {vocab_size - 1}")


@dataclass(frozen=True)
class GenerationResult:
    output_token_ids: list[int]
    """The reply, without the end token."""
    finish_reason: FinishReason
    state_digest: str
    num_cached_tokens: int
    expert_sites: tuple[str, ...] = ()
    """The sites whose expert outputs were used, in prefill or decode."""
    logprobs: Logprobs | None = None


@dataclass(frozen=True)
class EngineLoad:
    utilization: float
    """The recent busy fraction of the node's cores, from 0 to 1."""
    running_count: int
    prefill_backlog_s: float
    """Forecast time for all cores to finish the admitted prefills and rebuilds."""
    is_overloaded: bool
    """Whether admission now refuses even a short turn."""
    pressure: float = 0.0
    """The load by which admission decides: 1 on a node that is saturated."""
    decode_utilization: float = 0.0
    """`utilization` without prefill attention, which fills all idle time during rebuilds."""
    token_gap_s: float = 0.0
    """The recent time per token before pacing, or the forecast if the node is idle."""
    event_loop_utilization: float = 0.0
    kv_fraction: float = 0.0
    """The fraction of KV memory that admitted turns hold."""
    queued_count: int = 0
    """Of `running_count`, the turns that wait for prefill time or KV blocks."""
    is_hung: bool = False
    """A worker thread has stopped. The engine runs no turn until it continues."""
    stream_model: StreamModel | None = None
    """Only for a model with large experts."""


class Generation(Protocol):
    repeated_token_count: int
    """The leading tokens that an earlier attempt has sampled, once `on_tokens` gets them."""

    async def wait(self) -> GenerationResult:
        """Return the result. Raises `UnavailableError` if an expert has no reachable replica."""

    def stop_after(self, token_count: int, reason: FinishReason = "stop") -> None:
        """End the reply after `token_count` tokens that `on_tokens` got, unless it has ended."""

    def abort(self) -> None:
        """Stop generating and release the reservation. Computed KV stays cached.

        For a minute, an equal request gets the tokens so far at once, and continues after them.
        """


class InferenceEngine(Protocol):
    def submit(self, request: GenerationRequest, on_tokens: TokenCallback) -> Generation:
        """Start or queue a reply. Raises `BusyError`, `UnavailableError`, or as `check_limits`."""

    def drop_cache(self, cache_key: str) -> None: ...

    def rename_cache(self, cache_key: str, new_key: str, token_count: int) -> bool:
        """Keep the first `token_count` tokens as `new_key`. False: it is missing or in use."""

    def get_load(self) -> EngineLoad: ...

    def get_statistics(self) -> dict[str, int]:
        """Return the fields of `EngineStatistics` and `ExpertStatistics`."""

    @property
    def is_paced(self) -> bool:
        """Whether tokens come in batches, which need a jitter buffer at their entry node."""
