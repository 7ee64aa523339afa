"""Decides whether a request repeats a running or a saved turn."""

from stickymoe.dialogues.events import Saved
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.home.turn_steps import Running
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import HistoryCodec, decode_record
from stickymoe.dialogues.storage.revocations import is_revoked
from stickymoe.errors import InvalidRequestError, NotFoundError, TurnConflictError
from stickymoe.turn_log.service import DialogueLog


def classify_running_turn(codec: HistoryCodec, call: TurnCall, turn: RunningTurn | None) -> Running:
    if turn is None:
        return Running.NONE
    if call.index != turn.call.index or turn.outcome.done():
        is_predecessor = call.index - turn.call.index in (0, 1)
        return Running.PREDECESSOR if is_predecessor else Running.UNRELATED
    prompt_tokens = len(turn.request.prompt_token_ids)
    is_same_request = call.origin.is_same_request(turn.call.origin) or (
        call.origin.may_repeat(turn.call.origin)
        and codec.is_duplicate(
            call.turn_input, turn.resolved_input, prompt_tokens, codec.context_limit
        )
    )
    return Running.SAME_REQUEST if is_same_request else Running.RIVAL


def find_saved_turn(codec: HistoryCodec, call: TurnCall, view: DialogueLog) -> Saved | None:
    """Return the saved turn at `call.index`, if any. Raises if it differs or `call` is revoked."""
    if is_revoked(call, view):
        raise NotFoundError("the request was deleted")
    payloads = view.payloads
    if call.index >= len(payloads):
        return None
    if not is_alias(payloads):
        record = decode_record(payloads[call.index])
        if call.origin.is_same_request(record.origin) or (
            call.origin.may_repeat(record.origin)
            and codec.is_duplicate(
                call.turn_input, record.turn_input, record.usage.prompt_tokens, record.context_limit
            )
        ):
            complete = codec.to_complete_event(record, call.index, view.saved_on)
            is_partial = 0 < call.starting_after < complete.usage.completion_tokens
            if is_partial and codec.is_foreign(record):
                raise InvalidRequestError(
                    f"cannot resume after {call.starting_after} tokens of an earlier model's "
                    "reply: request it from its start"
                )
            return Saved(complete, codec.get_sampled_token_ids(record), record.origin.attempt_id)
    raise TurnConflictError(f"index={call.index} holds a different request")
