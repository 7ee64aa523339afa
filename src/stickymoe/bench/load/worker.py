"""Generator processes. Each is a child of the coordinator, and ends when its stdin closes.

Messages are JSON lines: first the GeneratorConfig, then numbered commands and their responses.
"""

import asyncio
import contextlib
import itertools
import os
import sys
from collections.abc import AsyncIterator, Sequence
from typing import Any, TypeVar

import msgspec
import uvloop

from stickymoe.bench.load.generator import Command, GeneratorConfig, LoadGenerator
from stickymoe.client import create_session
from stickymoe.cluster.process import describe_exit, raise_open_file_limit
from stickymoe.errors import UsageError

T = TypeVar("T")

MAX_MESSAGE_BYTES = 1 << 30


class _Request(msgspec.Struct):
    request_id: int
    command: Command


class _Response(msgspec.Struct):
    request_id: int
    result: msgspec.Raw
    usage_error: str | None = None


class WorkerProcess:
    """The coordinator's handle of one generator process."""

    def __init__(self, process: asyncio.subprocess.Process, config: GeneratorConfig) -> None:
        assert process.stdin is not None and process.stdout is not None
        self._process = process
        self._stdin = process.stdin
        self._request_ids = itertools.count()
        self._responses: dict[int, asyncio.Future[_Response]] = {}
        self._reader = asyncio.create_task(self._read_responses(process.stdout))
        self._stdin.write(_encode_line(config))

    async def call(self, command: Command, result_type: type[T]) -> T:
        request = _Request(next(self._request_ids), command)
        future = self._responses[request.request_id] = asyncio.Future()
        if not self._reader.done():
            self._stdin.write(_encode_line(request))
            outcomes: list[asyncio.Future[Any]] = [future, self._reader]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
        if not future.done():
            self._reader.result()
            outcome = describe_exit(await self._process.wait())
            raise RuntimeError(f"generator process {self._process.pid} {outcome}")
        response = future.result()
        if response.usage_error is not None:
            raise UsageError(response.usage_error)
        return msgspec.json.decode(response.result, type=result_type)

    async def close(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()

    async def _read_responses(self, stdout: asyncio.StreamReader) -> None:
        async for line in stdout:
            response = msgspec.json.decode(line, type=_Response)
            self._responses.pop(response.request_id).set_result(response)


@contextlib.asynccontextmanager
async def start_workers(
    configs: Sequence[GeneratorConfig], cpu_ids: set[int]
) -> AsyncIterator[list[WorkerProcess]]:
    """Start one process per config, each confined to `cpu_ids`."""
    async with contextlib.AsyncExitStack() as stack:
        workers = []
        for config in configs:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __name__),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                limit=MAX_MESSAGE_BYTES,
                start_new_session=True,
            )
            workers.append(WorkerProcess(process, config))
            stack.push_async_callback(workers[-1].close)
            os.sched_setaffinity(process.pid, cpu_ids)
        yield workers


def _encode_line(message: object) -> bytes:
    return msgspec.json.encode(message) + b"\n"


async def _answer_request(generator: LoadGenerator, request: _Request) -> None:
    result, usage_error = None, None
    try:
        result = await generator.execute_command(request.command)
    except UsageError as error:
        usage_error = str(error)
    response = _Response(request.request_id, msgspec.Raw(msgspec.json.encode(result)), usage_error)
    sys.stdout.buffer.write(_encode_line(response))
    sys.stdout.buffer.flush()


async def _serve_coordinator() -> None:
    raise_open_file_limit()
    stdin = asyncio.StreamReader(MAX_MESSAGE_BYTES)
    protocol = asyncio.StreamReaderProtocol(stdin)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    config = msgspec.json.decode(await stdin.readline(), type=GeneratorConfig)
    async with create_session() as session, asyncio.TaskGroup() as tasks:
        generator = LoadGenerator(config, session, tasks)
        async for line in stdin:
            tasks.create_task(_answer_request(generator, msgspec.json.decode(line, type=_Request)))
        os._exit(0)  # The coordinator is gone, so no result can be delivered.


if __name__ == "__main__":
    uvloop.run(_serve_coordinator())
