"""Clients of the OpenAI endpoints that duplicate and edit requests, and reuse idempotency keys."""

import asyncio
import itertools
import random
from functools import partial
from typing import ClassVar

from msgspec.structs import replace

from benchmarks.audit.clients import OUTSIDER_TENANT, Client
from benchmarks.audit.openai_api import CHAT_PATH, RESPONSES_PATH
from benchmarks.audit.record import Operation
from benchmarks.audit.recorder import Recorder
from stickymoe.client import TokenCallback
from stickymoe.schema import Exchange, TurnRequest

IDEMPOTENCY_KEY_FRACTION = 0.5


class OpenAiClient(Client):
    """Resends its history to chat completions, or names the previous response."""

    def __init__(
        self, recorder: Recorder, rng: random.Random, tenant: str, dialogue_id: str
    ) -> None:
        super().__init__(recorder, rng, tenant, dialogue_id)
        self._marker = f"<{dialogue_id}>"  # Tenants with equal seeds send identical requests.
        self._idempotency_keys: dict[int, str] = {}  # By the request's seed.
        self._key_indices = itertools.count()
        self._path = rng.choice([CHAT_PATH, RESPONSES_PATH])
        self._history: tuple[Exchange, ...] = ()
        self._last_post: Operation | None = None

    def create_request(self, character_count: int = 0, max_tokens: int = 0) -> TurnRequest:
        request = super().create_request(character_count, max_tokens)
        if self._rng.random() < IDEMPOTENCY_KEY_FRACTION:
            self._assign_idempotency_key(request)
        if not self.requests:
            return request
        return replace(request, system=self.requests[0].system, history=self._history)

    async def send_request(
        self, request: TurnRequest, on_token: TokenCallback | None = None
    ) -> Operation:
        return await self._recorder.post_turn(self._create_post(request), self.entry_node, on_token)

    async def run_turn(self, *requests: TurnRequest) -> None:
        """Send `requests` at once to any nodes, and continue one of the replies."""
        requests = requests or (replace(self.create_request(), stream=self._rng.random() < 0.8),)
        operations = await asyncio.gather(*map(self._post_with_retries, requests))
        operation = self._rng.choice([item for item in operations if item.event] or operations)
        if operation.request and operation.event:
            self.requests.append(operation.request)
            self._history += (Exchange(operation.request.message, operation.event.reply),)
            self._last_post, self.entry_node = operation, operation.node

    async def run_duplicated_turn(self) -> None:
        request = await self._send_and_disconnect()
        await self.run_turn(request, request, replace(request, stream=False))

    async def run_edited_retry(self) -> None:
        original, edited = await self._send_and_disconnect(), self.create_request()
        await self.run_turn(original, edited, original, replace(edited, stream=False))

    async def run_turn_with_read(self) -> None:
        await self.run_turn()
        if self._path == RESPONSES_PATH and self.requests:
            await self._read_last_response(self.tenant)

    async def run_outsider_requests(self) -> None:
        """Name the last response, and then send its request with the whole history."""
        if not self.requests:
            return
        post = replace(
            self._create_post(self.requests[-1]), tenant=OUTSIDER_TENANT, idempotency_key=""
        )
        if self._path == RESPONSES_PATH:
            await self._read_last_response(OUTSIDER_TENANT)
            await self._send_with_retries(
                partial(self._recorder.post_turn, replace(post, is_foreign=True))
            )
        post = replace(post, path=CHAT_PATH)
        await self._send_with_retries(partial(self._recorder.post_turn, post), self.entry_node)

    async def _read_last_response(self, tenant: str) -> None:
        await self._send_with_retries(partial(self._recorder.get_response, self._last_post, tenant))

    async def run_turns_with_one_key(self) -> None:
        """Race two requests for one Idempotency-Key, and then send both again."""
        requests = self.create_request(), self.create_request()
        self._assign_idempotency_key(*requests)
        await asyncio.gather(*map(self._post_with_retries, requests))
        await self.run_turn(*requests)

    def _assign_idempotency_key(self, *requests: TurnRequest) -> None:
        """Clients with one `dialogue_id` in different tenants use the same keys."""
        key = f"{self.dialogue_id}-{next(self._key_indices)}"
        self._idempotency_keys |= {request.seed: key for request in requests}

    def _create_post(self, request: TurnRequest) -> Operation:
        return Operation(
            "POST",
            "",
            "",
            request=request,
            tenant=self.tenant,
            path=self._path,
            idempotency_key=self._idempotency_keys.get(request.seed, ""),
            previous_response_id=self._last_post.response_id if self._last_post else "",
            conversation=self.dialogue_id,
        )

    async def _post_with_retries(self, request: TurnRequest) -> Operation:
        send = partial(self._recorder.post_turn, self._create_post(request))
        operation = await self._send_with_retries(send)
        if operation.outcome == "turn_conflict":  # A rival that is not saved frees the key.
            return await self._send_with_retries(send)
        return operation

    BEHAVIOR_WEIGHTS: ClassVar = {
        run_turn: 70,
        run_turn_with_read: 10,
        run_duplicated_turn: 12,
        run_edited_retry: 8,
        run_turns_with_one_key: 8,
    }
