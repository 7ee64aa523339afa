"""The token ids that a turn adds to the context before its reply."""

import reprlib

import numpy as np
from msgspec import UNSET

from stickymoe.errors import InvalidRequestError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.model import Model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.schema import Exchange, TurnInput


def encode_turn_prompt(
    model: Model, turn_input: TurnInput, is_first_turn: bool, has_sampled_ids: bool = False
) -> Int32Array:
    """Frame a new turn. Raises InvalidRequestError if its input would forge a role marker.

    `has_sampled_ids` states that any `reply_token_ids` come from saved turns, not from a client.
    """
    _check_text(model, "system", turn_input.system or "")
    _check_text(model, "message", turn_input.message)
    for index, exchange in enumerate(turn_input.history or ()):
        _check_text(model, f"history[{index}].message", exchange.message)
        client_ids = () if has_sampled_ids else exchange.reply_token_ids or ()
        if control_ids := model.tokenizer.control_token_ids.intersection(client_ids):
            raise InvalidRequestError(
                f"history[{index}].reply_token_ids has the control token {min(control_ids)}; "
                "send the reply without its reply_token_ids"
            )
    return frame_turn(model, turn_input, is_first_turn)


def check_imported_replies(model: Model, turn_input: TurnInput, saved_reply_count: int) -> None:
    """Raise InvalidRequestError for a role marker after the first `saved_reply_count` replies."""
    for index, exchange in enumerate(turn_input.history or ()):
        if index >= saved_reply_count:
            _check_text(model, f"history[{index}].reply", exchange.reply)


def frame_turn(model: Model, turn_input: TurnInput, is_first_turn: bool) -> Int32Array:
    """Frame the imported `history`, exactly like saved turns, and then `message`."""
    tokenizer, system = model.tokenizer, turn_input.system
    segments = []
    for exchange in turn_input.history or ():
        segments += [
            tokenizer.encode_prompt(exchange.message, system, is_first_turn),
            _encode_reply(model, exchange),
            tokenizer.reply_suffix_token_ids,
        ]
        is_first_turn = False
    segments.append(tokenizer.encode_prompt(turn_input.message, system, is_first_turn))
    return np.concatenate(segments)


def check_reply_ids(model: Model, reply_ids: list[int], reply: str | None) -> None:
    """Check that `reply_ids` are in the vocabulary and, unless it is None, decode to `reply`."""
    if invalid_ids := [i for i in reply_ids if not 0 <= i < model.config.vocab_size]:
        raise InvalidRequestError(f"reply_token_ids has the unknown id {invalid_ids[0]}")
    if reply is not None and decode_reply(model.tokenizer, reply_ids) != reply:
        raise InvalidRequestError(f"reply_token_ids do not spell reply={reprlib.repr(reply)}")


def _check_text(model: Model, field: str, text: str) -> None:
    if marker := model.tokenizer.find_role_marker(text):
        raise InvalidRequestError(
            f"{field}={reprlib.repr(text)} contains {marker}, a role marker of this model"
        )


def _encode_reply(model: Model, exchange: Exchange) -> Int32Array:
    if exchange.reply_token_ids is UNSET:
        return model.tokenizer.encode_text(exchange.reply)
    check_reply_ids(model, exchange.reply_token_ids, exchange.reply)
    return np.array(exchange.reply_token_ids, np.int32)
