"""A reply survives the loss of a node or a site that has both its entry node and its home."""

import asyncio

import pytest
from msgspec.structs import replace

from stickymoe.dialogues.relay.reply_backups import select_backup_nodes
from stickymoe.errors import BusyError, UnavailableError
from tests.support.configs import create_nearest_home_topology, create_node_configs
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


@pytest.fixture
async def cluster(tmp_path, timeouts):
    timeouts.dialogues.reply_backup_interval_s = 0.1
    topology = create_nearest_home_topology(3, {"node_count": 2})
    async with run_dialogue_cluster(tmp_path, topology, timeouts) as running_cluster:
        yield running_cluster


def get_backups(node):
    return node.dialogues._turn_server._backups._backups


async def break_stream(cluster, entry_index, stopped_count):
    """Stop the first `stopped_count` nodes after 8 tokens of the reply to "hello"."""
    home, _, holder, *_ = cluster.nodes
    await home.put_turn("d", 0, "x" * 1000)
    home.engine.token_limit = 0
    turn = cluster.nodes[entry_index].put_turn("d", 1, "hello")
    for token_count in (3, 6, 8):
        if token_count == 8:
            get_backups(holder).clear()  # As after its restart.
        home.engine.token_limit = token_count
        await wait_until(
            lambda count=token_count: (
                [len(item.token_ids) for item in get_backups(holder).values()] == [count]
            )
        )
    turn.task.cancel()
    await asyncio.gather(*(node.stop() for node in cluster.nodes[:stopped_count]))


def list_forced_counts(nodes):
    return [len(request.forced_token_ids) for node in nodes for request in node.engine.requests]


@pytest.mark.parametrize(("entry_index", "stopped_count"), [(0, 1), (0, 2), (1, 2)])
@pytest.mark.parametrize(("message", "expected_count"), [("hello", 8), ("edited", 0)])
async def test_the_new_home_verifies_the_tokens_of_an_equal_request(
    cluster, entry_index, stopped_count, message, expected_count
):
    await break_stream(cluster, entry_index, stopped_count)
    await cluster.nodes[-1].put_turn("d", 1, message)
    assert list_forced_counts(cluster.nodes[1:]) == [expected_count]
    await verify_history(cluster.nodes[-1], "d", 2)


@pytest.mark.parametrize(("error_class", "expected_count"), [(BusyError, 8), (UnavailableError, 0)])
async def test_a_backup_outlasts_a_refusal_but_not_a_failed_attempt(
    cluster, error_class, expected_count
):
    await break_stream(cluster, 0, 2)
    holder, *_, entry = survivors = cluster.nodes[2:]
    for node in survivors:
        node.engine.refusal = error_class("test")
    with pytest.raises((BusyError, UnavailableError)):
        await entry.put_turn("d", 1, "hello")
    await wait_until(lambda: bool(get_backups(holder)) == bool(expected_count))
    for node in survivors:
        node.engine.refusal = None
    await entry.put_turn("d", 1, "hello")
    assert set(list_forced_counts(survivors)) == {expected_count}


async def test_a_backup_expires(cluster, timeouts):
    timeouts.dialogues.reply_expiry_interval_s = 0.01
    await break_stream(cluster, 0, 1)
    for backup in get_backups(cluster.nodes[2]).values():
        backup.expiry_s = 0
    await wait_until(lambda: not get_backups(cluster.nodes[2]))


@pytest.mark.parametrize(
    ("site_count", "expected_nodes"),
    [(1, ["edge-1-0"]), (2, ["edge-2-1", "edge-1-0"]), (4, ["edge-2-1", "edge-3-1"])],
)
def test_backups_leave_their_site_if_there_is_another(tmp_path, site_count, expected_nodes):
    config = create_node_configs(tmp_path, create_nearest_home_topology(4, {"node_count": 2}))[0]
    config = replace(config, nodes=config.nodes[: 2 * site_count])
    assert select_backup_nodes(config, "edge-1-1") == expected_nodes
    assert select_backup_nodes(config, "retired-0") == []
