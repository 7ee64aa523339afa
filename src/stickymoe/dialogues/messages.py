"""Messages between an entry node and a dialogue's home."""

from collections.abc import Callable

import msgspec

from stickymoe.model.chat_input import ChatInput

DELETED_DURING_TURN = "the dialogue was deleted during the turn"
"""The message of the NotFoundError of a turn that had started, and so must not start elsewhere."""
RUNNING_OTHER_REQUEST = "is running a different request"
"""Ends the message of a TurnConflictError whose index is not decided yet."""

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
    claim_key: str | None = None
    """The `ClaimLog` of a keyed request. With `request_digest`, it restores a lost claim."""
    request_digest: str = ""
    source_id: str = ""
    """The dialogue from which this turn 0 copies text that its client did not send."""

    def may_repeat(self, original: "TurnOrigin") -> bool:
        """Return whether this sender may join or replay an equal turn of `original`."""
        return self.user_keys == original.user_keys and self.request_id in ("", original.request_id)

    def is_same_request(self, original: "TurnOrigin") -> bool:
        """Attempts of one request import different histories if a deletion separates them."""
        return bool(self.request_id) and self.request_id == original.request_id


class TurnCall(msgspec.Struct, frozen=True, array_like=True):
    """Asks a node to serve a turn as the home of the dialogue `key`."""

    key: str
    index: int
    turn_input: ChatInput
    is_streamed: bool
    is_new_dialogue: bool = False
    """The entry node found no home for this turn 0, so prefill can start before the log read."""
    excluded_nodes: frozenset[str] = frozenset()
    """Nodes that failed or declined this request. The callee takes over from any of them."""
    parent_key: str | None = None
    """The dialogue from which this turn 0 branches. Its home is asked first, to reuse its cache."""
    parent_token_count: int = 0
    """The most tokens to reuse from the cache of `parent_key`."""
    origin: TurnOrigin = TurnOrigin()
    may_wait: bool = True
    """If False, another request that is running at `index` is a conflict at once."""
    needs_stream_entry: bool = False
    """Whether the turn's `PromptLog` must name the dialogue before any reply text is sent."""
    previous_request_tag: str | None = None
    """If set, the turn is a conflict unless this is the `get_request_tag` of turn `index - 1`."""
    may_start: bool = True
    """If False, this turn 0 is joined or replayed. Failing that, its id gets a tombstone."""
    retry_key: str | None = None
    """See `GenerationRequest.retry_key`."""
    replaced_home: str | None = None
    """The live home that the callee, its mirror, replaces if it has the whole cache."""
    entry_site: str = ""
    is_source_confirmed: bool = False
    """An earlier home has started this turn, so a deletion of `origin.source_id` cannot end it."""
    starting_after: int = 0
    """The reply tokens whose text the client has. Only the entry node uses it."""
    sent_token_ids: tuple[int, ...] = ()
    """The reply's tokens from earlier attempts, which a new home verifies instead of decoding."""

    @property
    def waiter_key(self) -> str:
        """See `GenerationRequest.waiter_key`."""
        return self.retry_key or self.key

    def exclude_node(self, node: str) -> "TurnCall":
        return msgspec.structs.replace(self, excluded_nodes=self.excluded_nodes | {node})


class Redirect(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """The callee did not run the turn. `home` is None if it is draining or shutting down."""

    home: str | None
