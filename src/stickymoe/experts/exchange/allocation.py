"""Allocates an `Exchange` and its pools. Pages become resident only when first used."""

import secrets
from typing import NamedTuple

import numpy as np

from stickymoe.config.policies import MAX_CONNECTIONS_PER_PEER, Policies
from stickymoe.experts.accounting import LATENESS_BUCKET_COUNT, PART_COUNT, PASS_CLASS_COUNT
from stickymoe.experts.exchange.channel import Channel
from stickymoe.experts.exchange.state import (
    NEVER_NS,
    NO_PEER,
    PEER_SLOT_COUNT,
    Calls,
    Exchange,
    ExpertBatch,
    ExpertStatistics,
    KvStream,
    Peer,
    Request,
)
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Decoder
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.native.atomic import create_lock
from stickymoe.native.index_list import create_index_list
from stickymoe.native.struct import allocate_array

HOME_BATCH_COUNT = 384
"""Batches 0 to this count belong to the scheduler; the others serve peers."""
SERVED_BATCH_COUNT = 512
REQUEST_COUNT = 4096
KV_STREAM_COUNT = 256
OUTBOUND_CHANNEL_COUNT = PEER_SLOT_COUNT * MAX_CONNECTIONS_PER_PEER
CHANNEL_COUNT = OUTBOUND_CHANNEL_COUNT + 448 * MAX_CONNECTIONS_PER_PEER
_HEDGE_FRACTION = 0.05
LARGE_EXPERT_BYTES = 256 * 1024
"""Reading an expert of this size costs more than a frame or a thread's wakeup."""


class PoolSizes(NamedTuple):
    home_batch_count: int
    served_batch_count: int
    request_count: int
    channel_count: int


NODE_POOL_SIZES = PoolSizes(HOME_BATCH_COUNT, SERVED_BATCH_COUNT, REQUEST_COUNT, CHANNEL_COUNT)


def has_large_experts(decoder: Decoder) -> bool:
    return 3 * decoder.hidden_size * decoder.moe_intermediate_size >= LARGE_EXPERT_BYTES


def create_calls(decoder: Decoder) -> Calls:
    call_count = MAX_BATCH_ROWS * decoder.num_experts_per_tok
    return Calls(
        inputs=allocate_aligned(np.uint8, MAX_BATCH_ROWS * decoder.expert_input_bytes),
        topk_weights=np.empty(call_count, np.float32),
        topk_ids=np.empty(call_count, np.int16),
    )


def create_exchange(
    decoder: Decoder, policies: Policies, worker_count: int, pool_sizes: PoolSizes = NODE_POOL_SIZES
) -> Exchange:
    """Return an exchange without experts, peers or file descriptors."""
    top_k = decoder.num_experts_per_tok
    call_count = MAX_BATCH_ROWS * top_k
    home_batch_count, served_batch_count, request_count, channel_count = pool_sizes
    batch_count = home_batch_count + served_batch_count
    local_job_count = 4 * worker_count if has_large_experts(decoder) else 1
    request_count += batch_count * (min(local_job_count, decoder.num_experts) - 1)

    batches = allocate_array(ExpertBatch, batch_count)
    for index in range(batch_count):
        batches[index].set_fields(
            index=index,
            calls=create_calls(decoder),
            sums=allocate_aligned(np.int32, MAX_BATCH_ROWS * decoder.hidden_size),
            is_call_done=np.empty(call_count, np.bool_),
            row_peers=np.zeros(MAX_BATCH_ROWS, np.int64),
            part_ns=np.zeros(PART_COUNT, np.int64),
            allowed_peers=-1,
            is_served=index >= home_batch_count,
        )
    requests = allocate_array(Request, request_count)
    first_id = secrets.randbelow(2**60 // request_count) * request_count
    for index, call_indices in enumerate(np.empty((request_count, call_count), np.int32)):
        requests[index].set_fields(
            index=index, request_id=first_id + index, call_indices=call_indices
        )
    channels = allocate_array(Channel, channel_count)
    for index in range(channel_count):
        channels[index].set_fields(index=index, is_inbound=index >= OUTBOUND_CHANNEL_COUNT)
    peers = allocate_array(Peer, PEER_SLOT_COUNT)
    peers[NO_PEER].set_fields(next_hop_index=NO_PEER, channel_index=NO_PEER, connection_count=1)

    return Exchange(
        lock=create_lock(),
        statistics=ExpertStatistics(),
        pass_counters=np.zeros(PASS_CLASS_COUNT * PART_COUNT, np.int64),
        lateness_counts=np.zeros(LATENESS_BUCKET_COUNT, np.int64),
        num_layers=decoder.num_layers,
        num_experts=decoder.num_experts,
        top_k=top_k,
        hidden_size=decoder.hidden_size,
        input_row_bytes=decoder.expert_input_bytes,
        max_row_count=MAX_BATCH_ROWS,
        max_chunk_rows=MAX_BATCH_ROWS,
        ranks_per_dispatch=top_k if policies.dispatch == "parallel" else 1,
        local_job_count=local_job_count,
        peers=peers,
        peer_count=1,
        expert_choices=np.zeros(decoder.num_experts, np.int64),
        target_requests=np.full(PEER_SLOT_COUNT + local_job_count, -1, np.int64),
        call_scratch=np.zeros(call_count, np.int32),
        batches=batches,
        free_served_batches=create_index_list(batch_count, range(home_batch_count, batch_count)),
        finished_batches=create_index_list(home_batch_count),
        requests=requests,
        request_capacity=request_count,
        free_requests=create_index_list(request_count, range(request_count)),
        remote_requests=create_index_list(request_count),
        local_requests=create_index_list(request_count),
        next_timer_ns=NEVER_NS,
        hedge_credit_per_request=_HEDGE_FRACTION if policies.hedging else 0.0,
        kv_streams=allocate_array(KvStream, KV_STREAM_COUNT),
        open_kv_streams=create_index_list(KV_STREAM_COUNT),
        next_fragment_ns=NEVER_NS,
        channels=channels,
        open_channels=create_index_list(channel_count),
        bit_counts=np.empty(MAX_BATCH_ROWS, np.uint8),
        frame_sums=allocate_aligned(np.int32, MAX_BATCH_ROWS * decoder.hidden_size),
        next_flush_ns=NEVER_NS,
        next_delivery_ns=NEVER_NS,
    )
