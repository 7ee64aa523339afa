import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import UNSET, to_builtins
from msgspec.structs import replace

from stickymoe.errors import UsageError
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.history_file import parse_history_lines
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.schema import CompleteEvent, Dialogue, Exchange, Turn, TurnRequest, Usage
from tests.support.checkpoints import write_checkpoint
from tests.support.commands import assert_usage_error, run_command

MODEL = load_model("synthetic-small")


def run_turns(turns, verify=False, model=MODEL):
    return run_dialogue(model, FastBackend(model), turns, verify)


def list_differences(turns):
    return [(item.turn_index, item.field) for item in run_turns(turns, verify=True)[1]]


@pytest.fixture(scope="module")
def saved_turns():
    first_turn = Turn(message="héllo", system="Be brief.", max_tokens=2000)
    return run_turns([first_turn, Turn(message="", max_tokens=9, ignore_eos=True, seed=-5)])[0]


def test_numpy_results_are_independent_of_chunking_and_threads():
    token_ids = np.random.default_rng(0).integers(256, size=300, dtype=np.int32)
    with ThreadPoolExecutor(2) as executor:
        backend = NumpyBackend(MODEL, executor)
        expected = backend.compute_hidden_states(token_ids, 0)
        for start, end in [(0, 1), (1, 2), (2, 67), (67, 299), (299, 300)]:
            hidden_states = backend.compute_hidden_states(token_ids[start:end], start)
            assert hidden_states.tobytes() == expected[start:end].tobytes()


def test_generated_turns_verify(saved_turns):
    assert [turn.finish_reason for turn in saved_turns] == ["stop", "length"]
    assert len(saved_turns[1].reply) == 9
    assert run_turns(saved_turns, verify=True) == (saved_turns, [])


@pytest.mark.parametrize("field", ["reply", "finish_reason", "state_digest"])
@pytest.mark.parametrize("index", [0, 1])
def test_missing_output_is_filled_in(saved_turns, index, field):
    turns = list(saved_turns)
    turns[index] = replace(turns[index], **{field: None})
    assert run_turns(turns) == (saved_turns, [])


def test_wrong_reply_is_the_history_of_later_turns(saved_turns):
    edited_turn = replace(saved_turns[0], reply="other text")
    turns, differences = run_turns([edited_turn, Turn(message="next")])
    assert (turns[0], differences) == (edited_turn, [])
    assert list_differences(turns) == [(0, "reply")]
    assert (1, "state_digest") in list_differences([edited_turn, saved_turns[1]])


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize(
    ("field", "change_value"),
    [
        ("reply", lambda reply: reply[:-1]),
        ("reply", lambda reply: reply + "x"),
        ("reply", lambda reply: reply[:-1] + "\n"),
        ("reply", lambda _: ""),
        ("finish_reason", {"stop": "length", "length": "stop"}.get),
        ("state_digest", lambda digest: digest[::-1]),
        ("reply_token_ids", lambda _: [65]),
    ],
)
def test_verify_finds_a_changed_output(saved_turns, index, field, change_value):
    turn = saved_turns[index]
    changed_turn = replace(turn, **{field: change_value(getattr(turn, field))})
    assert list_differences([*saved_turns[:index], changed_turn]) == [(index, field)]


def test_verify_finds_a_reply_longer_than_max_tokens(saved_turns):
    assert (1, "reply") in list_differences([saved_turns[0], replace(saved_turns[1], max_tokens=8)])


def test_reply_that_tokenizes_differently_keeps_its_token_ids(tmp_path):
    model = load_model(str(write_checkpoint(tmp_path, "granitemoe")))
    turns, _ = run_turns([Turn(message="hi", max_tokens=30, temperature=9)] * 2, model=model)
    assert turns[0].reply_token_ids is not UNSET
    assert run_turns([turns[0], replace(turns[1], reply=None)], model=model) == (turns, [])
    text_only_turns = [replace(turn, reply_token_ids=UNSET) for turn in turns]
    assert run_turns(text_only_turns, verify=True, model=model) == (turns, [])


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"system": "late"}, "system is allowed in turn 0 only"),
        ({"max_tokens": 32_768}, "max_tokens=32768 exceed the context limit"),
        ({"reply": "x" * 32_768}, "exceed the context limit"),
        ({"reply": "x", "reply_token_ids": [256]}, "unknown id 256"),
        ({"reply": "x", "reply_token_ids": [65]}, "do not spell reply='x'"),
    ],
)
def test_impossible_history_is_refused(saved_turns, fields, expected_message):
    with pytest.raises(UsageError, match=f"turn 1: .*{expected_message}"):
        run_turns([saved_turns[0], Turn(message="hi", **fields)])


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.integers(0, 60), st.integers(0, 5), st.binary(max_size=4))
def test_fuzzed_line_is_parsed_or_refused(start, deleted_count, inserted):
    line = b'{"turns": [{"message": "\\u00e9", "seed": 12, "top_p": 0.5}]}'
    try:
        parse_history_lines([line[:start] + inserted + line[start + deleted_count :]])
    except UsageError as error:
        assert str(error).startswith("line 1: ")


def test_command_fills_in_and_verifies_lines(tmp_path):
    turn = {"message": "é\u2028", "max_tokens": 5, "stream": False}
    lines = [{"id": index, "turns": [turn | {"seed": index}]} for index in range(6)]
    path = tmp_path / "histories.jsonl"
    text = "\r\n\r\n".join(json.dumps(line, ensure_ascii=False) for line in lines)
    path.write_text(text.replace("\r\n\r\n", "\r", 1), "utf-8-sig")
    output = run_command("reference", "--threads", 3, path, check=True).stdout
    outputs = [json.loads(line) for line in output.split("\n")[:-1]]
    assert [line["id"] for line in outputs] == list(range(6))
    assert all(line["turns"][0].items() >= turn.items() for line in outputs)
    verified = run_command("reference", "--backend", "numpy", "--verify", "-", input=output)
    assert (verified.returncode, verified.stdout) == (0, output)

    changed_output = output.replace(outputs[2]["turns"][0]["state_digest"], "0")
    result = run_command("reference", "--verify", "-", input=changed_output)
    assert result.returncode == 1
    assert result.stderr.startswith("line 3, turn 0: state_digest is '0', expected ")


@pytest.mark.parametrize(
    ("text", "expected_fragments"),
    [
        ('{"turns": []}\n{"turns": [{"message": 1}]}', ["line 2", "turns[0].message"]),
        ('{"turns": [{"message": "\\ud800"}]}', ["line 1"]),
        ('{"turns": [{"message": "", "max_tokens": 40000}]}', ["line 1, turn 0", "40000"]),
        ('{"turns": [], "model": "a"}\n{"turns": [], "model": "b"}', ["several models (a, b)"]),
    ],
)
def test_command_refuses_invalid_input(text, expected_fragments):
    result = run_command("reference", "--backend", "numpy", "-", input=text)
    assert_usage_error(result, *expected_fragments)


def test_imported_history_equals_saved_turns(saved_turns):
    first, second = saved_turns
    history = (Exchange(first.message, first.reply),)
    assert list_differences([replace(second, system=first.system, history=history)]) == []
    assert (0, "state_digest") in list_differences([replace(second, history=history)])


def test_reply_cut_by_a_stop_string_verifies_only_with_that_string(saved_turns):
    first = saved_turns[0]
    stop = first.reply[3:7]
    request = Turn(message=first.message, system=first.system, stop=(stop,))
    turns = run_turns([request, Turn(message="next", max_tokens=4)])[0]
    assert (turns[0].reply, turns[0].finish_reason) == (first.reply[:3], "stop")
    assert list_differences(turns) == []
    assert list_differences([replace(turns[0], stop=(stop[:-1],)), turns[1]]) == [
        (0, "state_digest")
    ]
    assert (0, "reply") in list_differences([replace(turns[0], reply=first.reply[:2])])


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ({"turns": [], "system": "Be brief."}, "unknown field `system`"),
        ({"turns": [{"message": "", "temprature": 0}]}, "unknown field `temprature`"),
        ({"turns": [{"message": "", "history": [{"message": "", "replay": ""}]}]}, "`replay`"),
        ({"turns": [{"message": "", "chat_format": {"frame": ""}}]}, "unknown field `frame`"),
        ({"turns": [{"message": "", "index": 0}, {"message": "", "index": 2}]}, "index=2"),
    ],
)
def test_unknown_key_or_missing_turn_is_refused(line, expected):
    with pytest.raises(UsageError, match=f"line 1: .*{expected}"):
        parse_history_lines([json.dumps(line).encode()])


def test_api_bodies_are_valid_input(saved_turns):
    event = CompleteEvent(0, "", "stop", "0", "a", ["a", "b"], Usage(2, 0, 0))
    merged_turn = to_builtins(TurnRequest(message="")) | to_builtins(event)
    dialogue = dict.fromkeys(Dialogue.__struct_fields__, "text") | {"turns": saved_turns}
    lines = [
        json.dumps(to_builtins(line)).encode() for line in (dialogue, {"turns": [merged_turn]})
    ]
    assert [len(line.turns) for line in parse_history_lines(lines)] == [2, 1]


def test_verify_checks_token_ids_that_have_no_reply(saved_turns):
    turn = replace(saved_turns[0], reply=None, reply_token_ids=[65])
    assert list_differences([turn]) == [(0, "reply_token_ids")]
    assert run_turns([turn]) == (saved_turns[:1], [])


@pytest.mark.parametrize(
    ("options", "text", "expected"),
    [
        (["--verify"], "\n", "nothing to verify"),
        (["--verify"], '{"turns": [{"message": "Hi", "reply": null}]}', "nothing to verify"),
        (
            ["--verify", "--model=synthetic-small"],
            '{"turns": [{"message": "", "reply": ""}], "model": "synthetic-large"}',
            "model='synthetic-large', but --model is 'synthetic-small'",
        ),
        (["--model=/a/copy"], '{"turns": [], "model": "/a/checkpoint"}', "pass --verify"),
    ],
)
def test_command_refuses_options_that_contradict_the_file(options, text, expected):
    assert_usage_error(run_command("reference", *options, "-", input=text), expected)


def test_command_verifies_with_a_copy_of_the_checkpoint(tmp_path):
    directory = write_checkpoint(tmp_path, "granitemoe")
    turns, _ = run_turns([Turn(message="hi", max_tokens=3)], model=load_model(str(directory)))
    text = json.dumps({"model": "/another/path", "turns": to_builtins(turns)})
    assert (
        run_command("reference", "--verify", "--model", directory, "-", input=text).returncode == 0
    )
