"""The dialogue API: `/v1/dialogues`."""

import re
import reprlib
from collections.abc import Callable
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
from stickymoe.config.api_keys import KeyStore
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.messages import TurnCall, TurnOrigin
from stickymoe.dialogues.storage.record_keys import build_dialogue_key
from stickymoe.dialogues.storage.records import count_content_bytes
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import to_chat_input
from stickymoe.schema import (
    Dialogue,
    DialogueQuery,
    PageQuery,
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
    def __init__(self, service: DialogueService, key_store: KeyStore, model_name: str) -> None:
        self._service = service
        self._key_store = key_store
        self._model_name = model_name

    def list_routes(self) -> list[web.RouteDef]:
        # The patterns match invalid values too, so that those get 400 instead of 404.
        dialogue_path = "/v1/dialogues/{id:[^/]*}"
        return [
            web.put(dialogue_path + "/turns/{index:[^/]*}", self._put_turn),
            web.get(dialogue_path, self._get_dialogue),
            web.delete(dialogue_path, self._delete_dialogue),
            web.get("/v1/dialogues", self._list_dialogues),
            web.delete("/v1/dialogues", self._erase_dialogues),
        ]

    async def _put_turn(self, request: web.Request) -> web.StreamResponse:
        tenant = authenticate_tenant(request, self._key_store)
        dialogue_id = _get_path_parameter(request, "id", DIALOGUE_ID_PATTERN)
        index = int(_get_path_parameter(request, "index", INDEX_PATTERN))
        body = decode_request(await read_body(request), TurnRequest)
        body.check_index(index)
        is_streamed = body.stream
        origin = TurnOrigin(build_user_keys(tenant.name, [body.user or None]))
        key = build_dialogue_key(tenant.name, dialogue_id)
        call = TurnCall(key, index, to_chat_input(body), is_streamed, origin=origin)
        if is_streamed and body.resumable:
            call = replace(call, starting_after=_get_last_event_id(request))
        run_turn = partial(
            self._service.run_turn, tenant, call, busy_message=request.get(BUSY_MESSAGE_KEY)
        )
        if not is_streamed:
            return await send_unstreamed_reply(request, run_turn(None))
        stream = EventStream(
            request, _create_token_encoder(call.starting_after if body.resumable else None)
        )
        try:
            final_event = encode_event(b"complete", await run_turn(stream.write_text))
        except Exception as error:
            if not stream.is_started:
                raise
            final_event = encode_event(b"error", to_error_event(to_service_error(error)))
        return await stream.finish(final_event)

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
        end_users = self._service.end_users
        page = await end_users.list_dialogues(tenant, query.user, query.limit, query.after)
        return create_json_response(page)

    async def _erase_dialogues(self, request: web.Request) -> web.Response:
        tenant = authenticate_tenant(request, self._key_store)
        query = decode_query(request.rel_url.raw_query_string, UserQuery)
        await self._service.end_users.erase_dialogues(tenant, query.user)
        return web.Response(status=204)


def _get_path_parameter(request: web.Request, name: str, pattern: re.Pattern[str]) -> str:
    value = request.match_info[name]
    if not pattern.fullmatch(value):
        raise InvalidRequestError(f"{name}={reprlib.repr(value)} must match {pattern.pattern}")
    return value


def _get_last_event_id(request: web.Request) -> int:
    value = request.headers.get("Last-Event-ID") or "0"
    if not INDEX_PATTERN.fullmatch(value):
        raise InvalidRequestError(f"Last-Event-ID={reprlib.repr(value)} is not a token count")
    return int(value)


def _create_token_encoder(last_event_id: int | None) -> Callable[[str, int], bytes]:
    """Events have no ids if `last_event_id` is None."""
    event_id = last_event_id or 0

    def encode_without_id(text: str, token_count: int) -> bytes:
        return _TOKEN_TEMPLATE % (_encode_json(text), token_count)

    def encode_with_id(text: str, token_count: int) -> bytes:
        nonlocal event_id
        event_id += token_count
        return _TOKEN_WITH_ID_TEMPLATE % (event_id, _encode_json(text), token_count)

    return encode_without_id if last_event_id is None else encode_with_id
