"""One failed call to a peer ends none of the log's background loops."""

import asyncio

import pytest

from stickymoe.errors import BusyError
from stickymoe.turn_log.watch_client import WatchClient
from stickymoe.turn_log.watch_server import NOTIFY_WATCHER, UPDATE_WATCHES
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEY = "tenant/dialogue"


def fail_first_call(monkeypatch, transport, attribute, method_name, error):
    """Return a list that holds `error` until it has been raised."""
    errors, call = [error], getattr(transport, attribute)

    async def call_or_fail(node, method, *arguments):
        if method.name == method_name and errors:
            raise errors.pop()
        return await call(node, method, *arguments)

    monkeypatch.setattr(transport, attribute, call_or_fail)
    return errors


@pytest.mark.parametrize("error", [BusyError("too many calls"), RuntimeError("unexpected")])
async def test_node_without_shards_keeps_following_the_map(cluster, monkeypatch, error):
    coordinator, *_, node = cluster.nodes
    await rebalance_until_complete(coordinator, retiring_sites=[node.site])

    for _ in range(8):
        errors = fail_first_call(
            monkeypatch, node.transport, "call_stream", "turn_log.Register", error
        )
        await wait_until(lambda errors=errors: not errors)


@pytest.mark.parametrize(
    ("attribute", "method"), [("call", NOTIFY_WATCHER), ("call_stream", UPDATE_WATCHES)]
)
async def test_watcher_learns_of_a_deletion_after_an_error(cluster, monkeypatch, attribute, method):
    watcher, deleted_keys = cluster.nodes[0], []
    for node in cluster.nodes:
        fail_first_call(monkeypatch, node.transport, attribute, method.name, RuntimeError("once"))
    client = WatchClient(
        watcher.transport, watcher.membership, lambda: watcher.log.shard_map, deleted_keys.append
    )
    client.add_watch(KEY)
    updates = asyncio.create_task(client.update_replicas_periodically())

    await watcher.log.open_dialogue(KEY).delete()

    await wait_until(lambda: deleted_keys or updates.done())
    assert updates.cancel()
