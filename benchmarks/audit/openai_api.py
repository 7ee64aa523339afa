"""Sends a turn through an OpenAI endpoint, and notes what arrives in its `Operation`."""

from typing import Any
from urllib.parse import urlencode

import aiohttp
import msgspec

from benchmarks.audit.record import Operation
from stickymoe.client import NodeClient, TokenCallback
from stickymoe.errors import ERROR_TYPES
from stickymoe.schema import CompleteEvent, FinishReason, TokenEvent, Usage

CHAT_PATH = "/v1/chat/completions"
RESPONSES_PATH = "/v1/responses"
SHARED_FIELDS = ("stream", "temperature", "top_p", "ignore_eos")


def build_body(operation: Operation) -> dict[str, object]:
    """The request's `system` and `history` are the whole context."""
    request = operation.request
    assert request is not None
    body = {name: getattr(request, name) for name in SHARED_FIELDS} | {"stop": request.stop or None}
    if operation.has_seed:
        body["seed"] = request.seed
    if operation.user:
        body[operation.user_field] = operation.user
    texts = []
    for exchange in request.history or ():
        texts += [("user", exchange.message), ("assistant", exchange.reply)]
    messages = [
        {"role": role, "content": text} for role, text in (*texts, ("user", request.message))
    ]
    if not messages[0]["content"]:  # The conversation starts with the assistant's greeting.
        del messages[0]
    if operation.path == RESPONSES_PATH:
        return body | {
            "input": request.message if operation.previous_response_id else messages,
            "instructions": request.system,
            "max_output_tokens": request.max_tokens,
            "previous_response_id": operation.previous_response_id or None,
        }
    if request.system is not None:
        messages.insert(0, {"role": "system", "content": request.system})
    return body | {
        "messages": messages,
        "max_completion_tokens": request.max_tokens,
        "stream_options": {"include_usage": True},
    }


class _ListItem(msgspec.Struct):
    id: str


class _Page(msgspec.Struct):
    data: list[_ListItem]
    has_more: bool
    next_cursor: str | None


class AuditClient(NodeClient):
    async def read_all_pages(self, user: str, limit: int) -> tuple[str, ...]:
        query: dict[str, object] = {"user": user, "limit": limit}
        dialogue_ids: list[str] = []
        while True:
            async with self.open_response(
                "GET", f"/v1/dialogues?{urlencode(query)}", None
            ) as response:
                page = msgspec.json.decode(await response.read(), type=_Page)
                if len(page.data) > limit or page.has_more != (page.next_cursor is not None):
                    raise msgspec.ValidationError(f"{page} is invalid for {limit=}")
            dialogue_ids += [item.id for item in page.data]
            if not page.has_more:
                return tuple(dialogue_ids)
            query["after"] = page.next_cursor

    async def delete_user(self, user: str) -> None:
        await self._send_request("DELETE", f"/v1/dialogues?{urlencode({'user': user})}")

    async def post_turn(self, operation: Operation, on_token: TokenCallback) -> None:
        """Sets the position, and an `event` without a digest or sites, which this API omits."""
        path, body = operation.path, build_body(operation)
        if operation.idempotency_key:
            self._headers["Idempotency-Key"] = operation.idempotency_key
        async with self.open_response("POST", path, body) as response:
            _record_position(response, operation)
            if body["stream"]:
                result = await _read_events(response.content, on_token)
            else:
                content = (await response.read()).lstrip().removeprefix(b"error: ")
                result = _decode_or_raise(content)
        _record_result(path, result, operation)

    async def get_response(self, response_id: str, operation: Operation) -> None:
        async with self.open_response("GET", f"{RESPONSES_PATH}/{response_id}", None) as response:
            _record_position(response, operation)
            _record_result(RESPONSES_PATH, msgspec.json.decode(await response.read()), operation)


def _decode_or_raise(data: bytes) -> Any:
    """An event or a padded body can hold an error, although the status is 200."""
    match value := msgspec.json.decode(data):
        case {"error": {"code": code, "message": message}}:
            raise ERROR_TYPES[code](message)
    return value


def _record_position(response: aiohttp.ClientResponse, operation: Operation) -> None:
    operation.dialogue_id = response.headers["X-Dialogue-Id"]
    operation.index = int(response.headers["X-Turn-Index"])


def _record_result(path: str, result: Any, operation: Operation) -> None:
    finish_reason: FinishReason
    if path == CHAT_PATH:
        choice, input_name, output_name = result["choices"][0], "prompt", "completion"
        reply = choice["message"]["content"] if "message" in choice else operation.streamed_text
        finish_reason = choice["finish_reason"]
    else:
        reply, input_name, output_name = (
            result["output"][0]["content"][0]["text"],
            "input",
            "output",
        )
        finish_reason = "stop" if result["status"] == "completed" else "length"
    counts = result["usage"]
    usage = Usage(
        counts[f"{input_name}_tokens"],
        counts[f"{input_name}_tokens_details"]["cached_tokens"],
        counts[f"{output_name}_tokens"],
    )
    operation.event = CompleteEvent(operation.index, reply, finish_reason, "", "", [], usage)
    operation.response_id, operation.streamed_token_count = result["id"], usage.completion_tokens


async def _read_events(stream: aiohttp.StreamReader, on_token: TokenCallback) -> Any:
    """Return the completed response, or the usage chunk with the last chunk's `choices`."""
    choices = []
    async for line in stream:
        if not (line.startswith(b"data: {") and line.endswith(b"\n")):
            continue
        match data := _decode_or_raise(line.removeprefix(b"data: ")):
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
