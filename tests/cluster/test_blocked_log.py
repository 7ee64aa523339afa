"""A node and its entry processes keep serving while the reader of their stderr is stalled."""

import asyncio
import os
import signal

from stickymoe.cluster.process import start_child
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.pipes import fill_pipe

REQUEST = TurnRequest(message="hello", max_tokens=4)


async def test_a_node_with_a_full_log_pipe_serves_turns_and_stops(tmp_path, monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    fill_pipe(read_descriptor)
    with (
        run_cluster(tmp_path) as cluster,
        os.fdopen(read_descriptor, "rb"),
        os.fdopen(write_descriptor, "wb") as pipe,
    ):
        piped_site, _, lost_site = cluster.sites
        await cluster.stop(piped_site)
        monkeypatch.setenv("STICKYMOE_ENTRY_PROCESSES", "2")
        process = start_child(cluster.get_node(piped_site).command, pipe, pipe)
        try:
            async with cluster.connect(piped_site) as client:
                await client.put_turn("a", 0, REQUEST)
                await cluster.wait_until_caught_up()
                process.send_signal(signal.SIGHUP)  # Each entry process logs its reload.
                cluster.kill(lost_site)
                assert piped_site in (await client.put_turn("a", 1, REQUEST)).saved_on
            process.terminate()
            assert await asyncio.to_thread(process.wait, TIMEOUT_S) == 0
        finally:
            process.kill()
            process.wait()
