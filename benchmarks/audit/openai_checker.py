"""Reduces OpenAI requests to the PUTs that they stand for, so that every other check applies."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.audit.record import Finding, Operation
from stickymoe.schema import Turn, TurnRequest

# The API names no sites. `disks.check_all_disks` counts the sites that have the turn.
UNNAMED_SITES = ["unnamed site 1", "unnamed site 2"]


def convert_posts(operations: Sequence[Operation]) -> tuple[list[Operation], list[Finding]]:
    """Attribute all attempts of a request to the position at which it first completed."""
    histories = {item.dialogue_id: item.turns or [] for item in operations if item.method == "GET"}
    converted, findings = [item for item in operations if item.method != "POST"], []
    attempts_by_request = defaultdict(list)
    for item in operations:
        if item.method == "POST" and item.request:
            attempts_by_request[replace(item.request, stream=True)].append(item)
    for request, attempts in attempts_by_request.items():
        positions = [(item.dialogue_id, item.index) for item in attempts if item.event]
        if not positions:
            last = attempts[-1]
            findings.append(Finding("rejected", last.node, f"{last.outcome}: {last.error_message}"))
            continue
        dialogue_id, index = positions[0]
        history = histories[dialogue_id]
        if len(set(positions)) > 1:
            findings.append(Finding("doubled", dialogue_id, f"one request is at {set(positions)}"))
        if history and not _has_context(request, history, index):
            findings.append(Finding("wrong", dialogue_id, f"index={index} has another history"))
        converted += (_convert_attempt(item, dialogue_id, index, history) for item in attempts)
    return sorted(converted, key=lambda item: item.start_s), findings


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
    if put.outcome == "turn_conflict":  # The stream lost its first position; a retry branches.
        put.outcome = "disconnected"
    return put
