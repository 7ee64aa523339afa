"""Sends a turn through an OpenAI endpoint, and notes what arrives in its `Operation`."""

from typing import Any

import aiohttp
import msgspec

from benchmarks.audit.record import Operation
from stickymoe.client import NodeClient, TokenCallback
from stickymoe.errors import ERROR_TYPES
from stickymoe.schema import CompleteEvent, FinishReason, TokenEvent, TurnRequest, Usage

CHAT_PATH = "/v1/chat/completions"
RESPONSES_PATH = "/v1/responses"
SHARED_FIELDS = ("stream", "temperature", "top_p", "seed", "ignore_eos")


def build_body(path: str, request: TurnRequest, previous_response_id: str) -> dict[str, object]:
    """`request.system` and `request.history` are the whole context."""
    body = {name: getattr(request, name) for name in SHARED_FIELDS} | {"stop": request.stop or None}
    if path == RESPONSES_PATH:
        return body | {
            "input": request.message,
            "instructions": request.system,
            "max_output_tokens": request.max_tokens,
            "previous_response_id": previous_response_id or None,
        }
    messages = [] if request.system is None else [("system", request.system)]
    for exchange in request.history or ():
        messages += [("user", exchange.message), ("assistant", exchange.reply)]
    messages.append(("user", request.message))
    return body | {
        "messages": [{"role": role, "content": content} for role, content in messages],
        "max_completion_tokens": request.max_tokens,
        "stream_options": {"include_usage": True},
    }


class AuditClient(NodeClient):
    async def post_turn(
        self, path: str, body: dict[str, object], operation: Operation, on_token: TokenCallback
    ) -> None:
        """Sets the position, and an `event` without a digest or sites, which this API omits."""
        if operation.idempotency_key:
            self._headers["Idempotency-Key"] = operation.idempotency_key
        async with self._open_response("POST", path, body) as response:
            operation.dialogue_id = response.headers["X-Dialogue-Id"]
            operation.index = int(response.headers["X-Turn-Index"])
            if body["stream"]:
                result = await _read_events(response.content, on_token)
            else:
                result = msgspec.json.decode(await response.read())
        finish_reason: FinishReason
        if path == CHAT_PATH:
            choice, token_count = result["choices"][0], result["usage"]["completion_tokens"]
            reply = operation.streamed_text if body["stream"] else choice["message"]["content"]
            finish_reason = choice["finish_reason"]
        else:
            reply = result["output"][0]["content"][0]["text"]
            token_count = result["usage"]["output_tokens"]
            finish_reason = "stop" if result["status"] == "completed" else "length"
        usage = Usage(0, 0, token_count)
        operation.event = CompleteEvent(operation.index, reply, finish_reason, "", "", [], usage)
        operation.response_id, operation.streamed_token_count = result["id"], token_count


async def _read_events(stream: aiohttp.StreamReader, on_token: TokenCallback) -> Any:
    """Return the completed response, or the usage chunk with the last chunk's `choices`."""
    choices = []
    async for line in stream:
        if not (line.startswith(b"data: {") and line.endswith(b"\n")):
            continue
        match data := msgspec.json.decode(line.removeprefix(b"data: ")):
            case {"error": {"code": code, "message": message}}:
                raise ERROR_TYPES[code](message)
            case {"type": "response.output_text.delta", "delta": text}:
                on_token(TokenEvent(text, 1))
            case {"type": "response.completed", "response": response}:
                return response
            case {"choices": [{"delta": {"content": text}}]} if text:
                on_token(TokenEvent(text, 1))
            case {"choices": [_]}:
                choices = data["choices"]
            case {"choices": [], "usage": _}:
                return data | {"choices": choices}
    raise aiohttp.ClientPayloadError("the stream ended before its last event")
