import asyncio

from stickymoe.transport.rpc.handshake_limiter import MAX_HANDSHAKES, HandshakeLimiter
from stickymoe.transport.rpc.loop_delay import LoopDelay
from tests.support.waiting import wait_until


async def test_neighbors_go_first_and_a_silent_peer_does_not_keep_its_slot():
    limiter, started = HandshakeLimiter(LoopDelay()), []

    async def run_silent_handshake(index):
        async with limiter.acquire_slot(has_priority=index == 11):
            started.append(index)
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(run_silent_handshake(index)) for index in range(12)]
    await asyncio.sleep(0)
    assert len(started) == MAX_HANDSHAKES
    tasks[5].cancel()
    await wait_until(lambda: len(started) == 11)
    assert started == [0, 1, 2, 3, 11, 4, 6, 7, 8, 9, 10]
    for task in tasks:
        task.cancel()
