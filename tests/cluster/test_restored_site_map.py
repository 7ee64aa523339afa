"""A restored shard map, or a running node, can name a site that the topology no longer has."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from stickymoe.client import NodeClient
from stickymoe.cluster import site_changes
from stickymoe.errors import UnavailableError
from stickymoe.schema import RebalanceRequest
from stickymoe.turn_log.core.reconfiguration import RebalanceStatus
from tests.cluster.test_replica_faults import create_request
from tests.faults.test_site_changes import Deployment, assert_replies_are_saved
from tests.support.commands import assert_usage_error


async def test_backups_from_before_the_removal_of_a_site_can_be_recovered(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, cleanup)
        cluster = await deployment.configure_sites([1, 2, 3, 4])
        await cluster.restart(*cluster.sites)
        await cluster.wait_until_caught_up()
        async with cluster.connect() as client:
            replies = {
                key: (await client.put_turn(key, 0, create_request(key))).reply for key in "abcdef"
            }
        await cluster.stop(*cluster.sites)
        for node in cluster.nodes:
            shutil.copytree(node.data_dir, tmp_path / "backups" / node.name)
        await cluster.restart(*cluster.sites)
        (await deployment.rebalance_shards("--retire=edge-4")).check_returncode()
        old_cluster = cluster
        cluster = await deployment.configure_sites([1, 2, 3], "--change-sites")
        old_cluster.wipe(*old_cluster.sites)
        for node in cluster.nodes:
            shutil.copytree(tmp_path / "backups" / node.name, node.data_dir)
        await cluster.restart(*cluster.sites)
        status = await deployment.run_admin_command("status")
        refusal = await deployment.run_admin_command("recover", "--lost=edge-5")
        assert_usage_error(refusal, "unknown site")

        result = await deployment.run_admin_command("recover")

        assert result.returncode == 0, result.stderr
        assert status.returncode == 1 and "`stickymoe recover`" in status.stdout
        await assert_replies_are_saved(cluster, replies)


@pytest.mark.parametrize("misses_first_query", [False, True])
async def test_lost_site_is_replaced_during_the_removal_of_another(
    tmp_path, monkeypatch, misses_first_query
):
    async def fetch_statuses(cluster_file):
        monkeypatch.undo()
        return [{}, *(await site_changes._fetch_statuses(cluster_file))[1:]]

    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, cleanup)
        old_cluster = await deployment.configure_sites([1, 2, 3, 4, 5])
        await old_cluster.restart(*old_cluster.sites)
        await old_cluster.wait_until_caught_up()
        (await deployment.rebalance_shards("--retire=edge-5")).check_returncode()
        old_cluster.kill("edge-5")
        cluster = await deployment.configure_sites([1, 2, 3, 4], "--change-sites")
        old_cluster.kill("edge-4")  # No node has restarted with its new files.

        if misses_first_query:
            monkeypatch.setattr(site_changes, "_fetch_statuses", fetch_statuses)
        request = RebalanceRequest(lost_sites=("edge-4",))
        task = asyncio.create_task(
            site_changes.rebalance_shards(cluster.local.description, request, print)
        )
        try:
            while not task.done():
                assert "edge-5-0" not in (await cluster.get_status("edge-1"))["shard_holders"]
                await asyncio.wait([task], timeout=0.2)
        finally:
            task.cancel()
            old_cluster.kill(*old_cluster.sites)

        assert task.result().is_complete


async def test_lost_sites_are_determined_again_after_a_coordinator_restarts(monkeypatch):
    nodes = [SimpleNamespace(name=f"{site}-0", site=site, url=site) for site in "ad"]
    find_sites = AsyncMock(side_effect=[{"a": {"e"}}, {"a": set()}])
    send_request = AsyncMock(
        side_effect=[UnavailableError("down"), RebalanceStatus(True, 1, 0, [])]
    )
    monkeypatch.setattr(site_changes, "_find_unsettled_sites", find_sites)
    monkeypatch.setattr(NodeClient, "request_json", send_request)
    cluster_file = SimpleNamespace(nodes=nodes, admin_key="key")

    await site_changes.rebalance_shards(cluster_file, RebalanceRequest(lost_sites=("d",)), print)

    assert [call.args[-1].lost_sites for call in send_request.call_args_list] == [
        ("d", "e"),
        ("d",),
    ]


async def test_added_site_that_has_not_started_gets_no_shard_of_a_lost_one(monkeypatch):
    names = [f"{site}-0" for site in "abcde"]
    nodes = [SimpleNamespace(name=name, site=name[0], url=name) for name in names]
    status = {"configured_nodes": names, "shard_holders": names[:4]}
    monkeypatch.setattr(
        site_changes, "_fetch_statuses", AsyncMock(return_value=[status] * 3 + [{}] * 2)
    )

    sites = await site_changes._find_unsettled_sites(SimpleNamespace(nodes=nodes), {"d"})

    assert sites == {name: {"e"} for name in names[:3]}
