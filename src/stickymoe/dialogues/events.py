"""What a home reports about a turn: events while it runs, and then one outcome.

A refusal or failure is a ServiceError instead of an outcome.
"""

from collections.abc import Callable

import msgspec

from stickymoe.dialogues.messages import Redirect
from stickymoe.schema import CompleteEvent, TurnTrace


class KeepAlive(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=1):
    """The turn is admitted, and has no new token yet."""


class Tokens(msgspec.Struct, frozen=True, array_like=True, gc=False, tag=2):
    """Sampled tokens from index `offset` of the reply. An attempt starts at 0 and has no gaps."""

    offset: int
    token_ids: list[int]
    is_paced: bool = False
    """If False, the client gets these and all earlier tokens at once."""
    repeated_count: int = 0
    """A client that retries from the start may have read this many, and gets them at once."""


class Saved(msgspec.Struct, frozen=True, array_like=True, tag=3):
    """The turn is in the log. `token_ids` are its sampled tokens."""

    complete: CompleteEvent
    token_ids: list[int]
    attempt_id: int = 0
    """Of the request that ran it."""
    trace: TurnTrace | None = None
    is_mirrored: bool = True
    """False if the home has not sent this turn's KV to the dialogue's mirror."""


TurnEvent = KeepAlive | Tokens
TurnOutcome = Saved | Redirect

EventSink = Callable[[TurnEvent], None]
"""Must not block, raise, or modify the event."""
