"""Backups can hold a shard map that names a site which the topology no longer has."""

import contextlib
import shutil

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
        assert_usage_error(await deployment.rebalance_shards("--lost=edge-5"), "unknown site")

        result = await deployment.rebalance_shards("--lost=edge-4", "--accept-data-loss")

        assert result.returncode == 0, result.stderr
        assert "its shard map names edge-4-0, which its configuration lacks" in status.stdout
        await assert_replies_are_saved(cluster, replies)
