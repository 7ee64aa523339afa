"""Forms prefill chunks and decode cohorts, and applies the result of a batch to its sequences."""

import numpy as np

from stickymoe.engine.step_loop.pacing import count_spare_tokens, is_pass_urgent, mark_updated
from stickymoe.engine.step_loop.prompt_merging import (
    awaits_cohort,
    count_pending_rows,
    merge_prompts,
)
from stickymoe.engine.step_loop.state import (
    ATTEND,
    COMBINE,
    FINISHED_LENGTH,
    FINISHED_STOPPED,
    FINISHED_UNAVAILABLE,
    LOGITS,
    MAX_DIVIDED_LOGIT_ROWS,
    OUTPUT,
    PROJECT,
    ROUTE,
    RUNNING,
    SAMPLE,
    Batch,
    Scheduler,
    Sequence,
)
from stickymoe.engine.step_loop.verification import find_sequence_end, write_first_draft
from stickymoe.experts.accounting import (
    COHORT,
    FIRST_LONG,
    FIRST_SHORT,
    FIRST_SHORT_SLOW,
    PART_COUNT,
    ROWS,
    URGENT,
    record_pass,
)
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kernels.linear import PANEL_WIDTH
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import IndexList, append_index, pop_index, remove_index
from stickymoe.native.libc import copy_elements, zero_elements
from stickymoe.native.pointer import Pointer

PASS_BUDGET_NS = 200_000_000
_URGENT_LEAD_NS = 2_000_000_000
_LOW_BUFFER_LEAD_NS, _LOW_BUFFER_TOKENS = 60_000_000, 2
"""A long message slows passes to the mean reply's pace, and prompt lookup starts far below it."""
MAX_CHUNKS_PER_SEQUENCE = 16
_MAX_CHUNKS = 128
_MAX_DIVIDED_ROWS_PER_WORKER = 12
_MAX_SHORT_PREFILL_ROWS = 128
_SLOW_FIRST_PASS_NS = 250_000_000


@kernel
def finish_sequence(scheduler: Scheduler, sequence: Sequence, status: int) -> None:
    """Schedule no more rows. The sequence's memory is in use until `batch_count` is 0."""
    if sequence.status == RUNNING:
        sequence.status = status
        remove_index(scheduler.prefill_sequences, sequence.index)
        remove_index(scheduler.urgent_sequences, sequence.index)
        remove_index(scheduler.decode_sequences, sequence.index)
        mark_updated(scheduler, sequence)


@kernel
def _choose_stage(scheduler: Scheduler, batch: Batch, operation: int) -> int:
    """Return the stage that starts with `operation`.

    A chunk's rows attend to each other's KV, so only a cohort fuses `PROJECT` with the rest. With
    large matrices and few rows, workers divide the matrices, so that each is read only once.
    """
    decoder, experts = scheduler.decoder, batch.experts
    if experts.layer == decoder.num_layers:
        if scheduler.fuses_stages or experts.calls.row_count > MAX_DIVIDED_LOGIT_ROWS:
            return COMBINE | LOGITS | SAMPLE
        return LOGITS if operation == PROJECT else operation
    if scheduler.fuses_stages:
        if operation == ATTEND:
            return ATTEND | OUTPUT | ROUTE
        return COMBINE | PROJECT | experts.is_decode * (ATTEND | OUTPUT | ROUTE)
    is_narrow = experts.calls.row_count < _MAX_DIVIDED_ROWS_PER_WORKER * (
        scheduler.worker_count - 1
    )
    if operation in (COMBINE, OUTPUT) and not (is_narrow and decoder.head_dim % PANEL_WIDTH == 0):
        return operation | operation << 1
    return operation


@kernel
def enqueue_stage(scheduler: Scheduler, batch: Batch, operation: int) -> None:
    batch.stage = _choose_stage(scheduler, batch, operation)
    batch.claimed_head_count = batch.claimed_row_count = 0
    batch.pending_count = batch.experts.calls.row_count * scheduler.decoder.num_key_value_heads
    append_index(scheduler.ready_batches, batch.index)


@kernel
def _create_batch(scheduler: Scheduler, row_count: int, is_decode: bool) -> Batch:
    batch: Batch = scheduler.batches[pop_index(scheduler.free_batches)]
    batch.experts.layer = 0
    batch.experts.has_failed = batch.experts.is_short_first_pass = False
    batch.experts.is_decode = is_decode
    batch.experts.calls.row_count = row_count
    zero_elements(batch.experts.row_peers, MAX_BATCH_ROWS)
    zero_elements(batch.experts.part_ns, PART_COUNT)
    batch.experts.created_ns = batch.experts.mark_ns = scheduler.exchange.now_ns
    batch.is_waiting_for_kv = False
    batch.draft_row_count = 0
    return batch


@kernel
def _add_rows(batch: Batch, first_row: int, row_count: int, sequence: Sequence) -> None:
    sequence.batch_count += 1
    for row_index in range(first_row, first_row + row_count):
        copy_elements(batch.rows + row_index, sequence.row_template, 1)
        batch.sequence_indices[row_index] = sequence.index
        batch.rows[row_index].position = sequence.num_scheduled_tokens
        batch.rows[row_index].token_id = sequence.token_ids[sequence.num_scheduled_tokens]
        sequence.num_scheduled_tokens += 1


@kernel
def _add_draft_rows(batch: Batch, sequence: Sequence, max_row_count: int) -> None:
    """Append as much of the draft as fits `max_row_count` and the sequence's blocks."""
    calls, draft, first_slot = batch.experts.calls, sequence.draft, sequence.num_scheduled_tokens
    slot_count = sequence.max_length + -sequence.max_length % BLOCK_SIZE - first_slot
    for index in range(min(draft.token_count, max_row_count - calls.row_count, slot_count)):
        copy_elements(batch.rows + calls.row_count, sequence.row_template, 1)
        row, token = batch.rows[calls.row_count], draft.tokens[index]
        row.token_id, row.position = token.token_id, token.position
        row.slot_offset = first_slot + index - token.position
        batch.sequence_indices[calls.row_count] = sequence.index
        calls.row_count += 1


@kernel
def create_prefill_chunks(scheduler: Scheduler) -> None:
    """Start the next chunk of each prompt whose pipeline has room."""
    position = 0
    while position < scheduler.prefill_sequences.count:
        if scheduler.free_batches.count == 0 or scheduler.prefill_batch_count >= _MAX_CHUNKS:
            return
        sequence = scheduler.sequences[scheduler.prefill_sequences.values[position]]
        may_pipeline = scheduler.prefill_batch_count < sequence.max_pipelined_chunks
        is_full = sequence.batch_count >= (MAX_CHUNKS_PER_SEQUENCE if may_pipeline else 1)
        if is_full or awaits_cohort(scheduler, sequence):
            position += 1
            continue
        token_count = sequence.prompt_length - sequence.num_scheduled_tokens
        row_count = min(token_count, sequence.chunk_row_count, scheduler.exchange.max_chunk_rows)
        batch = _create_batch(scheduler, row_count, False)
        _add_rows(batch, 0, row_count, sequence)
        is_short = sequence.prefill_row_count <= MAX_BATCH_ROWS
        batch.experts.is_short_first_pass = (
            is_short and sequence.max_length > sequence.prompt_length
        )
        batch.deadline_ns = sequence.deadline_ns
        batch.layer_budget_ns = sequence.layer_budget_ns
        sequence.deadline_ns += sequence.chunk_budget_ns
        scheduler.prefill_batch_count += 1
        scheduler.statistics.prefill_tokens += row_count
        if row_count == token_count:
            write_first_draft(scheduler, sequence)
            _add_draft_rows(batch, sequence, scheduler.exchange.max_chunk_rows)
            batch.draft_row_count = batch.experts.calls.row_count - row_count
            scheduler.statistics.drafted_tokens += batch.draft_row_count
            remove_index(scheduler.prefill_sequences, sequence.index)
        enqueue_stage(scheduler, batch, COMBINE)


@kernel
def _get_sort_key(scheduler: Scheduler, index: int) -> int:
    """A fused stage ends soonest if its longest slices start first.

    Slices of one KV head are short, and gain if sequences with a shared prefix are adjacent.
    """
    sequence: Sequence = scheduler.sequences[index]
    if scheduler.fuses_stages:
        return -sequence.length * (sequence.draft.token_count + 1)
    return int(np.int64(sequence.row_template[0].block_table[0]))


@kernel
def _sort_sequences(scheduler: Scheduler, indices: Pointer[np.int64], count: int) -> None:
    for end in range(1, count):
        index, position, key = indices[end], end, _get_sort_key(scheduler, indices[end])
        while position > 0 and _get_sort_key(scheduler, indices[position - 1]) > key:
            indices[position] = indices[position - 1]
            position -= 1
        indices[position] = index


@kernel
def _choose_deadline_ns(scheduler: Scheduler, sequence: Sequence) -> int:
    """Return the deadline that a sequence of a large model needs for its cohort's first layer."""
    if sequence.length == sequence.prompt_length:
        return sequence.deadline_ns
    is_low = count_spare_tokens(scheduler, sequence, sequence.length) < _LOW_BUFFER_TOKENS
    return scheduler.exchange.now_ns - is_low * _LOW_BUFFER_LEAD_NS


@kernel
def _start_cohort(scheduler: Scheduler, waiting: IndexList, is_urgent: bool) -> None:
    """Take the first waiting sequences, up to `max_cohort_size`, that fit with their drafts."""
    sequence_count = row_count = 0
    while sequence_count < min(waiting.count, scheduler.max_cohort_size):
        row_count += count_pending_rows(scheduler.sequences[waiting.values[sequence_count]])
        if row_count > MAX_BATCH_ROWS:
            break
        sequence_count += 1
    _sort_sequences(scheduler, waiting.values, sequence_count)
    batch = _create_batch(scheduler, 0, True)
    batch.deadline_ns = scheduler.exchange.now_ns - is_urgent * _URGENT_LEAD_NS
    for position in range(sequence_count):
        sequence = scheduler.sequences[waiting.values[position]]
        if not scheduler.fuses_stages:
            batch.deadline_ns = min(batch.deadline_ns, _choose_deadline_ns(scheduler, sequence))
        row_count = sequence.length - sequence.num_scheduled_tokens
        _add_rows(batch, batch.experts.calls.row_count, row_count, sequence)
        batch.experts.calls.row_count += row_count
        _add_draft_rows(batch, sequence, MAX_BATCH_ROWS)
    waiting.count -= sequence_count
    copy_elements(waiting.values, waiting.values + sequence_count, waiting.count)
    enqueue_stage(scheduler, batch, COMBINE)
    batch.is_urgent = is_urgent
    batch.layer_budget_ns = PASS_BUDGET_NS // scheduler.decoder.num_layers
    scheduler.cohort_count += not is_urgent
    scheduler.urgent_cohort_count += is_urgent


@kernel
def create_cohorts(scheduler: Scheduler) -> None:
    """Start the next pass of the waiting sequences, in at most `max_cohort_count` cohorts.

    A sequence joins the next cohort that finishes. One whose jitter buffer is nearly empty cannot
    hide that wait or a long pass, so it travels apart and ahead of all other work.
    """
    while scheduler.free_batches.count > 0:
        is_urgent = scheduler.urgent_sequences.count > 0
        waiting = scheduler.urgent_sequences if is_urgent else scheduler.decode_sequences
        has_room = is_urgent or scheduler.cohort_count < scheduler.max_cohort_count
        if waiting.count == 0 or not has_room:
            return
        if scheduler.merges_prompts and not is_urgent:
            merge_prompts(scheduler)
        _start_cohort(scheduler, waiting, is_urgent)


@kernel
def commit_tokens(scheduler: Scheduler, sequence: Sequence) -> None:
    """Extend `sequence` over the tokens that `verify_drafts` or the sampler thread wrote."""
    accepted_count = sequence.draft.accepted_count
    sequence.num_scheduled_tokens += accepted_count
    sequence.length += accepted_count + 1
    scheduler.statistics.accepted_tokens += accepted_count
    scheduler.statistics.decode_tokens += accepted_count + 1
    if sequence.token_ids[sequence.length - 1] == scheduler.decoder.eos_token_id:
        finish_sequence(scheduler, sequence, FINISHED_STOPPED)
    elif sequence.length == sequence.max_length:
        finish_sequence(scheduler, sequence, FINISHED_LENGTH)
    else:
        is_urgent = is_pass_urgent(scheduler, sequence, sequence.length)
        waiting = scheduler.urgent_sequences if is_urgent else scheduler.decode_sequences
        append_index(waiting, sequence.index)
        mark_updated(scheduler, sequence)


@kernel
def record_used_peers(scheduler: Scheduler, batch: Batch) -> None:
    for row_index in range(batch.experts.calls.row_count):
        sequence = scheduler.sequences[batch.sequence_indices[row_index]]
        sequence.used_peers |= batch.experts.row_peers[row_index]


@kernel
def _record_sampled_pass(scheduler: Scheduler, batch: Batch, sequence: Sequence) -> None:
    exchange, experts = scheduler.exchange, batch.experts
    if sequence.length > sequence.prompt_length:
        experts.part_ns[ROWS] = experts.calls.row_count
        record_pass(exchange, experts, URGENT if batch.is_urgent else COHORT, sequence.last_pass_ns)
        return
    experts.part_ns[ROWS] = sequence.prefill_row_count
    is_short = sequence.prefill_row_count <= _MAX_SHORT_PREFILL_ROWS
    record_pass(exchange, experts, FIRST_SHORT if is_short else FIRST_LONG, sequence.added_ns)
    if is_short and exchange.now_ns - sequence.added_ns > _SLOW_FIRST_PASS_NS:
        record_pass(exchange, experts, FIRST_SHORT_SLOW, sequence.added_ns)


@kernel
def retire_batch(scheduler: Scheduler, batch: Batch) -> None:
    """Free a batch that has sampled, has written all of its KV, has failed or was aborted."""
    record_used_peers(scheduler, batch)
    statistics, row_index = scheduler.statistics, 0
    while row_index < batch.experts.calls.row_count:
        sequence = scheduler.sequences[batch.sequence_indices[row_index]]
        sequence.batch_count -= 1
        if batch.stage & SAMPLE and not sequence.forced_row_count:
            _record_sampled_pass(scheduler, batch, sequence)
        end_row = find_sequence_end(batch, row_index)
        if sequence.length > sequence.prompt_length:
            statistics.decode_rows += 1
            statistics.drafted_tokens += end_row - row_index - 1
            statistics.decode_latency_ns += scheduler.exchange.now_ns - sequence.last_pass_ns
        sequence.last_pass_ns = scheduler.exchange.now_ns
        if sequence.status != RUNNING:
            mark_updated(scheduler, sequence)
        elif batch.experts.has_failed:
            finish_sequence(scheduler, sequence, FINISHED_UNAVAILABLE)
        elif batch.stage & SAMPLE and sequence.forced_row_count:
            sequence.sampled_row_count += batch.experts.calls.row_count
            if sequence.sampled_row_count == sequence.forced_row_count:
                finish_sequence(scheduler, sequence, FINISHED_LENGTH)
        elif batch.stage & SAMPLE and sequence.has_sampler:
            sequence.batch_count += 1
            append_index(scheduler.sampler_sequences, sequence.index)
            scheduler.is_sampler_due = True
        elif batch.stage & SAMPLE:
            commit_tokens(scheduler, sequence)
        row_index = end_row
    if batch.experts.is_decode:
        scheduler.cohort_count -= not batch.is_urgent
        scheduler.urgent_cohort_count -= batch.is_urgent
        statistics.decode_batches += 1
    else:
        scheduler.prefill_batch_count -= 1
    append_index(scheduler.free_batches, batch.index)
