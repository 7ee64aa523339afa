"""`/v1/models`, `/v1/chat/completions` and `/v1/responses`."""

import asyncio
import contextlib
import reprlib
import time
from functools import partial

from aiohttp import web

from stickymoe.api.http import event_stream
from stickymoe.api.http.protocol import (
    authenticate_tenant,
    create_json_response,
    read_body,
    send_chunked_headers,
)
from stickymoe.api.http.request_limiter import BUSY_MESSAGE_KEY
from stickymoe.api.openai.chat_completions import ChatEncoder, ChatRequest
from stickymoe.api.openai.parameters import decode_parameters
from stickymoe.api.openai.reply_writer import (
    DISCONNECT_CACHE_CAPACITY,
    ReplyWriter,
    build_position_headers,
)
from stickymoe.api.openai.responses import (
    InstructionsTag,
    ResponseEncoder,
    ResponseRequest,
    parse_response_id,
)
from stickymoe.config.api_keys import KeyStore, Tenant
from stickymoe.dialogues.entry.chat_service import ChatCall, PreviousTurn
from stickymoe.dialogues.layer import DialogueLayer
from stickymoe.dialogues.messages import TextSink
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.lru import LruCache
from stickymoe.schema import CompleteEvent

REPLAY_BATCH_CHARACTERS = 256


class OpenAiRoutes:
    def __init__(self, dialogues: DialogueLayer, key_store: KeyStore, model_name: str) -> None:
        self._chat_service = dialogues.chat_service
        self._key_store = key_store
        self._model_name = model_name
        self._disconnect_times_s = LruCache[float](DISCONNECT_CACHE_CAPACITY)
        self._model_description = {
            "id": model_name,
            "object": "model",
            "created": int(time.time()),
            "owned_by": "stickymoe",
        }

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models", self._list_models),
            web.get("/v1/models/{model:.+}", self._get_model),
            web.post("/v1/chat/completions", self._create_chat_completion),
            web.post("/v1/responses", self._create_response),
            web.get("/v1/responses/{id}", self._get_response),
            web.delete("/v1/responses/{id}", self._delete_response),
        ]

    async def _list_models(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        response = create_json_response({"object": "list", "data": [self._model_description]})
        # The page keeps unsaved text across a key change only if this is unchanged.
        response.headers["X-Tenant-Digest"] = compute_digest(tenant.name)
        return response

    async def _get_model(self, request: web.Request) -> web.Response:
        authenticate_tenant(request, self._key_store)
        self._check_model(request.match_info["model"])
        return create_json_response(self._model_description)

    async def _create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        parameters = decode_parameters(await read_body(request), ChatRequest)
        self._check_model(parameters.model)
        call = _create_call(request, tenant, parameters)
        create_encoder = partial(ChatEncoder, self._model_name, parameters)
        writer = ReplyWriter(request, call, create_encoder, self._disconnect_times_s)
        return await writer.send_reply(self._chat_service.run_turn, parameters.stream)

    async def _create_response(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        parameters = decode_parameters(await read_body(request), ResponseRequest)
        self._check_model(parameters.model)
        call = _create_call(request, tenant, parameters, parameters.parse_previous_turn())
        create_encoder = partial(ResponseEncoder, self._model_name, InstructionsTag())
        writer = ReplyWriter(request, call, create_encoder, self._disconnect_times_s)
        return await writer.send_reply(partial(self._run_response, parameters), parameters.stream)

    async def _run_response(
        self, parameters: ResponseRequest, call: ChatCall, sink: TextSink | None
    ) -> CompleteEvent:
        try:
            return await self._chat_service.run_turn(call, sink)
        except NotFoundError as error:
            if call.previous is None:
                raise
            response_id = parameters.previous_response_id
            raise NotFoundError(f"previous_response_id={response_id!r}: {error}") from None

    async def _get_response(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        position, request_tag, tag = parse_response_id("id", request.match_info["id"])
        if (starting_after := request.query.get("starting_after")) is not None:
            raise InvalidRequestError(
                f"starting_after={reprlib.repr(starting_after)} is not supported"
            )
        event = await self._chat_service.get_complete_event(tenant, position, request_tag)
        encoder = ResponseEncoder(self._model_name, tag, position, request_tag)
        headers = build_position_headers(position)
        if request.query.get("stream") == "true":
            return await _send_replay(request, headers, encoder, event)
        response = create_json_response(encoder.build_body(event))
        response.headers.update(headers)
        return response

    async def _delete_response(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        response_id = request.match_info["id"]
        position, request_tag, _ = parse_response_id("id", response_id)
        await self._chat_service.delete_turn(tenant, position, request_tag)
        return create_json_response({"id": response_id, "object": "response", "deleted": True})

    def _check_model(self, model_name: str | None) -> None:
        if model_name not in (None, self._model_name):
            raise NotFoundError(
                f"model={reprlib.repr(model_name)} is not served; expected {self._model_name!r}"
            )


async def _send_replay(
    request: web.Request, headers: dict[str, str], encoder: ResponseEncoder, event: CompleteEvent
) -> web.StreamResponse:
    """Send one delta per character, since a resuming client skips whole events by their number."""
    response = web.StreamResponse(headers=event_stream.HEADERS | headers)
    if request.method == "HEAD":
        return response
    await send_chunked_headers(request, response)
    with contextlib.suppress(ConnectionError):
        await response.write(encoder.encode_start())
        for start in range(0, len(event.reply), REPLAY_BATCH_CHARACTERS):
            characters = event.reply[start : start + REPLAY_BATCH_CHARACTERS]
            events = b"".join(map(encoder.encode_text, characters))
            await response.write(event_stream.escape_line_separators(events))
            await asyncio.sleep(0)  # `write` yields only when the socket's buffer is full.
        await response.write_eof(event_stream.escape_line_separators(encoder.encode_end(event)))
    return response


def _create_call(
    request: web.Request,
    tenant: Tenant,
    parameters: ChatRequest | ResponseRequest,
    previous: PreviousTurn | None = None,
) -> ChatCall:
    return ChatCall(
        tenant,
        parameters.to_turn_input(),
        has_seed=parameters.seed is not None,
        user_keys=build_user_keys(tenant.name, [parameters.user, parameters.safety_identifier]),
        idempotency_key=request.headers.get("Idempotency-Key", "").encode(errors="surrogateescape"),
        previous=previous,
        cache_salt=parameters.cache_salt,
        busy_message=request.get(BUSY_MESSAGE_KEY),
    )
