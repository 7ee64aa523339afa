"""Checks one dialogue's operations against its saved history. No I/O.

A dialogue's state is its turn count, and then DELETED. It never decreases, and each response
confines it to a range at some instant of the operation. So the record is linearizable if no range
lies below the state that an earlier response proved, or above what clients had sent.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from http import HTTPStatus

from benchmarks.audit.record import Finding, Operation, convert_violations, create_turn
from stickymoe.bench.history import DialogueRecord, check_history
from stickymoe.schema import Turn, TurnInput

DELETED = 1 << 62
# With any other outcome, the API promises that the request applied nothing.
POSSIBLY_APPLIED_OUTCOMES = ("ok", "unavailable", "no_response", "disconnected", "not_found")
REFUSAL_OUTCOMES = ("busy", "turn_conflict", "turn_out_of_order", "context_length_exceeded")
ERROR_STATUSES = {
    "context_length_exceeded": 400,
    "not_found": 404,
    "turn_conflict": 409,
    "turn_out_of_order": 409,
    "busy": 429,
    "unavailable": 503,
}


def group_by_dialogue(operations: Iterable[Operation]) -> dict[str, list[Operation]]:
    groups = defaultdict(list)
    for operation in operations:
        groups[operation.dialogue_key].append(operation)
    return groups


def find_history(operations: Sequence[Operation]) -> list[Turn]:
    """Return the last GET's turns or, after a DELETE, the longest history that a client saw."""
    reads = [item.turns or [] for item in operations if item.method == "GET"]
    if not any(item.method == "DELETE" for item in operations):
        return reads[-1]
    history = max(reads, key=len).copy()
    for item in operations:
        if item.request and item.event and item.index == len(history):
            history.append(create_turn(item.request, item.index, item.event))
    return history


def check_dialogue(operations: Sequence[Operation], max_context_tokens: int) -> list[Finding]:
    """`operations` are in order of `start_s`, and end with a GET that follows all the others."""
    dialogue_key, history = operations[0].dialogue_key, find_history(operations)
    record = DialogueRecord(dialogue_key)
    for item in operations:
        if item.request is None:
            continue
        if item.outcome in POSSIBLY_APPLIED_OUTCOMES:
            record.add_request(item.index, item.request)
        if item.event is not None:
            streamed_text = item.streamed_text if item.request.stream else None
            record.add_completion(item.index, item.request, item.event, streamed_text)
    errors = [(item, *error) for item in operations for error in _check_response(item, history)]
    errors += _check_context_limit(operations, max_context_tokens)
    errors += _check_replays(operations, history)
    errors += _check_linearizability(operations, history)
    return convert_violations(check_history(record, history)) + [
        Finding(kind, dialogue_key, f"{item.method} at start_s={item.start_s:.3f}: {detail}")
        for item, kind, detail in errors
    ]


def is_saved_request(operation: Operation, history: Sequence[Turn]) -> bool:
    return (
        operation.request is not None
        and operation.index < len(history)
        and all(
            getattr(operation.request, name) == getattr(history[operation.index], name)
            for name in TurnInput.__struct_fields__
        )
    )


def check_status(operation: Operation) -> Iterator[tuple[str, str]]:
    outcome = operation.outcome
    if outcome not in POSSIBLY_APPLIED_OUTCOMES + REFUSAL_OUTCOMES:
        yield "rejected", f"unexpected {outcome}: {operation.error_message}"
    if operation.status >= HTTPStatus.BAD_REQUEST and outcome in ERROR_STATUSES:
        if operation.status != ERROR_STATUSES[outcome]:
            yield "malformed", f"{outcome} has status={operation.status}"
        if outcome in ("busy", "unavailable") and not operation.retry_after.isdecimal():
            yield "malformed", f"{outcome} has Retry-After={operation.retry_after!r}"


def _check_response(operation: Operation, history: Sequence[Turn]) -> Iterator[tuple[str, str]]:
    request, event, outcome = operation.request, operation.event, operation.outcome
    yield from check_status(operation)
    if request and request.stream and event:
        token_count = operation.streamed_token_count
        if token_count != event.usage.completion_tokens:
            yield "wrong", f"{token_count} tokens were streamed, but usage={event.usage}"
    if operation.turns is not None and operation.turns != history[: len(operation.turns)]:
        yield "changed", "the turns are not a prefix of the saved history"
    if is_saved_request(operation, history):
        if outcome == "turn_conflict":
            yield "rejected", f"turn_conflict for the request saved at index={operation.index}"
        if not (history[operation.index].reply or "").startswith(operation.streamed_text):
            yield "wrong", f"the text is not a prefix of the reply at index={operation.index}"


def _check_context_limit(
    operations: Sequence[Operation], max_context_tokens: int
) -> Iterator[tuple[Operation, str, str]]:
    """Clients stay well within the limit, or exceed it by their history and `max_tokens` alone."""
    history_lengths = {
        item.index + 1: item.event.usage.prompt_tokens + item.event.usage.completion_tokens
        for item in operations
        if item.event
    }
    for item in operations:
        if item.request is None:
            continue
        history_length = history_lengths.get(item.index, 0)
        is_oversized = history_length + (item.request.max_tokens or 0) >= max_context_tokens
        if is_oversized and item.outcome == "ok":
            yield item, "truncated", "a turn beyond the context limit was served"
        if not is_oversized and item.outcome == "context_length_exceeded":
            yield item, "rejected", f"unexpected {item.outcome}: {item.error_message}"


def _check_replays(
    operations: Sequence[Operation], history: Sequence[Turn]
) -> Iterator[tuple[Operation, str, str]]:
    """A completed turn's request never gets `busy`, and its replays repeat `home` and `usage`."""
    originals: dict[int, Operation] = {}
    for item in sorted(operations, key=lambda item: item.end_s):
        if not is_saved_request(item, history):
            continue
        original = (
            originals.setdefault(item.index, item) if item.event else originals.get(item.index)
        )
        if original is None or (expected := original.event) is None:
            continue
        if item.outcome == "busy" and item.start_s > original.end_s:
            yield item, "rejected", f"busy for the request saved at index={item.index}"
        if item.event and (item.event.home, item.event.usage) != (expected.home, expected.usage):
            yield item, "changed", f"{item.event} has another home or usage than {expected}"


def _check_linearizability(
    operations: Sequence[Operation], history: Sequence[Turn]
) -> Iterator[tuple[Operation, str, str]]:
    first_send_times_s = {0: float("-inf")}
    for item in operations:
        if item.method == "DELETE":
            first_send_times_s.setdefault(DELETED, item.start_s)
        elif item.method == "PUT" and item.outcome in POSSIBLY_APPLIED_OUTCOMES:  # noqa: SIM102
            # A deletion can hide which request was saved last.
            if item.index == len(history) or is_saved_request(item, history):
                first_send_times_s.setdefault(item.index + 1, item.start_s)
    end_times_s, proven_states = [float("-inf")], [0]
    for item in sorted(operations, key=lambda item: item.end_s):
        proven_state = proven_states[bisect.bisect_left(end_times_s, item.start_s) - 1]
        lowest, highest = _get_state_range(item, proven_state)
        if highest < proven_state:
            yield (
                item,
                "stale",
                f"{item.outcome} after a response showed {_describe_state(proven_state)}",
            )
        elif first_send_times_s.get(lowest, float("inf")) > item.end_s:
            yield (
                item,
                "uncaused",
                f"{item.outcome} shows {_describe_state(lowest)} before its request",
            )
        else:
            end_times_s.append(item.end_s)
            proven_states.append(max(proven_states[-1], lowest))


def _get_state_range(operation: Operation, proven_state: int) -> tuple[int, int]:
    match operation.method, operation.outcome:
        case "PUT", "ok" | "turn_conflict":
            return operation.index + 1, DELETED - 1
        case "PUT", "turn_out_of_order":
            return 0, operation.index - 1
        case "PUT", "context_length_exceeded":
            return operation.index, operation.index
        case "GET", "ok":
            return len(operation.turns or ()), len(operation.turns or ())
        case "GET", "not_found" if proven_state == 0:
            return 0, 0
        case ("DELETE", "ok") | (_, "not_found"):
            return DELETED, DELETED
    return 0, DELETED


def _describe_state(state: int) -> str:
    return "the deletion" if state == DELETED else f"{state} saved turns"
