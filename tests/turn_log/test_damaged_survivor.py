"""A shard that has lost one replica, and whose second is damaged."""

import pytest

from stickymoe.errors import UsageError
from tests.support.log_histories import recover_cluster
from tests.support.log_stores import get_shard
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, save_on_all_replicas
from tests.turn_log.test_rebalance import read_when_available

TIMEOUT_S = 120


def damage_head(store):
    store.connection.execute("UPDATE heads SET checksum = checksum - 1 WHERE key = ?", (KEY,))


async def test_recovery_gets_past_a_damaged_and_lagging_survivor(cluster):
    lost, damaged, intact = await save_on_all_replicas(cluster, KEY, [b"first"])
    cluster.isolate_node(damaged)
    await intact.append_payloads(KEY, [b"second"])
    await lost.stop()
    await damaged.run_on_store(damage_head)
    await wait_until(lambda: get_shard(KEY) in damaged.log._worker.store.damaged_shards, TIMEOUT_S)
    damaged.transport.set_blocked_sites([])

    with pytest.raises(UsageError, match="accept-data-loss"):
        await recover_cluster(cluster, lost_names=[lost.site])
    await recover_cluster(cluster, lost_names=[lost.site], accept_data_loss=True)

    assert await read_when_available(damaged, KEY) == [b"first", b"second"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/damaged-survivor.md")
async def test_lost_site_is_not_awaited_if_a_survivor_has_all_damaged_turns(cluster):
    lost, damaged, intact = await save_on_all_replicas(cluster, KEY, [b"first"])
    await lost.stop()
    await damaged.run_on_store(damage_head)
    await wait_until(lambda: get_shard(KEY) in damaged.log._worker.store.damaged_shards, TIMEOUT_S)

    status = await intact.log.rebalance_shards(lost_sites=[lost.site])

    assert lost.name not in status.waiting_for
