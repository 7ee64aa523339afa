import random

import pytest
from msgspec.structs import replace

from stickymoe.bench.history import DialogueRecord, check_history
from stickymoe.schema import CompleteEvent, Turn, TurnRequest, Usage


def create_turn(index):
    fields = {"message": f"message {index}", "max_tokens": 3, "seed": index, "ignore_eos": True}
    outputs = {"index": index, "reply": f"re{index}", "finish_reason": "length"}
    outputs["state_digest"] = f"digest {index}"
    event = CompleteEvent(**outputs, home="a", saved_on=["a", "b"], usage=Usage(9, 0, 3))
    return TurnRequest(**fields), event, Turn(**fields, **outputs)


def create_history(turn_count=3):
    record, saved_turns = DialogueRecord("dialogue"), []
    for index in range(turn_count):
        request, event, turn = create_turn(index)
        record.add_request(index, request)
        record.add_completion(index, request, event, event.reply)
        saved_turns.append(turn)
    return record, saved_turns


def list_findings(record, saved_turns):
    renumbered = [replace(turn, index=index) for index, turn in enumerate(saved_turns)]
    return [(violation.kind, violation.index) for violation in check_history(record, renumbered)]


def test_a_faithful_history_passes():
    assert list_findings(*create_history()) == []


def test_a_lost_turn_is_found():
    record, saved_turns = create_history()
    assert list_findings(record, saved_turns[:2]) == [("lost", 2)]
    assert list_findings(record, []) == [("lost", 0), ("lost", 1), ("lost", 2)]


def test_a_doubled_turn_is_found():
    record, saved_turns = create_history()
    assert list_findings(record, [*saved_turns, saved_turns[-1]]) == [("doubled", 3)]
    assert ("doubled", 1) in list_findings(record, [saved_turns[0], *saved_turns])


@pytest.mark.parametrize("name", ["reply", "state_digest", "finish_reason", "message", "system"])
def test_a_changed_turn_is_found(name):
    record, saved_turns = create_history()
    saved_turns[1] = replace(saved_turns[1], **{name: "stop"})
    assert ("changed", 1) in list_findings(record, saved_turns)


def test_an_unacknowledged_request_may_be_saved_or_not():
    record, saved_turns = create_history()
    request, _, turn = create_turn(3)
    record.add_request(3, replace(request, message="edited"))
    record.add_request(3, replace(request, max_tokens=None))
    assert list_findings(record, saved_turns) == list_findings(record, [*saved_turns, turn]) == []


def test_a_completed_turn_that_an_edited_retry_replaced_is_lost():
    record, saved_turns = create_history(1)
    record.add_request(0, replace(create_turn(0)[0], message="edited"))
    assert list_findings(record, [replace(saved_turns[0], message="edited")]) == [("lost", 0)]


@pytest.mark.parametrize(
    ("changes", "streamed_text", "expected_kind"),
    [
        ({"reply": "other"}, None, "changed"),
        ({}, "other", "wrong"),
        ({"index": 1}, None, "wrong"),
        ({"usage": Usage(9, 0, 2)}, None, "wrong"),
        ({"saved_on": ["a", "a"]}, None, "not_durable"),
    ],
)
def test_a_defective_answer_to_a_retry_is_found(changes, streamed_text, expected_kind):
    record, saved_turns = create_history()
    request, event, _ = create_turn(0)
    record.add_completion(0, request, replace(event, **changes), streamed_text)
    assert list_findings(record, saved_turns) == [(expected_kind, 0)]


def test_every_other_sequence_of_the_turns_is_a_violation():
    rng = random.Random(0)
    record, saved_turns = create_history()
    for _ in range(500):
        sequence = rng.choices(saved_turns, k=rng.randrange(6))
        assert bool(list_findings(record, sequence)) == (sequence != saved_turns)
