"""The audit's checks accept a correct record, and report each kind of violation put into it."""

import pytest
from msgspec.structs import replace

from benchmarks.audit.disks import SiteDisk, check_all_disks
from benchmarks.audit.openai_checker import convert_posts
from benchmarks.audit.tenants import check_tenant_isolation
from stickymoe.schema import Exchange, Usage
from tests.faults.records import (
    CONTEXT_LIMIT,
    EDITED,
    FIRST,
    SECOND,
    check_sequence,
    compute_history,
    create_delete,
    create_get,
    create_put,
    create_refusal,
)


def find_violation_kinds(*operations):
    """Check `operations`, run one after another following a completed first turn."""
    return check_sequence(create_put(FIRST), *operations)


def test_correct_records_pass():
    put, get = create_put(FIRST, SECOND), create_get(FIRST, SECOND)
    assert not find_violation_kinds(put, put, create_refusal(1, EDITED, "turn_conflict"), get)
    assert not find_violation_kinds(replace(put, end_s=2.7), create_get(FIRST), get)
    assert not find_violation_kinds(create_put(FIRST, EDITED, outcome="disconnected"), put, get)
    assert not find_violation_kinds(put, create_delete("no_response"), get, create_get())


@pytest.mark.parametrize("saved_requests", [(FIRST,), (FIRST, SECOND)])
def test_turn_with_an_unknown_outcome_may_be_saved_late_or_never(saved_requests):
    put = create_put(FIRST, SECOND, outcome="unavailable")
    assert not find_violation_kinds(put, create_get(FIRST), create_get(*saved_requests))


def test_lost_turn_is_reported():
    put = create_put(FIRST, SECOND)
    assert "lost" in find_violation_kinds(put, create_get(FIRST))
    assert "lost" in find_violation_kinds(put, create_get())
    edit = create_put(FIRST, EDITED)
    assert "lost" in find_violation_kinds(put, edit, create_get(FIRST, EDITED))
    assert "lost" in find_violation_kinds(put, edit, create_delete(), create_get())


def test_doubled_turn_is_reported():
    put = create_put(FIRST, SECOND)
    assert "doubled" in find_violation_kinds(put, put, create_get(FIRST, SECOND, SECOND))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_consistent_turn_computed_on_another_history_is_reported(is_deleted):
    turns = [*compute_history(FIRST), compute_history(EDITED, SECOND)[1]]
    get = replace(create_get(FIRST), turns=turns)
    ending = [create_delete(), create_get()] if is_deleted else [get]
    assert find_violation_kinds(create_put(EDITED, SECOND), *ending) == {"wrong"}


@pytest.mark.parametrize("saved_requests", [(FIRST,), (FIRST, SECOND)])
def test_wrong_provisional_text_is_reported(saved_requests):
    put = replace(create_put(FIRST, SECOND, outcome="no_response"), streamed_text="é")
    assert find_violation_kinds(put, create_get(*saved_requests)) == {"wrong"}


def test_stale_responses_are_reported():
    put, get = create_put(FIRST, SECOND), create_get(FIRST, SECOND)
    out_of_order = create_refusal(2, EDITED, "turn_out_of_order")
    assert find_violation_kinds(put, create_get(FIRST), get) == {"stale"}
    assert find_violation_kinds(replace(put, end_s=3.7), get, create_get(FIRST), get) == {"stale"}
    assert find_violation_kinds(put, out_of_order, get) == {"stale"}
    assert find_violation_kinds(put, create_delete(), get, create_get()) == {"stale"}
    assert find_violation_kinds(create_delete(), put, create_get()) == {"stale"}


def test_responses_without_a_cause_are_reported():
    assert find_violation_kinds(create_get(), create_get(FIRST)) == {"uncaused"}
    early_conflict = create_refusal(1, EDITED, "turn_conflict")
    put, get = create_put(FIRST, SECOND), create_get(FIRST, SECOND)
    assert find_violation_kinds(early_conflict, put, get) == {"uncaused"}


def test_turn_applied_despite_busy_is_reported():
    assert "changed" in find_violation_kinds(
        create_refusal(1, SECOND, "busy"), create_get(FIRST, SECOND)
    )


@pytest.mark.parametrize("outcome", ["turn_conflict", "invalid_response", "invalid_request"])
def test_refused_replay_is_reported(outcome):
    kinds = find_violation_kinds(create_refusal(0, FIRST, outcome), create_get(FIRST))
    assert kinds == {"rejected"}


def test_keyed_openai_request_must_apply_once_on_the_history_that_it_sent():
    def create_post(sent_reply, dialogue_id="d"):
        request = replace(SECOND, history=(Exchange(FIRST.message, sent_reply),))
        put = create_put(FIRST, SECOND)
        return replace(
            put, method="POST", dialogue_id=dialogue_id, request=request, idempotency_key="key"
        )

    reply, get = compute_history(FIRST)[0].reply, create_get(FIRST, SECOND)
    assert not find_violation_kinds(create_post(reply), create_post(reply), get)
    assert "lost" in find_violation_kinds(create_post(reply), create_get(FIRST))
    assert find_violation_kinds(create_post(reply), create_post(reply, "e"), get) == {"doubled"}
    assert find_violation_kinds(create_post("an edited reply"), get) == {"wrong"}


def test_idempotency_key_must_serve_exactly_one_request_of_a_tenant():
    def create_post(request, dialogue_id, tenant="default"):
        put = create_put(request) if dialogue_id else create_refusal(0, request, "turn_conflict")
        return replace(
            put, method="POST", dialogue_id=dialogue_id, tenant=tenant, idempotency_key="key"
        )

    def find_kinds(*posts):
        gets = [
            replace(create_get(post.request), dialogue_id=post.dialogue_id, tenant=post.tenant)
            for post in posts
        ]
        return {finding.kind for finding in convert_posts([*posts, *gets])[1]}

    served = create_post(FIRST, "d")
    assert not find_kinds(served, create_post(EDITED, ""))
    assert not find_kinds(served, create_post(EDITED, "e", "other"))
    assert not find_kinds(served, create_post(FIRST, "e", "other"))
    assert find_kinds(served, create_post(EDITED, "e")) == {"doubled"}
    assert find_kinds(served, create_post(EDITED, "", "other")) == {"rejected"}
    assert find_violation_kinds(served, create_post(FIRST, ""), create_get(FIRST)) == {"rejected"}


def test_context_limit_must_count_the_history():
    oversized = replace(SECOND, max_tokens=CONTEXT_LIMIT - 8)
    refusal, get = create_refusal(1, oversized, "context_length_exceeded"), create_get(FIRST)
    assert not find_violation_kinds(refusal, get)
    assert find_violation_kinds(replace(refusal, request=SECOND), get) == {"rejected"}
    put = create_put(FIRST, oversized)
    assert "truncated" in find_violation_kinds(put, create_get(FIRST, oversized))


def test_disks_must_hold_completed_turns_and_no_deleted_text():
    def find_kinds(disks, *operations):
        return {finding.kind for finding in check_all_disks(disks, operations, ())}

    put, key = create_put(FIRST), "default/d"
    disk = SiteDisk({(key, 0, put.event.reply, put.event.state_digest)}, keys_with_text={key})
    assert not find_kinds({"a": disk, "b": disk, "c": SiteDisk()}, put)
    assert find_kinds({"a": disk, "b": SiteDisk(), "c": disk}, put) == {"not_durable"}
    assert find_kinds({"a": disk}, put) == {"not_durable"}
    assert find_kinds({"a": SiteDisk(), "b": disk}, put, create_delete()) == {"not_purged"}


def test_replay_must_not_be_busy_or_report_other_usage():
    put, get = create_put(FIRST, SECOND), create_get(FIRST, SECOND)
    busy = create_refusal(1, SECOND, "busy")
    assert not find_violation_kinds(busy, replace(put, end_s=3.7), busy, get)
    assert find_violation_kinds(put, busy, get) == {"rejected"}
    replay = replace(put, event=replace(put.event, usage=Usage(9, 0, 8)))
    assert find_violation_kinds(put, replay, get) == {"changed"}


def test_refusal_must_have_its_status_and_retry_after():
    busy = replace(create_refusal(1, SECOND, "busy"), status=429, retry_after="2")
    get = create_get(FIRST)
    assert not find_violation_kinds(busy, get)
    assert find_violation_kinds(replace(busy, retry_after=""), get) == {"malformed"}
    assert find_violation_kinds(replace(busy, status=503), get) == {"malformed"}


@pytest.mark.parametrize("method", ["PUT", "POST"])
def test_cache_hit_needs_an_earlier_request_of_the_same_tenant(method):
    put = replace(create_put(FIRST), method=method, start_s=1, end_s=2)
    hit = replace(put, event=replace(put.event, usage=Usage(9, 4, 8)))
    earlier = replace(put, event=None, outcome="disconnected", start_s=0, end_s=0.5)
    assert not list(check_tenant_isolation([earlier, hit]))
    assert not list(check_tenant_isolation([replace(earlier, tenant="other"), put]))
    findings = check_tenant_isolation([replace(earlier, tenant="other"), hit])
    assert [finding.kind for finding in findings] == ["not_isolated"]


def test_response_of_another_tenant_must_not_be_found():
    read = replace(create_put(FIRST), method="GET_RESPONSE", tenant="other", is_foreign=True)
    refusal, get = replace(read, event=None, outcome="not_found"), create_get(FIRST)
    assert not find_violation_kinds(refusal, get)
    assert find_violation_kinds(read, get) == {"not_isolated"}
