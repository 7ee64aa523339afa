"""Views that outlive a recovery with `accept_data_loss`."""

from types import SimpleNamespace

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.replica import Replica
from tests.support.log_histories import recover_cluster
from tests.support.log_stores import get_shard

KEY = "tenant/dialogue"


@pytest.fixture
async def loss(cluster):
    """A surviving node's view of two entries, of which no disk survives."""
    survivor, *lost = cluster.get_replicas(KEY)
    home = next(node for node in cluster.nodes if node not in (survivor, *lost))
    cluster.isolate_node(survivor)
    view = await home.append_payloads(KEY, [b"lost-0", b"lost-1"])
    token = view.get_history_token()
    for node in lost:
        await node.stop()
    survivor.transport.set_blocked_sites([])
    lost_sites = [node.site for node in lost]
    await recover_cluster(cluster, lost_names=lost_sites, accept_data_loss=True)
    return SimpleNamespace(survivor=survivor, view=view, token=token)


@pytest.mark.parametrize("new_count", [0, 2, 3])
async def test_view_drops_the_lost_history(loss, new_count):
    expected = [b"new-%d" % index for index in range(new_count)]
    await loss.survivor.append_payloads(KEY, expected)

    assert loss.view.payloads == []
    await loss.view.read()
    assert loss.view.payloads == expected
    with pytest.raises(UnavailableError, match="data loss"):
        loss.view.check_history(loss.token)


async def test_history_token_holds_while_the_log_grows(cluster):
    view = await cluster.nodes[0].append_payloads(KEY, [b"first"])
    token = view.get_history_token()
    await view.append(1, b"second")

    view.check_history(token)
    assert view.get_history_token() != token


async def test_listing_includes_a_key_that_the_local_replica_lacks(cluster, monkeypatch):
    lagging, writer, _ = cluster.get_replicas(KEY)
    monkeypatch.setattr(Replica, "merge_suffixes", lambda *_: None)
    cluster.isolate_node(lagging)
    await writer.append_payloads(KEY, [b"saved"])

    with pytest.raises(UnavailableError, match="no quorum"):
        await lagging.log.list_keys(get_shard(KEY))
    lagging.transport.set_blocked_sites([])
    assert await lagging.log.list_keys(get_shard(KEY)) == {KEY}
