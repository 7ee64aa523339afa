"""Measures deletion watches with 55,000 caches per node.

Three real turn logs share this process. As in a cluster of any size, each has 165,000 watches. The
two costs that grow with the node count are measured on stubs.
Run `python -m benchmarks.deletion_watches`.
"""

import asyncio
import statistics
import tempfile
import time
import timeit
import uuid
from collections.abc import Awaitable
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

from stickymoe.tasks import TaskSet
from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.shard_map import Location
from stickymoe.turn_log.core.shard_planner import create_shard_map
from stickymoe.turn_log.watch_client import WatchClient
from stickymoe.turn_log.watch_server import WatchServer, WatchUpdateResult
from tests.support.configs import create_node_configs
from tests.support.log_cluster import LogCluster, LogNode
from tests.support.waiting import wait_until

CACHE_COUNT = 55_000
IDLE_DURATION_S = 10


def create_keys() -> list[str]:
    return [f"tenant/{uuid.uuid4().hex}" for _ in range(CACHE_COUNT)]


def read_resident_mib() -> float:
    return int(Path("/proc/self/statm").read_text().split()[1]) / 256


async def report_times(name: str, operation: Awaitable) -> None:
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    await operation
    wall_s, cpu_s = time.monotonic() - start_s, time.process_time() - start_cpu_s
    print(f"{name}: wall_s={wall_s:.1f} cpu_s={cpu_s:.3f}")


async def wait_until_registered(clients: list[WatchClient]) -> None:
    await asyncio.sleep(0)
    subscriptions = [item for client in clients for item in client._subscriptions.values()]
    await wait_until(
        lambda: not any(item.needs_update or item.is_updating for item in subscriptions), 300
    )


async def measure_deletions(node: LogNode, keys: list[str], deleted_keys: asyncio.Queue) -> None:
    delays_ms = []
    for key in keys:
        await node.log.open_dialogue(key).delete()
        start_s = time.monotonic()
        while await deleted_keys.get() != key:
            pass
        delays_ms.append(1e3 * (time.monotonic() - start_s))
    print(
        f"deletion to purge: p50_ms={statistics.median(delays_ms):.1f} max_ms={max(delays_ms):.1f}"
    )


async def measure_real_logs(cluster: LogCluster, tasks: TaskSet) -> None:
    keys_by_node = {node: create_keys() for node in cluster.nodes}
    all_keys = [key for keys in keys_by_node.values() for key in keys]
    for node in cluster.nodes:
        await node.run_on_store(
            lambda store: [store.put_head(key, Head(home="")) for key in all_keys]
        )
    deleted_keys, clients, start_mib = asyncio.Queue(), [], read_resident_mib()
    for node, keys in keys_by_node.items():
        get_shard_map = Mock(return_value=node.log.shard_map)
        client = WatchClient(
            node.transport, node.membership, get_shard_map, deleted_keys.put_nowait
        )
        clients.append(client)
        for key in keys:
            client.add_watch(key)
        tasks.spawn_task(client.update_replicas_periodically())
        await report_times("one node registers all its watches", wait_until_registered(clients))
    print(f"memory per node: mib={(read_resident_mib() - start_mib) / len(clients):.0f}")
    await measure_deletions(cluster.nodes[-1], all_keys[:200], deleted_keys)


async def measure_stubs(node_count: int) -> None:
    async def apply_update(*_arguments: object) -> WatchUpdateResult:
        return WatchUpdateResult(True, 0)

    nodes, keys, tasks = [f"node-{index}" for index in range(node_count)], create_keys(), TaskSet()
    shard_map = create_shard_map({node: Location(node, "zone") for node in nodes})
    membership = SimpleNamespace(is_alive=bool, get_value=lambda _topic, _node: 0)
    client = WatchClient(Mock(call_stream=apply_update), membership, lambda: shard_map, print)
    tasks.spawn_task(client.update_replicas_periodically())
    await asyncio.sleep(0)
    add_s = timeit.timeit(lambda: list(map(client.add_watch, keys)), number=1) / len(keys)
    await wait_until_registered([client])
    await report_times(f"{node_count} nodes, idle", asyncio.sleep(IDLE_DURATION_S))
    await tasks.cancel_tasks()

    server = WatchServer(Mock(), Mock(), Mock(), tasks)
    for index, key in enumerate(keys):
        server._watchers[nodes[index % node_count]].watched_keys.add(key)
    match_s = timeit.timeit(lambda: server.notify_watchers({"tenant/other"}), number=1000) / 1000
    print(f"{node_count} nodes: add_watch_us={1e6 * add_s:.1f} match_purge_us={1e6 * match_s:.0f}")


async def run_benchmark(root: Path) -> None:
    cluster, tasks = LogCluster(create_node_configs(root)), TaskSet()
    try:
        await cluster.start()
        await cluster.wait_until_caught_up()
        await measure_real_logs(cluster, tasks)
    finally:
        await tasks.cancel_tasks()
        await cluster.stop()
    for node_count in (172, 1000):
        await measure_stubs(node_count)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory)))
