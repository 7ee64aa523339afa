"""Reduces OpenAI requests to the PUTs that they stand for, so that every other check applies.

A request with an Idempotency-Key has one position. One without may have a copy for each attempt.
Either is attributed only to dialogues of its own conversation, so a turn of another conversation
there counts as a saved turn that nobody sent.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.audit.checker import POSSIBLY_APPLIED_OUTCOMES, check_status, is_saved_request
from benchmarks.audit.clients import RETRYABLE_OUTCOMES
from benchmarks.audit.record import FRESH_SEED, Finding, Operation
from stickymoe.schema import Turn, TurnRequest

# The API names no sites. `disks.check_all_disks` counts the sites that have the turn.
UNNAMED_SITES = ["unnamed site 1", "unnamed site 2"]
OPENAI_METHODS = ("POST", "GET_RESPONSE")
# From aiohttp's ClientConnectorError. No node has received such an attempt.
UNSENT_REQUEST_MESSAGE = "Cannot connect to host"

Histories = Mapping[str, Sequence[Turn]]
"""The longest history that a GET returned, by dialogue key."""


def convert_posts(operations: Sequence[Operation]) -> tuple[list[Operation], list[Finding]]:
    """Return only PUT, GET and DELETE operations, and the violations that those cannot show."""
    histories: dict[str, Sequence[Turn]] = defaultdict(list)
    for item in operations:
        histories[item.dialogue_key] = max(item.turns or [], histories[item.dialogue_key], key=len)
    converted = [item for item in operations if item.method in ("PUT", "GET", "DELETE")]
    posts = [item for item in operations if item.method in OPENAI_METHODS and not item.is_foreign]
    attempts_by_request, named_ids = defaultdict(list), defaultdict(set)
    for item in posts:
        request = replace(item.request, stream=True)
        attempts_by_request[item.tenant, item.conversation, item.idempotency_key, request].append(
            item
        )
        named_ids[item.tenant, item.conversation].add(item.dialogue_id)
    unnamed_ids = _list_unnamed_ids(operations)
    posts_by_key = defaultdict(list)
    for item in posts:
        posts_by_key[item.tenant, item.idempotency_key].append(item)
    findings = [
        *_check_idempotency_keys(list(attempts_by_request.values())),
        *_check_unkeyed_copies(attempts_by_request.values()),
        *_check_fresh_seeds(posts, histories),
        *(finding for item in posts for finding in _check_attempt(item, histories)),
    ]
    for (tenant, conversation, key, _), attempts in attempts_by_request.items():
        first = next((item for item in attempts if item.event), None)
        if key and first:
            saved_s = min(item.end_s for item in attempts if item.event)
            rivals = _list_rival_attempts(first, posts_by_key[tenant, key])
            converted += (
                _convert_attempt(item, first.dialogue_id, first.index, histories)
                for item in attempts
                if item.start_s >= saved_s or not _was_key_held(item, rivals)
            )
        elif not (key and attempts[-1].outcome == "turn_conflict"):
            dialogue_ids = named_ids[tenant, conversation] | unnamed_ids[tenant, attempts[0].user]
            for item in attempts:
                converted += _convert_independent_attempt(item, dialogue_ids, histories)
    return sorted(converted, key=lambda item: item.start_s), findings


def _list_rival_attempts(saved: Operation, posts: Iterable[Operation]) -> list[Operation]:
    """Return the attempts of other requests with the key of `saved` that a node has received."""
    return [
        item
        for item in posts
        if replace(item.request, stream=saved.request.stream) != saved.request
        and UNSENT_REQUEST_MESSAGE not in item.error_message
    ]


def _was_key_held(attempt: Operation, rivals: Iterable[Operation]) -> bool:
    """A different request holds the Idempotency-Key while it runs, and frees it unless saved."""
    return (attempt.outcome, attempt.dialogue_id) == ("turn_conflict", "") and any(
        item.start_s < attempt.end_s and attempt.start_s < item.end_s for item in rivals
    )


def _list_unnamed_ids(operations: Sequence[Operation]) -> dict[tuple[str, str], set[str]]:
    """Return, by tenant and user, the listed dialogues that no response to a turn named."""
    named_keys = {(item.tenant, item.dialogue_id) for item in operations if item.request}
    unnamed_ids = defaultdict(set)
    for item in operations:
        for dialogue_id in item.listed_ids:
            if (item.tenant, dialogue_id) not in named_keys:
                unnamed_ids[item.tenant, item.user].add(dialogue_id)
    return unnamed_ids


def _check_idempotency_keys(requests: Sequence[Sequence[Operation]]) -> Iterator[Finding]:
    served_counts = Counter(
        (attempts[0].tenant, attempts[0].idempotency_key)
        for attempts in requests
        if any(item.idempotency_key and item.event for item in attempts)
    )
    for (tenant, key), count in served_counts.items():
        if count > 1:
            yield Finding(
                "doubled", tenant, f"Idempotency-Key={key} served {count} different requests"
            )
    for attempts in requests:
        last = attempts[-1]
        positions = {(item.dialogue_id, item.index) for item in attempts if item.event}
        if last.idempotency_key and len(positions) > 1:
            yield Finding(
                "doubled", last.tenant, f"Idempotency-Key={last.idempotency_key} is at {positions}"
            )
        has_key_conflict = (
            last.outcome == "turn_conflict" and served_counts[last.tenant, last.idempotency_key]
        )
        # A client itself reports a request whose retries time out.
        if not (positions or has_key_conflict or last.outcome in RETRYABLE_OUTCOMES):
            yield Finding("rejected", last.node, f"{last.outcome}: {last.error_message}")


def _check_unkeyed_copies(requests: Iterable[Sequence[Operation]]) -> Iterator[Finding]:
    """Equal requests with a fixed seed have equal replies, also in dialogues that no GET saw."""
    for attempts in requests:
        copies = [
            item
            for item in attempts
            if item.event and not (item.idempotency_key or item.has_fresh_seed)
        ]
        if len(replies := {item.event.reply for item in copies}) > 1:
            yield Finding("wrong", copies[-1].dialogue_key, f"a repeated request has {replies=}")


def _check_fresh_seeds(posts: Sequence[Operation], histories: Histories) -> Iterator[Finding]:
    """Only the attempts with one Idempotency-Key share a drawn seed."""
    owners: dict[int, object] = {0: None, FRESH_SEED: None}
    for item in posts:
        if item.method == "POST" and item.event and item.has_fresh_seed:
            owner = item.tenant, item.idempotency_key or id(item)
            for turn in histories[item.dialogue_key][item.index :][:1]:
                if owners.setdefault(turn.seed, owner) != owner:
                    yield Finding(
                        "not_fresh", item.dialogue_key, f"index={item.index} has seed={turn.seed}"
                    )


def _check_attempt(item: Operation, histories: Histories) -> Iterator[Finding]:
    history = histories[item.dialogue_key]
    if item.event and history and not _has_context(item.request, history, item.index):
        yield Finding("wrong", item.dialogue_key, f"index={item.index} has another history")
    if not item.dialogue_id:
        yield from (Finding(kind, item.conversation, detail) for kind, detail in check_status(item))
        if not item.idempotency_key and item.outcome not in RETRYABLE_OUTCOMES:
            yield Finding("rejected", item.conversation, f"{item.outcome}: {item.error_message}")


def _has_context(request: TurnRequest, history: Sequence[Turn], index: int) -> bool:
    def iterate_saved_texts() -> Iterator[tuple[str, str | None]]:
        yield from ((item.message, item.reply) for item in history[0].history or ())
        yield from ((turn.message, turn.reply) for turn in history[:index])

    sent_texts = [(item.message, item.reply) for item in request.history or ()]
    return request.system == history[0].system and sent_texts == list(iterate_saved_texts())


def _convert_independent_attempt(
    attempt: Operation, dialogue_ids: Iterable[str], histories: Histories
) -> Iterator[Operation]:
    """An attempt that got no position may have saved any equal turn of `dialogue_ids`."""
    if attempt.has_fresh_seed and not attempt.event:
        attempt = replace(attempt, streamed_text="")  # Its seed is unknown.
    if attempt.dialogue_id:
        yield _convert_attempt(attempt, attempt.dialogue_id, attempt.index, histories)
    elif attempt.outcome in POSSIBLY_APPLIED_OUTCOMES:
        for dialogue_id in dialogue_ids:
            history = histories[f"{attempt.tenant}/{dialogue_id}"]
            for index in range(len(history)):
                put = _convert_attempt(attempt, dialogue_id, index, histories)
                if is_saved_request(put, history) and _has_context(attempt.request, history, index):
                    yield put


def _convert_attempt(
    attempt: Operation, dialogue_id: str, index: int, histories: Histories
) -> Operation:
    put = replace(attempt, method="PUT", dialogue_id=dialogue_id, index=index)
    history = histories[put.dialogue_key]
    saved_turn = history[index] if index < len(history) else None
    if index > 0:
        put.request = replace(put.request, system=None, history=UNSET)
    if saved_turn and attempt.has_fresh_seed:
        put.request = replace(put.request, seed=saved_turn.seed)
    if put.event:
        digest = saved_turn.state_digest if saved_turn else ""
        put.event = replace(put.event, state_digest=digest, saved_on=UNNAMED_SITES)
    return put
