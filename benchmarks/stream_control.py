"""Time resuming, following and cancelling a turn at another node of an idle local cluster.

Usage: python benchmarks/stream_control.py CLUSTER_FILE
"""

import asyncio
import contextlib
import secrets
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from stickymoe.client import EventCursor, NodeClient, TokenCallback, create_session
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TokenEvent, TurnRequest

REPEAT_COUNT = 5
# The tokens of the message, and those that the client has when it disconnects.
SIZES = ((100, 10), (8000, 500))


class EnoughTokensError(Exception):
    pass


async def read_tokens(stream: Callable[[TokenCallback], Awaitable[object]], minimum: int) -> int:
    """Disconnect after `minimum` tokens, and return how many arrived."""
    token_count = 0

    def count_tokens(event: TokenEvent) -> None:
        nonlocal token_count
        token_count += event.token_count
        if token_count >= minimum:
            raise EnoughTokensError

    with contextlib.suppress(EnoughTokensError):
        await stream(count_tokens)
    return token_count


class Timings(defaultdict[str, list[float]]):
    @contextlib.contextmanager
    def measure(self, name: str) -> Iterator[None]:
        start_s = time.perf_counter()
        yield
        self[name].append(1000 * (time.perf_counter() - start_s))


async def time_dialogue_api(
    first: NodeClient, second: NodeClient, message: str, seen_count: int, timings: Timings
) -> None:
    request = TurnRequest(message=message, max_tokens=4000, ignore_eos=True, resumable=True)
    key = secrets.token_hex(8), 0
    count = await read_tokens(lambda sink: first.put_turn(*key, request, sink), seen_count)
    await asyncio.sleep(0.5)
    with timings.measure("resume a paused turn, to new text"):
        count += await read_tokens(lambda sink: second.put_turn(*key, request, sink, count), 1)
    await asyncio.sleep(0.5)
    with timings.measure("cancel a paused turn"):
        await second.cancel_turn(*key, request, count)
    with timings.measure("replay a saved turn"):
        await second.follow_turn(*key)

    key, request = (secrets.token_hex(8), 0), replace(request, background=True)
    await read_tokens(lambda sink: first.put_turn(*key, request, sink), 1)
    cursor = EventCursor()
    count = await read_tokens(lambda sink: first.follow_turn(*key, sink, cursor), seen_count)
    with timings.measure("follow a background turn, to new text"):
        count += await read_tokens(lambda sink: second.follow_turn(*key, sink, cursor), 1)
    with timings.measure("cancel a running turn"):
        await second.cancel_turn(*key, request, count)


async def time_responses(
    first: NodeClient, second: NodeClient, message: str, seen_count: int, timings: Timings
) -> None:
    body = {"input": message, "ignore_eos": True, "background": True}
    with timings.measure("responses: create in the background"):
        created = await first.request_json("POST", "/v1/responses", dict[str, Any], body)
    path = f"/v1/responses/{created['id']}"
    with timings.measure("responses: poll"):
        await second.request_json("GET", path, dict[str, Any])
    async with second.open_response(
        "GET", f"{path}?stream=true&starting_after={seen_count}", None
    ) as response:
        await response.content.readline()
    with timings.measure("responses: cancel"):
        await second.request_json("POST", f"{path}/cancel", dict[str, Any])
    with timings.measure("responses: replay"):
        async with second.open_response("GET", f"{path}?stream=true", None) as response:
            await response.read()


async def main() -> None:
    cluster = load_cluster_file(Path(sys.argv[1]))
    async with create_session() as session:
        first, second, *_ = (NodeClient(session, n.url, cluster.api_key) for n in cluster.nodes)
        for message_length, seen_count in SIZES:
            timings = Timings(list)
            for _ in range(REPEAT_COUNT):
                for measure in (time_dialogue_api, time_responses):
                    message = secrets.token_hex(message_length // 2)
                    await measure(first, second, message, seen_count, timings)
            print(f"message of {message_length} tokens, {seen_count} seen: median, maximum in ms")
            for name, times_ms in timings.items():
                print(f"  {name}: {statistics.median(times_ms):.0f}, {max(times_ms):.0f}")


if __name__ == "__main__":
    asyncio.run(main())
