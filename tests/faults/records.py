"""Builds records for the tests of the audit's checks."""

import functools

from msgspec.structs import replace

from benchmarks.audit.record import Operation, create_turn
from benchmarks.audit.runner import check_operations
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.schema import CompleteEvent, TurnRequest, Usage

CONTEXT_LIMIT = 100
FIRST, SECOND, EDITED = (
    TurnRequest(message=message, max_tokens=8, ignore_eos=True)
    for message in ("first", "second", "an edit")
)


@functools.cache
def compute_history(*requests):
    model = load_model("synthetic-small")
    turns = [create_turn(request, index) for index, request in enumerate(requests)]
    return run_dialogue(model, FastBackend(model), turns)[0]


def create_put(*requests, outcome="ok"):
    """Return a PUT of the last of `requests` that streamed its reply to the earlier ones."""
    turn = compute_history(*requests)[-1]
    outputs = turn.reply, turn.finish_reason, turn.state_digest
    event = CompleteEvent(turn.index, *outputs, "a", ["a", "b"], Usage(0, 0, 8))
    return replace(
        create_refusal(turn.index, requests[-1], outcome),
        streamed_text=turn.reply,
        streamed_token_count=8,
        event=event if outcome == "ok" else None,
    )


def create_refusal(index, request, outcome):
    return Operation("PUT", "d", "node", index, request, outcome=outcome)


def create_get(*requests):
    if not requests:
        return Operation("GET", "d", "node", outcome="not_found")
    return Operation("GET", "d", "node", outcome="ok", turns=compute_history(*requests))


def create_delete(outcome="ok"):
    return Operation("DELETE", "d", "node", outcome=outcome)


def check_sequence(*operations):
    """Return the kinds of violation in `operations`, run one after another."""
    record = [
        replace(operation, start_s=index, end_s=operation.end_s or index + 0.5)
        for index, operation in enumerate(operations)
    ]
    findings = check_operations(record, "synthetic-small", CONTEXT_LIMIT)
    return {finding.kind for finding in findings}
