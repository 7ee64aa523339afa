"""Sends turns as a well-behaved client does, and records every attempt for the history checker."""

import asyncio
import contextlib
import math
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import aiohttp

from stickymoe.bench.history import DialogueRecord
from stickymoe.client import (
    RECONNECT_DELAY_S,
    ConnectionFailedError,
    NodeClient,
    SilenceTimeoutError,
)
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import BusyError, RetryableError, ServiceError
from stickymoe.schema import CompleteEvent, TokenEvent, TurnRequest
from stickymoe.slo import SILENCE_TIMEOUT_S


class PlannedDisconnectError(Exception):
    """The client dropped its own stream, as the workload's `disconnect_fraction` asks."""


@dataclass(slots=True)
class LiveDialogue:
    record: DialogueRecord
    entry_site: str
    """Replaced permanently when that site fails."""
    home: str | None = None
    next_index: int = 0
    context_tokens: int = 0
    is_recovered: bool = False
    """Whether it changed its home, or retried a turn after a failure."""
    undecided_request: TurnRequest | None = None
    """A request for `next_index` that was sent, and has not completed."""


@dataclass(slots=True)
class Attempt:
    token_times: list[float] = field(default_factory=list)
    end_s: float = math.inf
    error: Exception | None = None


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


class TurnSender:
    def __init__(
        self, session: aiohttp.ClientSession, cluster: ClusterFile, entry_sites: Sequence[str]
    ) -> None:
        self.open_request_count = 0
        self.retry_count = 0
        self.last_error = ""
        self._session = session
        self._api_key = cluster.api_key
        self._urls_by_site = {
            site: [node.url for node in cluster.nodes if node.site == site] for site in entry_sites
        }

    async def complete_turn(self, call: TurnCall) -> CompleteEvent:
        """Retry until the turn is saved. Raises permanent errors, and `busy` past its deadline."""
        dialogue = call.dialogue
        dialogue.undecided_request = call.request
        while True:
            call.attempts.append(attempt := Attempt())
            try:
                event = await self._send_attempt(call, attempt)
                break
            except (RetryableError, ConnectionFailedError, PlannedDisconnectError) as error:
                if isinstance(error, BusyError) and call.get_time() >= call.busy_deadline_s:
                    raise
                await self._prepare_retry(call, error)
        dialogue.is_recovered |= dialogue.home not in (None, event.home)
        dialogue.home, dialogue.undecided_request = event.home, None
        dialogue.context_tokens = event.usage.prompt_tokens + event.usage.completion_tokens
        dialogue.next_index += 1
        return event

    async def send_duplicate(self, call: TurnCall, delay_s: float) -> None:
        """Send a request once more after `delay_s`, to join the running turn or to replay it."""
        await asyncio.sleep(delay_s)
        duplicate = TurnCall(call.dialogue, call.index, call.request, call.get_time)
        try:
            with contextlib.suppress(RetryableError, ConnectionFailedError):
                await self._send_attempt(duplicate, Attempt())
        except ServiceError as error:
            call.dialogue.record.add_rejection(call.index, f"duplicate: {error.code}: {error}")

    async def _send_attempt(self, call: TurnCall, attempt: Attempt) -> CompleteEvent:
        record = call.dialogue.record
        text_chunks: list[str] = []

        def record_token(event: TokenEvent) -> None:
            attempt.token_times += [call.get_time()] * event.token_count
            text_chunks.append(event.text)
            limit = call.disconnect_after_tokens
            if limit is not None and len(attempt.token_times) >= limit:
                raise PlannedDisconnectError

        url = random.choice(self._urls_by_site[call.roaming_site or call.dialogue.entry_site])
        client = NodeClient(self._session, url, self._api_key, call.silence_timeout_s)
        record.add_request(call.index, call.request)
        self.open_request_count += 1
        try:
            event = await client.put_turn(
                record.dialogue_id, call.index, call.request, record_token
            )
        except Exception as error:
            attempt.error = error
            raise
        finally:
            self.open_request_count -= 1
            attempt.end_s = call.get_time()
        record.add_completion(call.index, call.request, event, "".join(text_chunks))
        return event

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
        elif other_sites := [site for site in self._urls_by_site if site != dialogue.entry_site]:
            dialogue.entry_site = random.choice(other_sites)
