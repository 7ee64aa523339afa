"""Lets short prompts share a cohort's read of a large model's weights.

A prompt of 20 rows calls nearly every expert, so its own pass would take longer to read them than
to compute. See journal/granite-capacity.md.
"""

from stickymoe.engine.step_loop.state import Scheduler, Sequence
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, remove_index

_MAX_MERGED_ROWS = 128
_FIRST_PASS_BUDGET_NS = 230_000_000
"""The rest of the first token's limit is for the entry node, and for a slower pass."""


@kernel
def count_pending_rows(sequence: Sequence) -> int:
    """Count the rows of the sequence's next pass, if that is a cohort's."""
    return sequence.length - sequence.num_scheduled_tokens + sequence.draft.token_count


@kernel
def _estimate_prompt_ns(scheduler: Scheduler, sequence: Sequence) -> int:
    costs, decoder = scheduler.costs, scheduler.decoder
    row_ns = 2 * costs.dense_row_ns + decoder.num_experts_per_tok * costs.expert_call_ns
    row_ns += sequence.length * costs.prefill_position_ns
    work_ns = sequence.prefill_row_count * decoder.num_layers * row_ns
    return int(work_ns / scheduler.worker_count)


@kernel
def _is_mergeable(scheduler: Scheduler, sequence: Sequence) -> bool:
    return (
        scheduler.merges_prompts
        and scheduler.prefill_batch_count == 0  # A chunk may stall the cohort.
        and sequence.max_length > sequence.prompt_length
        and sequence.prefill_row_count <= _MAX_MERGED_ROWS
        and sequence.prefill_row_count == sequence.prompt_length - sequence.num_scheduled_tokens
    )


@kernel
def awaits_cohort(scheduler: Scheduler, sequence: Sequence) -> bool:
    """Whether the cohort after the running one would give this prompt its first token in time."""
    if scheduler.cohort_count == 0 or not _is_mergeable(scheduler, sequence):
        return False
    start_ns = max(scheduler.cohort_end_ns, scheduler.exchange.now_ns)
    end_ns = start_ns + scheduler.drafter.pass_ns + _estimate_prompt_ns(scheduler, sequence)
    return end_ns <= sequence.added_ns + _FIRST_PASS_BUDGET_NS


@kernel
def merge_prompts(scheduler: Scheduler) -> None:
    """Add prompts to `decode_sequences`, if they fit the cohort that is about to start."""
    waiting, prompts = scheduler.decode_sequences, scheduler.prefill_sequences
    scheduler.cohort_end_ns = scheduler.exchange.now_ns + scheduler.drafter.pass_ns
    row_count = position = 0
    for index in range(waiting.count):
        row_count += count_pending_rows(scheduler.sequences[waiting.values[index]])
    while position < prompts.count and waiting.count < scheduler.max_cohort_size:
        sequence = scheduler.sequences[prompts.values[position]]
        is_ready = row_count + count_pending_rows(sequence) <= MAX_BATCH_ROWS
        for layer in range(scheduler.decoder.num_layers):
            is_ready &= sequence.kv_lengths[layer] == sequence.num_scheduled_tokens
        if not (is_ready and _is_mergeable(scheduler, sequence)):
            position += 1
            continue
        remove_index(prompts, sequence.index)
        append_index(waiting, sequence.index)
        row_count += count_pending_rows(sequence)
        scheduler.cohort_end_ns += _estimate_prompt_ns(scheduler, sequence)
        scheduler.statistics.prefill_tokens += sequence.prefill_row_count
