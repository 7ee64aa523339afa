"""A node's shard map comes from its cluster's present history, whatever its configuration."""

import contextlib
import tarfile
from pathlib import Path

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.local import LocalCluster
from stickymoe.config.cluster_file import load_cluster_file
from tests.cluster.test_replica_faults import create_request
from tests.support.cluster import TIMEOUT_S, RunningCluster, run_cluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until
from tests.upgrade import fixture


async def test_copy_from_before_a_start_on_empty_disks_is_refused(tmp_path):
    with run_cluster(tmp_path / "cluster") as cluster:
        restored_site, *other_sites = cluster.sites
        node = cluster.get_node(restored_site)
        async with cluster.connect() as client:
            for index in range(3):
                await client.put_turn("reused", index, create_request("old"))
        await cluster.restart(restored_site)
        await cluster.wait_until_caught_up()
        cluster.kill(*cluster.sites)
        Path(node.data_dir).rename(tmp_path / "backup")  # A copy would be quarantined.
        Path(node.data_dir).mkdir()
        cluster.wipe(*cluster.sites)
        await cluster.restart(*cluster.sites)
        await cluster.wait_until_caught_up()
        async with cluster.connect(*other_sites) as client:
            await client.put_turn("reused", 0, create_request("new"))
            cluster.wipe(restored_site)
            (tmp_path / "backup").rename(node.data_dir)

            cluster.local.start_nodes([node.name])

            await wait_until(lambda: not cluster.local.is_running(node.name), TIMEOUT_S)
            assert "different starts on empty disks" in cluster.read_log(restored_site)
            cluster.wipe(restored_site)
            await cluster.restart(restored_site)
            await cluster.wait_until_caught_up()
            turns = (await client.get_dialogue("reused")).turns
        assert [turn.message for turn in turns] == ["<new>"]


async def test_empty_disk_joins_although_init_has_no_record_of_the_site_change(tmp_path):
    with tarfile.open(fixture.get_archive_path("5d0fafb")) as archive:
        archive.extractall(tmp_path, filter="data")
    (tmp_path / "balanced" / "manifest.json").unlink()
    with run_cluster(tmp_path / "balanced", fixture.create_site_topology()) as cluster:
        wiped_site, other_site, *_ = cluster.sites
        await cluster.wait_until_caught_up()
        cluster.wipe(wiped_site)

        await cluster.restart(wiped_site)

        expected = (await cluster.get_status(other_site))["shard_map_version"]
        assert (await cluster.get_status(wiped_site))["shard_map_version"] == expected
        await cluster.wait_until_caught_up()


async def test_new_cluster_can_drop_a_site_that_never_started(tmp_path):
    base_port = reserve_ports(count_ports(create_topology(4)))

    def run_init(site_count, *options):
        path = write_topology_file(tmp_path / "topology.toml", create_topology(site_count))
        options += (f"--topology={path}", f"--data-dir={tmp_path}", f"--base-port={base_port}")
        return run_command("init", *options)

    def load_cluster():
        local = LocalCluster(ClusterDirectory(tmp_path), load_cluster_file(tmp_path))
        cleanup.callback(local.kill_nodes, local.nodes)
        return RunningCluster(local)

    with contextlib.ExitStack() as cleanup:
        run_init(4).check_returncode()
        cluster = load_cluster()
        sites = cluster.sites[:3]
        cluster.local.start_nodes(cluster.get_node(site).name for site in sites)
        await wait_until(
            lambda: all("node started" in cluster.read_log(site) for site in sites), TIMEOUT_S
        )

        result = run_command("rebalance", f"--cluster={tmp_path}", "--lost=edge-4")
        assert_usage_error(result, "start edge-4-0")
        assert_usage_error(run_init(4, "--change-sites"), "start edge-4-0")
        run_init(3, "--change-sites").check_returncode()

        cluster.kill(*sites)
        cluster = load_cluster()
        await cluster.restart(*sites)
        async with cluster.connect() as client:
            assert len((await client.put_turn("d", 0, create_request("d"))).saved_on) >= 2
