"""A reply survives the crash of a node that is both its entry node and its home."""

import pytest

from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


@pytest.fixture
async def cluster(tmp_path):
    topology = create_nearest_home_topology(3, {"node_count": 2})
    async with run_dialogue_cluster(tmp_path, topology) as running_cluster:
        yield running_cluster


@pytest.mark.parametrize(("message", "expected_count"), [("hello", 8), ("edited", 0)])
async def test_the_mirror_verifies_the_tokens_of_an_equal_request(cluster, message, expected_count):
    home, mirror, other, *_ = cluster.nodes
    backups = mirror.dialogues._turn_server._backups._backups
    await home.put_turn("d", 0, "x" * 1000)
    home.engine.token_limit = 0
    turn = home.put_turn("d", 1, "hello")
    for token_count in (3, 6, 8):
        if token_count == 8:
            backups.clear()  # As after the mirror's restart.
        home.engine.token_limit = token_count
        await wait_until(
            lambda count=token_count: [len(item.token_ids) for item in backups.values()] == [count]
        )
    await home.stop()
    turn.task.cancel()
    await other.put_turn("d", 1, message)
    (request,) = mirror.engine.requests
    assert len(request.forced_token_ids) == expected_count
    await verify_history(other, "d", 2)
