"""Allocates the scheduler, its pools and its workers."""

import numpy as np
from numpy.typing import NDArray

from stickymoe.engine.speculation.drafting import create_drafter
from stickymoe.engine.step_loop.idle_workers import MAX_WAKEUP_COUNT
from stickymoe.engine.step_loop.state import (
    MAX_DIVIDED_LOGIT_ROWS,
    Batch,
    CostModel,
    EngineStatistics,
    Scheduler,
    Sequence,
    Worker,
)
from stickymoe.experts.exchange.allocation import HOME_BATCH_COUNT, create_calls, has_large_experts
from stickymoe.experts.exchange.state import NEVER_NS, Exchange
from stickymoe.kernels.linear import OUTPUT_PADDING, round_up_to_panels
from stickymoe.kernels.packed_model import PackedModel
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Decoder, Row
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.native.atomic import create_semaphore
from stickymoe.native.index_list import create_index_list
from stickymoe.native.poller import allocate_events
from stickymoe.native.struct import allocate_array

MAX_NUM_SEQS = 4096
MAX_URGENT_COHORT_COUNT = 4
_SPIN_EXPERT_CALLS = 75
"""With large experts, idle workers spin for about one task: 1 ms for Granite."""


def create_scheduler(
    decoder: Decoder,
    exchange: Exchange,
    costs: CostModel,
    kv_pool: NDArray[np.uint8],
    batch_count: int = HOME_BATCH_COUNT,
) -> Scheduler:
    """Return an idle scheduler without file descriptors."""
    batches = allocate_array(Batch, batch_count)
    logit_count = MAX_DIVIDED_LOGIT_ROWS * (round_up_to_panels(decoder.vocab_size) + OUTPUT_PADDING)
    for index in range(batch_count):
        batches[index].set_fields(
            index=index,
            experts=exchange.batches[index],
            rows=allocate_array(Row, MAX_BATCH_ROWS),
            sequence_indices=np.empty(MAX_BATCH_ROWS, np.int32),
            hidden_states=allocate_aligned(np.float32, MAX_BATCH_ROWS * decoder.hidden_size),
            queries=allocate_aligned(np.uint8, MAX_BATCH_ROWS * decoder.query_row_bytes),
            attention_outputs=allocate_aligned(
                np.float32, MAX_BATCH_ROWS * decoder.num_attention_heads * decoder.head_dim
            ),
            logits=allocate_aligned(np.float32, logit_count),
        )
        exchange.batches[index].sequence_indices = batches[index].sequence_indices
    exchange.call_cost_ns = int(costs.expert_call_ns)
    return Scheduler(
        exchange=exchange,
        decoder=decoder,
        costs=costs,
        drafter=create_drafter(decoder),
        statistics=EngineStatistics(),
        kv_pool=kv_pool,
        kv_layer_bytes=kv_pool.strides[0],
        sequences=allocate_array(Sequence, MAX_NUM_SEQS),
        prefill_sequences=create_index_list(MAX_NUM_SEQS),
        urgent_sequences=create_index_list(MAX_NUM_SEQS),
        decode_sequences=create_index_list(MAX_NUM_SEQS),
        sampler_sequences=create_index_list(MAX_NUM_SEQS),
        updated_sequences=create_index_list(MAX_NUM_SEQS),
        fuses_stages=not has_large_experts(decoder),
        max_cohort_size=1,
        max_urgent_cohort_count=MAX_URGENT_COHORT_COUNT,
        max_cohort_count=batch_count,
        max_spin_ns=int(_SPIN_EXPERT_CALLS * costs.expert_call_ns) * has_large_experts(decoder),
        notification_ns=NEVER_NS,
        batches=batches,
        free_batches=create_index_list(batch_count, range(batch_count)),
        ready_batches=create_index_list(batch_count),
        deferred_batches=create_index_list(batch_count),
    )


def create_workers(model: PackedModel, worker_count: int) -> list[Worker]:
    decoder = model.decoder
    addresses = model.get_expert_addresses()
    return [
        Worker(
            workspace=model.create_workspace(),
            events=allocate_events(),
            semaphore=create_semaphore(),
            wakeups=create_index_list(MAX_WAKEUP_COUNT),
            expert_addresses=addresses,
            calls=create_calls(decoder),
            sums=allocate_aligned(np.int32, MAX_BATCH_ROWS * decoder.hidden_size),
        )
        for _ in range(worker_count)
    ]
