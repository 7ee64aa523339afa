"""Every field of every message reaches the prompt, in any order of roles."""

import itertools

import msgspec
import numpy as np
import pytest

from stickymoe.model.chat_input import ChatInput, to_chat_input, to_turn
from stickymoe.model.prompt import encode_messages
from stickymoe.model.registry import load_model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import Exchange, Message, Turn
from tests.support.checkpoints import write_checkpoint

ROLE_ORDERS = [
    roles
    for length in range(1, 5)
    for roles in itertools.product(("system", "user", "assistant"), repeat=length)
]


@pytest.fixture(scope="module", params=["synthetic-small", "granitemoe", "mixtral"])
def model(request, tmp_path_factory):
    if request.param == "synthetic-small":
        return load_model(request.param)
    return load_model(str(write_checkpoint(tmp_path_factory.mktemp("model"), request.param)))


def create_messages(roles):
    return tuple(Message(role, f"text{index}") for index, role in enumerate(roles))


def test_any_role_order_keeps_all_text_in_order(model):
    for roles in ROLE_ORDERS:
        messages = create_messages(roles)
        text = decode_reply(model.tokenizer, encode_messages(model, messages, True))
        indices = [text.index(message.content) for message in messages]
        assert indices == sorted(indices), roles


def test_turn_of_the_dialogue_api_has_the_prompt_of_its_stored_input(model):
    named = (Message("user", "a", name="Orla"), Message("assistant", refusal="no"))
    for messages in (*map(create_messages, ROLE_ORDERS), (*named, Message("user", "b"))):
        turn = msgspec.json.decode(msgspec.json.encode(to_turn(ChatInput(messages))), type=Turn)
        actual = encode_messages(model, to_chat_input(turn).messages, True)
        assert np.array_equal(actual, encode_messages(model, messages, True)), messages


def test_name_and_refusal_are_in_the_prompt(model):
    messages = [Message("user", "a", "Orla"), Message("assistant", "b", "Bot", refusal="I cannot")]
    text = decode_reply(model.tokenizer, encode_messages(model, messages, True))
    assert "Orla: a" in text and "Bot: b\nI cannot" in text


def test_later_system_message_has_its_role_header(tmp_path):
    model = load_model(str(write_checkpoint(tmp_path, "granitemoe")))
    encode = model.tokenizer.encode_text
    user, system = (
        [1, *encode(role), 2, *encode("x"), 0, *encode("\n")] for role in ("user", "system")
    )
    token_ids = encode_messages(model, [Message("user", "x"), Message("system", "x")], False)
    assert token_ids.tolist() == [*user, *system, 1, *encode("assistant"), 2]


def test_plain_messages_keep_the_fields_of_the_dialogue_api():
    turn = to_turn(ChatInput(create_messages(("system", "assistant", "user", "user"))))
    assert turn == Turn(system="text0", history=(Exchange("", "text1"),), message="text2\n\ntext3")


def test_message_that_contradicts_messages_is_refused():
    with pytest.raises(ValueError, match="must end with `message`"):
        Turn(message="edited", messages=(Message("user", "a", "Orla"),))
