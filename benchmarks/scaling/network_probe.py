"""Measures the real network under traffic like the expert calls', without any node.

    python -m benchmarks.scaling.network_probe OWN_HOST PEER_HOST...

Start it on every machine within a second. Like a cohort, each of five tasks sends a request to
every peer and waits for the slowest response, at most once per 5 ms.
"""

import asyncio
import contextlib
import sys
import time

import numpy as np
import uvloop

PORT = 8690
COHORT_COUNT = 5
LAYER_INTERVAL_S = 0.005
STEP_DURATION_S = 2.5
START_DELAY_S = 1.5
RESPONSE_SIZES = (1000, 4000, 8000, 16_000, 32_000)
RESPONSE_TO_REQUEST_RATIO = 3

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def answer_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(asyncio.IncompleteReadError, asyncio.CancelledError):
        while True:
            response_bytes = int.from_bytes(await reader.readexactly(4))
            await reader.readexactly(response_bytes // RESPONSE_TO_REQUEST_RATIO)
            writer.write(bytes(response_bytes))


async def measure_waits(connections: list[Connection], response_bytes: int) -> list[float]:
    request = response_bytes.to_bytes(4) + bytes(response_bytes // RESPONSE_TO_REQUEST_RATIO)
    read_lock, end_time, waits_s = asyncio.Lock(), time.monotonic() + STEP_DURATION_S, []

    async def run_cohort(index: int) -> None:
        await asyncio.sleep(index * LAYER_INTERVAL_S / COHORT_COUNT)
        while (start_time := time.monotonic()) < end_time:
            for _, writer in connections:
                writer.write(request)
            async with read_lock:
                for reader, _ in connections:
                    await reader.readexactly(response_bytes)
            waits_s.append(time.monotonic() - start_time)
            await asyncio.sleep(LAYER_INTERVAL_S - waits_s[-1])

    await asyncio.gather(*map(run_cohort, range(COHORT_COUNT)))
    return waits_s


async def print_waits(own_host: str, *peer_hosts: str) -> None:
    with contextlib.closing(await asyncio.start_server(answer_requests, own_host, PORT)):
        await asyncio.sleep(START_DELAY_S)
        connections = [await asyncio.open_connection(host, PORT) for host in peer_hosts]
        for response_bytes in RESPONSE_SIZES:
            waits_ms = 1e3 * np.array(await measure_waits(connections, response_bytes))
            call_bytes = response_bytes * (1 + 1 / RESPONSE_TO_REQUEST_RATIO)
            mbps = 8e-6 * call_bytes * len(waits_ms) * len(peer_hosts) / STEP_DURATION_S
            print(
                f"{response_bytes:6} B: {mbps:4.0f} Mbit/s, wait mean {waits_ms.mean():.1f} ms, "
                f"p99 {np.percentile(waits_ms, 99):.1f} ms"
            )
        await asyncio.sleep(START_DELAY_S)


if __name__ == "__main__":
    uvloop.run(print_waits(*sys.argv[1:]))
