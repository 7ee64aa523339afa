"""Replicas whose data directories are empty, copied or moved."""

import asyncio
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.transport.rpc.methods import ConnectionLostError
from stickymoe.turn_log.core.recovery import messages
from stickymoe.turn_log.directory_id import read_directory_id
from tests.support.bit_flips import flip_bit
from tests.support.log_cluster import LogNode
from tests.support.log_histories import recover_cluster, start_joining_nodes
from tests.support.waiting import wait_until
from tests.turn_log.test_damage import KEY, PAYLOADS, save_on_all_replicas

TIMEOUT_S = 120


@pytest.fixture(autouse=True)
def require_birth_times(tmp_path):
    if subprocess.check_output(["stat", "--printf=%W", tmp_path]) == b"0":
        pytest.skip("the file system records no birth time")


async def move_directories(nodes):
    for node in nodes:
        await node.stop()
        directory = node.config.data_dir
        original = directory.rename(directory.with_name(f"{directory.name}-original"))
        shutil.copytree(original, directory)
    await asyncio.gather(*(node.start() for node in nodes))


async def assert_needs_recovery(node):
    def is_settled():
        return node.log.get_statistics().needs_recovery or not node.log.catching_up_shards

    await wait_until(is_settled, TIMEOUT_S)
    assert node.log.catching_up_shards, "two successors caught up from each other"


def list_kept_files(node):
    return node.log.get_statistics().kept_files


def test_directory_keeps_its_id_through_writes_and_a_rename(tmp_path):
    directory = tmp_path / "data"
    directory.mkdir()
    expected = read_directory_id(directory)

    (directory / "file").touch()
    directory.chmod(0o700)

    assert read_directory_id(directory.rename(tmp_path / "renamed")) == expected


@pytest.mark.parametrize("is_copy", [False, True])
async def test_two_successors_wait_and_an_original_directory_restores_every_turn(
    cluster, tmp_path, is_copy
):
    *old_nodes, survivor = await save_on_all_replicas(cluster, KEY, [b"first"])
    successors = []
    for node in old_nodes:
        successors.append(
            LogNode(replace(node.config, data_dir=tmp_path / f"new-{node.name}"), node.timeouts)
        )
        if is_copy:
            await node.stop()
            shutil.copytree(node.config.data_dir, successors[-1].config.data_dir)
            await node.start()
    await cluster.wait_until_caught_up()
    cluster.isolate_node(survivor)
    await old_nodes[0].append_payloads(KEY, [b"only on the old disks"])
    for node in old_nodes:
        cluster.isolate_node(node)
        node.release_address()
    survivor.transport.set_blocked_sites([])
    cluster.nodes += successors

    await start_joining_nodes(successors)

    await assert_needs_recovery(successors[1])
    with pytest.raises(UnavailableError):
        await survivor.append_payloads(KEY, [b"via the successors"])
    for node in (*old_nodes, successors[0]):
        await node.stop()
    await old_nodes[0].start()
    # Its successor has voted on other shards, so the original directory is stale too.
    await recover_cluster(cluster, accept_data_loss=True)
    assert (await survivor.read_dialogue(KEY)).payloads == [b"first", b"only on the old disks"]
    await wait_until(lambda: not successors[1].log.get_statistics().needs_recovery)


async def test_former_directory_and_an_empty_one_do_not_catch_up_from_each_other(cluster, tmp_path):
    former, wiped, survivor = await save_on_all_replicas(cluster, KEY, [b"first"])
    await former.stop()
    cluster.nodes.append(
        moved := LogNode(replace(former.config, data_dir=tmp_path / "moved"), former.timeouts)
    )
    await moved.start()
    await cluster.wait_until_caught_up()
    await survivor.stop()
    await moved.append_payloads(KEY, [b"second"])
    await moved.stop()
    await wiped.wipe_disk()

    await start_joining_nodes([former, wiped, survivor])

    await assert_needs_recovery(wiped)
    await former.stop()
    await moved.start()
    await recover_cluster(cluster, accept_data_loss=True)
    assert (await survivor.read_dialogue(KEY)).payloads == [b"first", b"second"]


async def test_recovery_keeps_the_turns_that_only_the_moved_directories_have(cluster):
    *moved, survivor = await save_on_all_replicas(cluster, KEY, [b"first"])
    await survivor.stop()
    await moved[0].append_payloads(KEY, [b"second"])
    await move_directories(moved)
    await survivor.start()
    await assert_needs_recovery(moved[0])

    await recover_cluster(cluster)

    assert (await survivor.read_dialogue(KEY)).payloads == [b"first", b"second"]


async def test_recovery_keeps_the_quarantined_files_of_a_damaged_dialogue(cluster):
    replicas = await save_on_all_replicas(cluster, KEY, PAYLOADS)
    await cluster.stop()
    await move_directories(cluster.nodes)
    await cluster.stop()
    paths = [node.config.data_dir / "turn-log.quarantined-1" for node in replicas]
    for path in paths:
        flip_bit(path, 8 * path.read_bytes().index(b"<second>"))
    await start_joining_nodes(cluster.nodes)

    with pytest.raises(UsageError, match="every copy of some turns is damaged"):
        await recover_cluster(cluster)
    findings = await recover_cluster(cluster, accept_data_loss=True)

    assert all(b"<first>" in path.read_bytes() for path in paths)
    assert "every copy of some turns is damaged" in findings[-1]


async def test_recovery_repeats_the_requests_whose_responses_are_lost(cluster, monkeypatch):
    replicas = await save_on_all_replicas(cluster, KEY, [b"first"])
    await cluster.stop()
    await move_directories(cluster.nodes)
    transport, lost_calls = cluster.nodes[0].transport, set()
    call_stream = transport.call_stream

    async def lose_first_response(node, method, request, on_item):
        response = await call_stream(node, method, request, on_item)
        call = node, type(request)
        is_repeatable = type(request) in messages.RESPONSE_TYPES.keys() - {messages.ListFiles}
        if is_repeatable and call not in lost_calls:
            lost_calls.add(call)
            raise ConnectionLostError("the response was lost")
        return response

    monkeypatch.setattr(transport, "call_stream", lose_first_response)

    await recover_cluster(cluster)

    lost_types = {request_type for _, request_type in lost_calls}
    assert lost_types >= {messages.Freeze, messages.WriteLogs, messages.Verify, messages.Commit}
    assert (await replicas[0].read_dialogue(KEY)).payloads == [b"first"]


@pytest.mark.parametrize("is_together", [False, True])
async def test_moved_cluster_needs_no_flag_and_keeps_no_second_file(cluster, is_together):
    replicas = await save_on_all_replicas(cluster, KEY, [b"first"])

    for nodes in [cluster.nodes] if is_together else [[node] for node in replicas]:
        await move_directories(nodes)
        await (recover_cluster(cluster) if is_together else cluster.wait_until_caught_up())

    assert (await replicas[0].read_dialogue(KEY)).payloads == [b"first"]
    await wait_until(lambda: not any(map(list_kept_files, cluster.nodes)), TIMEOUT_S)


async def test_deletion_reaches_a_quarantined_file_while_its_shard_waits(cluster):
    moved, stopped, survivor = await save_on_all_replicas(cluster, KEY, [b"secret text"])
    await moved.stop()
    await survivor.log.open_dialogue(KEY).delete()
    await stopped.stop()

    await move_directories([moved])

    await wait_until(lambda: b"secret text" not in moved.read_disk_bytes(), TIMEOUT_S)
    assert moved.log.catching_up_shards and list_kept_files(moved)
