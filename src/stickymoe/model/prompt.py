"""The token ids that a turn adds to the context before its reply."""

import reprlib
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from stickymoe.errors import InvalidRequestError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_input import merge_messages, render_text
from stickymoe.model.model import Model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import Message


def encode_messages(model: Model, messages: Sequence[Message], is_first_turn: bool) -> Int32Array:
    """Frame `messages`, up to the start of the reply. The server and `reference` share this.

    Assistant messages are framed exactly like the replies of saved turns, so the ids do not depend
    on how a conversation is divided into turns.
    """
    tokenizer, segments = model.tokenizer, []
    pending: list[Message] = []
    for message in merge_messages(messages):
        if message.role != "assistant":
            pending.append(message)
            continue
        if is_first_turn and all(item.role in ("system", "tools") for item in pending):
            pending.append(Message("user", ""))
        segments += [
            tokenizer.frame_messages(pending, is_first_turn),
            _encode_reply(model, message),
            tokenizer.reply_suffix_token_ids,
        ]
        pending, is_first_turn = [], False
    segments.append(tokenizer.frame_messages(pending, is_first_turn))
    return np.concatenate(segments)


def remove_token_ids(messages: Iterable[Message]) -> list[Message]:
    return [replace(message, token_ids=UNSET) for message in messages]


def encode_foreign_turn(
    model: Model, messages: Sequence[Message], reply: str, is_first_turn: bool
) -> Int32Array:
    """Encode a whole turn of another model. Only its text carries over, in `model`'s format."""
    prompt_ids = encode_messages(model, remove_token_ids(messages), is_first_turn)
    tokenizer = model.tokenizer
    reply_ids = tokenizer.encode_text(reply)
    return np.concatenate([prompt_ids, reply_ids, tokenizer.reply_suffix_token_ids])


def check_messages(model: Model, messages: Sequence[Message], has_sampled_ids: bool) -> None:
    """Raise InvalidRequestError if the input of a new turn forges a role marker or needs tools.

    Assistant text is not checked, since the model can write a marker and clients resend it.
    `has_sampled_ids` states that any `token_ids` come from saved turns, not from a client.
    """
    for message in messages:
        if message.role in ("tools", "tool") and not model.tokenizer.supports_tools:
            raise InvalidRequestError(
                f"the chat template of {model.config.name} does not support tools or role='tool'"
            )
        client_ids = () if has_sampled_ids else message.token_ids or ()
        if control_ids := model.tokenizer.control_token_ids.intersection(client_ids):
            raise InvalidRequestError(
                f"reply_token_ids has the control token {min(control_ids)}; "
                f"send reply={reprlib.repr(message.content)} without its reply_token_ids"
            )
        text = "" if message.role == "assistant" else render_text(message)
        if marker := model.tokenizer.find_role_marker(text):
            field = "system" if message.role == "system" else "message"
            raise InvalidRequestError(
                f"{field}={reprlib.repr(text)} contains {marker}, a role marker of this model"
            )


def check_reply_ids(model: Model, reply_ids: list[int], reply: str | None) -> None:
    """Check that `reply_ids` are in the vocabulary and, unless it is None, decode to `reply`."""
    if invalid_ids := [i for i in reply_ids if not 0 <= i < model.config.vocab_size]:
        raise InvalidRequestError(f"reply_token_ids has the unknown id {invalid_ids[0]}")
    if reply is not None and decode_reply(model.tokenizer, reply_ids) != reply:
        raise InvalidRequestError(f"reply_token_ids do not spell reply={reprlib.repr(reply)}")


def _encode_reply(model: Model, message: Message) -> Int32Array:
    if message.token_ids is UNSET:
        return model.tokenizer.encode_text(message.content)
    check_reply_ids(model, message.token_ids, message.content)
    return np.array(message.token_ids, np.int32)
