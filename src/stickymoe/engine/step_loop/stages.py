"""Runs the model's kernels for one slice of a batch. The lock is not held."""

from stickymoe.engine.step_loop.state import (
    ATTEND,
    COMBINE,
    LOGITS,
    OUTPUT,
    PROJECT,
    ROUTE,
    SAMPLE,
    Batch,
    Scheduler,
    Worker,
)
from stickymoe.engine.step_loop.verification import (
    save_branch_kv,
    store_forced_samples,
    verify_drafts,
)
from stickymoe.kernels.attention import attend_rows
from stickymoe.kernels.experts import add_expert_sums
from stickymoe.kernels.linear import PANEL_WIDTH, get_output_stride
from stickymoe.kernels.projections import embed_tokens, project_qkv
from stickymoe.kernels.routing import add_attention_outputs, route_rows
from stickymoe.kernels.sampling import compute_logit_part, sample_logits, sample_tokens
from stickymoe.kernels.structs import Decoder
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import get_monotonic_ns


@kernel
def _get_channels(decoder: Decoder, worker: Worker, size: int) -> tuple[int, int]:
    """Divide `size` channels into a run of whole panels for each KV head; return the worker's."""
    panel_count, head_count = -(-size // PANEL_WIDTH), decoder.num_key_value_heads
    return (
        worker.first_head * panel_count // head_count * PANEL_WIDTH,
        worker.end_head * panel_count // head_count * PANEL_WIDTH,
    )


@kernel
def run_stage(scheduler: Scheduler, batch: Batch, worker: Worker) -> None:
    decoder, workspace = scheduler.decoder, worker.workspace
    layer, first_row, row_count = batch.experts.layer, worker.first_row, worker.row_count
    rows = batch.rows + first_row
    hidden_states = batch.hidden_states + first_row * decoder.hidden_size
    queries = batch.queries + first_row * decoder.query_row_bytes
    query_size = decoder.num_attention_heads * decoder.head_dim
    attention_outputs = batch.attention_outputs + first_row * query_size
    if scheduler.fuses_stages:
        attention_outputs = workspace.float_rows
    heads = worker.first_head, worker.end_head
    layer_kv = scheduler.kv_pool + layer * scheduler.kv_layer_bytes

    if batch.stage & COMBINE and layer == 0:
        embed_tokens(decoder, rows, row_count, hidden_states)
    elif batch.stage & COMBINE:
        expert_sums = batch.experts.sums + first_row * decoder.hidden_size
        add_expert_sums(decoder, row_count, expert_sums, hidden_states)
    if batch.stage & PROJECT:
        buffers = hidden_states, layer_kv, queries
        project_qkv(decoder, workspace, layer, rows, row_count, *buffers, *heads)
    worker.attention_ns = 0
    if batch.stage & ATTEND:
        start_ns = get_monotonic_ns()
        if worker.first_head == 0:
            save_branch_kv(scheduler, batch, worker)
        attend_rows(
            decoder, workspace, rows, row_count, layer_kv, queries, attention_outputs, *heads
        )
        worker.attention_ns = get_monotonic_ns() - start_ns
    if batch.stage & OUTPUT:
        channels = _get_channels(decoder, worker, decoder.hidden_size)
        add_attention_outputs(
            decoder, workspace, layer, row_count, attention_outputs, hidden_states, *channels
        )
    if batch.stage & ROUTE:
        calls = batch.experts.calls
        route_rows(
            decoder,
            workspace,
            layer,
            row_count,
            hidden_states,
            calls.inputs + first_row * decoder.expert_input_bytes,
            calls.topk_ids + first_row * decoder.num_experts_per_tok,
            calls.topk_weights + first_row * decoder.num_experts_per_tok,
        )
    logits = batch.logits + first_row * get_output_stride(decoder.vocab_size)
    if batch.stage == LOGITS:
        token_ids = _get_channels(decoder, worker, decoder.vocab_size)
        compute_logit_part(decoder, workspace, row_count, hidden_states, logits, *token_ids)
    if batch.stage & SAMPLE:
        if batch.stage & LOGITS:
            sample_tokens(decoder, workspace, rows, row_count, hidden_states)
        else:
            sample_logits(decoder, rows, row_count, hidden_states, logits)
        sequence = scheduler.sequences[batch.sequence_indices[0]]
        if sequence.forced_row_count:
            store_forced_samples(sequence, rows, row_count)
        else:
            verify_drafts(scheduler, batch, worker)
