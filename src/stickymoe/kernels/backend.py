"""The `fast` backend of `stickymoe reference`: the server's kernels on one thread."""

import numpy as np

from stickymoe.kernels.forward import create_activations, run_layers
from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.sampling import allocate_logits, sample_tokens
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Row
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.model.arrays import Int32Array
from stickymoe.model.backend import Samples
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.registry import Model
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array


class FastBackend:
    """Implements `Backend`. Kernels release the GIL, so one instance per thread scales."""

    def __init__(self, model: Model) -> None:
        self.config = config = model.config
        packed_model = open_packed_model(model)
        self.set_extra_end_tokens = packed_model.set_extra_end_tokens
        self._decoder = packed_model.decoder
        self._workspace = packed_model.create_workspace()
        self._activations = create_activations(self._decoder)
        self._expert_addresses = get_pointer(packed_model.get_expert_addresses())
        block_table = np.arange(MAX_CONTEXT_TOKENS // BLOCK_SIZE, dtype=np.int32)
        self._layer_kv_bytes = len(block_table) * get_block_bytes(config)
        kv_pool = allocate_aligned(np.uint8, config.num_layers, self._layer_kv_bytes)
        self._kv_pool = get_pointer(kv_pool)
        self.kv_blocks = kv_pool.reshape(config.num_layers, len(block_table), -1)
        self._row_array = allocate_array(Row, MAX_BATCH_ROWS)
        self._rows: list[Row] = [self._row_array[index] for index in range(MAX_BATCH_ROWS)]
        self._logits, self._logits_pointer = allocate_logits(config.vocab_size, MAX_BATCH_ROWS)
        for row in self._rows:
            row.logits = self._logits_pointer
            row.block_table = get_pointer(block_table)

    def run_tokens(
        self,
        token_ids: Int32Array,
        start_position: int,
        sample_count: int,
        sampling: SamplingParams,
        sampler: Sampler | None = None,
    ) -> Samples:
        self._check_bounds(token_ids, start_position)
        first_sampled = len(token_ids) - sample_count
        sampled_ids, state_hashes = [], []
        for start in range(0, len(token_ids), MAX_BATCH_ROWS):
            chunk = token_ids[start : start + MAX_BATCH_ROWS]
            self._run_chunk(chunk, start_position + start)
            rows = self._sample_rows(max(first_sampled - start, 0), len(chunk), sampling)
            for row, logits in zip(rows, self._logits, strict=False):
                sampled_ids.append(
                    sampler.sample_token(logits) if sampler else row.sampled_token_id
                )
                state_hashes.append(row.state_hash)
        return Samples(np.array(sampled_ids, np.int32), np.array(state_hashes, np.uint64))

    def _check_bounds(self, token_ids: Int32Array, start_position: int) -> None:
        """Reject the inputs that would make a kernel access memory out of bounds."""
        if not 0 <= start_position <= MAX_CONTEXT_TOKENS - len(token_ids):
            raise ValueError(
                f"{len(token_ids)} tokens at start_position={start_position} "
                f"are outside the context of {MAX_CONTEXT_TOKENS} tokens"
            )
        invalid_ids = token_ids[(token_ids < 0) | (token_ids >= self.config.vocab_size)]
        if len(invalid_ids):
            raise ValueError(f"token id {invalid_ids[0]} is not in [0, {self.config.vocab_size})")

    def _run_chunk(self, token_ids: Int32Array, start_position: int) -> None:
        for index, token_id in enumerate(token_ids.tolist()):
            row = self._rows[index]
            row.token_id, row.position = token_id, start_position + index
        run_layers(
            self._decoder,
            self._workspace,
            self._activations,
            self._row_array,
            len(token_ids),
            self._kv_pool,
            self._layer_kv_bytes,
            self._expert_addresses,
        )

    def _sample_rows(self, start: int, end: int, sampling: SamplingParams) -> list[Row]:
        rows = self._rows[start:end]
        for row in rows:
            row.set_fields(
                temperature=sampling.temperature,
                top_p=sampling.top_p,
                seed=sampling.seed % 2**64,
                ignore_eos=sampling.ignore_eos,
                exports_logits=sampling.decoding is not None,
                first_position=rows[0].position,
            )
        states = self._activations.hidden_states + start * self.config.hidden_size
        sample_tokens(self._decoder, self._workspace, self._row_array + start, len(rows), states)
        return rows
