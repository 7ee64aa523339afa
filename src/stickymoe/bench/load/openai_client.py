"""Streams turns through the OpenAI endpoints, as a stock client does: without a key or a user."""

from collections.abc import Sequence

import aiohttp
import msgspec
from msgspec import Struct

from stickymoe.bench.conversations import Reply, get_system_prompt
from stickymoe.client import NodeClient, TokenCallback, decode_error
from stickymoe.model.tokenizer import ByteTokenizer, ChatTokenizer
from stickymoe.schema import TokenEvent, TurnRequest, Usage


class _TokenDetails(Struct):
    cached_tokens: int


class _ChatUsage(Struct):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: _TokenDetails | None = None
    """Only the last chunk has it."""


class _ResponseUsage(Struct):
    input_tokens: int
    input_tokens_details: _TokenDetails
    output_tokens: int


class _Response(Struct):
    id: str
    usage: _ResponseUsage | None = None


class _Delta(Struct):
    content: str | None = None


class _Choice(Struct):
    delta: _Delta


class _Event(Struct):
    """The fields that the benchmark reads from the events of both endpoints."""

    type: str = ""
    id: str = ""
    choices: tuple[_Choice, ...] = ()
    usage: _ChatUsage | None = None
    delta: str = ""
    response: _Response | None = None

    def get_text(self) -> str | None:
        return self.choices[0].delta.content if self.choices else self.delta

    def get_usage(self) -> Usage | None:
        """Only the event that follows the save has one."""
        if self.usage is not None and self.usage.prompt_tokens_details is not None:
            input_count, output_count, details = msgspec.structs.astuple(self.usage)
        elif self.response is not None and self.response.usage is not None:
            input_count, details, output_count = msgspec.structs.astuple(self.response.usage)
        else:
            return None
        return Usage(input_count, details.cached_tokens, output_count)


_event_decoder = msgspec.json.Decoder(_Event)


def build_chat_body(history: Sequence[Reply], request: TurnRequest) -> dict[str, object]:
    system = get_system_prompt(history, request)
    messages = [] if system is None else [{"role": "system", "content": system}]
    for reply in history:
        messages.append({"role": "user", "content": reply.request.message})
        messages.append({"role": "assistant", "content": reply.text})
    return {
        "messages": [*messages, {"role": "user", "content": request.message}],
        "max_completion_tokens": request.max_tokens,
        "stream_options": {"include_usage": True},
    }


def build_response_body(history: Sequence[Reply], request: TurnRequest) -> dict[str, object]:
    return {
        "input": request.message,
        "instructions": get_system_prompt(history, request),
        "max_output_tokens": request.max_tokens,
        "previous_response_id": history[-1].response_id if history else None,
    }


_ENDPOINTS = {
    "chat": ("/v1/chat/completions", build_chat_body),
    "responses": ("/v1/responses", build_response_body),
}


async def stream_reply(
    client: NodeClient,
    api: str,
    tokenizer: ChatTokenizer,
    history: Sequence[Reply],
    request: TurnRequest,
    on_token: TokenCallback,
) -> Reply:
    """Raises as `NodeClient` does. The text of an event without a token count is tokenized."""
    path, build_body = _ENDPOINTS[api]
    sampling = {
        "seed": request.seed,
        "temperature": request.temperature,
        "ignore_eos": request.ignore_eos,
        "stream": True,
    }
    body = build_body(history, request) | sampling
    if api == "chat" and not isinstance(tokenizer, ByteTokenizer):
        # A control token has no text, and would make every later token seem late.
        body["stream_options"] = {"include_usage": True, "continuous_usage_stats": True}
    text_chunks: list[str] = []
    partial_line, token_count = b"", 0
    async with client.open_response("POST", path, body) as stream:
        while chunk := await stream.content.readany():
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            for data in (line[5:] for line in lines if line.startswith(b"data:")):
                event = _event_decoder.decode(data)
                if event.type == "error":
                    raise decode_error(data)
                if usage := event.get_usage():
                    response_id = event.response.id if event.response else event.id
                    position = stream.headers["X-Dialogue-Id"], int(stream.headers["X-Turn-Index"])
                    return Reply(request, "".join(text_chunks), usage, response_id, *position)
                text = event.get_text() or ""
                if event.usage is None:
                    added_count = len(tokenizer.encode_text(text))
                else:
                    added_count = event.usage.completion_tokens - token_count
                if text or added_count:
                    text_chunks.append(text)
                    token_count += added_count
                    on_token(TokenEvent(text, added_count))
        raise aiohttp.ClientPayloadError("the stream ended before its usage")
