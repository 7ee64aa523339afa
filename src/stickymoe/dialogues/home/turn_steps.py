"""What a node does next with a request for a turn. No I/O: `Home` performs the steps.

    warm home:   START ---> READ_LOG ------------------> CONFIRM ---> stream, append
                 prefill ---------------------------------------^

    other node:  READ_LOG ---> REPLAY, a redirect, a refusal, or TAKE_OVER and then as above

A quorum operation decides every answer, so a stale view, a stale hint or a second home costs only
time. The log's write-once slots decide between competing homes.
"""

import enum
from typing import NamedTuple

from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.errors import NotFoundError, ServiceError, TurnConflictError, TurnOutOfOrderError


class Progress(enum.Enum):
    """The last quorum operation of this request."""

    NONE = enum.auto()
    READ = enum.auto()
    TOOK_OVER = enum.auto()


class Running(enum.Enum):
    """How the dialogue's running turn at this node relates to the request."""

    NONE = enum.auto()
    OWN = enum.auto()
    """This request has started it, and its tokens are withheld until CONFIRM."""
    OWN_REFUSED = enum.auto()
    """The same, but the engine has refused it. The log may still hold its reply."""
    SAME_REQUEST = enum.auto()
    RIVAL = enum.auto()
    """A different request at the same index."""
    PREDECESSOR = enum.auto()
    """At the previous index, or at the same index with an outcome already."""
    UNRELATED = enum.auto()


class Step(enum.Enum):
    READ_LOG = enum.auto()
    TAKE_OVER = enum.auto()
    REPLAY = enum.auto()
    """Return the saved turn, or raise because it differs or is deleted."""
    TOMBSTONE = enum.auto()
    """Decide slot 0, so that no attempt in transit or at a lost home saves it later."""
    JOIN = enum.auto()
    WAIT = enum.auto()
    """Wait for the running turn's outcome, and then begin again."""
    START = enum.auto()
    RAISE_REFUSAL = enum.auto()
    """Raise the engine's refusal. This node has not taken over, so the turn may start elsewhere."""
    CONFIRM = enum.auto()
    """This node is the home, and `call.index` is the next index."""


class Situation(NamedTuple):
    progress: Progress
    running: Running
    turn_count: int
    is_deleted: bool
    has_full_replica: bool
    is_home: bool
    """Whether the view's home hint names this node."""
    is_replacing_home: bool
    """Whether this node, a mirror, presumes the history. `turn_count` is then presumed too."""
    has_home: bool
    other_home: str | None
    """The view's home hint, if it names another node that the request may go to.

    Or the node with the standby copy of that lost home's large cache.
    """
    is_stopping: bool
    is_declining: bool
    """This node is draining, and has no state for the turn's conversation."""


Decision = Step | Redirect | ServiceError


def choose_step(call: TurnCall, situation: Situation) -> Decision:
    is_decided = situation.is_deleted or call.index < situation.turn_count
    if is_decided and situation.progress is not Progress.NONE:
        return Step.REPLAY
    if situation.running in (Running.OWN, Running.OWN_REFUSED):
        return _choose_confirmation_step(call, situation)
    is_next_index = call.index == situation.turn_count and not situation.is_deleted
    match situation.running:
        case Running.SAME_REQUEST:  # Other replicas may have saved and deleted that turn.
            return Step.READ_LOG if situation.progress is Progress.NONE else Step.JOIN
        # Neither an OpenAI request nor a cancellation waits for another request.
        case Running.RIVAL if call.origin.request_id or call.kept_token_count is not None:
            return TurnConflictError(f"index={call.index} is running a different request")
        case Running.RIVAL | Running.PREDECESSOR:
            return Step.WAIT
        case Running.UNRELATED if is_next_index:
            return Step.WAIT
    if situation.is_stopping:
        return Redirect(None)
    is_presumed_home = situation.is_home or situation.is_replacing_home or call.is_new_dialogue
    if (
        situation.progress is Progress.NONE
        and is_next_index
        and is_presumed_home
        and call.may_start
    ):
        return Redirect(None) if situation.is_declining else Step.START
    return _choose_confirmation_step(call, situation)


def _choose_confirmation_step(call: TurnCall, situation: Situation) -> Decision:
    is_refused = situation.running is Running.OWN_REFUSED
    has_started = is_refused or situation.running is Running.OWN
    if situation.progress is Progress.NONE:
        is_first_attempt = not (call.excluded_nodes or call.sent_token_ids)
        if has_started and call.has_random_id and is_first_attempt:  # Its log is empty.
            return Step.RAISE_REFUSAL if is_refused else Step.TAKE_OVER
        return Step.READ_LOG
    if situation.progress is Progress.READ and situation.other_home is not None:
        return Redirect(situation.other_home)
    if not call.may_start:
        return Step.TOMBSTONE if situation.has_home else NotFoundError("the turn does not exist")
    if call.index > situation.turn_count:
        return TurnOutOfOrderError(
            f"index={call.index} is out of order: the next index is {situation.turn_count}"
        )
    if situation.progress is Progress.TOOK_OVER:
        return Step.CONFIRM
    if situation.is_declining and not has_started:
        return Redirect(None)
    if situation.is_home:  # A takeover raises unless two replicas have space for the turn.
        return Step.TAKE_OVER if situation.has_full_replica else Step.CONFIRM
    may_start_elsewhere = call.index == 0 or call.replaced_home is not None
    return Step.RAISE_REFUSAL if is_refused and may_start_elsewhere else Step.TAKE_OVER
