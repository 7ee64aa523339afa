"""Sends turns as a well-behaved client does, and records every attempt for the history checker."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus

import aiohttp
import msgspec
from msgspec.structs import replace

from stickymoe.bench.conversations import Api, Conversation
from stickymoe.bench.history import DialogueRecord
from stickymoe.bench.load.openai_client import stream_reply
from stickymoe.bench.load.timestamped_http import Response, TimestampedHttpClient
from stickymoe.client import (
    RECONNECT_DELAY_S,
    ConnectionFailedError,
    NodeClient,
    SilenceTimeoutError,
    TokenCallback,
    TurnEventParser,
    decode_error,
    get_turn_path,
)
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import BusyError, RetryableError, ServiceError
from stickymoe.model.registry import load_model
from stickymoe.schema import CompleteEvent, TokenEvent, TurnRequest, TurnTrace, Usage
from stickymoe.slo import SILENCE_TIMEOUT_S


class PlannedDisconnectError(Exception):
    """The client dropped its own stream, as the workload's `disconnect_fraction` asks."""


@dataclass(slots=True)
class LiveDialogue:
    record: DialogueRecord
    entry_site: str
    """Replaced permanently when that site fails."""
    home: str | None = None
    """The OpenAI endpoints do not name it."""
    home_node: str | None = None
    next_index: int = 0
    context_tokens: int = 0
    is_recovered: bool = False
    """Whether it changed its home, or retried a turn after a failure."""
    undecided_requests: list[TurnRequest] = field(default_factory=list)
    """Every request that was sent for `next_index`. The server may have saved any one of them."""
    conversation: Conversation = field(default_factory=Conversation)
    """Takes the place of the completions in `record` on the OpenAI endpoints."""


@dataclass(slots=True)
class Attempt:
    token_times: list[float] = field(default_factory=list)
    end_s: float = math.inf
    error: Exception | None = None
    token_offset: int = 0
    """The tokens of earlier attempts, after which this one resumed."""
    entry_node: str | None = None
    send_s: float | None = None
    trace: TurnTrace | None = None


@dataclass(slots=True)
class TurnCall:
    """One turn's request and its attempts so far, which stay readable after a cancellation."""

    dialogue: LiveDialogue
    index: int
    request: TurnRequest
    get_time: Callable[[], float]
    roaming_site: str | None = None
    disconnect_after_tokens: int | None = None
    silence_timeout_s: float = SILENCE_TIMEOUT_S
    busy_deadline_s: float = math.inf
    attempts: list[Attempt] = field(default_factory=list)
    text_chunks: list[str] = field(default_factory=list)
    is_duplicate: bool = False


class TurnStream:
    """The response to one streamed request for a turn."""

    def __init__(self, on_token: TokenCallback) -> None:
        self._parser = TurnEventParser(on_token)
        self._error_parts: list[bytes] = []
        self.response = Response(self._parser.feed_data, self._error_parts.append)

    def get_complete_event(self) -> CompleteEvent:
        if self.response.status != HTTPStatus.OK:
            raise decode_error(
                b"".join(self._error_parts), self.response.headers.get("retry-after")
            )
        if self._parser.complete_event is None:
            raise ConnectionFailedError("the stream ended before its `complete` event")
        return self._parser.complete_event


class TurnSender:
    def __init__(
        self,
        session: aiohttp.ClientSession,
        cluster: ClusterFile,
        entry_sites: Sequence[str],
        api: Api,
        resumes_streams: bool,
    ) -> None:
        self._api = api
        self._resumes_streams = resumes_streams and api == "dialogue"
        self._tokenizer = load_model(cluster.model).tokenizer
        self.open_request_count = 0
        self.retry_count = 0
        self.last_error = ""
        self._session = session
        self._api_key = cluster.api_key
        self._http_client = TimestampedHttpClient()
        self._nodes_by_site = {
            site: [node for node in cluster.nodes if node.site == site] for site in entry_sites
        }

    async def complete_turn(self, call: TurnCall) -> Usage:
        """Retry until the turn is saved. Raises permanent errors, and `busy` past its deadline."""
        dialogue = call.dialogue
        if call.request not in dialogue.undecided_requests:
            dialogue.undecided_requests.append(call.request)
        while True:
            attempt = Attempt()
            if self._resumes_streams:
                attempt.token_offset = sum(len(item.token_times) for item in call.attempts)
            else:
                call.text_chunks.clear()
            call.attempts.append(attempt)
            try:
                usage, home = await self._send_attempt(call, attempt)
                break
            except (RetryableError, ConnectionFailedError, PlannedDisconnectError) as error:
                if isinstance(error, BusyError) and call.get_time() >= call.busy_deadline_s:
                    raise
                await self._prepare_retry(call, error)
        dialogue.is_recovered |= dialogue.home not in (None, home)
        dialogue.home, dialogue.undecided_requests = home, []
        dialogue.home_node = (attempt.trace.node or None) if attempt.trace else dialogue.home_node
        dialogue.context_tokens = usage.prompt_tokens + usage.completion_tokens
        dialogue.next_index += 1
        return usage

    async def send_duplicate(self, call: TurnCall, delay_s: float) -> None:
        """Send a request once more after `delay_s`, to join the running turn or to replay it."""
        await asyncio.sleep(delay_s)
        duplicate = TurnCall(
            call.dialogue, call.index, call.request, call.get_time, is_duplicate=True
        )
        try:
            with contextlib.suppress(RetryableError, ConnectionFailedError):
                await self._send_attempt(duplicate, Attempt())
        except ServiceError as error:
            call.dialogue.record.add_rejection(call.index, f"duplicate: {error.code}: {error}")

    async def _send_attempt(self, call: TurnCall, attempt: Attempt) -> tuple[Usage, str | None]:
        """Return the saved turn's usage and home."""

        def record_token(event: TokenEvent) -> None:
            attempt.token_times += [get_receive_time()] * event.token_count
            call.text_chunks.append(event.text)
            limit = call.disconnect_after_tokens
            if limit is not None and len(attempt.token_times) >= limit:
                raise PlannedDisconnectError

        node = random.choice(self._nodes_by_site[call.roaming_site or call.dialogue.entry_site])
        client = NodeClient(self._session, node.url, self._api_key, call.silence_timeout_s)
        send_unix_s = time.time()
        attempt.entry_node, attempt.send_s = node.name, call.get_time()
        get_receive_time, end_s = call.get_time, None
        self.open_request_count += 1
        try:
            if self._api != "dialogue":
                return await self._post_turn(client, call, record_token), None
            record = call.dialogue.record
            record.add_request(call.index, call.request)
            request = (
                replace(call.request, resumable=True) if self._resumes_streams else call.request
            )
            if node.url.startswith("https:"):  # TLS needs asyncio's transport, without timestamps.
                event = await client.put_turn(
                    record.dialogue_id, call.index, request, record_token, attempt.token_offset
                )
            else:
                stream, offset_s = TurnStream(record_token), attempt.send_s - send_unix_s
                get_receive_time = lambda: stream.response.receive_unix_s + offset_s  # noqa: E731
                try:
                    event = await self._put_turn(node.url, call, request, attempt, stream)
                finally:
                    end_s = get_receive_time() if stream.response.is_complete else None
                    get_receive_time = call.get_time  # Breaks the cycle through `record_token`.
            record.add_completion(call.index, call.request, event, "".join(call.text_chunks))
            attempt.trace = event.trace or None
            return event.usage, event.home
        except Exception as error:
            attempt.error = error
            raise
        finally:
            self.open_request_count -= 1
            attempt.end_s = call.get_time() if end_s is None else end_s

    async def _put_turn(
        self, url: str, call: TurnCall, request: TurnRequest, attempt: Attempt, stream: TurnStream
    ) -> CompleteEvent:
        headers = {"Authorization": f"Bearer {self._api_key}", "Content-Type": "application/json"}
        if attempt.token_offset:
            headers["Last-Event-ID"] = str(attempt.token_offset)
        path = get_turn_path(call.dialogue.record.dialogue_id, call.index)
        body, response = msgspec.json.encode(request), stream.response
        try:
            await self._http_client.send_request(
                url, f"PUT {path}", headers, body, response, call.silence_timeout_s
            )
            return stream.get_complete_event()
        except msgspec.DecodeError as error:
            raise ConnectionFailedError(
                f"{url}: invalid response with status {response.status}: {error}"
            ) from None

    async def _post_turn(
        self, client: NodeClient, call: TurnCall, on_token: TokenCallback
    ) -> Usage:
        conversation = call.dialogue.conversation
        history = conversation.replies[: call.index]
        reply = await stream_reply(
            client, self._api, self._tokenizer, history, call.request, on_token
        )
        if call.is_duplicate:
            conversation.duplicates.append((call.index, reply))
        else:
            conversation.replies.append(reply)
        return reply.usage

    async def _prepare_retry(self, call: TurnCall, error: Exception) -> None:
        self.retry_count += 1
        self.last_error = str(error)
        call.disconnect_after_tokens = None
        if not isinstance(error, BusyError | PlannedDisconnectError):
            self._replace_failed_site(call)
        if isinstance(error, SilenceTimeoutError):
            # A disconnect cancels the turn, so a fixed timeout could starve a long rebuild.
            call.silence_timeout_s *= 2
        delay_s = error.retry_after_s if isinstance(error, RetryableError) else 0
        await asyncio.sleep(max(delay_s, RECONNECT_DELAY_S) * random.uniform(1.01, 1.25))

    def _replace_failed_site(self, call: TurnCall) -> None:
        dialogue = call.dialogue
        dialogue.is_recovered = True
        if call.roaming_site is not None:
            call.roaming_site = None
        elif other_sites := [site for site in self._nodes_by_site if site != dialogue.entry_site]:
            dialogue.entry_site = random.choice(other_sites)
