"""Verifies draft trees in the pass that computes a sequence's next token. The lock is not held.

A sequence's rows are adjacent and in one slice: its last token, then its draft in preorder. In the
first pass they end the prompt's last chunk. Sibling rows have the same position, so the rows put
their KV in consecutive slots, and the accepted path rewrites its own at its positions.
Rejected rows leave KV only beyond the sequence's length.
"""

from stickymoe.engine.speculation.drafting import (
    choose_thresholds,
    draft_from_table,
    learn_from_rows,
)
from stickymoe.engine.speculation.prompt_lookup import draft_from_prompt
from stickymoe.engine.step_loop.pacing import count_spare_tokens
from stickymoe.engine.step_loop.state import Batch, Scheduler, Sequence, Worker
from stickymoe.kernels.kv_blocks import get_kv_records, write_row_kv
from stickymoe.kernels.structs import Row
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer


@kernel
def find_sequence_end(batch: Batch, first_row: int) -> int:
    """Return the index after the last row of the sequence of `first_row`."""
    end_row, indices = first_row + 1, batch.sequence_indices
    while end_row < batch.experts.calls.row_count and indices[end_row] == indices[first_row]:
        end_row += 1
    return end_row


@kernel
def find_first_tree_row(batch: Batch) -> int:
    """Return the index from which the rows of each sequence must share a slice."""
    if batch.experts.is_decode:
        return 0
    return batch.experts.calls.row_count - batch.draft_row_count - (batch.draft_row_count > 0)


@kernel
def save_branch_kv(scheduler: Scheduler, batch: Batch, worker: Worker) -> None:
    """Save the current layer's KV records of the slice's rows whose slot is not their position."""
    decoder, size = scheduler.decoder, scheduler.decoder.kv_row_bytes
    first_row = max(find_first_tree_row(batch), worker.first_row)
    while first_row < worker.first_row + worker.row_count:
        end_row = find_sequence_end(batch, first_row)
        draft = scheduler.sequences[batch.sequence_indices[first_row]].draft
        for index, row in enumerate(range(first_row + 1, end_row)):
            if batch.rows[row].slot_offset:
                offset = (index * decoder.num_layers + batch.experts.layer) * size
                records = get_kv_records(decoder, batch.queries, row)
                copy_elements(draft.kv_records + offset, records, size)
        first_row = end_row


@kernel
def _restore_kv(scheduler: Scheduler, batch: Batch, first_row: int, row_index: int) -> None:
    """Rewrite the KV of the draft row `row_index` of the sequence that starts at `first_row`."""
    decoder, draft = scheduler.decoder, scheduler.sequences[batch.sequence_indices[first_row]].draft
    first_record = (row_index - first_row - 1) * decoder.num_layers
    for layer in range(decoder.num_layers):
        records = draft.kv_records + (first_record + layer) * decoder.kv_row_bytes
        layer_kv = scheduler.kv_pool + layer * scheduler.kv_layer_bytes
        write_row_kv(decoder, batch.rows[row_index], records, layer_kv)


@kernel
def _accept_rows(scheduler: Scheduler, batch: Batch, first_row: int, end_row: int) -> Row:
    """Store the samples of the path whose inputs equal the sampled tokens; return its last row."""
    decoder = scheduler.decoder
    sequence = scheduler.sequences[batch.sequence_indices[first_row]]
    draft = sequence.draft
    parent: Row = batch.rows[first_row]
    for row_index in range(first_row, end_row):
        row = batch.rows[row_index]
        if row_index > first_row:
            if row.position <= parent.position or parent.sampled_token_id == decoder.eos_token_id:
                break
            if row.position > parent.position + 1 or row.token_id != parent.sampled_token_id:
                continue
            if row.slot_offset:
                row.slot_offset = 0
                _restore_kv(scheduler, batch, first_row, row_index)
        parent = row
        sequence.token_ids[row.position + 1] = row.sampled_token_id
        sequence.state_hashes[row.position + 1 - sequence.prompt_length] = row.state_hash
    draft.accepted_count = parent.position - batch.rows[first_row].position
    return parent


@kernel
def _write_draft(scheduler: Scheduler, worker: Worker, sequence: Sequence, row: Row) -> None:
    decoder, drafter, draft = scheduler.decoder, scheduler.drafter, sequence.draft
    spare_count = count_spare_tokens(scheduler, sequence, row.position + 2)
    choose_thresholds(drafter, draft, row.position, spare_count)
    max_position = sequence.max_length - 2  # The row at this position samples the last token.
    if drafter.table.size:
        draft_from_table(drafter.table, decoder, draft, row, max_position)
    else:
        token_ids, position, threshold = sequence.token_ids, row.position + 1, draft.thresholds[0]
        draft_from_prompt(worker.workspace, draft, token_ids, position, max_position, threshold)


@kernel
def write_first_draft(scheduler: Scheduler, sequence: Sequence) -> None:
    """Draft the tokens that follow the prompt. Holds the lock."""
    drafter, draft, position = scheduler.drafter, sequence.draft, sequence.prompt_length - 1
    if drafter.is_enabled and drafter.table.size and not sequence.has_sampler:
        row = sequence.row_template[0]  # Each copy of it overwrites both fields.
        row.position, row.sampled_token_id = position - 1, sequence.token_ids[position]
        choose_thresholds(drafter, draft, position, 0.0)
        draft.computed_row_count = 0
        draft_from_table(drafter.table, scheduler.decoder, draft, row, sequence.max_length - 2)


@kernel
def verify_drafts(scheduler: Scheduler, batch: Batch, worker: Worker) -> None:
    """After sampling, write each sequence's new tokens beyond its `length`, and draft again."""
    decoder, table, workspace = scheduler.decoder, scheduler.drafter.table, worker.workspace
    first_row = worker.first_row
    while first_row < worker.first_row + worker.row_count:
        end_row = find_sequence_end(batch, first_row)
        sequence = scheduler.sequences[batch.sequence_indices[first_row]]
        if sequence.has_sampler:
            sequence.sampled_row_count = end_row - first_row
            for row_index in range(first_row, end_row):
                row = batch.rows[row_index]
                sequence.state_hashes[row.position + 1 - sequence.prompt_length] = row.state_hash
            first_row = end_row
            continue
        last_row = _accept_rows(scheduler, batch, first_row, end_row)
        sequence.draft.token_count = 0
        if scheduler.drafter.is_enabled:
            if table.size:
                rows, count = batch.rows + first_row, end_row - first_row
                states = batch.hidden_states + first_row * decoder.hidden_size
                learn_from_rows(table, decoder, workspace, sequence.draft, rows, count, states)
            _write_draft(scheduler, worker, sequence, last_row)
        first_row = end_row


@kernel
def store_forced_samples(sequence: Sequence, rows: Pointer[Row], row_count: int) -> None:
    """Python compares them with the forced tokens, which are the end of the sequence's prompt."""
    for row_index in range(row_count):
        row = rows[row_index]
        index = row.position - (sequence.prompt_length - sequence.forced_row_count)
        sequence.token_ids[sequence.prompt_length + index] = row.sampled_token_id
        sequence.state_hashes[index] = row.state_hash
