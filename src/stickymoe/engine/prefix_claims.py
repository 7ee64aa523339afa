"""Lets one turn compute each missing block of a shared prefix, while the others wait for it.

A turn waits only for blocks that precede all of its own claims, so no cycle can form.
"""

import asyncio
import sys
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.executor import RunningSequence
from stickymoe.engine.interface import GenerationRequest
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.manager import CacheLease, KvCacheManager

_POLL_INTERVAL_S = 0.02
_MIN_AWAITED_TOKENS = BLOCK_SIZE
"""Fewer are computed again: that is quicker than the other turn's pass through all layers."""


class Claim(NamedTuple):
    owner: GenerationRequest
    token_count: int
    """The prefix's length through the claimed block."""
    released: asyncio.Future[None]
    """Done when the block is computed, or its owner will not compute it."""


class PrefixClaims:
    def __init__(self, kv_cache: KvCacheManager) -> None:
        self._kv_cache = kv_cache
        self._claims: dict[bytes, Claim] = {}

    def count_cached_tokens(self, request: GenerationRequest, token_ids: NDArray[np.int32]) -> int:
        """Count the leading `token_ids` whose KV is in its cache, its parent's or shared blocks."""
        kv_cache, prefix = self._kv_cache, request.shared_prefix
        count = kv_cache.count_cached_tokens(request.cache_key, token_ids)
        if count <= prefix.token_count and (parent_key := request.parent_cache_key):
            parent_count = kv_cache.count_cached_tokens(parent_key, request.get_parent_prompt())
            count = max(count, parent_count)
        return max(count, kv_cache.count_shared_tokens(prefix))

    def predict_cached_tokens(
        self, request: GenerationRequest, token_ids: NDArray[np.int32]
    ) -> int:
        """Like `count_cached_tokens`, once other turns have computed their claims."""
        cached_count = self.count_cached_tokens(request, token_ids)
        claim = self.find_awaited_claim(request, cached_count)
        return claim.token_count if claim else cached_count

    def find_awaited_claim(self, request: GenerationRequest, cached_count: int) -> Claim | None:
        """Return the last of other turns' consecutive claims that follow the cached tokens."""
        prefix, last_claim = request.shared_prefix, None
        for block_hash in prefix.hashes[prefix.count_complete_blocks(cached_count) :]:
            if (claim := self._claims.get(block_hash)) is None or claim.owner is request:
                break
            last_claim = claim
        if last_claim and last_claim.token_count - cached_count >= _MIN_AWAITED_TOKENS:
            return last_claim
        return None

    def claim_blocks(self, request: GenerationRequest, cached_count: int) -> None:
        prefix, loop = request.shared_prefix, asyncio.get_running_loop()
        first_index = prefix.count_complete_blocks(cached_count)
        for index, block_hash in enumerate(prefix.hashes[first_index:], first_index):
            if block_hash not in self._claims:
                token_count = prefix.count_tokens(index + 1)
                self._claims[block_hash] = Claim(request, token_count, loop.create_future())

    def claim_while_queued(self, request: GenerationRequest, token_ids: NDArray[np.int32]) -> None:
        """A turn with much text of its own may queue far longer than those that would wait."""
        if 2 * request.shared_token_count >= len(token_ids):
            self.claim_blocks(request, self.count_cached_tokens(request, token_ids))

    async def share_computed_blocks(
        self, request: GenerationRequest, lease: CacheLease, sequence: RunningSequence
    ) -> None:
        """Share each block once it is computed, so that no turn waits for this one's own text."""
        token_count = 0
        while token_count < lease.prefix.token_count:
            await asyncio.wait([sequence.first_update], timeout=_POLL_INTERVAL_S)
            token_count = int(sequence.kv_lengths[-1])
            self._kv_cache.share_prefix(lease, token_count)
            self.release_claims(request, token_count)
            if sequence.first_update.done():
                return

    def release_claims(self, request: GenerationRequest, token_count: int = sys.maxsize) -> None:
        """Release the claims of `request` on its first `token_count` tokens."""
        prefix = request.shared_prefix
        for block_hash in prefix.hashes[: prefix.count_complete_blocks(token_count)]:
            if (claim := self._claims.get(block_hash)) and claim.owner is request:
                self._claims.pop(block_hash).released.set_result(None)
