"""Confines a client secret to the dialogues that belong to its end user alone.

A secret creates each dialogue under a private id, which is the id that it sent after a prefix
derived from its end user. So it can never occupy an id that another will use.
"""

import reprlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from stickymoe.config.api_keys import Caller
from stickymoe.dialogues.entry.node_methods import FoundTurn
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.entry.turn_control import TurnControl
from stickymoe.dialogues.keys import build_dialogue_key
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.private_ids import build_private_prefix
from stickymoe.dialogues.storage.records import collect_user_keys
from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import (
    BusyError,
    InvalidRequestError,
    NotFoundError,
    TurnOutOfOrderError,
    UnauthorizedError,
)


def require_tenant_key(caller: Caller) -> None:
    if caller.user is not None:
        raise UnauthorizedError("this request needs the tenant's key, not a client secret")


def select_user(caller: Caller, field_name: str, user: str | None) -> str | None:
    """Return the end user of a request whose `field_name` is `user`."""
    if caller.user is not None and user and user != caller.user:
        raise InvalidRequestError(
            f"{field_name}={reprlib.repr(user)} is not the end user of the client secret"
        )
    return caller.user or user


def get_user_key(caller: Caller) -> str:
    """Return "" for a tenant's key."""
    return "".join(build_user_keys(caller.tenant.name, [caller.user]))


def get_private_prefix(caller: Caller) -> str:
    return "" if caller.user is None else build_private_prefix(get_user_key(caller))


def check_owner(caller: Caller, payloads: Sequence[bytes], user_keys: Iterable[str] = ()) -> None:
    """Raise NotFoundError if a secret may not reach these turns and a running one's `user_keys`."""
    if caller.user is not None and (
        is_alias(payloads) or collect_user_keys(payloads).union(user_keys) != {get_user_key(caller)}
    ):
        raise _create_not_found_error()


def _create_not_found_error() -> NotFoundError:
    return NotFoundError("the dialogue or turn does not exist")


class _Target(NamedTuple):
    public_id: str
    payloads: list[bytes]
    is_deleted: bool


class DialogueAccess:
    """Maps the id that a caller has sent to the tenant's. A tenant's key costs no read."""

    def __init__(self, service: DialogueService, control: TurnControl) -> None:
        self._service = service
        self._control = control

    async def resolve_for_turn(self, caller: Caller, public_id: str, index: int) -> str:
        """Every earlier turn must be saved, or one of another end user could still precede it."""
        if caller.user is None:
            return public_id
        target = await self._find_target(caller, public_id)
        if target.is_deleted:
            raise _create_not_found_error()
        if index > (turn_count := len(target.payloads)):
            message = f"index={index} is out of order: the next index is {turn_count}"
            if index == turn_count + 1 and await self._has_turn(caller, target, turn_count):
                raise BusyError(f"turn {turn_count} is still running")
            raise TurnOutOfOrderError(message)
        return target.public_id

    async def resolve_id(self, caller: Caller, public_id: str) -> str:
        """Pass what is then read to `check_owner`: a running first turn may be replaced."""
        if caller.user is None:
            return public_id
        target = await self._find_target(caller, public_id)
        is_unused = not (target.payloads or target.is_deleted)
        if is_unused and await self._has_turn(caller, _Target(public_id, [], False), 0):
            return public_id
        return target.public_id

    async def find_turn(self, caller: Caller, public_id: str, index: int) -> FoundTurn:
        """Like `TurnControl.find_turn`, for a resolved id."""
        dialogue_id, _ = parse_public_id(public_id)
        key = build_dialogue_key(caller.tenant.name, dialogue_id)
        try:
            turn = await self._control.find_turn(key, index)
        except NotFoundError:
            if caller.user is None:
                raise
            raise _create_not_found_error() from None
        if caller.user is not None:  # Read afterwards, the log has every turn before this one.
            view = await self._service.read_view(caller.tenant, dialogue_id)
            check_owner(caller, view.payloads, turn.call.origin.user_keys)
        return turn

    async def _find_target(self, caller: Caller, public_id: str) -> _Target:
        """Return the private dialogue, unless it is unused and the tenant has used `public_id`."""
        private_id = get_private_prefix(caller) + public_id
        for candidate_id in private_id, public_id:
            view = await self._service.read_view(caller.tenant, parse_public_id(candidate_id)[0])
            if payloads := view.payloads:
                check_owner(caller, payloads)
            if payloads or view.is_deleted:
                return _Target(candidate_id, payloads, view.is_deleted)
        return _Target(private_id, [], False)

    async def _has_turn(self, caller: Caller, target: _Target, index: int) -> bool:
        try:
            await self.find_turn(caller, target.public_id, index)
        except NotFoundError:
            return False
        return True
