"""Logs of format 1, which name no cluster, at the nodes of their own cluster and of another."""

import asyncio
import shutil
import sqlite3
import zlib
from contextlib import closing

import msgspec
import pytest

from stickymoe.turn_log import log_confirmer
from stickymoe.turn_log.log_file import LOG_FILE_NAME, REJECTED_FILE_PREFIX
from stickymoe.turn_log.sqlite_store import decode_fences
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster
from tests.support.transports import FINGERPRINT
from tests.support.waiting import wait_until

KEYS = [f"tenant/{index}" for index in range(8)]
OWN_TEXT, FOREIGN_TEXT = b"<production>", b"<staging>"
WAIT_MESSAGE = "turn log waits for confirmation"
# The first release stored no fences.
for_both_releases = pytest.mark.parametrize("has_fences", [False, True])


@pytest.fixture
async def create_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(log_confirmer, "POLL_INTERVAL_S", 0.05)
    monkeypatch.setattr(log_confirmer, "POLLS_PER_WARNING", 1)
    clusters = []

    async def create_cluster(text, keys=KEYS, site_count=3, node_count=1):
        topology = create_topology(site_count, {"node_count": node_count}, log_replicas=3)
        clusters.append(LogCluster(create_node_configs(tmp_path / str(len(clusters)), topology)))
        await start_cluster(cluster := clusters[-1])
        await append_to_all_replicas(cluster, text, keys)
        return cluster

    yield create_cluster
    for cluster in clusters:
        await cluster.stop()


def start_nodes(nodes):
    return asyncio.gather(*(asyncio.wait_for(node.start(), WAIT_TIMEOUT_S) for node in nodes))


async def start_cluster(cluster):
    await start_nodes(node for node in cluster.nodes if node.log is None)
    await cluster.wait_until_caught_up()


async def restart_cluster(cluster):
    await cluster.stop()
    await start_cluster(cluster)


async def append_to_all_replicas(cluster, text, keys=KEYS):
    for key in keys:
        view = await cluster.nodes[-1].append_payloads(key, [text])
        for node in cluster.get_replicas(key):
            await node.wait_until_stored(key, view.payloads)


async def delete_at_all_replicas(cluster, keys):
    for key in keys:
        await cluster.nodes[-1].log.open_dialogue(key).delete()
        for node in cluster.get_replicas(key):
            await node.wait_until_stored(key, [])


def remove_directory_items(compressed_fences):
    fences = {
        shard: {node: fence for node, fence in items.items() if not node.startswith("#")}
        for shard, items in decode_fences(compressed_fences).items()
    }
    return zlib.compress(msgspec.msgpack.encode(fences))


async def convert_to_format_1(nodes, has_fences=True):
    identity = zlib.compress(f"format_version=1 and model fingerprint={FINGERPRINT}".encode())
    for node in nodes:
        await node.stop()
        with closing(sqlite3.connect(node.config.data_dir / LOG_FILE_NAME)) as database, database:
            (compressed,) = database.execute("SELECT fences FROM fences").fetchone()
            database.execute("UPDATE fences SET fences = ?", (remove_directory_items(compressed),))
            for table in (
                "cluster",
                "metadata_copy",
                "fences_copy",
                *([] if has_fences else ["fences"]),
            ):
                database.execute(f"DROP TABLE {table}")
            database.execute("UPDATE metadata SET identity = ?", (identity,))


async def restore_node(node, source_directory):
    await node.wipe_disk()
    shutil.copytree(source_directory, node.config.data_dir)


async def install_foreign_logs(nodes, foreign_cluster, has_fences=True):
    await restart_cluster(foreign_cluster)  # Raises its fences above those of `nodes`.
    await convert_to_format_1(foreign_cluster.nodes, has_fences)
    for node, source in zip(nodes, foreign_cluster.nodes, strict=False):
        await restore_node(node, source.config.data_dir)


async def assert_payloads(cluster, expected, keys=KEYS):
    for node in cluster.nodes:
        assert not node.log.is_fenced
        for key in keys:
            assert (await node.read_dialogue(key)).payloads == expected


def read_rejected_files(node):
    paths = node.config.data_dir.glob(f"{REJECTED_FILE_PREFIX}*")
    return b"".join(path.read_bytes() for path in paths)


async def wait_until_undecided(caplog, unreachable_count):
    await wait_until(
        lambda: any(
            record.msg == WAIT_MESSAGE and len(record.unreachable_nodes) == unreachable_count
            for record in caplog.records
        )
    )


@for_both_releases
@pytest.mark.parametrize("peer_state", ["running", "stopped", "upgrading"])
async def test_foreign_log_is_renamed_and_harms_no_peer(
    create_cluster, caplog, peer_state, has_fences
):
    cluster = await create_cluster(OWN_TEXT)
    node, *peers = cluster.nodes
    await install_foreign_logs([node], await create_cluster(FOREIGN_TEXT), has_fences)
    if peer_state == "upgrading":
        await convert_to_format_1(peers, has_fences)
    elif peer_state == "stopped":
        await cluster.stop()

    start = start_nodes([node])
    if peer_state == "stopped":
        await wait_until_undecided(caplog, unreachable_count=2)
    await asyncio.gather(start, start_nodes(peer for peer in peers if peer.log is None))

    await cluster.wait_until_caught_up()
    await assert_payloads(cluster, [OWN_TEXT])
    assert FOREIGN_TEXT in read_rejected_files(node)
    assert not any(map(read_rejected_files, peers))


async def test_nodes_of_one_site_do_not_confirm_each_other(create_cluster):
    cluster = await create_cluster(OWN_TEXT, node_count=2)
    await convert_to_format_1(cluster.nodes)
    await install_foreign_logs(cluster.nodes[:2], await create_cluster(FOREIGN_TEXT, node_count=2))

    await start_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])


async def test_two_foreign_sites_do_not_outvote_a_bound_log(create_cluster, caplog):
    cluster = await create_cluster(OWN_TEXT)
    *nodes, intact_node = cluster.nodes
    await install_foreign_logs(nodes, await create_cluster(FOREIGN_TEXT))

    start = start_nodes(nodes)

    await wait_until_undecided(caplog, unreachable_count=0)
    assert await intact_node.get_stored_payloads(KEYS[0]) == [OWN_TEXT]
    assert start.cancel()
    await asyncio.gather(start, return_exceptions=True)


@pytest.mark.parametrize("is_foreign", [False, True])
async def test_salvaged_log_needs_confirmation_too(create_cluster, caplog, is_foreign):
    cluster = await create_cluster(OWN_TEXT)
    node = cluster.nodes[0]
    await convert_to_format_1([node])
    if is_foreign:
        await install_foreign_logs([node], await create_cluster(FOREIGN_TEXT))
    path = node.config.data_dir / LOG_FILE_NAME
    path.write_bytes(path.read_bytes().replace(KEYS[0].encode(), KEYS[0].upper().encode()))

    await start_cluster(cluster)

    assert "turn log is corrupt" in caplog.messages
    await assert_payloads(cluster, [OWN_TEXT])
    assert bool(read_rejected_files(node)) == is_foreign


@for_both_releases
async def test_upgrade_does_not_wait_for_a_late_node(create_cluster, has_fences):
    cluster = await create_cluster(OWN_TEXT)
    await convert_to_format_1(cluster.nodes, has_fences)

    await start_nodes(cluster.nodes[1:])
    await restart_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])
    assert not any(map(read_rejected_files, cluster.nodes))


@pytest.mark.parametrize("live_count", [0, 1])
async def test_upgrade_keeps_logs_that_hold_only_a_tombstone(create_cluster, live_count):
    deleted_key, *live_keys = keys = KEYS[: live_count + 1]
    cluster = await create_cluster(OWN_TEXT, keys, site_count=6)
    await delete_at_all_replicas(cluster, [deleted_key])
    await convert_to_format_1(cluster.nodes, has_fences=False)

    await start_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT], live_keys)
    assert (await cluster.nodes[0].read_dialogue(deleted_key)).is_deleted


@pytest.mark.parametrize("has_common_turns", [False, True])
async def test_node_returns_with_an_old_log_whose_ballots_are_all_superseded(
    create_cluster, tmp_path, has_common_turns
):
    cluster = await create_cluster(OWN_TEXT, KEYS[:2])
    node = cluster.nodes[0]
    await convert_to_format_1([node])
    backup_directory = shutil.copytree(node.config.data_dir, tmp_path / "backup")
    await restart_cluster(cluster)
    await append_to_all_replicas(cluster, b"later")
    await delete_at_all_replicas(cluster, KEYS[: 1 if has_common_turns else 2])
    await restart_cluster(cluster)
    await restore_node(node, backup_directory)

    await start_cluster(cluster)

    await assert_payloads(cluster, [b"later"], KEYS[2:])
    assert (await node.read_dialogue(KEYS[0])).is_deleted
    assert bool(read_rejected_files(node)) != has_common_turns


async def test_only_surviving_log_restores_an_empty_cluster(create_cluster):
    cluster = await create_cluster(OWN_TEXT)
    await convert_to_format_1(cluster.nodes)
    for node in cluster.nodes[1:]:
        await node.wipe_disk()

    await start_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/other-clusters-log.md")
async def test_cluster_without_dialogues_adopts_no_foreign_log(create_cluster):
    cluster = await create_cluster(OWN_TEXT, [])
    foreign_cluster = await create_cluster(FOREIGN_TEXT)
    await install_foreign_logs(cluster.nodes[:1], foreign_cluster, has_fences=False)

    await restart_cluster(cluster)

    await assert_payloads(cluster, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/other-clusters-log.md")
async def test_two_foreign_sites_do_not_outvote_a_log_of_format_1(create_cluster):
    cluster = await create_cluster(OWN_TEXT)
    await convert_to_format_1(cluster.nodes)
    await install_foreign_logs(cluster.nodes[:2], await create_cluster(FOREIGN_TEXT))

    await start_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])


async def test_file_that_the_warning_names_ends_the_wait(create_cluster, caplog):
    cluster = await create_cluster(OWN_TEXT)
    await convert_to_format_1(cluster.nodes)
    node = cluster.nodes[0]
    start = start_nodes([node])
    await wait_until_undecided(caplog, unreachable_count=2)
    reason = next(record.reason for record in caplog.records if record.msg == WAIT_MESSAGE)
    acceptance_path = node.config.data_dir / "accept-authority-none"
    assert reason.endswith(str(acceptance_path))

    acceptance_path.touch()

    await start
    assert await node.get_stored_payloads(KEYS[0]) == [OWN_TEXT]
    assert not acceptance_path.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-replica-group.md")
async def test_late_group_of_replicas_opens_after_the_others_have_restarted(create_cluster, caplog):
    cluster = await create_cluster(OWN_TEXT, [], site_count=6)
    early_nodes = cluster.get_replicas(KEYS[0])
    late_nodes = [node for node in cluster.nodes if node not in early_nodes]
    late_key = next(key for key in map(str, range(1000)) if cluster.get_replicas(key) == late_nodes)
    for nodes, key in ((early_nodes, KEYS[0]), (late_nodes, late_key)):
        await nodes[0].append_payloads(key, [OWN_TEXT])
        await asyncio.gather(*(node.wait_until_stored(key, [OWN_TEXT]) for node in nodes))
    await convert_to_format_1(cluster.nodes, has_fences=False)
    await start_nodes(early_nodes)
    await cluster.stop()
    await start_nodes(early_nodes)

    start = start_nodes(late_nodes)
    undecided = asyncio.create_task(wait_until_undecided(caplog, unreachable_count=0))
    finished, _ = await asyncio.wait([start, undecided], return_when=asyncio.FIRST_COMPLETED)

    start.cancel()
    undecided.cancel()
    await asyncio.gather(start, undecided, return_exceptions=True)
    assert start in finished, "the late nodes wait for the operator"
