"""The body and the events of a response."""

from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from stickymoe.api.http.event_stream import encode_event
from stickymoe.api.openai.logprobs import encode_logprobs
from stickymoe.api.openai.responses import InstructionsTag
from stickymoe.api.openai.tools import Output, OutputParser
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.model.chat_input import ChatInput, ResponseFields
from stickymoe.schema import CompleteEvent, ErrorDetail, Usage

_encode_json = msgspec.json.Encoder().encode


class ResponseEncoder:
    """Implements `ReplyEncoder`.

    Each character takes one sequence number, and a delta has that of its last. So a number means
    the same text in every stream of a response, which the SDK assumes when it resumes one.
    With tools, the message item starts at its first text, since a reply may have only calls.
    Events with a number up to `starting_after` are left out.
    """

    def __init__(
        self,
        model_name: str,
        token_bytes: Sequence[bytes],
        get_turn_input: Callable[[], ChatInput],
        created_at_s: int,
        tag: InstructionsTag,
        position: Position,
        request_tag: str,
        starting_after: int = -1,
    ) -> None:
        self.position, self.request_tag = position, request_tag
        turn_id = f"{position.dialogue_id}{request_tag}_{position.turn_index}"
        self._token_bytes, self._get_turn_input = token_bytes, get_turn_input
        turn_input = get_turn_input()
        self._sequence_number = -1
        self._starting_after = starting_after
        self._parser = OutputParser(turn_input)
        self._has_tools, self._has_message = bool(self._parser.functions), False
        self._response: dict[str, object] = {
            "id": f"resp_{turn_id}" + (f"_{tag.length}_{tag.digest}" if tag.digest else ""),
            "object": "response",
            "created_at": created_at_s,
            "model": model_name,
            "status": "in_progress",
            "error": None,
            "incomplete_details": None,
            "output": [],
            "parallel_tool_calls": self._has_tools,
            "tool_choice": "auto" if self._has_tools else "none",
            "tools": [
                {"type": "function", "parameters": None, "strict": False} | function
                for function in self._parser.functions
            ],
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
        output, is_truncated = self._parser.parse_output(event), event.finish_reason == "length"
        return self._response | {
            **_list_request_fields(self._get_turn_input()),
            "created_at": event.created_at,
            "status": "cancelled" if event.finish_reason == "cancelled" else _get_status(event),
            "incomplete_details": {"reason": "max_output_tokens"} if is_truncated else None,
            "output": [*self._list_message_items(event, output), *_list_call_items(output)],
            "usage": _build_usage(event.usage),
            "remaining_tokens": event.remaining_tokens,
        }

    def encode_start(self) -> bytes:
        return (
            self._encode_event("created", response=self._response)
            + self._encode_event("in_progress", response=self._response)
            + (b"" if self._has_tools else self._encode_message_start())
        )

    def encode_text(self, text: str, _token_count: int = 0, /) -> bytes:
        if not self._has_tools:
            return self._encode_content(text)
        content = self._parser.add_text(text)
        return self._encode_message_start() + self._encode_content(content) if content else b""

    def encode_end(self, event: CompleteEvent) -> bytes:
        """Ends a truncated reply with `completed` too: the SDK raises after `incomplete`."""
        output, fields, events = self._parser.parse_output(event), self._part_fields, []
        for item in self._list_message_items(event, output):
            (part,) = item["content"]
            events += [
                self._encode_message_start(),
                self._encode_content(output.unsent_content),
                self._encode_event(
                    "output_text.done", **fields, text=output.content, logprobs=part["logprobs"]
                ),
                self._encode_event("content_part.done", **fields, part=part),
                self._encode_event("output_item.done", output_index=0, item=item),
            ]
        for index, item in enumerate(_list_call_items(output), int(self._has_message)):
            events.append(self._encode_call(index, item))
        return b"".join(events) + self._encode_event("completed", response=self.build_body(event))

    def encode_error(self, detail: ErrorDetail) -> bytes:
        """The SDK's schema has flat fields, but the SDK raises only for a nested `error`.

        It repeats the number of the client's last event, so resuming after it loses no text.
        """
        sequence_number = max(self._sequence_number, self._starting_after)
        fields = {"type": "error", "sequence_number": sequence_number, "error": detail}
        return encode_event(b"error", msgspec.structs.asdict(detail) | fields)

    def _list_message_items(self, event: CompleteEvent, output: Output) -> list[dict[str, Any]]:
        part = _build_part(output.content) | {"logprobs": encode_logprobs(event, self._token_bytes)}
        item = self._item | {"status": _get_status(event), "content": [part]}
        return [item] if output.content or not output.calls else []

    def _encode_message_start(self) -> bytes:
        if self._has_message:
            return b""
        self._has_message = True
        item_event = self._encode_event("output_item.added", output_index=0, item=self._item)
        part_fields = self._part_fields | {"part": _build_part("")}
        return item_event + self._encode_event("content_part.added", **part_fields)

    def _encode_content(self, text: str) -> bytes:
        self._sequence_number += len(text)
        if not text or self._sequence_number <= self._starting_after:
            return b""
        return self._text_template % (self._sequence_number, _encode_json(text))

    def _encode_call(self, index: int, item: dict[str, object]) -> bytes:
        empty_item = item | {"arguments": "", "status": "in_progress"}
        fields, arguments = {"item_id": item["id"], "output_index": index}, item["arguments"]
        return (
            self._encode_event("output_item.added", output_index=index, item=empty_item)
            + self._encode_event("function_call_arguments.delta", **fields, delta=arguments)
            + self._encode_event(
                "function_call_arguments.done", **fields, name=item["name"], arguments=arguments
            )
            + self._encode_event("output_item.done", output_index=index, item=item)
        )

    def _encode_event(self, name: str, /, **fields: object) -> bytes:
        self._sequence_number += 1
        if self._sequence_number <= self._starting_after:
            return b""
        return _encode_typed_event(name, {"sequence_number": self._sequence_number, **fields})


def _get_status(event: CompleteEvent) -> str:
    return "completed" if event.finish_reason == "stop" else "incomplete"


def _list_call_items(output: Output) -> list[dict[str, object]]:
    return [
        {"type": "function_call", "id": f"fc_{call_id}", "call_id": call_id, "status": "completed"}
        | call._asdict()
        for call_id, call in output.calls.items()
    ]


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
        "text": {"format": {"type": "text"}},
        "top_logprobs": (turn_input.decoding and turn_input.decoding.top_logprobs) or 0,
        "top_p": turn_input.top_p,
        "truncation": "disabled",
        **msgspec.json.decode(fields.options_json, type=dict[str, msgspec.Raw]),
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
