"""Request and reply formats of `POST /v1/chat/completions`."""

import time

import msgspec

from stickymoe.api.http.event_stream import encode_event
from stickymoe.api.openai.messages import Messages, build_transcript
from stickymoe.api.openai.parameters import CommonRequest
from stickymoe.dialogues.storage.request_ids import Position
from stickymoe.model.chat_input import ChatInput, to_chat_input
from stickymoe.schema import CompleteEvent, ErrorDetail, MaxTokens, Usage

_encode_json = msgspec.json.Encoder().encode


class ChatRequest(CommonRequest, kw_only=True):
    messages: Messages
    max_completion_tokens: MaxTokens | None = None
    max_tokens: MaxTokens | None = None

    def to_turn_input(self) -> ChatInput:
        transcript = build_transcript("messages", self.messages)
        max_tokens = self.max_completion_tokens or self.max_tokens
        return to_chat_input(self.build_turn_input(transcript, max_tokens))


class ChatEncoder:
    """Implements `ReplyEncoder`."""

    def __init__(
        self, model_name: str, request: ChatRequest, position: Position, request_tag: str
    ) -> None:
        self._includes_usage = request.stream_options and request.stream_options.include_usage
        self._chunk_fields: dict[str, object] = {
            "id": f"chatcmpl-{position.dialogue_id}{request_tag}-{position.turn_index}",
            "object": "chat.completion.chunk",
            "created": int(time.time()),
            "model": model_name,
        }
        template = self._encode_delta({"content": msgspec.Raw(b"\0")})
        self._text_prefix, self._text_suffix = template.split(b"\0")

    def build_body(self, event: CompleteEvent) -> dict[str, object]:
        message = {"role": "assistant", "content": event.reply}
        return self._chunk_fields | {
            "object": "chat.completion",
            "choices": [{"index": 0, "message": message, "finish_reason": event.finish_reason}],
            "usage": _build_usage(event.usage),
        }

    def encode_start(self) -> bytes:
        return self._encode_delta({"role": "assistant", "content": ""})

    def encode_text(self, text: str) -> bytes:
        return self._text_prefix + _encode_json(text) + self._text_suffix

    def encode_end(self, event: CompleteEvent) -> bytes:
        chunks = self._encode_delta({}, event.finish_reason)
        if self._includes_usage:
            chunks += self._encode_chunk(choices=[], usage=_build_usage(event.usage))
        return chunks + b"data: [DONE]\n\n"

    def encode_error(self, detail: ErrorDetail) -> bytes:
        return encode_event(b"error", {"type": "error", "error": detail})

    def _encode_delta(self, delta: dict[str, object], finish_reason: str | None = None) -> bytes:
        choice = {"index": 0, "delta": delta, "finish_reason": finish_reason}
        return self._encode_chunk(choices=[choice])

    def _encode_chunk(self, **fields: object) -> bytes:
        return b"data: %b\n\n" % _encode_json(self._chunk_fields | fields)


def _build_usage(usage: Usage) -> dict[str, object]:
    return {
        "prompt_tokens": usage.prompt_tokens,
        "completion_tokens": usage.completion_tokens,
        "total_tokens": usage.prompt_tokens + usage.completion_tokens,
        "prompt_tokens_details": {"cached_tokens": usage.cached_tokens},
    }
