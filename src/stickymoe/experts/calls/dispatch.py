"""Splits the calls of a batch into requests, and combines their partial sums exactly once."""

import numpy as np

from stickymoe.experts.accounting import LINK_BACKLOG, REQUESTS, record_interval
from stickymoe.experts.calls.channel_choice import choose_channel, choose_duplicate_channel
from stickymoe.experts.calls.congestion import release_link, reserve_link
from stickymoe.experts.calls.node_choice import choose_copy_node, record_sent_request
from stickymoe.experts.calls.replica_choice import choose_replicas
from stickymoe.experts.exchange.channel import Channel
from stickymoe.experts.exchange.state import (
    LOCAL_PEER,
    NEVER_NS,
    NO_PEER,
    PEER_SLOT_COUNT,
    Exchange,
    ExpertBatch,
    Request,
)
from stickymoe.experts.wire.frames import REFUSAL, queue_empty_frame, queue_request, queue_response
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, pop_index, remove_index
from stickymoe.native.libc import copy_elements, zero_elements
from stickymoe.native.pointer import Pointer

RETRY_DELAY_NS = 20_000_000
"""How long calls without a usable holder wait before the next attempt."""
_MIN_HEDGE_MARGIN_NS = 3_000_000
_MIN_TIMEOUT_NS = 50_000_000
_MAX_HEDGE_CREDIT = 64.0
_MAX_RESPONSE_DELAY_NS = 200_000
"""A response waits at most this long for its caller's queued requests, to share a write."""
EXPERT_READ_FACTOR = 10
"""A call that reads its weights from memory takes about this many times a batched one."""


@kernel
def _estimate_batch_ns(exchange: Exchange, batch: ExpertBatch) -> int:
    return batch.calls.row_count * exchange.top_k * exchange.call_cost_ns * EXPERT_READ_FACTOR


@kernel
def pop_local_request(exchange: Exchange) -> Request:
    """Take the request that would finish first if each batch had started when it was issued.

    So a first pass precedes cohorts and long prompts, which wait at most their own duration longer.
    Of one batch's requests the largest starts first, so that its workers finish together.
    """
    best_index, best_ns = -1, NEVER_NS
    for position in range(exchange.local_requests.count):
        request = exchange.requests[exchange.local_requests.values[position]]
        due_ns = request.issue_ns + _estimate_batch_ns(exchange, request.batch)
        due_ns -= request.call_count
        if due_ns < best_ns:
            best_index, best_ns = request.index, due_ns
    remove_index(exchange.local_requests, best_index)
    best_request: Request = exchange.requests[best_index]
    return best_request


@kernel
def _choose_response_flush_ns(exchange: Exchange, channel: Channel) -> int:
    for position in range(exchange.local_requests.count):
        batch = exchange.requests[exchange.local_requests.values[position]].batch
        is_short = _estimate_batch_ns(exchange, batch) < _MAX_RESPONSE_DELAY_NS
        if is_short and batch.is_served and batch.origin_channel.index == channel.index:
            return exchange.now_ns + _MAX_RESPONSE_DELAY_NS
    return exchange.now_ns


@kernel
def finish_batch(exchange: Exchange, batch: ExpertBatch) -> None:
    """Hand a complete or failed batch to the scheduler, or to the peer that sent it."""
    batch.generation += 1
    statistics, elapsed_ns = exchange.statistics, exchange.now_ns - batch.start_ns
    if not batch.is_served:
        statistics.decode_expert_wait_ns += batch.is_decode * batch.calls.row_count * elapsed_ns
        append_index(exchange.finished_batches, batch.index)
        return
    statistics.served_batches += 1
    statistics.service_ns += elapsed_ns
    append_index(exchange.free_served_batches, batch.index)
    channel = batch.origin_channel
    if channel.generation != batch.origin_generation:
        return
    if batch.has_failed:
        queue_empty_frame(exchange, channel, REFUSAL, batch.origin_request_id)
        return
    flush_ns = _choose_response_flush_ns(exchange, channel)
    byte_count = queue_response(exchange, channel, batch, flush_ns)
    duplicate_channel = choose_duplicate_channel(exchange, channel, byte_count)
    if duplicate_channel.index != channel.index:
        statistics.duplicate_responses += 1
        queue_response(exchange, duplicate_channel, batch, flush_ns)


@kernel
def free_request(exchange: Exchange, request: Request) -> None:
    if request.peer_index != LOCAL_PEER:
        remove_index(exchange.remote_requests, request.index)
        release_link(exchange, request)
        exchange.peers[request.peer_index].pending_cost_ns -= request.size_cost_ns
        request.size_cost_ns = 0
    request.request_id += exchange.request_capacity
    request.peer_index = LOCAL_PEER
    append_index(exchange.free_requests, request.index)


@kernel
def is_request_stale(request: Request) -> bool:
    """Whether another response has supplied any of the calls that `request` sums."""
    batch = request.batch
    if batch.generation != request.batch_generation:
        return True
    is_any_done = False
    for position in range(request.call_count):
        is_any_done |= batch.is_call_done[request.call_indices[position]]
    return is_any_done


@kernel
def _issue_request(exchange: Exchange, request: Request) -> None:
    request.issue_ns = exchange.now_ns
    if request.peer_index == LOCAL_PEER:
        append_index(exchange.local_requests, request.index)
        return
    request.batch.part_ns[REQUESTS] += 1
    append_index(exchange.remote_requests, request.index)
    channel, peer = choose_channel(exchange, request.peer_index), exchange.peers[request.peer_index]
    request.channel = channel
    request.channel_generation = channel.generation
    flush_ns = min(channel.flush_ns, channel.last_flush_ns + request.batch.send_interval_ns)
    request.sent_ns = max(exchange.now_ns, flush_ns)
    request.hedge_ns = request.timeout_ns = exchange.now_ns + RETRY_DELAY_NS
    request.is_sent = queue_request(exchange, request, flush_ns)
    if request.is_sent:
        record_sent_request(exchange, request)
        expected_ns = (peer.latency_ns + peer.overdue_ns) * (3 if request.is_relayed else 1)
        expected_ns += request.call_count * exchange.call_cost_ns
        # A lost packet costs two round trips, after which its frame still precedes a hedge.
        delay_ns = expected_ns + max(2 * expected_ns, 4 * peer.deviation_ns, _MIN_HEDGE_MARGIN_NS)
        delay_ns += reserve_link(exchange, request)
        request.hedge_ns = request.sent_ns + delay_ns
        request.timeout_ns = request.sent_ns + max(2 * delay_ns, _MIN_TIMEOUT_NS)
        exchange.hedge_credit = min(
            exchange.hedge_credit + exchange.hedge_credit_per_request, _MAX_HEDGE_CREDIT
        )
    exchange.next_timer_ns = min(exchange.next_timer_ns, request.hedge_ns)


@kernel
def _create_request(exchange: Exchange, batch: ExpertBatch, peer_index: int) -> Request:
    request: Request = exchange.requests[pop_index(exchange.free_requests)]
    request.batch = batch
    request.batch_generation = batch.generation
    request.peer_index = peer_index
    request.call_count = request.row_count = 0
    request.is_relayed = request.is_reissued = False
    return request


@kernel
def _issue_copy(exchange: Exchange, request: Request, peer_index: int) -> None:
    """Only `request` is reissued if both are late."""
    copy = _create_request(exchange, request.batch, peer_index)
    copy_elements(copy.call_indices, request.call_indices, request.call_count)
    copy.call_count, copy.row_count = request.call_count, request.row_count
    copy.is_reissued = True
    exchange.statistics.copied_requests += 1
    _issue_request(exchange, copy)


@kernel
def _add_call(exchange: Exchange, batch: ExpertBatch, call: int) -> None:
    """Add `call` to the request for its chosen holder, which is created on first use."""
    expert = batch.calls.topk_ids[call]
    choice = exchange.expert_choices[expert]
    next_hop_index = exchange.peers[choice].next_hop_index
    target = next_hop_index
    if choice == LOCAL_PEER:
        target = PEER_SLOT_COUNT + expert % exchange.local_job_count
    if exchange.target_requests[target] < 0:
        exchange.target_requests[target] = _create_request(exchange, batch, next_hop_index).index
    request = exchange.requests[exchange.target_requests[target]]
    first_call_of_row = call - call % exchange.top_k
    if request.call_count == 0 or request.call_indices[request.call_count - 1] < first_call_of_row:
        request.row_count += 1
    request.call_indices[request.call_count] = call
    request.call_count += 1
    request.is_relayed |= next_hop_index != choice


@kernel
def dispatch_calls(
    exchange: Exchange,
    batch: ExpertBatch,
    call_indices: Pointer[np.int32],
    call_count: int,
    excluded_peers: int,
) -> None:
    """Issue one request per chosen node for `call_indices`, which are in ascending order."""
    choose_replicas(exchange, batch, call_indices, call_count, excluded_peers)
    target_count = PEER_SLOT_COUNT + exchange.local_job_count
    batch.has_failed = exchange.free_requests.count < target_count
    if batch.is_served:
        # Refuse at once: the home may know another holder.
        for position in range(call_count):
            expert = batch.calls.topk_ids[call_indices[position]]
            batch.has_failed |= exchange.expert_choices[expert] == NO_PEER
    if batch.has_failed:
        finish_batch(exchange, batch)
        return
    for position in range(call_count):
        _add_call(exchange, batch, call_indices[position])
    for target in range(target_count):
        if exchange.target_requests[target] >= 0:
            request = exchange.requests[exchange.target_requests[target]]
            exchange.target_requests[target] = -1
            request.excluded_peers = excluded_peers
            copy_index = NO_PEER
            if batch.is_short_first_pass and not excluded_peers and LOCAL_PEER < target < NO_PEER:
                copy_index = choose_copy_node(exchange, request)
            _issue_request(exchange, request)
            if copy_index != NO_PEER and exchange.free_requests.count > 0:
                _issue_copy(exchange, request, copy_index)


@kernel
def _count_calls(exchange: Exchange, batch: ExpertBatch, call_count: int) -> None:
    """Record the calls in `exchange.call_scratch`, which have just been dispatched."""
    statistics = exchange.statistics
    if batch.is_served:
        statistics.served_expert_calls += call_count
        return
    statistics.expert_calls += call_count
    last_waiting_row = last_waiting_sequence = -1
    for position in range(call_count):
        call = exchange.call_scratch[position]
        expert = batch.calls.topk_ids[call]
        exchange.routing_counts[batch.layer * exchange.num_experts + expert] += 1
        if exchange.expert_choices[expert] != LOCAL_PEER:
            statistics.remote_expert_calls += 1
            if batch.is_decode and call // exchange.top_k != last_waiting_row:
                last_waiting_row = call // exchange.top_k
                sequence_index = batch.sequence_indices[last_waiting_row]
                statistics.remote_waits += sequence_index != last_waiting_sequence
                last_waiting_sequence = sequence_index


@kernel
def _advance_batch(exchange: Exchange, batch: ExpertBatch) -> None:
    """With no call pending, dispatch the next ranks or finish the batch."""
    top_k = exchange.top_k
    call_count = 0
    while call_count == 0 and batch.dispatched_rank_count < top_k:
        first_rank = batch.dispatched_rank_count
        batch.dispatched_rank_count += exchange.ranks_per_dispatch
        for row in range(batch.calls.row_count):
            for call in range(row * top_k + first_rank, row * top_k + batch.dispatched_rank_count):
                if batch.calls.topk_ids[call] >= 0:
                    exchange.call_scratch[call_count] = call
                    call_count += 1
    if call_count == 0:
        finish_batch(exchange, batch)
        return
    batch.pending_call_count = call_count
    dispatch_calls(exchange, batch, exchange.call_scratch, call_count, 0)
    _count_calls(exchange, batch, call_count)


@kernel
def start_batch(exchange: Exchange, batch: ExpertBatch) -> None:
    """Dispatch `batch.calls` for `batch.layer`. `finish_batch` follows, exactly once."""
    zero_elements(batch.sums, batch.calls.row_count * exchange.hidden_size)
    zero_elements(batch.is_call_done, batch.calls.row_count * exchange.top_k)
    batch.dispatched_rank_count = 0
    batch.has_failed = False
    batch.start_ns = exchange.now_ns
    if not batch.is_served:
        record_interval(exchange, batch, LINK_BACKLOG)
    _advance_batch(exchange, batch)


@kernel
def combine_sums(exchange: Exchange, request: Request, partial_sums: Pointer[np.int32]) -> None:
    """Add the result of `request` to its batch unless it is stale, and free the request."""
    batch, peer_mask = request.batch, 1 << request.peer_index
    is_stale = is_request_stale(request)
    free_request(exchange, request)
    if is_stale:
        return
    hidden_size = exchange.hidden_size
    previous_row = -1
    for position in range(request.call_count):
        call = request.call_indices[position]
        batch.is_call_done[call] = True
        if call // exchange.top_k != previous_row:
            previous_row = call // exchange.top_k
            batch.row_peers[previous_row] |= peer_mask
            sums = batch.sums + previous_row * hidden_size
            for column in range(hidden_size):
                sums[column] += partial_sums[column]
            partial_sums += hidden_size
    batch.pending_call_count -= request.call_count
    if batch.pending_call_count == 0:
        _advance_batch(exchange, batch)
