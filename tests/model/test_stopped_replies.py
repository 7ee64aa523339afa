"""A stopped reply is tokenized again, and may then exceed the context limit."""

import pytest
from msgspec.structs import replace

from stickymoe.model.chat_input import to_chat_input
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.prompt import encode_messages
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.schema import Turn
from tests.support.checkpoints import write_checkpoint

CONTEXT_LIMIT = 128


def test_stopped_reply_over_the_context_limit_verifies(tmp_path):
    path = write_checkpoint(tmp_path, "mixtral", max_position_embeddings=CONTEXT_LIMIT)
    model = load_model(str(path))
    request = Turn(message="hello", temperature=2, ignore_eos=True)
    (unstopped,), _ = run_dialogue(model, NumpyBackend(model), [request])
    request = replace(request, stop=(unstopped.reply[-12:-2],))
    turns, _ = run_dialogue(model, NumpyBackend(model), [request])
    reply_ids = model.tokenizer.encode_text(turns[0].reply)
    assert (
        len(encode_messages(model, to_chat_input(request).messages, True)) + len(reply_ids)
        > CONTEXT_LIMIT
    )
    assert run_dialogue(model, NumpyBackend(model), turns, verify=True) == (turns, [])


@pytest.mark.parametrize("stop", [(), ("never sampled",)])
def test_cancelled_turn_equals_a_turn_with_fewer_tokens(stop):
    model = load_model("synthetic-small")
    request = Turn(message="hi", max_tokens=5, ignore_eos=True, stop=stop)
    (short,), _ = run_dialogue(model, NumpyBackend(model), [request])
    cancelled = replace(short, max_tokens=50, keep_tokens=5, finish_reason="cancelled")
    unfilled = replace(request, max_tokens=50, keep_tokens=5)
    for turn in (cancelled, unfilled):
        assert run_dialogue(model, NumpyBackend(model), [turn], verify=True) == ([cancelled], [])
    assert run_dialogue(model, NumpyBackend(model), [replace(cancelled, keep_tokens=6)], True)[1]
