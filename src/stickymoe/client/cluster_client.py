"""Retries the dialogue API's operations across nodes, and resumes broken streams."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import aiohttp
import msgspec

from stickymoe.client.event_parser import EventCursor, TokenCallback
from stickymoe.client.node_client import (
    DEFAULT_SILENCE_TIMEOUT_S,
    ConnectionFailedError,
    NodeClient,
    SilenceTimeoutError,
)
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.schema import (
    CompleteEvent,
    Dialogue,
    DialoguePage,
    PageQuery,
    TokenEvent,
    TurnRequest,
)

T = TypeVar("T")
RetryCallback = Callable[[Exception], object]

RECONNECT_DELAY_S = 0.1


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
