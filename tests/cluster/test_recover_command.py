"""`stickymoe recover` and `stickymoe upgrade` on node processes."""

import contextlib
import shutil
import tarfile
from pathlib import Path

from stickymoe.cluster.local import open_local_cluster
from tests.cluster.test_replica_faults import create_request
from tests.faults.test_site_changes import assert_replies_are_saved
from tests.support.cluster import TIMEOUT_S, RunningCluster, run_cluster
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import count_ports, create_topology
from tests.support.ports import lease_ports
from tests.support.waiting import wait_until
from tests.upgrade import fixture


async def save_replies(cluster):
    async with cluster.connect() as client:
        return {key: (await client.put_turn(key, 0, create_request(key))).reply for key in "abcdef"}


def run_admin_command(cluster, name, *options):
    return run_command(name, f"--cluster={cluster.cluster_file}", *options, timeout=TIMEOUT_S)


async def test_lost_site_and_a_restart_need_no_flag_and_no_lost_address(tmp_path):
    with run_cluster(tmp_path, create_topology(4)) as cluster:
        replies = await save_replies(cluster)
        cluster.wipe("edge-4")
        await cluster.restart("edge-2")
        assert (await cluster.get_status("edge-2"))["catching_up_shards"]
        refusal = run_admin_command(cluster, "recover")
        assert_usage_error(refusal, "edge-4-0", "--lost", "Nothing was changed")

        run_admin_command(cluster, "recover", "--lost=edge-4-0").check_returncode()

        await assert_replies_are_saved(cluster, replies)
        await wait_until(lambda: run_admin_command(cluster, "status").returncode == 0, TIMEOUT_S)


async def test_two_empty_disks_wait_for_the_command_that_status_names(tmp_path):
    with run_cluster(tmp_path, create_topology(3)) as cluster:
        await save_replies(cluster)
        cluster.wipe("edge-1", "edge-2")
        await cluster.restart("edge-1", "edge-2")

        await wait_until(
            lambda: "`stickymoe recover`" in run_admin_command(cluster, "status").stdout, TIMEOUT_S
        )
        assert_usage_error(run_admin_command(cluster, "recover"), "--accept-data-loss")
        result = run_admin_command(cluster, "recover", "--accept-data-loss")

        assert "accepted: 16 shards lack a quorum" in result.stdout, result.stderr
        await wait_until(lambda: run_admin_command(cluster, "status").returncode == 0, TIMEOUT_S)


async def test_copied_directory_is_recovered_at_its_start(tmp_path):
    with run_cluster(tmp_path / "original", create_topology(3)) as cluster:
        replies = await save_replies(cluster)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")

    with run_cluster(tmp_path / "copy", create_topology(3)) as cluster:
        await assert_replies_are_saved(cluster, replies)
        assert not list((tmp_path / "copy").rglob("turn-log.quarantined-*"))


async def test_documented_upgrade_steps(tmp_path):
    with tarfile.open(fixture.get_archive_path("5d0fafb")) as archive:
        archive.extractall(tmp_path, filter="data")
    root, topology = tmp_path / "balanced", fixture.create_site_topology()
    with contextlib.ExitStack() as stack:
        base_port = stack.enter_context(lease_ports(count_ports(topology)))
        local = stack.enter_context(open_local_cluster(topology, root, base_port))
        cluster = RunningCluster(local)
        result = run_command("upgrade", f"--cluster={root}")
        assert result.stdout.count(": upgraded") == len(local.nodes)
        await cluster.restart(*cluster.sites)
        local.write_cluster_file()
        assert_usage_error(run_command("upgrade", root), "is in use")
        assert_usage_error(run_admin_command(cluster, "upgrade", "--finish"), "has not caught up")
        assert "`stickymoe recover`" in run_admin_command(cluster, "status").stdout

        run_admin_command(cluster, "recover").check_returncode()
        await cluster.wait_until_caught_up()

        assert "upgrade --finish" in run_admin_command(cluster, "status").stdout
        other_path = tmp_path / "other-cluster"
        assert_usage_error(run_command("upgrade", "--finish", other_path), "does not exist")
        assert_usage_error(run_admin_command(cluster, "upgrade", "--finish", other_path), "either")
        run_admin_command(cluster, "upgrade", "--finish").check_returncode()
        assert not [
            path for node in cluster.nodes for path in Path(node.data_dir).glob("*original*")
        ]


def test_start_keeps_an_original_that_it_has_not_converted(tmp_path):
    with tarfile.open(fixture.get_archive_path("5d0fafb")) as archive:
        archive.extractall(tmp_path, filter="data")
    data_path, topology = Path("nodes/edge-2-0/data"), fixture.create_site_topology()
    unconverted_path = tmp_path / "balanced" / data_path / "turn-log.original-1"
    shutil.copy(tmp_path / "retire-step-1" / data_path / "turn-log.sqlite", unconverted_path)
    messages = []

    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, tmp_path / "balanced", base_port) as local,
    ):
        local.start_cluster(messages.append)

    assert "Recovered the turn log" in messages and unconverted_path.name in messages[-1]
    assert list((tmp_path / "balanced").rglob("turn-log.original-?")) == [unconverted_path]
