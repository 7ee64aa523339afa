"""The dialogue API: `/v1/dialogues`."""

import re
import reprlib
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from stickymoe.api.http.event_stream import EventStream, encode_event
from stickymoe.api.http.protocol import (
    authenticate_tenant,
    create_json_response,
    read_body,
    to_error_event,
    to_service_error,
)
from stickymoe.api.http.request_limiter import BUSY_MESSAGE_KEY, RESERVE_BYTES_KEY
from stickymoe.api.http.unstreamed_reply import send_unstreamed_reply
from stickymoe.config.api_keys import KeyStore, Tenant
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.keys import (
    DialogueKey,
    build_dialogue_key,
)
from stickymoe.dialogues.messages import TextSink, TurnCall, TurnOrigin
from stickymoe.dialogues.storage.records import count_content_bytes
from stickymoe.dialogues.storage.request_ids import get_request_tag, parse_public_id
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import to_chat_input
from stickymoe.schema import (
    CancelRequest,
    CompleteEvent,
    Dialogue,
    DialogueQuery,
    PageQuery,
    TurnQuery,
    TurnRequest,
    UserQuery,
    convert_fields,
    decode_query,
    decode_request,
)

DIALOGUE_ID_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,128}")
INDEX_PATTERN = re.compile(r"[0-9]{1,18}")
# The stored turns, their decoded strings of up to 4 bytes a character, the JSON and its buffers.
RESPONSE_BYTES_PER_STORED_BYTE = 8

_TOKEN_TEMPLATE = b'event: token\ndata: {"text":%b,"token_count":%d}\n\n'
_TOKEN_WITH_ID_TEMPLATE = b'event: token\nid: %d\ndata: {"text":%b,"token_count":%d}\n\n'
_encode_json = msgspec.json.Encoder().encode


class DialogueRoutes:
    def __init__(self, dialogues: EntryLayer, key_store: KeyStore, model_name: str) -> None:
        self._service = dialogues.service
        self._control = dialogues.turn_control
        self._key_store = key_store
        self._model_name = model_name

    def list_routes(self) -> list[web.RouteDef]:
        # The patterns match invalid values too, so that those get 400 instead of 404.
        dialogue_path = "/v1/dialogues/{id:[^/]*}"
        turn_path = dialogue_path + "/turns/{index:[^/]*}"
        return [
            web.put(turn_path, self._put_turn),
            web.get(turn_path, self._get_turn, allow_head=False),
            web.post(turn_path + "/cancel", self._cancel_turn),
            web.get(dialogue_path, self._get_dialogue),
            web.delete(dialogue_path, self._delete_dialogue),
            web.get("/v1/dialogues", self._list_dialogues),
            web.delete("/v1/dialogues", self._erase_dialogues),
        ]

    async def _put_turn(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        key, index, _ = await self._resolve_turn_path(request, tenant)
        body = decode_request(await read_body(request), TurnRequest)
        call = _create_call(tenant, key, index, body)
        if body.stream and body.resumable:
            call = _apply_last_event_id(request, call)
        run_turn = partial(
            self._service.run_turn, tenant, call, busy_message=request.get(BUSY_MESSAGE_KEY)
        )
        if body.background:
            run_turn = partial(self._control.run_in_background, run_turn)
        if not body.stream:
            return await send_unstreamed_reply(request, run_turn(None))
        return await _send_stream(request, call, run_turn)

    async def _get_turn(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        key, index, request_tag = await self._resolve_turn_path(request, tenant, True)
        query = decode_query(request.rel_url.raw_query_string, TurnQuery)
        call, complete = turn = await self._control.find_turn(key, index)
        if index == 0 and request_tag not in (None, get_request_tag(call.origin.request_id)):
            raise NotFoundError("turn 0 is neither saved nor running")
        if not query.stream:
            if complete is None:
                raise NotFoundError(f"turn {index} is not saved yet: follow it with stream=true")
            return create_json_response(complete)
        if query.resumable:
            call = _apply_last_event_id(request, call)
        follow_turn = partial(self._control.follow_turn, turn._replace(call=call))
        return await _send_stream(request, call, follow_turn)

    async def _cancel_turn(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        key, index, _ = await self._resolve_turn_path(request, tenant)
        body = decode_request(await read_body(request), CancelRequest)
        call = _create_call(tenant, key, index, body.request)
        call = replace(call, is_streamed=False, kept_token_count=body.keep_tokens)
        cancellation = self._control.cancel_turn(tenant, call, request.get(BUSY_MESSAGE_KEY))
        return await send_unstreamed_reply(request, cancellation)

    async def _get_dialogue(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        dialogue_id = _get_path_parameter(request, "id", DIALOGUE_ID_PATTERN)
        start_index = convert_fields(dict(request.query), DialogueQuery, is_strict=False).after + 1
        if not (payloads := await self._service.read_payloads(tenant, dialogue_id)):
            raise NotFoundError(f"dialogue {dialogue_id!r} does not exist")
        payloads = payloads[start_index:]
        request[RESERVE_BYTES_KEY](RESPONSE_BYTES_PER_STORED_BYTE * count_content_bytes(payloads))
        turns = await self._service.decode_turns(payloads, start_index)
        response = create_json_response(Dialogue(dialogue_id, self._model_name, turns))
        with suppress(ConnectionError):  # Sent here, so that the reservation covers a slow reader.
            await response.prepare(request)
            await response.write_eof()
        response.body = b""  # An idle connection keeps its last response.
        return response

    async def _delete_dialogue(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        dialogue_id = _get_path_parameter(request, "id", DIALOGUE_ID_PATTERN)
        await self._service.delete_dialogue(tenant, dialogue_id)
        return web.Response(status=204)

    async def _list_dialogues(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        query = decode_query(request.rel_url.raw_query_string, PageQuery)
        page = await self._service.list_user_dialogues(tenant, query.user, query.limit, query.after)
        return create_json_response(page)

    async def _erase_dialogues(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        query = decode_query(request.rel_url.raw_query_string, UserQuery)
        await self._service.erase_user_dialogues(tenant, query.user)
        return web.Response(status=204)

    async def _resolve_turn_path(
        self, request: web.Request, tenant: Tenant, may_be_running: bool = False
    ) -> tuple[DialogueKey, int, str | None]:
        """Return the key, the index and the request tag. Raises NotFoundError for a wrong tag.

        With `may_be_running`, the caller checks the tag for index 0.
        """
        public_id = _get_path_parameter(request, "id", DIALOGUE_ID_PATTERN)
        index = int(_get_path_parameter(request, "index", INDEX_PATTERN))
        dialogue_id, request_tag = parse_public_id(public_id)
        is_exempt = request_tag is None or (index == 0 and (may_be_running or not request_tag))
        if not is_exempt and not await self._service.read_payloads(tenant, public_id):
            raise NotFoundError(f"dialogue {public_id!r} does not exist")
        return build_dialogue_key(tenant.name, dialogue_id), index, request_tag


def _get_path_parameter(request: web.Request, name: str, pattern: re.Pattern[str]) -> str:
    value = request.match_info[name]
    if not pattern.fullmatch(value):
        raise InvalidRequestError(f"{name}={reprlib.repr(value)} must match {pattern.pattern}")
    return value


def _create_call(tenant: Tenant, key: DialogueKey, index: int, body: TurnRequest) -> TurnCall:
    body.check_index(index)
    user_keys = build_user_keys(tenant.name, [body.user or None])
    origin = TurnOrigin(user_keys, created_at_s=int(time.time()))
    turn_input, is_background = to_chat_input(body), bool(body.background)
    return TurnCall(key, index, turn_input, body.stream, origin, is_background=is_background)


def _apply_last_event_id(request: web.Request, call: TurnCall) -> TurnCall:
    value = request.headers.get("Last-Event-ID") or "0"
    if not INDEX_PATTERN.fullmatch(value):
        raise InvalidRequestError(f"Last-Event-ID={reprlib.repr(value)} is not a token count")
    return replace(call, is_resumable=True, starting_after=int(value))


async def _send_stream(
    request: web.Request, call: TurnCall, run_turn: Callable[[TextSink], Awaitable[CompleteEvent]]
) -> web.StreamResponse:
    stream = EventStream(request, _create_token_encoder(call))
    try:
        final_event = encode_event(b"complete", await run_turn(stream.write_text))
    except Exception as error:
        if not stream.is_started:
            raise
        final_event = encode_event(b"error", to_error_event(to_service_error(error)))
    return await stream.finish(final_event)


def _create_token_encoder(call: TurnCall) -> Callable[[str, int], bytes]:
    event_id = call.starting_after

    def encode_without_id(text: str, token_count: int) -> bytes:
        return _TOKEN_TEMPLATE % (_encode_json(text), token_count)

    def encode_with_id(text: str, token_count: int) -> bytes:
        nonlocal event_id
        event_id += token_count
        return _TOKEN_WITH_ID_TEMPLATE % (event_id, _encode_json(text), token_count)

    return encode_with_id if call.is_resumable else encode_without_id
