"""What an entry asks its node, which has the log, the membership and the hints.

Each is one call per request or per attempt. Tokens pass through the node only if it is their home.
"""

from typing import NamedTuple, cast

import msgspec

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.events import Saved
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import TurnCall
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import CompleteEvent, DialoguePage, PageQuery
from stickymoe.transport.rpc.methods import Method


class LogState(msgspec.Struct, frozen=True, array_like=True):
    """The properties of a `DialogueLog` after a linearizable read."""

    payloads: list[bytes]
    is_deleted: bool
    saved_on: list[str]
    home: str | None


class FoundTurn(NamedTuple):
    call: TurnCall
    """A duplicate of the turn's request."""
    complete: CompleteEvent | None
    """None while the turn is running."""


class RouteRequest(msgspec.Struct, frozen=True, array_like=True):
    call: TurnCall
    """Only a turn 0 has its messages."""
    is_first_attempt: bool
    redirect_home: str | None
    """From the previous attempt's `Redirect`."""
    failed_nodes: list[str]


class RoutedTurn(msgspec.Struct, frozen=True, array_like=True):
    home: str
    hint_keys: list[str]
    has_replaced_home: bool
    was_refused: bool
    is_mirrored: bool


class FallbackRequest(msgspec.Struct, frozen=True, array_like=True):
    call: TurnCall
    """Only a turn 0 has its messages."""
    busy_home: str
    declined_node: str | None
    """The mirror, if it has redirected this turn to `busy_home`."""


READ_LOG = Method("node.read_log", DialogueKey, LogState)
READ_SAVED_TURN = Method("node.read_saved_turn", TurnCall, cast(type[Saved | None], Saved | None))
FIND_TURN = Method("node.find_turn", tuple[DialogueKey, int], FoundTurn)
COUNT_PROMPT_TOKENS = Method("node.count_prompt_tokens", ChatInput, int)
CONVERT_CLAIM: Method[str, None] = Method("node.convert_claim", str, type(None))
DELETE_DIALOGUE: Method[tuple[str, str], None] = Method(
    "node.delete_dialogue", tuple[str, str], type(None)
)
"""Takes a tenant's name and a public id."""
LIST_INDEXED_IDS = Method("node.list_indexed_ids", str, list[str])
LIST_USER_DIALOGUES = Method(
    "node.list_user_dialogues", tuple[Tenant, PageQuery, bool], DialoguePage
)
ERASE_USER_DIALOGUES: Method[tuple[Tenant, str], None] = Method(
    "node.erase_user_dialogues", tuple[Tenant, str], type(None)
)

SELECT_ROUTE = Method("node.select_route", RouteRequest, tuple[str, TurnCall])
"""Returns the node for the next attempt, and the call to send there, without its messages."""
SELECT_FALLBACK = Method(
    "node.select_fallback", FallbackRequest, cast(type[str | None], str | None)
)
RECORD_ROUTE: Method[RoutedTurn, None] = Method("node.record_route", RoutedTurn, type(None))
REPORT_FAILED_HOME: Method[str, None] = Method("node.report_failed_home", str, type(None))
HAS_EXPERT_COVERAGE = Method("node.has_expert_coverage", str, bool)
HAS_ADMITTING_NODE = Method("node.has_admitting_node", frozenset[str], bool)
"""Takes the nodes that do not count."""
