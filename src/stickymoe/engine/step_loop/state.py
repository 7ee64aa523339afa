"""The scheduler's shared state. The exchange's lock guards it too.

A `Batch` is a set of rows that pass through the layers together: a chunk of one prompt, or a
cohort with the last token and the draft of each of several sequences. A short prompt may join a
cohort whole. Batches are independent, so a node has batches at many layers at once. A batch is in
one of these states:

| State | It is in | Left through | For |
| Free | `free_batches` | `create_prefill_chunks`, `create_cohorts` | Ready |
| Ready | `ready_batches` | `claim_slice` of its last rows | Running |
| Running | The workers that have its slices | `finish_slice` of its last rows | Any but Answered |
| Deferred | `deferred_batches` | `dispatch_deferred_batches` | Dispatched |
| Dispatched | Its requests | `finish_batch` | Answered |
| Answered | `Exchange.finished_batches` | `resume_batches` | Ready |

A ready chunk is skipped while the KV before it is missing. `retire_batch` frees a batch that has
sampled or failed, and a ready or deferred chunk whose sequence has ended.

A *stage* is a set of operations that workers run in slices of rows, and that ends when every slice
has. A layer's operations are `COMBINE` (the embeddings or experts' sums), `PROJECT`, `ATTEND`,
`OUTPUT` and `ROUTE`. `COMBINE`, `LOGITS` and `SAMPLE` follow the last layer. If `PROJECT`,
`ATTEND`, `OUTPUT` or `LOGITS` is a stage by itself, each slice has only one KV head, or as large a
part of the outputs.
"""

import numpy as np

from stickymoe.engine.speculation.drafting import Draft, Drafter
from stickymoe.experts.exchange.state import Calls, Exchange, ExpertBatch
from stickymoe.kernels.structs import Decoder, Row, Workspace
from stickymoe.native.index_list import IndexList
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct

COMBINE, PROJECT, ATTEND, OUTPUT, ROUTE, LOGITS, SAMPLE = 1, 2, 4, 8, 16, 32, 64
MAX_DIVIDED_LOGIT_ROWS = 16
RUNNING, FINISHED_STOPPED, FINISHED_LENGTH, FINISHED_ABORTED, FINISHED_UNAVAILABLE = range(5)


class Sequence(Struct):
    index: int
    status: int
    row_template: Pointer[Row]
    """The block table and sampling parameters of every row."""
    token_ids: Pointer[np.int32]
    state_hashes: Pointer[np.uint64]
    prompt_length: int
    max_length: int
    """Equal to `prompt_length` if the sequence only computes KV. Otherwise Python may raise it."""
    forced_row_count: int
    """A sequence that only computes KV stores the samples of so many last rows after its prompt."""
    sampled_row_count: int
    has_sampler: bool
    """Its rows export their logits, and `SamplerThread` writes its tokens and its draft."""
    length: int
    num_scheduled_tokens: int
    kv_lengths: Pointer[np.int64]
    """Prompt tokens whose KV is present, per layer. A chunk waits here for its predecessor."""
    batch_count: int
    chunk_row_count: int
    deadline_ns: int
    """When the next prefill chunk should finish its first layer."""
    max_pipelined_chunks: int
    """With this many prefill chunks on the node, the sequence gets one chunk at a time."""
    deadline_horizon_ns: int
    """No chunk's deadline counts as further in the future than this."""
    chunk_budget_ns: int
    layer_budget_ns: int
    is_updated: bool
    used_peers: int
    """The mask of peers whose expert outputs were added to any row of the sequence."""
    added_ns: int
    prefill_row_count: int
    last_pass_ns: int
    released_length: int
    release_ns: int
    underflow_ns: int
    """When the entry node will have passed on the tokens up to `released_length`."""
    draft: Draft


class Batch(Struct):
    index: int
    experts: ExpertBatch
    """Also holds the layer and the row count."""
    rows: Pointer[Row]
    sequence_indices: Pointer[np.int32]
    hidden_states: Pointer[np.float32]
    queries: Pointer[np.uint8]
    attention_outputs: Pointer[np.float32]
    """Unused if stages are fused."""
    logits: Pointer[np.float32]
    """The result of `LOGITS`, if it is a stage by itself."""
    is_urgent: bool
    """Whether a cohort is of `urgent_sequences`, and so outside `cohort_count`."""
    draft_row_count: int
    """The rows of a prefill chunk that follow the prompt. They share a slice with its last row."""
    stage: int
    claimed_head_count: int
    claimed_row_count: int
    """Of the first KV head that has unclaimed rows, if the stage is sliced by KV head."""
    pending_count: int
    """The unfinished rows of the stage, times the KV heads."""
    running_slice_count: int
    is_waiting_for_kv: bool
    deadline_ns: int
    layer_budget_ns: int


class CostModel(Struct):
    """Estimated time on one core, per layer unless stated."""

    decode_position_ns: float
    prefill_position_ns: float
    dense_row_ns: float
    expert_call_ns: float


class EngineStatistics(Struct):
    prefill_tokens: int
    parallel_prefills: int
    failed_parallel_prefills: int
    decode_tokens: int
    decode_batches: int
    decode_rows: int
    """One per sequence and pass; excludes `drafted_tokens`."""
    drafted_tokens: int
    accepted_tokens: int
    decode_latency_ns: int
    """Time from the end of one pass to the end of the next, summed over `decode_rows`."""
    decode_attention_positions: int
    prefill_attention_positions: int
    decode_attention_ns: int
    prefill_attention_ns: int
    dense_ns: int
    expert_ns: int
    send_ns: int
    receive_ns: int
    busy_ns: int
    """All the time that workers were not idle."""
    spin_ns: int


class Scheduler(Struct):
    exchange: Exchange
    decoder: Decoder
    costs: CostModel
    drafter: Drafter
    statistics: EngineStatistics
    kv_pool: Pointer[np.uint8]
    kv_layer_bytes: int

    sequences: Pointer[Sequence]
    prefill_sequences: IndexList
    """Sequences with prompt tokens that are not in a chunk yet."""
    urgent_sequences: IndexList
    """Sequences whose jitter buffer is nearly empty, and whose next pass starts at once."""
    decode_sequences: IndexList
    """Sequences that wait for a cohort."""
    sampler_sequences: IndexList
    """Sequences whose logits the sampler thread has not collected. Each holds a `batch_count`."""
    sampler_fd: int
    is_sampler_due: bool
    updated_sequences: IndexList
    """Sequences with tokens or a status that the event loop has not collected."""
    buffer_ns: int
    tick_phase_ns: int
    max_cohort_size: int
    send_interval_ns: int
    """How long decode requests may wait to share a write."""

    batches: Pointer[Batch]
    free_batches: IndexList
    ready_batches: IndexList
    """Batches with unclaimed rows in their current stage."""
    deferred_batches: IndexList
    """Routed batches that wait for `can_dispatch`."""
    prefill_batch_count: int
    cohort_count: int
    max_cohort_count: int
    urgent_cohort_count: int
    max_urgent_cohort_count: int
    """Limits the urgent passes of replies that are past their first tokens."""
    merges_prompts: bool
    """Whether a short prompt may wait for the next cohort, to share its read of the weights."""
    cohort_end_ns: int
    """When the last cohort that started should end."""
    worker_count: int
    fuses_stages: bool
    """Whether a slice runs all the operations of a layer that need no other slice's result."""

    update_fd: int
    """An eventfd that tells the event loop to collect `updated_sequences`."""
    notification_ns: int
    parked_workers: IndexList
    """A stack of the addresses of their semaphores."""
    waking_worker_count: int
    busy_worker_count: int
    max_spin_ns: int
    is_cooperative: bool
    """Whether the node's other threads wait for a worker to yield, instead of preempting it."""
    is_polling: bool
    poll_deadline_ns: int
    is_stopping: bool


class Worker(Struct):
    """The private buffers of one thread, and the slice that it has claimed."""

    workspace: Workspace
    events: Pointer[np.int32]
    semaphore: Pointer[np.int64]
    next_yield_ns: int
    step_ns: int
    """When its current step began, or 0 while it is parked."""
    wakeups: IndexList
    """Entries taken from `parked_workers`, to be woken outside the lock."""
    expert_addresses: Pointer[np.int64]
    calls: Calls
    sums: Pointer[np.int32]
    first_row: int
    row_count: int
    first_head: int
    end_head: int
    position_count: int
    attention_ns: int
