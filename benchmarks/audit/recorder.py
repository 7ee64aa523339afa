"""Sends every request of an audit. It records each attempt and never retries."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any

import aiohttp
from msgspec.structs import replace

from benchmarks.audit.openai_api import AuditClient
from benchmarks.audit.record import Finding, Operation
from stickymoe.bench.load.server_usage import fetch_counters
from stickymoe.client import ConnectionFailedError, TokenCallback
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import ServiceError, UsageError
from stickymoe.schema import TokenEvent, TurnRequest

SILENCE_TIMEOUT_S = 15.0
READER_STALL_S = 5.0

_current_operation = ContextVar[Operation | None]("current_operation", default=None)


class DisconnectError(Exception):
    """Raised by a token callback to close the connection."""


class Recorder:
    """`api_keys` has the key of each tenant. `findings` has the retry timeouts."""

    def __init__(
        self,
        cluster: ClusterFile,
        max_context_tokens: int,
        session: aiohttp.ClientSession,
        stalling_session: aiohttp.ClientSession,
    ) -> None:
        self.cluster = cluster
        self.max_context_tokens = max_context_tokens
        self.api_keys = {DEFAULT_TENANT: cluster.api_key}
        self.operations: list[Operation] = []
        self.findings: list[Finding] = []
        self.completed_turns: set[tuple[str, int]] = set()
        self.healthy_nodes: list[str] = []
        """If it has any, a request for another node goes to one of these, as by a load balancer."""
        self._urls = {node.name: node.url for node in cluster.nodes}
        self._session = session
        self._stalling_session = stalling_session

    def set_cluster(self, cluster: ClusterFile) -> None:
        """Choose among the new nodes. A client may still try its removed entry node."""
        self.cluster = cluster
        self._urls |= {node.name: node.url for node in cluster.nodes}

    def choose_node(self, rng: random.Random) -> str:
        return rng.choice(self.cluster.nodes).name

    async def put_turn(
        self,
        node: str,
        tenant: str,
        dialogue_id: str,
        index: int,
        request: TurnRequest,
        on_token: TokenCallback | None = None,
        is_stalled: bool = False,
    ) -> Operation:
        """`on_token` gets the text and token count so far. `is_stalled` delays reading the body."""
        operation = Operation("PUT", dialogue_id, node, index, request, tenant=tenant)
        operation.user = request.user or ""
        record_token = partial(_record_token, operation, on_token)
        with self._record_attempt(operation, is_stalled) as client:
            operation.event = await client.put_turn(dialogue_id, index, request, record_token)
        return operation

    async def post_turn(
        self, template: Operation, node: str, on_token: TokenCallback | None = None
    ) -> Operation:
        """Send a copy of `template`, a POST that has no response."""
        operation = replace(template, node=node)
        with self._record_attempt(operation) as client:
            await client.post_turn(operation, partial(_record_token, operation, on_token))
        return operation

    async def get_response(self, post: Operation, tenant: str, node: str) -> Operation:
        """Read the response that completed `post`."""
        assert post.request is not None
        request = replace(post.request, stream=False)
        operation = Operation("GET_RESPONSE", post.dialogue_id, node, post.index, request)
        operation.tenant, operation.is_foreign = tenant, tenant != post.tenant
        for name in ("conversation", "idempotency_key", "has_seed", "user"):
            setattr(operation, name, getattr(post, name))
        with self._record_attempt(operation) as client:
            await client.get_response(post.response_id, operation)
        return operation

    async def list_dialogues(self, tenant: str, user: str, limit: int, node: str) -> Operation:
        operation = Operation("LIST", "", node, tenant=tenant, user=user)
        with self._record_attempt(operation) as client:
            operation.listed_ids = await client.read_all_pages(user, limit)
        return operation

    async def delete_user(self, tenant: str, user: str, node: str) -> Operation:
        operation = Operation("DELETE_USER", "", node, tenant=tenant, user=user)
        with self._record_attempt(operation) as client:
            await client.delete_user(user)
        return operation

    async def get_dialogue(self, node: str, tenant: str, dialogue_id: str) -> Operation:
        operation = Operation("GET", dialogue_id, node, tenant=tenant)
        with self._record_attempt(operation) as client:
            operation.turns = (await client.get_dialogue(dialogue_id)).turns
        return operation

    async def delete_dialogue(self, node: str, tenant: str, dialogue_id: str) -> Operation:
        operation = Operation("DELETE", dialogue_id, node, tenant=tenant)
        with self._record_attempt(operation) as client:
            await client.delete_dialogue(dialogue_id)
        return operation

    @contextlib.contextmanager
    def _record_attempt(
        self, operation: Operation, is_stalled: bool = False
    ) -> Iterator[AuditClient]:
        session = self._stalling_session if is_stalled else self._session
        if self.healthy_nodes and operation.node not in self.healthy_nodes:
            operation.node = random.choice(self.healthy_nodes)
        url = self._urls[operation.node]
        self.operations.append(operation)
        operation.start_s = time.monotonic()
        context_token = _current_operation.set(operation)
        try:
            yield AuditClient(session, url, self.api_keys[operation.tenant], SILENCE_TIMEOUT_S)
            operation.outcome = "ok"
            if operation.event is not None:
                self.completed_turns.add((operation.dialogue_key, operation.index))
        except ServiceError as error:
            operation.outcome, operation.error_message = error.code, error.message
        except ConnectionFailedError as error:
            is_malformed = isinstance(error.__cause__, ValueError)
            operation.outcome = "invalid_response" if is_malformed else "no_response"
            operation.error_message = str(error)
        except DisconnectError:
            pass
        finally:
            operation.end_s = time.monotonic()
            _current_operation.reset(context_token)


@contextlib.asynccontextmanager
async def open_recorder(cluster: ClusterFile) -> AsyncIterator[Recorder]:
    async with (
        _create_session(_record_headers) as session,
        _create_session(_record_headers, _stall_reader) as stalling_session,
    ):
        samples = [sample for sample in await fetch_counters(session, cluster) if sample]
        if not samples:
            raise UsageError(f"no node answers, for example {cluster.nodes[0].url}")
        yield Recorder(cluster, samples[0].max_context_tokens, session, stalling_session)


def _create_session(*header_callbacks: Any) -> aiohttp.ClientSession:
    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_end.extend(header_callbacks)
    connector = aiohttp.TCPConnector(limit=0)
    return aiohttp.ClientSession(connector=connector, trace_configs=[trace_config])


async def _record_headers(
    _session: object, _context: object, parameters: aiohttp.TraceRequestEndParams
) -> None:
    if (operation := _current_operation.get()) is not None:
        operation.status = parameters.response.status
        operation.retry_after = parameters.response.headers.get("Retry-After", "")


def _record_token(operation: Operation, on_token: TokenCallback | None, event: TokenEvent) -> None:
    operation.streamed_text += event.text
    operation.streamed_token_count += event.token_count
    if on_token is not None:
        on_token(TokenEvent(operation.streamed_text, operation.streamed_token_count))


async def _stall_reader(
    _session: object, _context: object, parameters: aiohttp.TraceRequestEndParams
) -> None:
    connection = parameters.response.connection
    if connection is not None and (transport := connection.transport) is not None:
        transport.pause_reading()
        await asyncio.sleep(READER_STALL_S)
        if not transport.is_closing():
            transport.resume_reading()
