"""Messages between an entry node and a dialogue's home."""

import enum
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.model.chat_input import ChatInput

MAX_REPEATED_MESSAGE_CHARACTERS = 8000

TextSink = Callable[[str, int], None]
"""Receives reply text and its token count. Runs once per token: it must not block or raise.

A call without text and tokens is a keep-alive: the turn is admitted, and its prefill is running.
"""


class TurnOrigin(msgspec.Struct, frozen=True, array_like=True):
    """Who sent a turn. It is saved with the turn, and never changes the reply."""

    user_keys: tuple[str, ...] = ()
    """The end users, from `build_user_keys`."""
    request_id: str = ""
    """Set for the OpenAI endpoints, where equal requests may come from different conversations."""
    source_id: str = ""
    """The dialogue from which this turn 0 copies text that its client did not send."""
    cache_salt: str = ""
    """A hash. Requests with different values share no cache."""
    created_at_s: int = 0
    """Unix time at the entry node."""
    attempt_id: int = 0
    """Random for each HTTP request, so any other one knows that it replays the turn."""

    def may_repeat(self, original: "TurnOrigin") -> bool:
        """Return whether this sender may join or replay an equal turn of `original`."""
        return self.user_keys == original.user_keys and not self.request_id

    def is_same_request(self, original: "TurnOrigin") -> bool:
        """An OpenAI request's id covers its content, so its retry needs no other comparison."""
        return bool(self.request_id) and self.request_id == original.request_id


class TraceIds(msgspec.Struct, frozen=True, array_like=True):
    """The headers of a request whose entry node and home log its phases."""

    traceparent: str
    request_id: str | None


class HistoryHint(enum.IntEnum):
    """Whether the callee was chosen because it served the history that a turn 0 imports."""

    NONE = 0
    FETCHED = 1
    CACHED = 2
    """By the entry node's own hint, which misses a move."""


class Placement(NamedTuple):
    """The keys that select the holders of a cache's copies. Both are a dialogue's own key, except
    for an OpenAI conversation, whose key changes with each turn.
    """

    mirror_key: str
    standby_key: str


class TurnCall(msgspec.Struct, frozen=True, array_like=True):
    """Asks a node to serve a turn as the home of the dialogue `key`."""

    key: DialogueKey
    index: int
    turn_input: ChatInput
    is_streamed: bool
    origin: TurnOrigin = TurnOrigin()
    is_new_dialogue: bool = False
    """The entry node found no home for this turn 0, so prefill can start before the log read."""
    history_hint: HistoryHint = HistoryHint.NONE
    history_home: str | None = None
    """The node that last served the history that a turn 0 imports, as far as hints tell."""
    excluded_nodes: frozenset[str] = frozenset()
    """Nodes that failed or declined this request. The callee takes over from any of them."""
    may_start: bool = True
    """If False, this turn 0 is joined or replayed. Failing that, no other attempt can save it."""
    retry_key: str | None = None
    """See `GenerationRequest.retry_key`. Set if and only if the dialogue's id is random."""
    replaced_home: str | None = None
    """The live home that the callee, usually its mirror, replaces if it has the whole cache."""
    entry_site: str = ""
    starting_after: int = 0
    """The reply tokens whose text the client has. Only the entry node uses it."""
    is_resumable: bool = False
    """Whether the client may continue after any event. Only the entry node uses it."""
    is_background: bool = False
    """The turn runs to its end, also without a client."""
    kept_token_count: int | None = None
    """Cancels the turn after this many tokens. 0 keeps those so far, and at least one."""
    sent_token_ids: tuple[int, ...] = ()
    """The reply's tokens from earlier attempts, which a new home verifies instead of decoding."""
    trace_ids: TraceIds | None = None
    may_fetch_cache: bool = False
    """`replaced_home` has refused the turn or is too slow, so a late first token loses nothing."""

    @property
    def waiter_key(self) -> str:
        """See `GenerationRequest.waiter_key`."""
        return self.retry_key or self.key

    @property
    def has_random_id(self) -> bool:
        return self.retry_key is not None

    def get_long_retry_key(self) -> str | None:
        """Return `retry_key` if an aborted attempt's prefill is worth a lookup of its node."""
        is_long = len(self.turn_input.messages[-1].content) > MAX_REPEATED_MESSAGE_CHARACTERS
        return self.retry_key if is_long else None

    def remove_messages(self) -> "TurnCall":
        turn_input = msgspec.structs.replace(self.turn_input, messages=())
        return msgspec.structs.replace(self, turn_input=turn_input)

    def exclude_node(self, node: str) -> "TurnCall":
        return msgspec.structs.replace(self, excluded_nodes=self.excluded_nodes | {node})


class Redirect(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """The callee did not run the turn. `home` is None if it is draining or shutting down."""

    home: str | None
