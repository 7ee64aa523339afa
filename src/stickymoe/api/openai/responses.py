"""Request and reply formats of `/v1/responses`."""

import re
import reprlib
from typing import NamedTuple

import msgspec

from stickymoe.api.http.event_stream import encode_event
from stickymoe.api.openai.messages import Messages
from stickymoe.api.openai.parameters import CommonRequest
from stickymoe.dialogues.entry.chat_service import PreviousTurn
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import ChatInput, ResponseFields
from stickymoe.schema import CompleteEvent, ErrorDetail, MaxTokens, Message, Usage

RESPONSE_ID_PATTERN = re.compile(
    r"resp_([0-9a-z]{32})([0-9a-f]{12})?_([0-9]{1,9})(?:_([0-9]{1,9})_([0-9a-f]{14}))?"
)

MAX_METADATA_BYTES = 64 << 10

_encode_json = msgspec.json.Encoder().encode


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


class ResponseRequest(CommonRequest, kw_only=True):
    input: str | Messages
    instructions: str | None = None
    max_output_tokens: MaxTokens | None = None
    previous_response_id: str | None = None
    background: bool = False
    metadata: dict[str, object] = msgspec.field(default_factory=dict)

    def to_turn_input(self) -> ChatInput:
        messages = [] if self.instructions is None else [Message("system", self.instructions)]
        if isinstance(self.input, str):
            messages.append(Message("user", self.input))
        else:
            messages += [message.to_message() for message in self.input]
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
        )
        turn_input = self.build_turn_input(messages, self.max_output_tokens)
        return msgspec.structs.replace(turn_input, response_fields=fields)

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


class ResponseEncoder:
    """Implements `ReplyEncoder`.

    Each character takes one sequence number, and a delta has that of its last. So a number means
    the same text in every stream of a response, which the SDK assumes when it resumes one.
    Events with a number up to `starting_after` are left out.
    """

    def __init__(
        self,
        model_name: str,
        turn_input: ChatInput,
        created_at_s: int,
        tag: InstructionsTag,
        position: Position,
        request_tag: str,
        starting_after: int = -1,
    ) -> None:
        turn_id = f"{position.dialogue_id}{request_tag}_{position.turn_index}"
        self._sequence_number = -1
        self._starting_after = starting_after
        self._response: dict[str, object] = {
            "id": f"resp_{turn_id}" + (f"_{tag.length}_{tag.digest}" if tag.digest else ""),
            "object": "response",
            "created_at": created_at_s,
            "model": model_name,
            "status": "in_progress",
            "error": None,
            "output": [],
            "parallel_tool_calls": False,
            "tool_choice": "none",
            "tools": [],
            **_list_request_fields(turn_input),
        }
        self._item: dict[str, object] = {
            "id": f"msg_{turn_id}",
            "type": "message",
            "role": "assistant",
            "status": "in_progress",
            "content": [],
        }
        self._part_fields = {"item_id": self._item["id"], "output_index": 0, "content_index": 0}
        placeholders = {"sequence_number": msgspec.Raw(b"%d"), "delta": msgspec.Raw(b"%b")}
        self._text_template = _encode_typed_event(
            "output_text.delta", {**self._part_fields, "logprobs": [], **placeholders}
        )

    def build_running_body(self) -> dict[str, object]:
        return self._response

    def build_body(self, event: CompleteEvent) -> dict[str, object]:
        item = self._build_item(event)
        is_truncated = event.finish_reason == "length"
        return self._response | {
            "created_at": event.created_at,
            "status": "cancelled" if event.finish_reason == "cancelled" else item["status"],
            "incomplete_details": {"reason": "max_output_tokens"} if is_truncated else None,
            "output": [item],
            "usage": _build_usage(event.usage),
        }

    def encode_start(self) -> bytes:
        return (
            self._encode_event("created", response=self._response)
            + self._encode_event("in_progress", response=self._response)
            + self._encode_event("output_item.added", output_index=0, item=self._item)
            + self._encode_event("content_part.added", **self._part_fields, part=_build_part(""))
        )

    def encode_text(self, text: str, _token_count: int = 0, /) -> bytes:
        self._sequence_number += len(text)
        if not text or self._sequence_number <= self._starting_after:
            return b""
        return self._text_template % (self._sequence_number, _encode_json(text))

    def encode_end(self, event: CompleteEvent) -> bytes:
        """Ends a truncated reply with `completed` too: the SDK raises after `incomplete`."""
        part_fields, text = self._part_fields, event.reply
        return (
            self._encode_event("output_text.done", **part_fields, text=text, logprobs=[])
            + self._encode_event("content_part.done", **part_fields, part=_build_part(text))
            + self._encode_event("output_item.done", output_index=0, item=self._build_item(event))
            + self._encode_event("completed", response=self.build_body(event))
        )

    def encode_error(self, detail: ErrorDetail) -> bytes:
        """The SDK's schema has flat fields, but the SDK raises only for a nested `error`."""
        fields = {"type": "error", "sequence_number": self._sequence_number + 1, "error": detail}
        return encode_event(b"error", msgspec.structs.asdict(detail) | fields)

    def _build_item(self, event: CompleteEvent) -> dict[str, object]:
        status = "completed" if event.finish_reason == "stop" else "incomplete"
        return self._item | {"status": status, "content": [_build_part(event.reply)]}

    def _encode_event(self, name: str, /, **fields: object) -> bytes:
        self._sequence_number += 1
        if self._sequence_number <= self._starting_after:
            return b""
        return _encode_typed_event(name, {"sequence_number": self._sequence_number, **fields})


def _list_request_fields(turn_input: ChatInput) -> dict[str, object]:
    """They come from the saved turn, so that a retrieved response equals the created one."""
    fields = turn_input.response_fields or ResponseFields()
    return {
        "background": fields.is_background,
        "instructions": turn_input.messages[0].content if fields.has_instructions else None,
        "max_output_tokens": fields.max_output_tokens,
        "metadata": msgspec.Raw(fields.metadata_json),
        "previous_response_id": fields.previous_response_id,
        "temperature": turn_input.temperature,
        "top_p": turn_input.top_p,
    }


def _encode_typed_event(name: str, fields: dict[str, object]) -> bytes:
    event_type = f"response.{name}"
    return encode_event(event_type.encode(), {"type": event_type, **fields})


def _build_part(text: str) -> dict[str, object]:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}


def _build_usage(usage: Usage) -> dict[str, object]:
    return {
        "input_tokens": usage.prompt_tokens,
        "input_tokens_details": {
            "cached_tokens": usage.cached_tokens,
            "cache_write_tokens": usage.prompt_tokens - usage.cached_tokens,
        },
        "output_tokens": usage.completion_tokens,
        "output_tokens_details": {"reasoning_tokens": 0},
        "total_tokens": usage.prompt_tokens + usage.completion_tokens,
    }
