"""A stopped reply is tokenized again, and may then exceed the context limit."""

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
