"""The dialogue API's stream of a turn, and the event ids after which a client resumes it.

    PUT with `resumable`:   id = TOKEN_COUNT, because the body names the request
    GET with `resumable`:   id = TOKEN_COUNT-REQUEST_DIGEST

Until an index is saved, a different request can take it. So a count alone identifies no text.
"""

import re
import reprlib
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web
from msgspec.structs import replace

from stickymoe.api.http.event_stream import EventStream, encode_event
from stickymoe.api.http.protocol import to_error_event, to_service_error
from stickymoe.dialogues.messages import TextSink, TurnCall
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.errors import InvalidRequestError, TurnConflictError
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import CompleteEvent

_DIGEST_LENGTH = 16
_TOKEN_COUNT_PATTERN = re.compile("[0-9]{1,18}")
_FOLLOWER_ID_PATTERN = re.compile(f"([0-9]{{1,18}})(-[0-9a-f]{{{_DIGEST_LENGTH}}})")
_TOKEN_TEMPLATE = b'event: token\ndata: {"text":%b,"token_count":%d}\n\n'
_TOKEN_WITH_ID_TEMPLATE = b'event: token\nid: %%d%b\ndata: {"text":%%b,"token_count":%%d}\n\n'
_encode_json = msgspec.json.Encoder().encode


def apply_last_event_id(request: web.Request, call: TurnCall) -> TurnCall:
    value = request.headers.get("Last-Event-ID") or "0"
    if not _TOKEN_COUNT_PATTERN.fullmatch(value):
        raise InvalidRequestError(f"Last-Event-ID={reprlib.repr(value)} is not a token count")
    return replace(call, is_resumable=True, starting_after=int(value))


def compute_follower_id_suffix(turn_input: ChatInput) -> str:
    """Only a saved turn has a resolved `max_tokens`, which changes no earlier token."""
    sampled_input = replace(turn_input, max_tokens=None, response_fields=None)
    return "-" + compute_digest(sampled_input)[:_DIGEST_LENGTH]


def apply_follower_id(request: web.Request, call: TurnCall, id_suffix: str) -> TurnCall:
    """Raises TurnConflictError if `Last-Event-ID` has another suffix than `call`'s `id_suffix`."""
    value = request.headers.get("Last-Event-ID") or "0"
    if value == "0":
        return replace(call, is_resumable=True)
    if (match := _FOLLOWER_ID_PATTERN.fullmatch(value)) is None:
        raise InvalidRequestError(
            f"Last-Event-ID={reprlib.repr(value)} is not an event id of a GET stream: "
            "resume a PUT by sending it again"
        )
    if match[2] != id_suffix:
        raise TurnConflictError(
            f"index={call.index} holds a different request than Last-Event-ID={value!r} names"
        )
    return replace(call, is_resumable=True, starting_after=int(match[1]))


async def send_turn_stream(
    request: web.Request,
    call: TurnCall,
    run_turn: Callable[[TextSink], Awaitable[CompleteEvent]],
    id_suffix: str = "",
) -> web.StreamResponse:
    stream = EventStream(request, _create_token_encoder(call, id_suffix))
    try:
        final_event = encode_event(b"complete", await run_turn(stream.write_text))
    except Exception as error:
        if not stream.is_started:
            raise
        final_event = encode_event(b"error", to_error_event(to_service_error(error)))
    return await stream.finish(final_event)


def _create_token_encoder(call: TurnCall, id_suffix: str) -> Callable[[str, int], bytes]:
    event_id, template = call.starting_after, _TOKEN_WITH_ID_TEMPLATE % id_suffix.encode()

    def encode_without_id(text: str, token_count: int) -> bytes:
        return _TOKEN_TEMPLATE % (_encode_json(text), token_count)

    def encode_with_id(text: str, token_count: int) -> bytes:
        nonlocal event_id
        event_id += token_count
        return template % (event_id, _encode_json(text), token_count)

    return encode_with_id if call.is_resumable else encode_without_id
