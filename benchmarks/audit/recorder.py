"""The only module that speaks the dialogue API. It records every attempt and never retries."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Iterator

import aiohttp

from benchmarks.audit.record import Operation
from stickymoe.client import ConnectionFailedError, NodeClient, TokenCallback, create_session
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import ServiceError
from stickymoe.schema import TokenEvent, TurnRequest

SILENCE_TIMEOUT_S = 15.0
READER_STALL_S = 5.0


class DisconnectError(Exception):
    """Raised by a token callback to close the connection."""


class Recorder:
    def __init__(
        self,
        cluster: ClusterFile,
        session: aiohttp.ClientSession,
        stalling_session: aiohttp.ClientSession,
    ) -> None:
        self.cluster = cluster
        self.operations: list[Operation] = []
        self.completed_turns: set[tuple[str, int]] = set()
        self._urls = {node.name: node.url for node in cluster.nodes}
        self._session = session
        self._stalling_session = stalling_session

    def choose_node(self, rng: random.Random) -> str:
        return rng.choice(self.cluster.nodes).name

    async def put_turn(
        self,
        node: str,
        dialogue_id: str,
        index: int,
        request: TurnRequest,
        on_token: TokenCallback | None = None,
        is_stalled: bool = False,
    ) -> Operation:
        """`on_token` gets the text and token count so far. `is_stalled` delays reading the body."""
        operation = Operation("PUT", dialogue_id, node, index, request)

        def record_token(event: TokenEvent) -> None:
            operation.streamed_text += event.text
            operation.streamed_token_count += event.token_count
            if on_token is not None:
                on_token(TokenEvent(operation.streamed_text, operation.streamed_token_count))

        with self._record(operation, is_stalled) as client:
            operation.event = await client.put_turn(dialogue_id, index, request, record_token)
            self.completed_turns.add((dialogue_id, index))
        return operation

    async def get_dialogue(self, node: str, dialogue_id: str) -> Operation:
        operation = Operation("GET", dialogue_id, node)
        with self._record(operation) as client:
            operation.turns = (await client.get_dialogue(dialogue_id)).turns
        return operation

    async def delete_dialogue(self, node: str, dialogue_id: str) -> Operation:
        operation = Operation("DELETE", dialogue_id, node)
        with self._record(operation) as client:
            await client.delete_dialogue(dialogue_id)
        return operation

    @contextlib.contextmanager
    def _record(self, operation: Operation, is_stalled: bool = False) -> Iterator[NodeClient]:
        session = self._stalling_session if is_stalled else self._session
        url = self._urls[operation.node]
        self.operations.append(operation)
        operation.start_s = time.monotonic()
        try:
            yield NodeClient(session, url, self.cluster.api_key, SILENCE_TIMEOUT_S)
            operation.outcome = "ok"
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


@contextlib.asynccontextmanager
async def open_recorder(cluster: ClusterFile) -> AsyncIterator[Recorder]:
    trace_config = aiohttp.TraceConfig()
    trace_config.on_request_end.append(_stall_reader)
    async with (
        create_session() as session,
        aiohttp.ClientSession(trace_configs=[trace_config]) as stalling_session,
    ):
        yield Recorder(cluster, session, stalling_session)


async def _stall_reader(
    _session: object, _context: object, parameters: aiohttp.TraceRequestEndParams
) -> None:
    connection = parameters.response.connection
    if connection is not None and (transport := connection.transport) is not None:
        transport.pause_reading()
        await asyncio.sleep(READER_STALL_S)
        if not transport.is_closing():
            transport.resume_reading()
