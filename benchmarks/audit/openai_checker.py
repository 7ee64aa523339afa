"""Reduces OpenAI requests to the PUTs that they stand for, so that every other check applies."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.audit.record import Finding, Operation
from stickymoe.schema import Turn, TurnRequest

# The API names no sites. `disks.check_all_disks` counts the sites that have the turn.
UNNAMED_SITES = ["unnamed site 1", "unnamed site 2"]
OPENAI_METHODS = ("POST", "GET_RESPONSE")


def convert_posts(operations: Sequence[Operation]) -> tuple[list[Operation], list[Finding]]:
    """Attribute all attempts of a request to the position at which it first completed."""
    histories = {item.dialogue_key: item.turns or [] for item in operations if item.method == "GET"}
    converted = [item for item in operations if item.method not in OPENAI_METHODS]
    attempts_by_request = defaultdict(list)
    for item in operations:
        if item.method in OPENAI_METHODS and item.request and not item.is_foreign:
            attempts_by_request[item.tenant, replace(item.request, stream=True)].append(item)
    served_counts = Counter(
        (attempts[0].tenant, attempts[0].idempotency_key)
        for attempts in attempts_by_request.values()
        if any(item.idempotency_key and item.dialogue_id for item in attempts)
    )
    findings = [
        Finding("doubled", tenant, f"Idempotency-Key={key} served {count} different requests")
        for (tenant, key), count in served_counts.items()
        if count > 1
    ]
    for (tenant, request), attempts in attempts_by_request.items():
        completions, last = [item for item in attempts if item.event], attempts[-1]
        if completions:
            first = completions[0]
            history = histories[first.dialogue_key]
            findings += _check_completions(request, completions, history)
            converted += (
                _convert_attempt(item, first.dialogue_id, first.index, history) for item in attempts
            )
        elif not (_has_key_conflict(attempts) and served_counts[tenant, last.idempotency_key]):
            findings.append(Finding("rejected", last.node, f"{last.outcome}: {last.error_message}"))
    return sorted(converted, key=lambda item: item.start_s), findings


def _has_key_conflict(attempts: Sequence[Operation]) -> bool:
    """A 409 before any response named a dialogue means that the key has another request."""
    is_served = any(item.dialogue_id for item in attempts)
    return attempts[-1].outcome == "turn_conflict" and not is_served


def _check_completions(
    request: TurnRequest, completions: Sequence[Operation], history: Sequence[Turn]
) -> Iterator[Finding]:
    key, index = completions[0].dialogue_key, completions[0].index
    positions = {(item.dialogue_id, item.index) for item in completions}
    if len(positions) > 1:
        yield Finding("doubled", key, f"one request is at {positions}")
    if history and not _has_context(request, history, index):
        yield Finding("wrong", key, f"index={index} has another history")


def _has_context(request: TurnRequest, history: Sequence[Turn], index: int) -> bool:
    def iterate_saved_texts() -> Iterator[tuple[str, str | None]]:
        yield from ((item.message, item.reply) for item in history[0].history or ())
        yield from ((turn.message, turn.reply) for turn in history[:index])

    sent_texts = [(item.message, item.reply) for item in request.history or ()]
    return request.system == history[0].system and sent_texts == list(iterate_saved_texts())


def _convert_attempt(
    attempt: Operation, dialogue_id: str, index: int, history: Sequence[Turn]
) -> Operation:
    put = replace(attempt, method="PUT", dialogue_id=dialogue_id, index=index)
    if put.request and index > 0:
        put.request = replace(put.request, system=None, history=UNSET)
    if put.event:
        digest = history[index].state_digest if index < len(history) else None
        put.event = replace(put.event, state_digest=digest or "", saved_on=UNNAMED_SITES)
    if put.outcome == "turn_conflict" and attempt.dialogue_id:
        put.outcome = "disconnected"  # The stream lost its first position; a retry branches.
    return put
