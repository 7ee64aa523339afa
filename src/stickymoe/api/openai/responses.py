"""Request and reply formats of `/v1/responses`."""

import re
import reprlib
import time
from typing import NamedTuple

import msgspec

from stickymoe.api.http.event_stream import encode_event
from stickymoe.api.openai.messages import Messages, Transcript, build_transcript
from stickymoe.api.openai.parameters import CommonRequest
from stickymoe.dialogues.entry.chat_service import PreviousTurn
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import ChatInput, ResponseFields, to_chat_input
from stickymoe.schema import CompleteEvent, ErrorDetail, MaxTokens, Message, Usage

RESPONSE_ID_PATTERN = re.compile(
    r"resp_([0-9a-z]{32})([0-9a-f]{12})?_([0-9]{1,9})(?:_([0-9]{1,9})_([0-9a-f]{14}))?"
)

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

    def to_turn_input(self) -> ChatInput:
        if isinstance(self.input, str):
            transcript = Transcript(None, (), self.input)
        else:
            transcript = build_transcript("input", self.input)
        if transcript.system is not None and self.previous_response_id is not None:
            raise InvalidRequestError(
                "a system or developer message in input is not supported with "
                "previous_response_id; use instructions"
            )
        turn_input = to_chat_input(self.build_turn_input(transcript, self.max_output_tokens))
        if self.instructions is None:
            return turn_input
        return msgspec.structs.replace(
            turn_input,
            messages=(Message("system", self.instructions), *turn_input.messages),
            response_fields=ResponseFields(has_instructions=True),
        )

    def parse_previous_turn(self) -> PreviousTurn | None:
        if self.previous_response_id is None:
            return None
        position, request_tag, tag = parse_response_id(
            "previous_response_id", self.previous_response_id
        )
        return PreviousTurn(position, request_tag, tag.length)


class ResponseEncoder:
    """Implements `ReplyEncoder`.

    Each character takes one sequence number, and a delta has that of its last. So a number means
    the same text in every stream of a response, which the SDK assumes when it resumes one.
    """

    def __init__(
        self, model_name: str, tag: InstructionsTag, position: Position, request_tag: str
    ) -> None:
        turn_id = f"{position.dialogue_id}{request_tag}_{position.turn_index}"
        self._sequence_number = -1
        self._response: dict[str, object] = {
            "id": f"resp_{turn_id}" + (f"_{tag.length}_{tag.digest}" if tag.digest else ""),
            "object": "response",
            "created_at": int(time.time()),
            "model": model_name,
            "status": "in_progress",
            "error": None,
            "output": [],
            "parallel_tool_calls": False,
            "tool_choice": "none",
            "tools": [],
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

    def build_body(self, event: CompleteEvent) -> dict[str, object]:
        item = self._build_item(event)
        is_truncated = event.finish_reason == "length"
        return self._response | {
            "status": item["status"],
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

    def encode_text(self, text: str) -> bytes:
        self._sequence_number += len(text)
        return self._text_template % (self._sequence_number, _encode_json(text)) if text else b""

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
        fields = {"sequence_number": self._sequence_number + 1, "param": None, "error": detail}
        return encode_event(b"error", {"type": "error", **msgspec.structs.asdict(detail), **fields})

    def _build_item(self, event: CompleteEvent) -> dict[str, object]:
        status = "incomplete" if event.finish_reason == "length" else "completed"
        return self._item | {"status": status, "content": [_build_part(event.reply)]}

    def _encode_event(self, name: str, /, **fields: object) -> bytes:
        self._sequence_number += 1
        return _encode_typed_event(name, {"sequence_number": self._sequence_number, **fields})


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
