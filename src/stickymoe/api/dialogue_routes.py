"""The dialogue API: `/v1/dialogues`."""

import math
import re
import reprlib
import time
from contextlib import suppress
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from stickymoe.api.access import (
    DialogueAccess,
    check_owner,
    get_private_prefix,
    require_tenant_key,
    select_user,
)
from stickymoe.api.http.protocol import (
    authenticate_caller,
    create_json_response,
    read_body,
)
from stickymoe.api.http.request_decoding import convert_fields, decode_query, decode_request
from stickymoe.api.http.request_limiter import BUSY_MESSAGE_KEY, RESERVE_BYTES_KEY
from stickymoe.api.http.response_headers import get_trace_ids
from stickymoe.api.http.unstreamed_reply import send_unstreamed_reply
from stickymoe.api.turn_stream import (
    apply_follower_id,
    apply_last_event_id,
    compute_follower_id_suffix,
    send_turn_stream,
)
from stickymoe.config.api_keys import Caller, KeyStore, create_client_secret
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.keys import (
    build_dialogue_key,
)
from stickymoe.dialogues.messages import TurnCall, TurnOrigin
from stickymoe.dialogues.storage.private_ids import PRIVATE_ID_PATTERN
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.records import count_content_bytes
from stickymoe.dialogues.storage.request_ids import (
    create_attempt_id,
    get_request_tag,
    parse_public_id,
)
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.model.chat_input import to_chat_input
from stickymoe.schema import (
    CancelRequest,
    ClientSecret,
    ClientSecretRequest,
    Dialogue,
    DialogueQuery,
    PageQuery,
    TurnQuery,
    TurnRequest,
    UserQuery,
)

DIALOGUE_ID_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,128}")
INDEX_PATTERN = re.compile(r"[0-9]{1,18}")
# The stored turns, their decoded strings of up to 4 bytes a character, the JSON and its buffers.
RESPONSE_BYTES_PER_STORED_BYTE = 8


class DialogueRoutes:
    def __init__(self, dialogues: EntryLayer, key_store: KeyStore, model_name: str) -> None:
        self._service = dialogues.service
        self._control = dialogues.turn_control
        self._access = DialogueAccess(dialogues.service, dialogues.turn_control)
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
            web.post("/v1/client_secrets", self._create_client_secret),
        ]

    async def _put_turn(self, request: web.Request) -> web.StreamResponse:
        caller = authenticate_caller(request, self._key_store)
        body = decode_request(await read_body(request), TurnRequest)
        call = await self._create_call(request, caller, body)
        if body.stream and body.resumable:
            call = apply_last_event_id(request, call)
        run_turn = partial(
            self._service.run_turn, caller.tenant, call, busy_message=request.get(BUSY_MESSAGE_KEY)
        )
        if body.background:
            run_turn = partial(self._control.run_in_background, run_turn)
        if not body.stream:
            return await send_unstreamed_reply(request, run_turn(None))
        return await send_turn_stream(request, call, run_turn)

    async def _get_turn(self, request: web.Request) -> web.StreamResponse:
        query = decode_query(request.rel_url.raw_query_string, TurnQuery)
        caller, public_id = await self._resolve_id(request, query.user)
        index, request_tag = _get_index(request), parse_public_id(public_id)[1]
        if index > 0:
            await self._check_request_tag(caller, public_id)
        call, complete = turn = await self._access.find_turn(caller, public_id, index)
        if index == 0 and request_tag not in (None, get_request_tag(call.origin.request_id)):
            raise NotFoundError("turn 0 is neither saved nor running")
        if not query.stream:
            if complete is None:
                raise NotFoundError(f"turn {index} is not saved yet: follow it with stream=true")
            return create_json_response(complete)
        id_suffix = ""
        if query.resumable:
            id_suffix = compute_follower_id_suffix(call.turn_input)
            call = apply_follower_id(request, call, id_suffix)
        follow_turn = partial(self._control.follow_turn, turn._replace(call=call))
        return await send_turn_stream(request, call, follow_turn, id_suffix)

    async def _cancel_turn(self, request: web.Request) -> web.StreamResponse:
        caller = authenticate_caller(request, self._key_store)
        body = decode_request(await read_body(request), CancelRequest)
        call = await self._create_call(request, caller, body.request)
        call = replace(call, is_streamed=False, kept_token_count=body.keep_tokens)
        cancellation = self._control.cancel_turn(caller.tenant, call, request.get(BUSY_MESSAGE_KEY))
        return await send_unstreamed_reply(request, cancellation)

    async def _get_dialogue(self, request: web.Request) -> web.Response:
        query = convert_fields(dict(request.query), DialogueQuery, is_strict=False)
        caller, public_id = await self._resolve_id(request, query.user)
        dialogue_id, start_index = request.match_info["id"], query.after + 1
        payloads = await self._service.read_payloads(caller.tenant, public_id)
        check_owner(caller, payloads)
        if not payloads:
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
        query = convert_fields(dict(request.query), DialogueQuery, is_strict=False)
        caller, public_id = await self._resolve_id(request, query.user)
        await self._service.delete_dialogue(caller.tenant, public_id)
        return web.Response(status=204)

    async def _list_dialogues(self, request: web.Request) -> web.Response:
        caller = authenticate_caller(request, self._key_store)
        query = decode_query(request.rel_url.raw_query_string, PageQuery)
        if (user := select_user(caller, "user", query.user)) is None:
            raise InvalidRequestError("the query lacks the required field `user`")
        page = await self._service.list_user_dialogues(
            caller.tenant, replace(query, user=user), caller.user is not None
        )
        prefix = get_private_prefix(caller)
        data = [replace(item, id=item.id.removeprefix(prefix)) for item in page.data]
        return create_json_response(replace(page, data=data))

    async def _erase_dialogues(self, request: web.Request) -> web.Response:
        caller = authenticate_caller(request, self._key_store)
        require_tenant_key(caller)  # It also deletes dialogues that have other end users.
        query = decode_query(request.rel_url.raw_query_string, UserQuery)
        await self._service.erase_user_dialogues(caller.tenant, query.user)
        return web.Response(status=204)

    async def _create_client_secret(self, request: web.Request) -> web.Response:
        caller = authenticate_caller(request, self._key_store)
        require_tenant_key(caller)
        body = decode_request(await read_body(request), ClientSecretRequest)
        expires_at_s = math.ceil(time.time()) + body.expires_in_s
        value = create_client_secret(caller.key_hash, body.user, expires_at_s)
        return create_json_response(ClientSecret(value, expires_at_s))

    async def _resolve_id(self, request: web.Request, user: str | None) -> tuple[Caller, str]:
        """With `user`, a tenant's key sees what that end user's secrets see."""
        caller = authenticate_caller(request, self._key_store)
        public_id = _get_dialogue_id(request, caller)
        caller = caller._replace(user=select_user(caller, "user", user))
        return caller, await self._access.resolve_id(caller, public_id)

    async def _create_call(
        self, request: web.Request, caller: Caller, body: TurnRequest
    ) -> TurnCall:
        public_id, index = _get_dialogue_id(request, caller), _get_index(request)
        body.check_index(index)
        user_keys = build_user_keys(
            caller.tenant.name, [select_user(caller, "user", body.user or None)]
        )
        public_id = await self._access.resolve_for_turn(caller, public_id, index)
        dialogue_id, request_tag = parse_public_id(public_id)
        if index > 0 or request_tag:
            await self._check_request_tag(caller, public_id)
        cache_salt = "" if caller.user is None else compute_digest(user_keys)
        origin = TurnOrigin(
            user_keys,
            cache_salt=cache_salt,
            created_at_s=int(time.time()),
            attempt_id=create_attempt_id(),
        )
        key, turn_input = build_dialogue_key(caller.tenant.name, dialogue_id), to_chat_input(body)
        return TurnCall(
            key,
            index,
            turn_input,
            body.stream,
            origin,
            is_background=bool(body.background),
            trace_ids=get_trace_ids(request),
        )

    async def _check_request_tag(self, caller: Caller, public_id: str) -> None:
        """Raise NotFoundError if the id is that of a keyed request, which is not saved."""
        is_keyed = parse_public_id(public_id)[1] is not None
        if is_keyed and not await self._service.read_payloads(caller.tenant, public_id):
            raise NotFoundError(f"dialogue {public_id!r} does not exist")


def _get_dialogue_id(request: web.Request, caller: Caller) -> str:
    if caller.user is None and PRIVATE_ID_PATTERN.fullmatch(value := request.match_info["id"]):
        return value
    return _get_path_parameter(request, "id", DIALOGUE_ID_PATTERN)


def _get_index(request: web.Request) -> int:
    return int(_get_path_parameter(request, "index", INDEX_PATTERN))


def _get_path_parameter(request: web.Request, name: str, pattern: re.Pattern[str]) -> str:
    value = request.match_info[name]
    if not pattern.fullmatch(value):
        raise InvalidRequestError(f"{name}={reprlib.repr(value)} must match {pattern.pattern}")
    return value
