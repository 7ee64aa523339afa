"""Single attempts of the dialogue API's operations at one node."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import aiohttp
import msgspec

from stickymoe.client.event_parser import EventCursor, TokenCallback, decode_error, read_events
from stickymoe.errors import ServiceError
from stickymoe.schema import (
    CancelRequest,
    ClientSecret,
    ClientSecretRequest,
    CompleteEvent,
    Dialogue,
    DialoguePage,
    PageQuery,
    TurnRequest,
    UserQuery,
)

T = TypeVar("T")

DEFAULT_SILENCE_TIMEOUT_S = 30.0
CONNECT_TIMEOUT_S = 5.0


class ConnectionFailedError(Exception):
    """No valid answer arrived. The request may or may not have been applied."""


class SilenceTimeoutError(ConnectionFailedError):
    """The node sent nothing for `silence_timeout_s`."""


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
            return await read_events(response.content, on_token)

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
            return await read_events(response.content, on_token, cursor)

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


def _get_dialogue_path(dialogue_id: str) -> str:
    return f"/v1/dialogues/{quote(dialogue_id, safe='')}"


def get_turn_path(dialogue_id: str, index: int) -> str:
    return f"{_get_dialogue_path(dialogue_id)}/turns/{index}"


def _get_user_path(query: UserQuery | PageQuery) -> str:
    fields = msgspec.structs.asdict(query).items()
    return "/v1/dialogues?" + urlencode([field for field in fields if field[1] is not None])
