"""Checks that the conversations of one tenant are isolated, and each end user's list. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence, Sized

from msgspec.structs import replace

from benchmarks.audit.checker import check_status, group_by_dialogue
from benchmarks.audit.clients import RETRYABLE_OUTCOMES
from benchmarks.audit.record import Finding, Operation

User = tuple[str, str]
"""A tenant and an end user's name."""


def convert_user_deletions(operations: Sequence[Operation]) -> list[Operation]:
    """Follow each DELETE_USER with a DELETE of each dialogue that it can have reached.

    The outcome is unknown for a dialogue that no response had shown before the request.
    """
    save_times_s = _find_save_times(operations)
    first_start_times_s = {
        item.dialogue_key: item.start_s for item in reversed(operations) if item.request
    }
    converted = []
    for item in operations:
        converted.append(item)
        if item.method != "DELETE_USER":
            continue
        for dialogue_id, save_time_s in save_times_s[item.tenant, item.user].items():
            deletion = replace(item, method="DELETE", dialogue_id=dialogue_id)
            if item.outcome != "ok" or save_time_s < item.start_s:
                converted.append(deletion)
            elif first_start_times_s.get(deletion.dialogue_key, 0) < item.end_s:
                converted.append(replace(deletion, outcome="no_response"))
    return converted


def list_deleted_conversations(operations: Sequence[Operation]) -> set[str]:
    """Return the marker keys of the conversations whose user was deleted after their last turn."""
    conversations, deleted_keys = defaultdict(set), set()
    for item in operations:
        if item.conversation:
            conversations[item.tenant, item.user].add(f"{item.tenant}/{item.conversation}")
        if (item.method, item.outcome) == ("DELETE_USER", "ok"):
            deleted_keys |= conversations[item.tenant, item.user]
    return deleted_keys


def check_conversations(
    operations: Sequence[Operation], encode_text: Callable[[str], Sized]
) -> Iterator[Finding]:
    """`operations` come from `convert_user_deletions`."""
    posts = [item for item in operations if item.method == "POST" and not item.is_foreign]
    for key, items in group_by_dialogue(item for item in posts if item.dialogue_id).items():
        if len(conversations := {item.conversation for item in items}) > 1:
            yield Finding("not_isolated", key, f"named to {len(conversations)} conversations")
    yield from _check_cached_tokens(posts, encode_text)
    save_times_s, dialogues = _find_save_times(operations), group_by_dialogue(operations)
    for item in operations:
        if item.method not in ("LIST", "DELETE_USER"):
            continue
        errors = list(check_status(item))
        if item.outcome not in ("ok", *RETRYABLE_OUTCOMES):
            errors.append(("rejected", f"{item.outcome}: {item.error_message}"))
        if (item.method, item.outcome) == ("LIST", "ok"):
            for dialogue_id, save_time_s in save_times_s[item.tenant, item.user].items():
                dialogue = dialogues[f"{item.tenant}/{dialogue_id}"]
                errors += _check_list_entry(item, dialogue_id, save_time_s, dialogue)
        for kind, detail in errors:
            detail = f"{item.method} at start_s={item.start_s:.3f}: {detail}"
            yield Finding(kind, f"{item.tenant}/{item.user}", detail)


def _find_save_times(operations: Sequence[Operation]) -> dict[User, dict[str, float]]:
    """Return when a response first showed each dialogue of each user as saved, or infinity."""
    save_times_s: dict[User, dict[str, float]] = defaultdict(dict)
    for item in operations:
        if item.user and not item.is_foreign:
            times_s = save_times_s[item.tenant, item.user]
            time_s = item.end_s if item.event or item.listed_ids else math.inf
            for dialogue_id in filter(None, (item.dialogue_id, *item.listed_ids)):
                times_s[dialogue_id] = min(time_s, times_s.get(dialogue_id, math.inf))
    return save_times_s


def _check_list_entry(
    listing: Operation, dialogue_id: str, save_time_s: float, dialogue: Sequence[Operation]
) -> Iterator[tuple[str, str]]:
    deletions = [item for item in dialogue if item.method == "DELETE"]
    count = listing.listed_ids.count(dialogue_id)
    if count == 0:
        if save_time_s < listing.start_s and all(
            item.start_s > listing.end_s for item in deletions
        ):
            yield "lost", f"omits {dialogue_id}"
        return
    if count > 1:
        yield "doubled", f"has {dialogue_id} {count} times"
    if any(item.event and item.user != listing.user for item in dialogue):
        yield "not_isolated", f"has {dialogue_id} of another user"
    if any(item.outcome == "ok" and item.end_s < listing.start_s for item in deletions):
        yield "stale", f"has the deleted {dialogue_id}"
    if not deletions and not any(item.turns for item in dialogue):
        yield "uncaused", f"has {dialogue_id}, which GET does not find"


def _check_cached_tokens(
    posts: Sequence[Operation], encode_text: Callable[[str], Sized]
) -> Iterator[Finding]:
    """A conversation's first message after a history is not cached, whoever else has sent it."""
    attempts_by_history = defaultdict(list)
    for item in posts:
        attempts_by_history[item.tenant, item.conversation, item.request.history].append(item)
    for first, *others in attempts_by_history.values():
        if first.event and not (others and others[0].start_s < first.end_s):
            usage = first.event.usage
            history_tokens = usage.prompt_tokens - len(encode_text(first.request.message))
            if usage.cached_tokens > max(0, history_tokens):
                detail = f"index={first.index} has a new message among its cached tokens: {usage}"
                yield Finding("not_isolated", first.dialogue_key, detail)
