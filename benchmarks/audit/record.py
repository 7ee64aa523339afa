"""What an audit writes down: client operations, injected faults and findings."""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from stickymoe.bench.history import Violation
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.model.reference import OUTPUT_FIELDS
from stickymoe.schema import CompleteEvent, Turn, TurnRequest

FRESH_SEED = -1


class Operation(msgspec.Struct, omit_defaults=True):
    """One HTTP request. Times come from one process's monotonic clock.

    `outcome` is "ok", an API error code, "no_response", "disconnected" or "invalid_response".
    A POST goes to an OpenAI endpoint; its `dialogue_id` is empty until response headers arrive.
    GET_RESPONSE reads the saved response to `request`. `is_foreign` marks a request that names
    another tenant's response. `status` is 0 without response headers. LIST reads all pages of
    `user`'s dialogues, and DELETE_USER deletes them all. `conversation` identifies the client of
    a POST, and is not sent. Without `has_seed`, the body omits `request.seed`.
    """

    method: Literal["PUT", "GET", "DELETE", "POST", "GET_RESPONSE", "LIST", "DELETE_USER"]
    dialogue_id: str
    node: str
    index: int = 0
    request: TurnRequest | None = None
    start_s: float = 0.0
    end_s: float = 0.0
    outcome: str = "disconnected"
    error_message: str = ""
    streamed_text: str = ""
    streamed_token_count: int = 0
    event: CompleteEvent | None = None
    turns: list[Turn] | None = None
    response_id: str = ""
    tenant: str = DEFAULT_TENANT
    idempotency_key: str = ""
    is_foreign: bool = False
    status: int = 0
    retry_after: str = ""
    path: str = ""
    previous_response_id: str = ""
    conversation: str = ""
    user: str = ""
    user_field: str = "user"
    has_seed: bool = True
    listed_ids: tuple[str, ...] = ()

    @property
    def has_fresh_seed(self) -> bool:
        """Whether the server must draw the seed of this OpenAI request."""
        if not self.has_seed:
            return bool(self.idempotency_key)
        return self.request is not None and self.request.seed == FRESH_SEED

    @property
    def dialogue_key(self) -> str:
        """The dialogue's key in the turn log. Tenants use the same ids on purpose."""
        return f"{self.tenant}/{self.dialogue_id}"

    @property
    def log_key(self) -> str:
        """The dialogue's name on disk, which lacks the request tag of a keyed request's id."""
        return f"{self.tenant}/{parse_public_id(self.dialogue_id)[0]}"


class Fault(msgspec.Struct):
    """`action` on the site with `role` in a probe turn, when that turn reaches `phase`.

    `observed_phase` is the phase that the probe's client saw at the injection.
    `blocked_directions` has a partition's (sending site, receiving site) pairs.
    `has_standby_history` gives the probe a history that is long enough for a standby copy.
    `detail` has an operator command's arguments and result.
    """

    action: str
    role: str
    phase: str
    sites: tuple[str, ...] = ()
    dialogue_id: str = ""
    probe_home: str = ""
    blocked_directions: tuple[tuple[str, str], ...] = ()
    observed_phase: str = ""
    start_s: float = 0.0
    end_s: float = 0.0
    has_standby_history: bool = False
    detail: str = ""


class Finding(msgspec.Struct, frozen=True):
    """A broken promise. `subject` is a dialogue key or a node name."""

    kind: str
    subject: str
    detail: str


def convert_violations(violations: Iterable[Violation]) -> list[Finding]:
    return [
        Finding(item.kind, item.dialogue_id, f"index={item.index}: {item.detail}")
        for item in violations
    ]


def create_turn(request: TurnRequest, index: int, event: CompleteEvent | None = None) -> Turn:
    """Return the turn that GET would show. Without `event`, its outputs are missing."""
    outputs = {name: getattr(event, name) for name in OUTPUT_FIELDS} if event else {}
    return msgspec.convert(msgspec.to_builtins(request) | outputs | {"index": index}, Turn)


def write_json_lines(path: Path, items: Iterable[object]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(items))
