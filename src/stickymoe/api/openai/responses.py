"""Requests and ids of `/v1/responses`."""

import re
import reprlib
from typing import Literal, NamedTuple

import msgspec

from stickymoe.api.openai.constraints import OutputFormat
from stickymoe.api.openai.messages import Messages, convert_messages
from stickymoe.api.openai.parameters import CommonRequest
from stickymoe.dialogues.entry.chat_service import PreviousTurn
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import ChatInput, ResponseFields
from stickymoe.schema import MaxTokens, Message

RESPONSE_ID_PATTERN = re.compile(
    r"resp_([0-9a-z]{32})([0-9a-f]{12})?_([0-9]{1,9})(?:_([0-9]{1,9})_([0-9a-f]{14}))?"
)

MAX_METADATA_BYTES = 64 << 10


class InstructionsTag(NamedTuple):
    """In a release's response id, the prefix of the system message that was `instructions`."""

    length: int = 0
    digest: str = ""


def parse_response_id(field_name: str, response_id: str) -> tuple[Position, str, InstructionsTag]:
    """Return the position, the request tag and the instructions tag. Raises NotFoundError."""
    match = RESPONSE_ID_PATTERN.fullmatch(response_id)
    if match is None:
        raise NotFoundError(f"{field_name}={reprlib.repr(response_id)} does not exist")
    dialogue_id, request_tag, index, length, digest = match.groups("")
    return Position(dialogue_id, int(index)), request_tag, InstructionsTag(int(length or 0), digest)


class TextOptions(msgspec.Struct, forbid_unknown_fields=True):
    format: OutputFormat | None = None
    verbosity: Literal["medium"] | None = None


class ResponseRequest(CommonRequest, kw_only=True):
    input: str | Messages
    instructions: str | None = None
    max_output_tokens: MaxTokens | None = None
    previous_response_id: str | None = None
    background: bool = False
    text: TextOptions = msgspec.field(default_factory=TextOptions)
    include: tuple[str, ...] = ()
    """Any value but that for log probabilities concerns items that no response has."""
    metadata: dict[str, object] = msgspec.field(default_factory=dict)

    def to_turn_input(self) -> ChatInput:
        messages = [] if self.instructions is None else [Message("system", self.instructions)]
        if isinstance(self.input, str):
            messages.append(Message("user", self.input))
        else:
            messages += convert_messages(self.input)
        has_logprobs = "message.output_text.logprobs" in self.include or bool(self.top_logprobs)
        turn_input = self.build_turn_input(
            messages, self.max_output_tokens, self.text.format, has_logprobs
        )
        metadata_json = msgspec.json.encode(self.metadata, order="sorted")
        if len(metadata_json) > MAX_METADATA_BYTES:
            raise InvalidRequestError(
                f"metadata={reprlib.repr(self.metadata)} is over {MAX_METADATA_BYTES} bytes"
            )
        fields = ResponseFields(
            self.instructions is not None,
            self.previous_response_id,
            self.max_output_tokens,
            metadata_json.decode(),
            self.background,
            msgspec.json.encode(self._list_options()).decode(),
        )
        return msgspec.structs.replace(turn_input, response_fields=fields)

    def _list_options(self) -> dict[str, object]:
        """Return the fields of the Response object that the turn's messages do not imply."""
        options: dict[str, object] = {}
        if self.tool_choice not in ("auto", "none"):
            options["tool_choice"] = self.tool_choice
        if self.tools and not self.parallel_tool_calls:
            options["parallel_tool_calls"] = False
        if any(tool.strict for tool in self.tools):
            options["tools"] = self.tools
        if self.text.format is not None and self.text.format.type != "text":
            options["text"] = {"format": self.text.format}
        return options

    def parse_previous_turn(self) -> PreviousTurn | None:
        if self.previous_response_id is None:
            return None
        position, request_tag, tag = parse_response_id(
            "previous_response_id", self.previous_response_id
        )
        return PreviousTurn(position, request_tag, tag.length)


class ResponseQuery(msgspec.Struct):
    """Query of `GET /v1/responses/{id}`."""

    stream: bool = False
    starting_after: int = -1
