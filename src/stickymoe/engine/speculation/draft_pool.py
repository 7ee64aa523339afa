"""Reuses draft buffers, and retains each dialogue's residuals between its turns."""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.speculation.context_regression import (
    ContextRegression,
    Features,
    compute_features,
)
from stickymoe.engine.speculation.drafting import MAX_DRAFT_TOKENS, Draft, Drafter, DraftToken
from stickymoe.engine.speculation.logit_table import Residuals, create_residuals, get_residual_bytes
from stickymoe.kernels.structs import Decoder
from stickymoe.lru import LruCache
from stickymoe.native.struct import allocate_array

RESIDUAL_BYTES_PER_CORE = 16 << 20


class DraftPool:
    def __init__(self, drafter: Drafter, decoder: Decoder, core_count: int) -> None:
        self._table_size, self._decoder = drafter.table.size, decoder
        self._residuals = LruCache[Residuals](core_count * RESIDUAL_BYTES_PER_CORE)
        self._drafts: defaultdict[int, Draft] = defaultdict(self._create_draft)
        self._regression = ContextRegression(drafter.table)
        self._features: dict[int, Features] = {}

    def acquire_draft(
        self, sequence_index: int, cache_key: str, context_ids: NDArray[np.int32], max_tokens: int
    ) -> Draft:
        """Return an empty draft, which is valid until `release_draft`."""
        draft = self._drafts[sequence_index]
        draft.token_count = draft.computed_row_count = 0
        if size := self._table_size:
            draft.residuals = residuals = self._residuals.get(cache_key) or create_residuals(size)
            residuals.context_logits = draft.context_logits
            if max_tokens:  # A prefill segment for another home must not evict a dialogue.
                self._residuals.put(cache_key, residuals, get_residual_bytes(size))
                features = self._features[sequence_index] = compute_features(context_ids)
                self._regression.predict_residuals(features, residuals)
        return draft

    def release_draft(self, sequence_index: int, token_count: int) -> None:
        """Learn from the `token_count` tokens of a sequence that has left the workers."""
        features, draft = self._features.pop(sequence_index, None), self._drafts[sequence_index]
        # Without speculation, or with a `Sampler`, the residuals have learned nothing.
        if features is not None and draft.computed_row_count and token_count > 1:
            self._regression.learn_residuals(features, draft.residuals, token_count)

    def drop_residuals(self, cache_key: str) -> None:
        self._residuals.discard(cache_key)

    def rename_residuals(self, cache_key: str, new_key: str) -> None:
        if (residuals := self._residuals.get(cache_key)) is not None:
            self._residuals.discard(cache_key)
            self._residuals.put(new_key, residuals, get_residual_bytes(self._table_size))

    def _create_draft(self) -> Draft:
        shape = (MAX_DRAFT_TOKENS, self._decoder.num_layers, self._decoder.kv_row_bytes)
        return Draft(
            tokens=allocate_array(DraftToken, MAX_DRAFT_TOKENS),
            thresholds=np.ones(MAX_DRAFT_TOKENS + 1),
            scores=np.empty(self._table_size, np.float32),
            context_logits=np.zeros((self._table_size, self._table_size), np.float32),
            # Prompt lookup never branches, so its KV is in the right slots.
            kv_records=np.empty(shape if self._table_size else 0, np.uint8),
        )
