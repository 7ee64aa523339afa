"""Measures event-loop CPU per token on an idle running cluster: unstreamed, local and relayed.

python benchmarks/token_path.py stickymoe-data/cluster.json
"""

import argparse
import asyncio
import time
import uuid
from pathlib import Path

from stickymoe.client import NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TurnRequest


async def measure_event_loops(admins, awaitable):
    """Return the event loops' CPU seconds and the elapsed seconds during `awaitable`."""

    async def read_cpu_seconds():
        statuses = await asyncio.gather(*(admin.get_status() for admin in admins))
        return sum(status["event_loop_cpu_seconds"] for status in statuses)

    start_cpu_s, start_s = await read_cpu_seconds(), time.monotonic()
    await awaitable
    return await read_cpu_seconds() - start_cpu_s, time.monotonic() - start_s


async def measure_token_cost(session, cluster, options, is_streamed, is_relayed):
    """Return event-loop CPU seconds per token above the idle rate, summed over the nodes."""
    clients = {node.site: NodeClient(session, node.url, cluster.api_key) for node in cluster.nodes}
    admins = [NodeClient(session, node.url, cluster.admin_key) for node in cluster.nodes]
    entry_clients = {}
    for _ in range(options.streams):
        dialogue_id = uuid.uuid4().hex
        request = TurnRequest(message=dialogue_id, max_tokens=1)
        home = (await clients[cluster.nodes[0].site].put_turn(dialogue_id, 0, request)).home
        entry_site = next(site for site in clients if (site != home) == is_relayed)
        entry_clients[dialogue_id] = clients[entry_site]

    request = TurnRequest(
        message="", max_tokens=options.tokens, ignore_eos=True, stream=is_streamed
    )

    async def run_turns():
        await asyncio.gather(
            *(client.put_turn(key, 1, request) for key, client in entry_clients.items())
        )

    idle_cpu_s, idle_s = await measure_event_loops(admins, asyncio.sleep(5))
    cpu_s, elapsed_s = await measure_event_loops(admins, run_turns())
    for dialogue_id, client in entry_clients.items():
        await client.delete_dialogue(dialogue_id)
    return (cpu_s - idle_cpu_s * elapsed_s / idle_s) / (options.streams * options.tokens)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--streams", type=int, default=32)
    parser.add_argument("--tokens", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cluster = load_cluster_file(options.cluster)
    modes = {"unstreamed": (False, False), "local": (True, False), "relayed": (True, True)}
    async with create_session() as session:
        for _ in range(options.repeats):
            for name, mode in modes.items():
                cost_s = await measure_token_cost(session, cluster, options, *mode)
                print(f"{name:10} {cost_s * 1e6:4.0f} us per token", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
