"""Asynchronous client of the dialogue API.

`NodeClient` makes one attempt at one node. `ClusterClient` retries across nodes, which is safe
because every operation of the API is idempotent.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import aiohttp
import msgspec

from stickymoe.errors import ERROR_TYPES, RetryableError, ServiceError, UnavailableError
from stickymoe.schema import (
    CancelRequest,
    ClientSecret,
    ClientSecretRequest,
    CompleteEvent,
    Dialogue,
    DialoguePage,
    ErrorEvent,
    PageQuery,
    TokenEvent,
    TurnRequest,
    UserQuery,
)

T = TypeVar("T")
TokenCallback = Callable[[TokenEvent], object]
RetryCallback = Callable[[Exception], object]

DEFAULT_SILENCE_TIMEOUT_S = 30.0
CONNECT_TIMEOUT_S = 5.0
RECONNECT_DELAY_S = 0.1

_token_decoder = msgspec.json.Decoder(TokenEvent)


class ConnectionFailedError(Exception):
    """No valid answer arrived. The request may or may not have been applied."""


class SilenceTimeoutError(ConnectionFailedError):
    """The node sent nothing for `silence_timeout_s`."""


class EventCursor(msgspec.Struct):
    last_event_id: str = ""


def create_session() -> aiohttp.ClientSession:
    """Create a session without a connection limit, to be shared by any number of clients."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0), cookie_jar=aiohttp.DummyCookieJar()
    )


class NodeClient:
    """Single attempts at one node. Methods raise ServiceError or ConnectionFailedError."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        url: str,
        key: str,
        silence_timeout_s: float = DEFAULT_SILENCE_TIMEOUT_S,
    ) -> None:
        self.url = url
        self._session = session
        self._headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        self._timeout = aiohttp.ClientTimeout(
            sock_connect=CONNECT_TIMEOUT_S, sock_read=silence_timeout_s
        )

    async def put_turn(
        self,
        dialogue_id: str,
        index: int,
        request: TurnRequest,
        on_token: TokenCallback | None = None,
        last_event_id: int = 0,
    ) -> CompleteEvent:
        """Run one turn. Cancelling the call, or raising from `on_token`, closes the connection.

        The stream of a `resumable` request starts after `last_event_id` tokens.
        """
        path = get_turn_path(dialogue_id, index)
        if not request.stream:
            return await self.request_json("PUT", path, CompleteEvent, request)
        async with self.open_response("PUT", path, request, last_event_id) as response:
            return await _read_events(response.content, on_token)

    async def follow_turn(
        self,
        dialogue_id: str,
        index: int,
        on_token: TokenCallback | None = None,
        cursor: EventCursor | None = None,
    ) -> CompleteEvent:
        """Stream a running or saved turn after `cursor`, which advances with each token event.

        Raises TurnConflictError if a different request has taken the index since.
        """
        cursor = cursor or EventCursor()
        path = get_turn_path(dialogue_id, index) + "?stream=true&resumable=true"
        async with self.open_response("GET", path, None, cursor.last_event_id) as response:
            return await _read_events(response.content, on_token, cursor)

    async def cancel_turn(
        self, dialogue_id: str, index: int, request: TurnRequest, keep_tokens: int
    ) -> CompleteEvent:
        """Save the reply to `request`, cut to `keep_tokens` tokens, unless it is already saved."""
        path, body = get_turn_path(dialogue_id, index), CancelRequest(request, keep_tokens)
        return await self.request_json("POST", path + "/cancel", CompleteEvent, body)

    async def get_dialogue(self, dialogue_id: str, after: int | None = None) -> Dialogue:
        """With `after`, return only the turns with a higher index."""
        query = "" if after is None else f"?after={after}"
        return await self.request_json("GET", _get_dialogue_path(dialogue_id) + query, Dialogue)

    async def delete_dialogue(self, dialogue_id: str) -> None:
        await self._send_request("DELETE", _get_dialogue_path(dialogue_id))

    async def list_dialogues(self, query: PageQuery) -> DialoguePage:
        return await self.request_json("GET", _get_user_path(query), DialoguePage)

    async def erase_dialogues(self, user: str) -> None:
        await self._send_request("DELETE", _get_user_path(UserQuery(user)))

    async def create_client_secret(self, request: ClientSecretRequest) -> ClientSecret:
        return await self.request_json("POST", "/v1/client_secrets", ClientSecret, request)

    async def is_ready(self) -> bool:
        try:
            await self._send_request("GET", "/health")
        except (ServiceError, ConnectionFailedError):
            return False
        return True

    async def get_status(self) -> dict[str, Any]:
        """Requires the admin key."""
        return await self.request_json("GET", "/admin/status", dict[str, Any])

    async def set_blocked_sites(self, sites: Iterable[str]) -> None:
        """Requires the admin key and `emulate_links`."""
        await self._send_request("PUT", "/admin/links", {"blocked_sites": list(sites)})

    async def request_json(
        self, method: str, path: str, response_type: type[T], body: object = None
    ) -> T:
        async with self.open_response(method, path, body) as response:
            return msgspec.json.decode(await response.read(), type=response_type)

    async def _send_request(self, method: str, path: str, body: object = None) -> None:
        async with self.open_response(method, path, body) as response:
            await response.read()

    @contextlib.asynccontextmanager
    async def open_response(
        self, method: str, path: str, body: object, last_event_id: int | str = 0
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        data = None if body is None else msgspec.json.encode(body)
        headers = self._headers | ({"Last-Event-ID": str(last_event_id)} if last_event_id else {})
        try:
            # sock_read starts only once the body is sent, which a paused node can block.
            async with asyncio.timeout(self._timeout.sock_read):
                response = await self._session.request(
                    method, self.url + path, data=data, headers=headers, timeout=self._timeout
                )
            async with response:
                if not response.ok:
                    raise decode_error(await response.read(), response.headers.get("Retry-After"))
                yield response
        except TimeoutError as error:
            reason = str(error) or f"no response for {self._timeout.sock_read:g} s"
            raise SilenceTimeoutError(f"{self.url}: {reason}") from error
        except aiohttp.ClientError as error:
            raise ConnectionFailedError(f"{self.url}: {error}") from error
        except msgspec.DecodeError as error:
            raise ConnectionFailedError(
                f"{self.url}: invalid response with status {response.status}: {error}"
            ) from error


class ClusterClient:
    """Retries each operation, moving to another URL after a failure and honouring Retry-After.

    No attempt starts later than `retry_timeout_s` after the first failure, or after the end of the
    attempt that streamed the most tokens or was padded longest; the last error is then raised.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        urls: Sequence[str],
        key: str,
        retry_timeout_s: float = 120.0,
        silence_timeout_s: float = DEFAULT_SILENCE_TIMEOUT_S,
    ) -> None:
        self._session = session
        self._urls = urls
        self._key = key
        self._retry_timeout_s = retry_timeout_s
        self._silence_timeout_s = silence_timeout_s
        self._url_index = 0

    async def put_turn(
        self,
        dialogue_id: str,
        index: int,
        request: TurnRequest,
        on_token: TokenCallback | None = None,
        on_retry: RetryCallback | None = None,
    ) -> CompleteEvent:
        """Run one turn. A broken stream resumes after its last token, at any node.

        After each call of `on_retry`, tokens restart from the reply's start. That happens only
        before the first token, or if a fault made the streamed text differ from the saved reply.
        """
        if request.stream:
            request = msgspec.structs.replace(request, resumable=True)
        stream = _ResumedStream(on_token, on_retry)
        event = await self._call_with_retries(
            lambda node: node.put_turn(
                dialogue_id, index, request, stream.add_token, stream.token_count
            ),
            stream.report_retry,
            lambda: stream.token_count,
            has_keep_alives=request.stream,
        )
        if request.stream:
            stream.finish(event)
        return event

    async def follow_turn(
        self,
        dialogue_id: str,
        index: int,
        on_token: TokenCallback | None = None,
        on_retry: RetryCallback | None = None,
    ) -> CompleteEvent:
        """Stream a running or saved turn, and resume like `put_turn`."""
        stream, cursor = _ResumedStream(on_token, on_retry), EventCursor()
        event = await self._call_with_retries(
            lambda node: node.follow_turn(dialogue_id, index, stream.add_token, cursor),
            stream.report_retry,
            lambda: stream.token_count,
            has_keep_alives=True,
        )
        stream.finish(event)
        return event

    async def cancel_turn(
        self, dialogue_id: str, index: int, request: TurnRequest, keep_tokens: int
    ) -> CompleteEvent:
        return await self._call_with_retries(
            lambda node: node.cancel_turn(dialogue_id, index, request, keep_tokens)
        )

    async def get_dialogue(self, dialogue_id: str, after: int | None = None) -> Dialogue:
        return await self._call_with_retries(lambda node: node.get_dialogue(dialogue_id, after))

    async def delete_dialogue(self, dialogue_id: str) -> None:
        await self._call_with_retries(lambda node: node.delete_dialogue(dialogue_id))

    async def list_dialogues(self, query: PageQuery) -> DialoguePage:
        return await self._call_with_retries(lambda node: node.list_dialogues(query))

    async def _call_with_retries(
        self,
        operation: Callable[[NodeClient], Awaitable[T]],
        on_retry: RetryCallback | None = None,
        get_token_count: Callable[[], int] = int,
        has_keep_alives: bool = False,
    ) -> T:
        deadline, max_progress = math.inf, -1.0
        silence_timeout_s = self._silence_timeout_s
        silent_indices: set[int] = set()
        failure_counts = [0] * len(self._urls)
        url_index = self._url_index
        while True:
            node = NodeClient(self._session, self._urls[url_index], self._key, silence_timeout_s)
            start_time_s = time.monotonic()
            try:
                return await operation(node)
            except (RetryableError, ConnectionFailedError) as error:
                delay_s = (
                    error.retry_after_s if isinstance(error, RetryableError) else RECONNECT_DELAY_S
                )
                is_silent = isinstance(error, SilenceTimeoutError)
                duration_s = time.monotonic() - start_time_s - is_silent * silence_timeout_s
                # Only padding lets an unstreamed attempt outlast `silence_timeout_s`.
                was_padded = not has_keep_alives and duration_s > silence_timeout_s
                if (progress := duration_s if was_padded else get_token_count()) > max_progress:
                    max_progress = progress
                    deadline = time.monotonic() + self._retry_timeout_s
                if time.monotonic() + delay_s > deadline:
                    raise
                failure_counts[url_index] += 1
                if is_silent:
                    silent_indices.add(url_index)
                url_index = _select_url_index(url_index, failure_counts, silent_indices)
                if is_silent and (len(silent_indices) == len(self._urls) or not has_keep_alives):
                    # A disconnect cancels the work, so a fixed timeout could starve it.
                    silence_timeout_s *= 2
                if on_retry is not None:
                    on_retry(error)
            self._url_index = url_index
            await asyncio.sleep(delay_s * random.uniform(1.0, 1.25))


class _ResumedStream:
    """The tokens of all attempts at one streamed turn."""

    def __init__(self, on_token: TokenCallback | None, on_retry: RetryCallback | None) -> None:
        self.token_count = 0
        self._text_parts: list[str] = []
        self._on_token = on_token
        self._on_retry = on_retry

    def add_token(self, event: TokenEvent) -> None:
        self.token_count += event.token_count
        self._text_parts.append(event.text)
        if self._on_token is not None:
            self._on_token(event)

    def report_retry(self, error: Exception) -> None:
        if self._on_retry is not None and not self.token_count:
            self._on_retry(error)

    def finish(self, event: CompleteEvent) -> None:
        """A node that resumes a stream cannot check the text that an earlier one sent."""
        if "".join(self._text_parts) != event.reply:
            self.token_count = 0
            self.report_retry(UnavailableError("the streamed text differs from the saved reply"))
            self.add_token(TokenEvent(event.reply, event.usage.completion_tokens))


def _select_url_index(last_index: int, failure_counts: list[int], silent_indices: set[int]) -> int:
    """Of the URLs with the fewest failures, return the next one that is farthest from a silent one.

    Cluster files list a site's nodes consecutively, so a silent URL's neighbours come last.
    """
    url_count = len(failure_counts)

    def compute_distance(index: int) -> int:
        offsets = (abs(index - silent_index) for silent_index in silent_indices)
        return min((min(offset, url_count - offset) for offset in offsets), default=0)

    indices = [(last_index + step) % url_count for step in range(1, url_count + 1)]
    return min(indices, key=lambda index: (failure_counts[index], -compute_distance(index)))


def _get_dialogue_path(dialogue_id: str) -> str:
    return f"/v1/dialogues/{quote(dialogue_id, safe='')}"


def get_turn_path(dialogue_id: str, index: int) -> str:
    return f"{_get_dialogue_path(dialogue_id)}/turns/{index}"


def _get_user_path(query: UserQuery | PageQuery) -> str:
    fields = msgspec.structs.asdict(query).items()
    return "/v1/dialogues?" + urlencode([field for field in fields if field[1] is not None])


class TurnEventParser:
    """Parses a turn's server-sent events, and raises an `error` event as its ServiceError."""

    def __init__(self, on_token: TokenCallback | None, cursor: EventCursor | None = None) -> None:
        self.complete_event: CompleteEvent | None = None
        self._on_token = on_token
        self._cursor = cursor
        self._partial_line = self._event_name = self._event_id = b""

    def feed_data(self, data: bytes) -> None:
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        for line in lines:
            field, _, value = line.partition(b":")
            if field == b"event":
                self._event_name = value.strip()
            elif field == b"id":
                self._event_id = value
            elif field != b"data":
                continue
            elif self._event_name == b"token":
                if self._cursor is not None:
                    self._cursor.last_event_id = self._event_id.strip().decode()
                if self._on_token is not None:
                    self._on_token(_token_decoder.decode(value))
            elif self._event_name == b"complete":
                self.complete_event = msgspec.json.decode(value, type=CompleteEvent)
                return
            elif self._event_name == b"error":
                raise decode_error(value)


async def _read_events(
    stream: aiohttp.StreamReader, on_token: TokenCallback | None, cursor: EventCursor | None = None
) -> CompleteEvent:
    parser = TurnEventParser(on_token, cursor)
    while chunk := await stream.readany():
        parser.feed_data(chunk)
        if parser.complete_event is not None:
            return parser.complete_event
    raise aiohttp.ClientPayloadError("the stream ended before its `complete` event")


def decode_error(body: bytes, retry_after: str | None = None) -> ServiceError:
    detail = msgspec.json.decode(body, type=ErrorEvent).error
    if detail.code not in ERROR_TYPES:
        raise msgspec.ValidationError(f"unknown error code {detail.code!r}: {detail.message}")
    error = ERROR_TYPES[detail.code](detail.message)
    if isinstance(error, RetryableError) and retry_after is not None and retry_after.isdecimal():
        error.retry_after_s = float(retry_after)
    return error
