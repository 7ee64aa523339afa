"""Request and reply formats of `POST /v1/chat/completions`."""

import time
from collections.abc import Sequence

import msgspec

from stickymoe.api.http.event_stream import encode_event
from stickymoe.api.openai.constraints import OutputFormat
from stickymoe.api.openai.logprobs import encode_logprobs
from stickymoe.api.openai.messages import Messages, convert_messages
from stickymoe.api.openai.parameters import CommonRequest
from stickymoe.api.openai.tools import Output, OutputParser
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import CompleteEvent, ErrorDetail, MaxTokens, Usage

_encode_json = msgspec.json.Encoder().encode


class ChatRequest(CommonRequest, kw_only=True):
    messages: Messages
    max_completion_tokens: MaxTokens | None = None
    max_tokens: MaxTokens | None = None
    response_format: OutputFormat | None = None
    logprobs: bool = False

    def to_turn_input(self) -> ChatInput:
        messages = convert_messages(self.messages)
        max_tokens = self.max_completion_tokens or self.max_tokens
        return self.build_turn_input(messages, max_tokens, self.response_format, self.logprobs)


class ChatEncoder:
    """Implements `ReplyEncoder`. With `prompt_token_count`, every chunk has the usage so far."""

    def __init__(
        self,
        model_name: str,
        token_bytes: Sequence[bytes],
        request: ChatRequest,
        turn_input: ChatInput,
        prompt_token_count: int | None,
        position: Position,
        request_tag: str,
    ) -> None:
        self._includes_usage = request.stream_options and request.stream_options.include_usage
        self._token_bytes, self._has_logprobs = token_bytes, request.logprobs
        self._parser = OutputParser(turn_input)
        self._chunk_fields: dict[str, object] = {
            "id": f"chatcmpl-{position.dialogue_id}{request_tag}-{position.turn_index}",
            "object": "chat.completion.chunk",
            "created": int(time.time()),
            "model": model_name,
        }
        self._prompt_token_count: int | None = None
        self._reply_token_count = 0
        template = self._encode_delta({"content": msgspec.Raw(b"\0")})
        self._text_prefix, self._text_suffix = template.split(b"\0")
        self._prompt_token_count = prompt_token_count

    def build_body(self, event: CompleteEvent) -> dict[str, object]:
        output = self._parser.parse_output(event)
        message: dict[str, object] = {"role": "assistant", "content": output.content}
        if output.calls:
            message |= {"content": output.content or None, "tool_calls": _list_calls(output)}
        choice = {
            "index": 0,
            "message": message,
            "finish_reason": _get_finish_reason(event, output),
        }
        return self._chunk_fields | {
            "object": "chat.completion",
            "created": event.created_at,
            "choices": [choice | self._list_logprobs(event)],
            "usage": _build_usage(event.usage),
            "remaining_tokens": event.remaining_tokens,
        }

    def encode_start(self) -> bytes:
        return self._encode_delta({"role": "assistant", "content": ""})

    def encode_text(self, text: str, token_count: int) -> bytes:
        if self._parser.functions:
            text = self._parser.add_text(text)
        if self._prompt_token_count is not None:
            self._reply_token_count += token_count
            return self._encode_delta({"content": text})
        return self._text_prefix + _encode_json(text) + self._text_suffix

    def encode_end(self, event: CompleteEvent) -> bytes:
        output, chunks = self._parser.parse_output(event), b""
        if output.unsent_content:
            chunks += self._encode_delta({"content": output.unsent_content})
        for index, call in enumerate(_list_calls(output)):
            chunks += self._encode_delta({"tool_calls": [{"index": index, **call}]})
        chunks += self._encode_delta(
            {}, _get_finish_reason(event, output), **self._list_logprobs(event)
        )
        if self._includes_usage:
            chunks += self._encode_chunk(
                choices=[], usage=_build_usage(event.usage), remaining_tokens=event.remaining_tokens
            )
        return chunks + b"data: [DONE]\n\n"

    def encode_error(self, detail: ErrorDetail) -> bytes:
        return encode_event(b"error", {"type": "error", "error": detail})

    def _list_logprobs(self, event: CompleteEvent) -> dict[str, object]:
        if not self._has_logprobs:
            return {}
        return {"logprobs": {"content": encode_logprobs(event, self._token_bytes), "refusal": None}}

    def _encode_delta(
        self, delta: dict[str, object], finish_reason: str | None = None, **fields: object
    ) -> bytes:
        choice = {"index": 0, "delta": delta, "finish_reason": finish_reason, **fields}
        if self._prompt_token_count is None:
            return self._encode_chunk(choices=[choice])
        usage = _build_token_counts(self._prompt_token_count, self._reply_token_count)
        return self._encode_chunk(choices=[choice], usage=usage)

    def _encode_chunk(self, **fields: object) -> bytes:
        return b"data: %b\n\n" % _encode_json(self._chunk_fields | fields)


def _list_calls(output: Output) -> list[dict[str, object]]:
    return [
        {"id": call_id, "type": "function", "function": call._asdict()}
        for call_id, call in output.calls.items()
    ]


def _get_finish_reason(event: CompleteEvent, output: Output) -> str:
    """The dialogue API can cancel a turn, for which the SDK has no reason."""
    if output.calls:
        return "tool_calls"
    return "stop" if event.finish_reason == "stop" else "length"


def _build_token_counts(prompt_count: int, reply_count: int) -> dict[str, object]:
    return {
        "prompt_tokens": prompt_count,
        "completion_tokens": reply_count,
        "total_tokens": prompt_count + reply_count,
    }


def _build_usage(usage: Usage) -> dict[str, object]:
    counts = _build_token_counts(usage.prompt_tokens, usage.completion_tokens)
    return counts | {"prompt_tokens_details": {"cached_tokens": usage.cached_tokens}}
