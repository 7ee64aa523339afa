"""The structs that kernels receive: a batch row, the model and per-thread scratch memory."""

import numpy as np

from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct

MAX_BATCH_ROWS = 256


class Row(Struct):
    """One token of one sequence. Only `sample_tokens` uses the fields after `block_table`."""

    token_id: int
    position: int
    slot_offset: int  # Its KV is at `position` plus this, to separate the branches of a draft.
    block_table: Pointer[np.int32]
    temperature: np.float32
    top_p: np.float32
    seed: np.uint64
    ignore_eos: bool
    exports_logits: bool
    """Instead of sampling, write row `position - first_position` of `logits`."""
    first_position: np.int32
    logits: Pointer[np.float32]
    sampled_token_id: int
    state_hash: np.uint64


class Layer(Struct):
    """The packed matrices of one layer, other than its experts."""

    qkv: Pointer[np.uint8]
    output: Pointer[np.uint8]
    router: Pointer[np.uint8]
    router_bias: Pointer[np.float32]


class Decoder(Struct):
    """The dimensions and dense weights of a model. Read-only, and shared by all threads."""

    num_layers: int
    hidden_size: int
    num_attention_heads: int
    num_key_value_heads: int
    head_dim: int
    num_experts: int
    num_experts_per_tok: int
    moe_intermediate_size: int
    vocab_size: int
    eos_token_id: int
    extra_end_token_count: int
    extra_end_tokens: Pointer[np.int64]
    rms_norm_eps: np.float32
    query_row_bytes: int
    kv_row_bytes: int
    expert_input_bytes: int
    layers: Pointer[Layer]
    embeddings: Pointer[np.float32]
    lm_head: Pointer[np.uint8]
    logit_bias: Pointer[np.float32]
    rotary_table: Pointer[np.float32]  # Per position: head_dim / 2 cosines, then as many sines.


class Prefetcher(Struct):
    """The state of `attention_prefetch`."""

    segments: Pointer[np.int64]  # The first address of each.
    segment_count: int
    next_segment: Pointer[np.int64]
    # Each group adds its step to `credit`, and a segment is due while that is not negative.
    credit: int
    segment_cost: int
    key_step: int
    value_step: int


class KvHead(Struct):
    """One KV head of one sequence, and the rows that attend over it."""

    index: int
    pool: Pointer[np.uint8]  # This head in block 0.
    block_table: Pointer[np.int32]
    block_bytes: int
    cached_block_count: int  # The leading blocks that were just read for another sequence.
    prefetcher: Prefetcher
    rows: Pointer[Row]
    row_count: int
    queries: Pointer[np.uint8]
    # The first group that may hold a row of another branch, and for each slot from there on the
    # last slot that sees it. See `attention_tile`.
    first_branch_group: int
    last_readers: Pointer[np.int16]
    # The value log scales, which the score pass copies for the value pass. 0 after `last_slot`.
    log_scales: Pointer[np.int16]
    last_slot: int


class AttentionTile(Struct):
    """Queries of one sequence and KV head, and the intermediate results of their attention."""

    queries: Pointer[np.uint8]
    slots: Pointer[np.int16]
    output_indices: Pointer[np.int32]
    first_masked_group: int
    group_count: int
    factor_scratch: Pointer[np.uint8]
    factors: Pointer[np.int32]
    offsets: Pointer[np.int32]
    score_shifts: Pointer[np.int32]
    scores: Pointer[np.int16]  # Negated. The value pass replaces them with weights.
    # One row per query of minima: of its scores, then of those minus the log scales.
    minima: Pointer[np.int16]
    denominators: Pointer[np.int32]
    partial_sums: Pointer[np.int32]  # Of `add_weighted_values`, not yet in `numerators`.
    numerators: Pointer[np.int64]


class Workspace(Struct):
    """Scratch memory of one thread. No result depends on what an earlier call left in it."""

    # Operands of `apply_linear`.
    quantized_rows: Pointer[np.uint8]
    factors: Pointer[np.uint8]
    row_offsets: Pointer[np.int32]
    float_rows: Pointer[np.float32]
    # Expert calls, as one linked list per expert. A call is an index into `topk_ids`.
    active_experts: Pointer[np.int16]
    first_calls: Pointer[np.int16]
    next_calls: Pointer[np.int16]
    kv_head: KvHead
    attention_tiles: Pointer[AttentionTile]
