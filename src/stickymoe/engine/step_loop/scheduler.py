"""Earliest-deadline-first scheduling of slices, and the transitions between stages.

Each batch has a deadline for its current layer, derived from the token-gap or first-token budget
of its sequences. A batch that is ahead of its budget yields to one that is behind.
"""

from stickymoe.engine.step_loop.batching import (
    enqueue_stage,
    finish_sequence,
    record_used_peers,
    retire_batch,
)
from stickymoe.engine.step_loop.state import (
    ATTEND,
    COMBINE,
    FINISHED_LENGTH,
    LOGITS,
    OUTPUT,
    PROJECT,
    ROUTE,
    RUNNING,
    SAMPLE,
    Batch,
    Scheduler,
    Worker,
)
from stickymoe.engine.step_loop.verification import find_first_tree_row, find_sequence_end
from stickymoe.experts.accounting import (
    HOME_ATTENTION,
    HOME_DENSE,
    HOME_QUEUE,
    KV_WAIT,
    record_interval,
)
from stickymoe.experts.calls.congestion import can_dispatch
from stickymoe.experts.calls.dispatch import start_batch
from stickymoe.experts.exchange.state import NEVER_NS
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, pop_index, remove_index
from stickymoe.native.libc import copy_elements

_SLICE_NS = 100_000
"""A peer's request waits for a running slice at each of its layers, so slices are short."""
_MAX_DECODE_SLICE_NS = 280_000
_SHORT_SLICE_WORKER_COUNT, _MAX_SLICE_FACTOR = 4, 2.0
_PREFILL_TILE_ROWS = 8
_DENSE_TILE_ROWS = 4
_MAX_DENSE_TILE_COUNT = 16


@kernel
def dispatch_deferred_batches(scheduler: Scheduler) -> None:
    """Start the expert calls for which there is now room, earliest deadline first."""
    exchange, deferred = scheduler.exchange, scheduler.deferred_batches
    while deferred.count > 0:
        best_index, best_deadline_ns = -1, NEVER_NS
        for position in range(deferred.count - 1, -1, -1):
            batch = scheduler.batches[deferred.values[position]]
            is_decode = batch.experts.is_decode
            if not is_decode and scheduler.sequences[batch.sequence_indices[0]].status != RUNNING:
                remove_index(deferred, batch.index)
                retire_batch(scheduler, batch)
            elif batch.deadline_ns <= best_deadline_ns and can_dispatch(exchange, is_decode):
                best_index, best_deadline_ns = batch.index, batch.deadline_ns
        if best_index < 0:
            return
        remove_index(deferred, best_index)
        start_batch(exchange, scheduler.batches[best_index].experts)


@kernel
def resume_batches(scheduler: Scheduler) -> None:
    """Move each batch whose experts have answered to its next layer."""
    while scheduler.exchange.finished_batches.count > 0:
        batch = scheduler.batches[pop_index(scheduler.exchange.finished_batches)]
        if batch.experts.has_failed:
            retire_batch(scheduler, batch)
            continue
        batch.experts.layer += 1
        batch.deadline_ns += batch.layer_budget_ns
        enqueue_stage(scheduler, batch, COMBINE)


@kernel
def find_runnable_batch(scheduler: Scheduler) -> int:
    """Return the index of the runnable batch with the earliest deadline, or -1."""
    best_index, best_deadline_ns = -1, NEVER_NS
    for position in range(scheduler.ready_batches.count - 1, -1, -1):
        batch = scheduler.batches[scheduler.ready_batches.values[position]]
        starts_layer = batch.stage in (COMBINE, COMBINE | PROJECT) and batch.claimed_row_count == 0
        has_layer = batch.experts.layer < scheduler.decoder.num_layers
        if starts_layer and has_layer and not batch.experts.is_decode:
            sequence = scheduler.sequences[batch.sequence_indices[0]]
            if sequence.status != RUNNING:
                remove_index(scheduler.ready_batches, batch.index)
                retire_batch(scheduler, batch)
                continue
            if sequence.kv_lengths[batch.experts.layer] != batch.rows[0].position:
                batch.is_waiting_for_kv = True
                continue
            if batch.is_waiting_for_kv:
                batch.is_waiting_for_kv = False
                record_interval(scheduler.exchange, batch.experts, KV_WAIT)
        deadline_ns = batch.deadline_ns
        if not batch.experts.is_decode:
            horizon_ns = scheduler.sequences[batch.sequence_indices[0]].deadline_horizon_ns
            deadline_ns = min(deadline_ns, scheduler.exchange.now_ns + horizon_ns)
        if deadline_ns <= best_deadline_ns:
            best_index, best_deadline_ns = batch.index, deadline_ns
    return best_index


@kernel
def precedes_requests(scheduler: Scheduler, batch: Batch) -> bool:
    """Whether `batch` is a first pass whose layer delays expert calls by at most one slice."""
    costs = scheduler.costs
    row_ns = 2 * costs.dense_row_ns + batch.rows[0].position * costs.prefill_position_ns
    is_cheap = (
        batch.experts.calls.row_count * row_ns < _MAX_DECODE_SLICE_NS * scheduler.worker_count
    )
    return bool(batch.experts.is_short_first_pass and is_cheap)


@kernel
def _count_min_dense_rows(scheduler: Scheduler, batch: Batch) -> int:
    """Each dense slice reads the whole matrix, so use the fewest that occupy every worker."""
    batch_count = scheduler.cohort_count + scheduler.prefill_batch_count
    row_count = batch.experts.calls.row_count * batch_count
    tile_count = -(-row_count // (_DENSE_TILE_ROWS * scheduler.worker_count))
    return _DENSE_TILE_ROWS * min(max(tile_count, 1), _MAX_DENSE_TILE_COUNT)


@kernel
def _count_head_groups(scheduler: Scheduler, batch: Batch) -> int:
    """Return how many slices each row of the stage is in."""
    is_divided = batch.stage in (PROJECT, ATTEND, OUTPUT, LOGITS)
    return scheduler.decoder.num_key_value_heads if is_divided else 1


@kernel
def _scale_slice_ns(scheduler: Scheduler, slice_ns: int) -> int:
    """Many workers contend for the lock at each slice, and one of them is soon free anyway."""
    factor = min(scheduler.worker_count / _SHORT_SLICE_WORKER_COUNT, _MAX_SLICE_FACTOR)
    return int(slice_ns * max(factor * scheduler.fuses_stages, 1.0))


@kernel
def _get_slice_costs(scheduler: Scheduler, batch: Batch) -> tuple[int, float]:
    """Return the minimum time of a slice, and its attention time per position.

    A large model decodes in one cohort, so each stage must occupy every worker by itself, and its
    attention takes the time to read the KV (journal/granite-throughput.md).
    """
    group_count = _count_head_groups(scheduler, batch)
    if batch.experts.is_decode and scheduler.max_cohort_count == 1:
        return 1, scheduler.costs.decode_position_ns / group_count
    return _scale_slice_ns(scheduler, _SLICE_NS), scheduler.costs.prefill_position_ns / group_count


@kernel
def _count_unclaimed_positions(scheduler: Scheduler, batch: Batch) -> int:
    later_count = _count_head_groups(scheduler, batch) - batch.claimed_head_count - 1
    position_count = 0
    for row in range(0 if later_count else batch.claimed_row_count, batch.experts.calls.row_count):
        position_count += batch.rows[row].position * (
            later_count + (row >= batch.claimed_row_count)
        )
    return position_count


@kernel
def count_unclaimed_slices(scheduler: Scheduler, batch: Batch, worker: Worker) -> int:
    """Return how many more slices like the one that `worker` has just claimed `batch` has."""
    if batch.stage & ATTEND:
        return _count_unclaimed_positions(scheduler, batch) // worker.position_count
    group_count = _count_head_groups(scheduler, batch) - batch.claimed_head_count
    row_count = group_count * batch.experts.calls.row_count - batch.claimed_row_count
    return row_count // worker.row_count


@kernel
def _get_decode_slice_ns(scheduler: Scheduler, batch: Batch) -> int:
    """Attention fetches a slice's next sequence while it computes the drafts of the last one.

    So slices are long, but shrink towards the end of the stage to finish together.
    """
    min_slice_ns, position_ns = _get_slice_costs(scheduler, batch)
    share_ns = _count_unclaimed_positions(scheduler, batch) * position_ns / scheduler.worker_count
    return min(max(int(share_ns), min_slice_ns), _scale_slice_ns(scheduler, _MAX_DECODE_SLICE_NS))


@kernel
def claim_slice(scheduler: Scheduler, batch: Batch, worker: Worker) -> float:
    """Assign the next rows of `batch` to `worker`. Return their estimated time in nanoseconds."""
    slice_ns, position_ns = _get_slice_costs(scheduler, batch)
    tile_rows = _count_min_dense_rows(scheduler, batch)
    group_count = _count_head_groups(scheduler, batch)
    if batch.stage & ATTEND and batch.experts.is_decode:
        slice_ns, tile_rows = _get_decode_slice_ns(scheduler, batch), 1
    elif batch.stage & ATTEND:
        tile_rows = _PREFILL_TILE_ROWS * group_count
    elif batch.stage in (COMBINE, PROJECT, OUTPUT, LOGITS):
        tile_rows = batch.experts.calls.row_count + 1
    elif batch.stage == SAMPLE:
        tile_rows = 1
    if batch.running_slice_count == 0:
        record_interval(scheduler.exchange, batch.experts, HOME_QUEUE)
    batch.running_slice_count += 1
    worker.first_row, worker.first_head = batch.claimed_row_count, batch.claimed_head_count
    worker.end_head = worker.first_head + scheduler.decoder.num_key_value_heads // group_count
    worker.row_count = worker.position_count = 0
    position_ns *= batch.stage & ATTEND != 0
    dense_count = (batch.stage & (PROJECT | SAMPLE) != 0) + (batch.stage & OUTPUT != 0)
    cost_ns, row_count, row_ns = 0.0, 1, dense_count * scheduler.costs.dense_row_ns
    while cost_ns < slice_ns or worker.row_count % tile_rows >= row_count:
        first_row = batch.claimed_row_count
        if first_row >= find_first_tree_row(batch):
            row_count = find_sequence_end(batch, first_row) - first_row
        worker.position_count += row_count * (batch.rows[first_row].position + 1)
        worker.row_count += row_count
        batch.claimed_row_count += row_count
        cost_ns = worker.position_count * position_ns + worker.row_count * row_ns
        if batch.claimed_row_count == batch.experts.calls.row_count:
            if batch.claimed_head_count + 1 == group_count:
                remove_index(scheduler.ready_batches, batch.index)
            else:
                batch.claimed_head_count += 1
                batch.claimed_row_count = 0
            break
    return cost_ns


@kernel
def _keep_sampled_rows(scheduler: Scheduler, batch: Batch) -> int:
    """Once the last layer's KV is written, no other row has any effect. Return their count."""
    record_used_peers(scheduler, batch)
    size, query_bytes = scheduler.decoder.hidden_size, scheduler.decoder.query_row_bytes
    states, queries, count = batch.hidden_states, batch.queries, 0
    for row in range(batch.experts.calls.row_count):
        sequence = scheduler.sequences[batch.sequence_indices[row]]
        if batch.rows[row].position < sequence.length - max(sequence.forced_row_count, 1):
            continue
        if count < row:
            batch.sequence_indices[count] = sequence.index
            batch.experts.row_peers[count] = 0
            copy_elements(batch.rows + count, batch.rows + row, 1)
            copy_elements(states + count * size, states + row * size, size)
            copy_elements(queries + count * query_bytes, queries + row * query_bytes, query_bytes)
        count += 1
    batch.experts.calls.row_count = count or batch.experts.calls.row_count
    return count


@kernel
def _finish_projection(scheduler: Scheduler, batch: Batch) -> None:
    layer, row_count = batch.experts.layer, batch.experts.calls.row_count
    is_last_layer = layer == scheduler.decoder.num_layers - 1
    if batch.experts.is_decode:
        for row in range(row_count):
            sequence = scheduler.sequences[batch.sequence_indices[row]]
            sequence.kv_lengths[layer] = sequence.prompt_length
        if is_last_layer:
            _keep_sampled_rows(scheduler, batch)
    else:
        sequence = scheduler.sequences[batch.sequence_indices[0]]
        sequence.kv_lengths[layer] += row_count - batch.draft_row_count
        if is_last_layer:
            if sequence.kv_lengths[layer] == sequence.max_length and not sequence.forced_row_count:
                finish_sequence(scheduler, sequence, FINISHED_LENGTH)
            if sequence.status != RUNNING or _keep_sampled_rows(scheduler, batch) == 0:
                retire_batch(scheduler, batch)
                return
    enqueue_stage(scheduler, batch, ATTEND)


@kernel
def finish_slice(scheduler: Scheduler, batch: Batch, worker: Worker) -> None:
    """Record the slice of `worker`, and start the next step if it was the last of its stage."""
    batch.running_slice_count -= 1
    if batch.running_slice_count == 0:
        part = HOME_ATTENTION if batch.stage & ATTEND else HOME_DENSE
        record_interval(scheduler.exchange, batch.experts, part)
    batch.pending_count -= worker.row_count * (worker.end_head - worker.first_head)
    if batch.pending_count > 0:
        return
    if batch.stage in (PROJECT, COMBINE | PROJECT):
        _finish_projection(scheduler, batch)
    elif batch.stage in (COMBINE, ATTEND, OUTPUT, LOGITS):
        enqueue_stage(scheduler, batch, batch.stage << 1)
    elif batch.stage & ROUTE:
        batch.experts.send_interval_ns = (
            scheduler.send_interval_ns if batch.experts.is_decode else 0
        )
        if can_dispatch(scheduler.exchange, batch.experts.is_decode):
            start_batch(scheduler.exchange, batch.experts)
        else:
            append_index(scheduler.deferred_batches, batch.index)
    else:
        retire_batch(scheduler, batch)
