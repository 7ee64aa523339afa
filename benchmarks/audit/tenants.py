"""Checks that no tenant reaches another's responses or KV cache. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from benchmarks.audit.clients import RETRYABLE_OUTCOMES
from benchmarks.audit.record import Finding, Operation


def check_tenant_isolation(operations: Sequence[Operation]) -> Iterator[Finding]:
    for item in operations:
        if item.is_foreign and item.outcome not in ("not_found", *RETRYABLE_OUTCOMES):
            detail = f"{item.method} of another tenant's response got {item.outcome}"
            yield Finding("not_isolated", item.dialogue_key, detail)
    for item in list_first_completions(operations):
        system = item.request.system
        shared_tokens = 0 if system is None else 1 + len(system.encode())
        if item.event and (cached_tokens := item.event.usage.cached_tokens) > shared_tokens:
            detail = f"the tenant's first request for this dialogue has {cached_tokens=}"
            yield Finding("not_isolated", item.dialogue_key, detail)


def list_first_completions(operations: Sequence[Operation]) -> list[Operation]:
    """Return the completions that no request of the same tenant and client can have cached.

    `operations` are in order of `start_s`.
    """
    groups = defaultdict(list)
    for item in operations:
        if item.request and not (item.is_foreign or item.outcome == "turn_out_of_order"):
            groups[item.tenant, item.conversation or item.dialogue_id].append(item)
    return [
        first
        for first, *others in groups.values()
        if first.event and not (others and others[0].start_s < first.end_s)
    ]
