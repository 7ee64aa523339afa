"""`/v1/models`, `/v1/chat/completions` and `/v1/responses`."""

import contextlib
import reprlib
import time
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from stickymoe.api.access import DialogueAccess, select_user
from stickymoe.api.http.protocol import (
    authenticate_caller,
    create_json_response,
    read_body,
)
from stickymoe.api.http.request_decoding import convert_fields
from stickymoe.api.http.request_limiter import BUSY_MESSAGE_KEY
from stickymoe.api.http.response_headers import IS_REPLAY_KEY, get_trace_ids
from stickymoe.api.openai.chat_completions import ChatEncoder, ChatRequest
from stickymoe.api.openai.parameters import decode_parameters
from stickymoe.api.openai.reply_writer import (
    DISCONNECT_CACHE_CAPACITY,
    ReplyWriter,
    build_position_headers,
)
from stickymoe.api.openai.response_encoder import ResponseEncoder
from stickymoe.api.openai.response_stream import send_response_stream
from stickymoe.api.openai.responses import (
    InstructionsTag,
    ResponseQuery,
    ResponseRequest,
    parse_response_id,
)
from stickymoe.config.api_keys import Caller, KeyStore
from stickymoe.dialogues.entry.chat_service import ChatCall, PreviousTurn
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.entry.node_methods import FoundTurn
from stickymoe.dialogues.keys import build_dialogue_key
from stickymoe.dialogues.messages import TextSink
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.request_ids import build_public_id, get_request_tag
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import NotFoundError, ServiceError
from stickymoe.lru import LruCache
from stickymoe.schema import CompleteEvent


class OpenAiRoutes:
    def __init__(self, dialogues: EntryLayer, key_store: KeyStore, model_name: str) -> None:
        self._chat_service = dialogues.chat_service
        self._dialogue_service = dialogues.service
        self._control = dialogues.turn_control
        self._access = DialogueAccess(dialogues.service, dialogues.turn_control)
        self._key_store = key_store
        self._model_name = model_name
        self._token_bytes = self._chat_service.token_bytes
        self._disconnect_times_s = LruCache[float](DISCONNECT_CACHE_CAPACITY)
        self._model_description = {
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
            web.post("/v1/responses/{id}/cancel", self._cancel_response),
            web.delete("/v1/responses/{id}", self._delete_response),
        ]

    async def _list_models(self, request: web.Request) -> web.Response:
        caller = authenticate_caller(request, self._key_store)
        names = dict.fromkeys((self._model_name, *caller.tenant.model_aliases))
        models = [{"id": name} | self._model_description for name in names]
        response = create_json_response({"object": "list", "data": models})
        # The page keeps unsaved text across a key change only if this is unchanged.
        response.headers["X-Tenant-Digest"] = compute_digest(
            caller.tenant.name, *filter(None, [caller.user])
        )
        return response

    async def _get_model(self, request: web.Request) -> web.Response:
        name = request.match_info["model"]
        self._check_model(authenticate_caller(request, self._key_store), name)
        return create_json_response({"id": name} | self._model_description)

    async def _create_chat_completion(self, request: web.Request) -> web.StreamResponse:
        caller = authenticate_caller(request, self._key_store)
        parameters = decode_parameters(await read_body(request), ChatRequest)
        self._check_model(caller, parameters.model)
        call = _create_call(request, caller, parameters)
        prompt_token_count, options = None, parameters.stream_options
        if parameters.stream and options is not None and options.continuous_usage_stats:
            prompt_token_count = await self._dialogue_service.count_prompt_tokens(call.turn_input)
        create_encoder = partial(
            ChatEncoder,
            self._model_name,
            self._token_bytes,
            parameters,
            call.turn_input,
            prompt_token_count,
        )
        writer = ReplyWriter(request, call, create_encoder, self._disconnect_times_s)
        return await writer.send_reply(self._chat_service.run_turn, parameters.stream)

    async def _create_response(self, request: web.Request) -> web.StreamResponse:
        caller = authenticate_caller(request, self._key_store)
        parameters = decode_parameters(await read_body(request), ResponseRequest)
        self._check_model(caller, parameters.model)
        call = _create_call(request, caller, parameters, parameters.parse_previous_turn())
        create_encoder = partial(
            ResponseEncoder,
            self._model_name,
            self._token_bytes,
            lambda: call.turn_input,
            call.created_at_s,
            InstructionsTag(),
        )
        run_turn = partial(self._run_response, request, parameters)
        if parameters.background and not parameters.stream:
            event = await self._control.start_in_background(partial(run_turn, call))
            return _create_json_response(create_encoder(call.position, call.request_tag), event)
        writer = ReplyWriter(request, call, create_encoder, self._disconnect_times_s)
        if not parameters.background:
            return await writer.send_reply(run_turn, parameters.stream)
        return await writer.send_reply(
            lambda _, sink: self._control.run_in_background(partial(run_turn, call), sink), True
        )

    async def _run_response(
        self,
        request: web.Request,
        parameters: ResponseRequest,
        call: ChatCall,
        sink: TextSink | None,
    ) -> CompleteEvent:
        try:
            event = await self._chat_service.run_turn(call, sink)
        except NotFoundError as error:
            if call.previous is None:
                raise
            response_id = parameters.previous_response_id
            raise NotFoundError(f"previous_response_id={response_id!r}: {error}") from None
        if event.replayed:  # The saved request may differ in fields that do not change a reply.
            request[IS_REPLAY_KEY] = True
            key = build_dialogue_key(call.tenant.name, call.position.dialogue_id)
            with contextlib.suppress(ServiceError):
                turn = await self._control.find_turn(key, call.position.turn_index)
                call.turn_input = turn.call.turn_input
        return event

    async def _get_response(self, request: web.Request) -> web.StreamResponse:
        caller = authenticate_caller(request, self._key_store)
        query = convert_fields(dict(request.query), ResponseQuery, is_strict=False)
        turn, encoder = await self._find_response(request, caller, query.starting_after)
        if not query.stream:
            return _create_json_response(encoder, turn.complete)
        follow_turn = partial(self._control.follow_turn, turn)
        headers = build_position_headers(encoder.position, encoder.request_tag)
        return await send_response_stream(request, headers, encoder, follow_turn)

    async def _cancel_response(self, request: web.Request) -> web.Response:
        """Save the response with the tokens that it has now."""
        caller = authenticate_caller(request, self._key_store)
        turn, encoder = await self._find_response(request, caller)
        call = replace(turn.call, is_streamed=False, kept_token_count=0)
        event = turn.complete or await self._control.follow_turn(turn._replace(call=call), None)
        return _create_json_response(encoder, event)

    async def _find_response(
        self, request: web.Request, caller: Caller, starting_after: int = -1
    ) -> tuple[FoundTurn, ResponseEncoder]:
        response_id = request.match_info["id"]
        position, request_tag, tag = parse_response_id("id", response_id)
        turn = await self._access.find_turn(caller, position.dialogue_id, position.turn_index)
        origin = turn.call.origin
        if get_request_tag(origin.request_id) != request_tag:  # Its slot holds another request.
            raise NotFoundError(f"id={response_id!r} does not exist")
        encoder = ResponseEncoder(
            self._model_name,
            self._token_bytes,
            lambda: turn.call.turn_input,
            origin.created_at_s,
            tag,
            position,
            request_tag,
            starting_after,
        )
        return turn, encoder

    async def _delete_response(self, request: web.Request) -> web.Response:
        caller = authenticate_caller(request, self._key_store)
        _, encoder = await self._find_response(request, caller)
        public_id = build_public_id(encoder.position.dialogue_id, encoder.request_tag)
        await self._dialogue_service.delete_dialogue(caller.tenant, public_id)
        body = {"id": request.match_info["id"], "object": "response", "deleted": True}
        return create_json_response(body)

    def _check_model(self, caller: Caller, model_name: str | None) -> None:
        if model_name not in (None, self._model_name, *caller.tenant.model_aliases):
            raise NotFoundError(
                f"model={reprlib.repr(model_name)} is not served; expected {self._model_name!r}"
            )


def _create_json_response(encoder: ResponseEncoder, event: CompleteEvent | None) -> web.Response:
    body = encoder.build_running_body() if event is None else encoder.build_body(event)
    response = create_json_response(body)
    response.headers.update(build_position_headers(encoder.position, encoder.request_tag))
    return response


def _create_call(
    request: web.Request,
    caller: Caller,
    parameters: ChatRequest | ResponseRequest,
    previous: PreviousTurn | None = None,
) -> ChatCall:
    users = [
        select_user(caller, name, getattr(parameters, name))
        for name in ("user", "safety_identifier")
    ]
    return ChatCall(
        caller.tenant,
        parameters.to_turn_input(),
        has_seed=parameters.seed is not None,
        user_keys=build_user_keys(caller.tenant.name, users),
        idempotency_key=request.headers.get("Idempotency-Key", "").encode(errors="surrogateescape"),
        previous=previous,
        cache_salt=parameters.cache_salt,
        busy_message=request.get(BUSY_MESSAGE_KEY),
        trace_ids=get_trace_ids(request),
        has_client_secret=caller.user is not None,
    )
