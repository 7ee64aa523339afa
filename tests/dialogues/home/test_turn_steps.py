"""The rules of `choose_step`, checked in every situation."""

import itertools

import pytest

from stickymoe.dialogues.home.turn_steps import Progress, Running, Situation, Step, choose_step
from stickymoe.dialogues.messages import Redirect, TurnCall, TurnOrigin
from stickymoe.model.chat_input import ChatInput

OWN = (Running.OWN, Running.OWN_REFUSED)
KEYED = {"origin": TurnOrigin(request_id="id"), "is_new_dialogue": True}
CALL_FIELDS = {
    "first": {"index": 0, "is_new_dialogue": True},
    "next": {"index": 1},
    "later": {"index": 2},
    "mirror": {"index": 1, "replaced_home": "other", "excluded_nodes": frozenset({"other"})},
    "keyed": {"index": 0, **KEYED},
    "orphaned": {"index": 0, "may_start": False, **KEYED},
    "unkeyed": {"index": 0, "retry_key": "digest", **KEYED},
    "failover": {"index": 0, "retry_key": "digest", "excluded_nodes": frozenset({"a"}), **KEYED},
}
# `is_home`, `is_replacing_home`, `has_home` and `other_home`.
HOMES = [
    (False, False, False, None),
    (True, False, True, None),
    (False, True, True, None),
    (False, False, True, None),
    (False, False, True, "other"),
]


@pytest.fixture(params=CALL_FIELDS)
def call(request):
    fields = CALL_FIELDS[request.param]
    return TurnCall("alice/d", turn_input=ChatInput(()), is_streamed=True, **fields)


def iterate_decisions(call):
    flags = (False, True)
    for progress, running, count, is_deleted, is_full, home, *node in itertools.product(
        Progress, Running, range(3), flags, flags, HOMES, flags, flags
    ):
        if call.may_start or running not in OWN:
            situation = Situation(progress, running, count, is_deleted, is_full, *home, *node)
            yield situation, choose_step(call, situation)


def test_no_answer_or_stream_rests_on_a_cached_view(call):
    for situation, decision in iterate_decisions(call):
        if decision in (Step.REPLAY, Step.JOIN, Step.CONFIRM, Step.TOMBSTONE):
            assert situation.progress is not Progress.NONE


def test_only_the_home_confirms_and_only_the_next_index(call):
    for situation, decision in iterate_decisions(call):
        if decision in (Step.CONFIRM, Step.START):
            assert call.may_start and not situation.is_deleted
            assert call.index == situation.turn_count
        if decision is Step.CONFIRM and situation.progress is Progress.READ:
            assert situation.is_home and not situation.has_full_replica


def test_a_decided_slot_is_replayed_whatever_else_holds(call):
    for situation, decision in iterate_decisions(call):
        is_decided = situation.is_deleted or call.index < situation.turn_count
        if is_decided and situation.progress is not Progress.NONE:
            assert decision is Step.REPLAY


def test_one_turn_runs_at_a_time_and_none_starts_at_a_leaving_node(call):
    for situation, decision in iterate_decisions(call):
        if decision is Step.START:
            assert situation.running is Running.NONE
            assert not (situation.is_stopping or situation.is_declining)


def test_a_refusal_hides_no_saved_turn_and_leaves_no_home_for_a_first_turn(call):
    for situation, decision in iterate_decisions(call):
        if decision is Step.RAISE_REFUSAL and situation.progress is Progress.NONE:
            assert call.has_random_id and not call.excluded_nodes
        if situation.running is Running.OWN_REFUSED and call.index == 0 and not situation.is_home:
            assert decision is not Step.TAKE_OVER


def test_an_openai_request_waits_for_no_other(call):
    for situation, decision in iterate_decisions(call):
        if situation.running is Running.RIVAL and call.origin.request_id:
            assert decision is not Step.WAIT


def test_each_quorum_operation_makes_progress(call):
    for situation, decision in iterate_decisions(call):
        if decision is Step.READ_LOG:
            assert situation.progress is Progress.NONE
        if decision is Step.TAKE_OVER:
            assert situation.progress is not Progress.TOOK_OVER
        if isinstance(decision, Redirect) and decision.home is not None:
            assert (decision.home, situation.progress) == (situation.other_home, Progress.READ)
