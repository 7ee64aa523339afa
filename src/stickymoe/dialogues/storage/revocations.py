"""Deletes an unsaved OpenAI request, so that no attempt of it is saved later.

All requests with one `Idempotency-Key` share a log, and a tombstone would end every one of them.
A revocation competes for the same slot, but ends only the requests that have its label: a request
tag, or an end user (journal/request-revocation.md).
"""

from stickymoe.dialogues.keys import DialogueKey, get_dialogue_id
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.storage.request_ids import get_request_tag, parse_public_id
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.service import DialogueLog


def is_keyed_log(key: DialogueKey) -> bool:
    return parse_public_id(get_dialogue_id(key))[1] is not None


def list_labels(call: TurnCall) -> tuple[str, ...]:
    """Return the labels whose revocation ends `call`."""
    return () if call.index else (get_request_tag(call.origin.request_id), *call.origin.user_keys)


def is_revoked(call: TurnCall, view: DialogueLog) -> bool:
    return any(label in list_labels(call) for label in view.revoked_labels)


async def revoke_call(call: TurnCall, view: DialogueLog) -> bool:
    """Return False if `view` got its turn 0 first, which may be that of `call`."""
    await revoke_label(call.key, view, get_request_tag(call.origin.request_id))
    return view.is_deleted or is_revoked(call, view)


async def revoke_label(key: DialogueKey, view: DialogueLog, label: str) -> None:
    """Afterwards, `view` has a turn 0, or no request with `label` can become that."""
    if is_keyed_log(key):
        try:
            return await view.revoke(label)
        except UnavailableError:
            if not view.has_full_replica:  # Only a tombstone may use a full disk's reserve.
                raise
    await view.delete_if_length(0)
