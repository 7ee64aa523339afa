"""Logs of formats 1 and 2, at the nodes of their own cluster and of another."""

import itertools
import os
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.data_directory import FILE_SUFFIXES, LOG_FILE_NAME, ORIGINAL_FILE_PREFIX
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import LogIdentity, encode_identity, read_authority_id
from stickymoe.turn_log.sqlite_pages import PageReader
from stickymoe.turn_log.upgrade import upgrade_log
from tests.support.bit_flips import flip_bit
from tests.support.configs import create_node_configs, create_topology
from tests.support.disks import limit_file_size
from tests.support.log_cluster import LogCluster
from tests.support.log_formats import RELEASED_MODEL, convert_to_earlier_format
from tests.support.log_histories import (
    append_to_all_replicas,
    create_first_timeline,
    delete_at_all_replicas,
    recover_cluster,
    restore_node,
    start_joining_nodes,
)
from tests.support.log_stores import write_payload

KEYS = [f"tenant/{index}" for index in range(8)]
OWN_TEXT, FOREIGN_TEXT = b"<production>", b"<staging>"
SECOND_TEXT = b"<second>"
ORIGINAL_NAME = f"{ORIGINAL_FILE_PREFIX}1"
for_both_formats = pytest.mark.parametrize("format_version", [1, 2])


@pytest.fixture
async def create_cluster(tmp_path):
    clusters = []

    async def create_cluster(text, keys=KEYS, site_count=3, **topology_fields):
        topology = create_topology(site_count, **topology_fields)
        clusters.append(LogCluster(create_node_configs(tmp_path / str(len(clusters)), topology)))
        await create_first_timeline(cluster := clusters[-1])
        await append_to_all_replicas(cluster, text, keys)
        return cluster

    yield create_cluster
    for cluster in clusters:
        await cluster.stop()


async def convert_cluster(cluster, format_version, **options):
    await cluster.stop()
    for node in cluster.nodes:
        convert_to_earlier_format(node.config.data_dir, format_version, **options)


def upgrade_node(node):
    identity = LogIdentity(read_authority_id(node.config.ca_file), node.name)
    return upgrade_log(node.config.data_dir, identity)


async def upgrade_and_start(cluster):
    assert all(map(upgrade_node, cluster.nodes))
    await start_joining_nodes(cluster.nodes)


async def assert_payloads(cluster, expected, keys=KEYS):
    for node, key in itertools.product(cluster.nodes, keys):
        assert (await node.read_dialogue(key)).payloads == expected


def read_database(path):
    paths = {suffix: Path(f"{path}{suffix}") for suffix in FILE_SUFFIXES}
    return {suffix: item.read_bytes() for suffix, item in paths.items() if item.exists()}


async def copy_logs(cluster, output_directory):
    await cluster.stop()
    return [
        shutil.copytree(node.config.data_dir, output_directory / node.name)
        for node in cluster.nodes
    ]


@for_both_formats
async def test_upgrade_keeps_turns_deletions_and_the_original(create_cluster, format_version):
    cluster = await create_cluster(OWN_TEXT, site_count=6, log_replicas=3)
    await delete_at_all_replicas(cluster, KEYS[:1])
    await convert_cluster(cluster, format_version)
    node = cluster.nodes[0]
    original = (node.config.data_dir / LOG_FILE_NAME).read_bytes()

    await upgrade_and_start(cluster)
    with pytest.raises(UnavailableError):
        await node.read_dialogue(KEYS[1])
    with pytest.raises(UsageError, match="has not caught up"):
        await node.log.recovery.finish_upgrade()
    assert await recover_cluster(cluster) == []

    await assert_payloads(cluster, [OWN_TEXT], KEYS[1:])
    assert (await node.read_dialogue(KEYS[0])).is_deleted
    assert node.log.shard_map.released_model == RELEASED_MODEL and node.log.get_recovery_version()
    assert (node.config.data_dir / ORIGINAL_NAME).read_bytes() == original
    await node.log.recovery.finish_upgrade()
    assert not list(node.config.data_dir.glob(f"{ORIGINAL_FILE_PREFIX}*"))


@for_both_formats
async def test_undecided_turn_needs_no_flag(create_cluster, format_version):
    cluster = await create_cluster(OWN_TEXT)
    node = cluster.nodes[0]
    cluster.isolate_node(node)
    await node.run_on_store(lambda store: write_payload(store, "tenant/new", b"undecided"))
    await convert_cluster(cluster, format_version)

    await upgrade_and_start(cluster)

    assert await recover_cluster(cluster) == []


@pytest.mark.parametrize("is_started_first", [False, True])
async def test_turns_that_are_only_in_the_wal_are_upgraded(create_cluster, is_started_first):
    cluster = await create_cluster(OWN_TEXT)
    await delete_at_all_replicas(cluster, KEYS[:1])
    await convert_cluster(cluster, 1, is_killed=True)
    directory = cluster.nodes[0].config.data_dir
    original = read_database(directory / LOG_FILE_NAME)
    assert OWN_TEXT in original["-wal"] and OWN_TEXT not in original[""]
    if is_started_first:
        await start_joining_nodes(cluster.nodes)
        await cluster.stop()

    await upgrade_and_start(cluster)

    assert await recover_cluster(cluster) == []
    await assert_payloads(cluster, [OWN_TEXT], KEYS[1:])
    assert (await cluster.nodes[0].read_dialogue(KEYS[0])).is_deleted
    assert read_database(directory / ORIGINAL_NAME) == original
    await cluster.nodes[0].log.recovery.finish_upgrade()
    assert not list(directory.glob(f"{ORIGINAL_FILE_PREFIX}*"))


def damage_original(node, target):
    path, key = node.config.data_dir / LOG_FILE_NAME, KEYS[0].encode()
    data = path.read_bytes()
    offset = data.index(SECOND_TEXT if target == "entry" else key)
    if target == "page of heads":
        start = offset // 1024 * 1024
        path.write_bytes(data[:start] + bytes(1024) + data[start + 1024 :])
    else:
        flip_bit(path, 8 * offset)


@pytest.mark.parametrize("target", ["entry", "head", "purged head", "page of heads"])
@pytest.mark.parametrize("damaged_count", [1, 2])
async def test_damaged_original_does_not_count_as_complete(create_cluster, target, damaged_count):
    """The two damaged files may have been the only ones with a saved turn or deletion."""
    cluster = await create_cluster(OWN_TEXT)
    await append_to_all_replicas(cluster, SECOND_TEXT, KEYS[:1])
    if target == "purged head":
        await delete_at_all_replicas(cluster, KEYS[:1])
    await convert_cluster(cluster, 1)
    for node in cluster.nodes[:damaged_count]:
        damage_original(node, target)
    await upgrade_and_start(cluster)

    if damaged_count > 1:
        with pytest.raises(UsageError, match=r"lack a quorum.*--accept-data-loss"):
            await recover_cluster(cluster)
    await recover_cluster(cluster, accept_data_loss=damaged_count > 1)

    expected = [] if target == "purged head" else [OWN_TEXT, SECOND_TEXT]
    await assert_payloads(cluster, expected, KEYS[:1])
    await assert_payloads(cluster, [OWN_TEXT], KEYS[1:])


async def test_nodes_that_started_before_the_upgrade_create_no_empty_log(create_cluster):
    cluster = await create_cluster(OWN_TEXT)
    await convert_cluster(cluster, 2)
    await start_joining_nodes(cluster.nodes)

    await (
        cluster.nodes[0]
        .log.recovery.create_recovery(is_needed=lambda files: files.is_empty)
        .run_phases()
    )
    with pytest.raises(UsageError, match="needs `stickymoe upgrade`"):
        await recover_cluster(cluster)

    await cluster.stop()
    await upgrade_and_start(cluster)
    await recover_cluster(cluster)
    await assert_payloads(cluster, [OWN_TEXT])


async def test_earlier_format_beside_a_timeline_is_kept_and_not_merged(create_cluster):
    cluster, foreign = await create_cluster(OWN_TEXT), await create_cluster(FOREIGN_TEXT)
    await convert_cluster(foreign, 1)
    node = cluster.nodes[0]
    await restore_node(node, foreign.nodes[0].config.data_dir)

    await start_joining_nodes([node])

    await cluster.wait_until_caught_up()
    await assert_payloads(cluster, [OWN_TEXT])
    assert FOREIGN_TEXT in (node.config.data_dir / ORIGINAL_NAME).read_bytes()


async def assert_original_is_kept(node, name=ORIGINAL_NAME):
    with pytest.raises(UsageError, match=f"no recovery has merged all of {name},"):
        await node.log.recovery.finish_upgrade()
    assert [path.name for path in node.config.data_dir.glob(f"{ORIGINAL_FILE_PREFIX}?")] == [name]


@pytest.mark.parametrize("cause", ["not converted", "excluded", "damaged", "changed", "second"])
async def test_finish_keeps_an_original_that_was_not_merged_whole(create_cluster, cause):
    cluster = await create_cluster(OWN_TEXT)
    await append_to_all_replicas(cluster, SECOND_TEXT, KEYS[:1])
    await convert_cluster(cluster, 2)
    node, *others = cluster.nodes
    original_path = node.config.data_dir / ORIGINAL_NAME
    if cause == "damaged":
        damage_original(node, "entry")
    if cause == "second":
        shutil.copy(others[0].config.data_dir / LOG_FILE_NAME, original_path)
        flip_bit(original_path, 8 * original_path.read_bytes().index(OWN_TEXT))
    assert all(map(upgrade_node, others if cause == "not converted" else cluster.nodes))
    if cause == "changed":
        flip_bit(original_path, 8 * original_path.read_bytes().index(OWN_TEXT))
    await start_joining_nodes(cluster.nodes)
    await recover_cluster(cluster, excluded_labels=[node.name] if cause == "excluded" else [])

    await assert_original_is_kept(node)
    await others[0].log.recovery.finish_upgrade()
    assert not (others[0].config.data_dir / ORIGINAL_NAME).exists()


@pytest.mark.parametrize("old_count", [1, 2])
@pytest.mark.parametrize(
    "old_fences",
    [{}, {"#directory:1:0:1": [0, 0, 0]}, {"#withheld:0": [0, 0, 0]}],
    ids=["earlier process", "catching up", "withheld"],
)
async def test_fences_expose_an_incomplete_original(create_cluster, old_fences, old_count):
    cluster = await create_cluster(OWN_TEXT)
    await cluster.stop()
    fences = {node.name: [0, 2, 7] for node in cluster.nodes}
    for index, node in enumerate(cluster.nodes):
        changes = (old_fences or {node.name: [0, 1, 7]}) if index < old_count else {}
        convert_to_earlier_format(node.config.data_dir, 2, fences=fences | changes)
    await upgrade_and_start(cluster)

    if old_count > 1:
        with pytest.raises(UsageError, match=r"lack a quorum.*--accept-data-loss"):
            await recover_cluster(cluster)
    await recover_cluster(cluster, accept_data_loss=old_count > 1)

    await assert_payloads(cluster, [OWN_TEXT])


@pytest.mark.parametrize("old_count", [1, 2])
@pytest.mark.parametrize("old_keys", [KEYS, []], ids=["earlier turns", "no keys"])
async def test_saved_turns_expose_an_old_original(create_cluster, tmp_path, old_keys, old_count):
    cluster = await create_cluster(OWN_TEXT, old_keys)
    copies = await copy_logs(cluster, tmp_path / "old")
    await start_joining_nodes(cluster.nodes)
    await cluster.wait_until_caught_up()
    for _ in range(2):
        await append_to_all_replicas(cluster, SECOND_TEXT, KEYS[:1])
    await cluster.stop()
    for node, directory in zip(cluster.nodes[:old_count], copies, strict=False):
        await restore_node(node, directory)
    await convert_cluster(cluster, 2)
    await upgrade_and_start(cluster)

    if old_count > 1:
        with pytest.raises(UsageError, match=r"1 keys .* is an old copy.*--accept-data-loss"):
            await recover_cluster(cluster)
    await recover_cluster(cluster, accept_data_loss=old_count > 1)

    expected = [OWN_TEXT] * bool(old_keys) + [SECOND_TEXT] * 2
    await assert_payloads(cluster, expected, KEYS[:1])


async def test_foreign_log_of_format_2_is_refused(create_cluster):
    cluster, foreign = await create_cluster(OWN_TEXT), await create_cluster(FOREIGN_TEXT)
    await convert_cluster(foreign, 2)
    await restore_node(cluster.nodes[0], foreign.nodes[0].config.data_dir)

    with pytest.raises(UsageError, match="belongs to another cluster"):
        upgrade_node(cluster.nodes[0])


@pytest.mark.parametrize("foreign_count", [1, 2])
@pytest.mark.parametrize("own_keys", [KEYS, ["tenant/own"]], ids=["same keys", "other keys"])
async def test_operator_chooses_between_logs_of_format_1(create_cluster, foreign_count, own_keys):
    cluster, foreign = await create_cluster(OWN_TEXT, own_keys), await create_cluster(FOREIGN_TEXT)
    await append_to_all_replicas(foreign, FOREIGN_TEXT, KEYS)
    await convert_cluster(cluster, 1)
    await convert_cluster(foreign, 1)
    replaced = cluster.nodes[:foreign_count]
    for node, source in zip(replaced, foreign.nodes, strict=False):
        await restore_node(node, source.config.data_dir)
    await upgrade_and_start(cluster)

    with pytest.raises(UsageError, match="--exclude"):
        await recover_cluster(cluster)
    excluded = [node.name for node in replaced]
    await recover_cluster(cluster, excluded_labels=excluded, accept_data_loss=foreign_count > 1)

    await assert_payloads(cluster, [OWN_TEXT], own_keys)
    await assert_payloads(cluster, [], {*KEYS} - {*own_keys})
    assert FOREIGN_TEXT in (replaced[0].config.data_dir / "turn-log.quarantined-1").read_bytes()


async def test_cluster_without_dialogues_adopts_no_foreign_log(create_cluster):
    cluster, foreign = await create_cluster(OWN_TEXT, []), await create_cluster(FOREIGN_TEXT)
    await convert_cluster(cluster, 1)
    await convert_cluster(foreign, 1)
    await restore_node(cluster.nodes[0], foreign.nodes[0].config.data_dir)
    await upgrade_and_start(cluster)

    with pytest.raises(UsageError, match="would add turns that no quorum has"):
        await recover_cluster(cluster)


@pytest.mark.parametrize("clone_change", ["turn", "deletion"])
@for_both_formats
async def test_log_of_a_cloned_cluster_replaces_no_turn(
    create_cluster, tmp_path, clone_change, format_version
):
    cluster = await create_cluster(b"common", KEYS[:1])
    histories = {"common": await copy_logs(cluster, tmp_path / "common")}
    for label in ("saved", "clone"):
        for node, directory in zip(cluster.nodes, histories["common"], strict=True):
            await restore_node(node, directory)
        await start_joining_nodes(cluster.nodes)
        await recover_cluster(cluster)
        await append_to_all_replicas(cluster, label.encode(), KEYS[:1])
        if (label, clone_change) == ("clone", "deletion"):
            await delete_at_all_replicas(cluster, KEYS[:1])
        histories[label] = await copy_logs(cluster, tmp_path / label)
    for node, directory in zip(
        cluster.nodes, [histories["clone"][0], *histories["saved"][1:]], strict=True
    ):
        await restore_node(node, directory)
    await convert_cluster(cluster, format_version)
    await upgrade_and_start(cluster)

    with pytest.raises(UsageError, match=f"{cluster.nodes[0].name} .1 keys.*--accept-conflicts"):
        await recover_cluster(cluster)
    await recover_cluster(cluster, accept_conflicts=True)

    await assert_payloads(cluster, [b"common", b"saved"], KEYS[:1])


@for_both_formats
async def test_backup_from_before_an_earlier_recovery_erases_no_turn(
    create_cluster, tmp_path, format_version
):
    cluster = await create_cluster(OWN_TEXT)
    copies = await copy_logs(cluster, tmp_path / "recovered")
    await start_joining_nodes(cluster.nodes)
    await cluster.wait_until_caught_up()
    await delete_at_all_replicas(cluster, KEYS)
    await convert_cluster(cluster, format_version)
    for node, directory in zip(cluster.nodes[1:], copies[1:], strict=True):
        await restore_node(node, directory)
        convert_to_earlier_format(node.config.data_dir, format_version, recovery_epoch=100_000)
    await upgrade_and_start(cluster)

    with pytest.raises(UsageError, match="--accept-conflicts"):
        await recover_cluster(cluster)
    await recover_cluster(cluster, excluded_labels=[cluster.nodes[0].name])

    await assert_payloads(cluster, [OWN_TEXT])


@pytest.mark.parametrize("map_version", [0, 1])
async def test_swapped_logs_are_copied_to_their_members(create_cluster, map_version):
    cluster = await create_cluster(OWN_TEXT, site_count=5)
    await convert_cluster(cluster, 1, recovery_epoch=map_version)
    directories = [node.config.data_dir for node in cluster.nodes]
    moved = [path.rename(path.with_name("moved")) for path in directories]
    for source, destination in zip(moved, [*directories[2:], *directories[:2]], strict=True):
        source.rename(destination)

    await upgrade_and_start(cluster)
    await recover_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])


async def test_recovery_names_and_awaits_a_late_node(create_cluster):
    cluster = await create_cluster(OWN_TEXT)
    await convert_cluster(cluster, 1)
    assert all(map(upgrade_node, cluster.nodes))
    await start_joining_nodes(cluster.nodes[:2])

    with pytest.raises(UnavailableError, match=cluster.nodes[2].name):
        await recover_cluster(cluster)
    await start_joining_nodes(cluster.nodes)
    await recover_cluster(cluster)

    await assert_payloads(cluster, [OWN_TEXT])


@pytest.fixture
def earlier_log(tmp_path, request):
    log_file = LogFile(tmp_path / "data", LogIdentity("authority", "node"))
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", OWN_TEXT)
        store.commit()
    convert_to_earlier_format(log_file.path.parent, *getattr(request, "param", [2]))
    return log_file


def finish_and_read(directory):
    upgrade_log(directory, LogIdentity("authority", "node"))
    with closing(LogFile(directory).open_store()) as store:
        assert store.metadata.is_frozen(store.shard_map)
        return [entry.payload for entry in store.get_entries("key", 0)]


@pytest.mark.parametrize(
    "earlier_log", [(2,), (1, 0, True)], ids=["format 2", "format 1 with a WAL"], indirect=True
)
def test_upgrade_can_be_killed_at_any_step(earlier_log, tmp_path, monkeypatch):
    """Each image is the directory as a kill just before one of these calls would leave it."""
    directory, images = earlier_log.path.parent, []
    original = read_database(earlier_log.path)

    def record_images(function):
        def copy_and_call(*arguments, **options):
            images.append(shutil.copytree(directory, tmp_path / f"image-{len(images)}"))
            return function(*arguments, **options)

        return copy_and_call

    with monkeypatch.context() as patch:
        for owner, name in [(Path, "replace"), (Path, "unlink"), (os, "fsync"), (os, "pwrite")]:
            patch.setattr(owner, name, record_images(getattr(owner, name)))
        upgrade_log(directory, LogIdentity("authority", "node"))

    assert len(images) > 10
    for image in [*images, directory]:
        assert finish_and_read(image) == [OWN_TEXT]
        assert read_database(image / ORIGINAL_NAME) == original


@pytest.mark.parametrize("is_predicted", [False, True])
def test_full_disk_is_refused_and_leaves_the_original(earlier_log, monkeypatch, is_predicted):
    directory, original = earlier_log.path.parent, earlier_log.path.read_bytes()
    usage = shutil.disk_usage(directory)._replace(free=1 << 20)

    with monkeypatch.context() as patch, limit_file_size(1 << 40 if is_predicted else 64 << 10):
        if is_predicted:
            patch.setattr(shutil, "disk_usage", lambda _path: usage)
        with pytest.raises(UsageError, match="free bytes" if is_predicted else "cannot upgrade"):
            upgrade_log(directory, LogIdentity("authority", "node"))

    assert [path.read_bytes() for path in directory.iterdir()] == [original]
    assert finish_and_read(directory) == [OWN_TEXT]


def test_release_of_format_2_finds_an_identity_before_it_would_delete_the_file(tmp_path):
    log_file = LogFile(tmp_path)
    log_file.open_store().close()

    with log_file.path.open("rb") as file:
        pages = PageReader(file.fileno(), page_bytes=1024)
        page_numbers = range(1, pages.page_count + 1)
        rows = [row for number in page_numbers for _, row in pages.list_row_prefixes(number)]

    assert [encode_identity(LogIdentity()), b""] in rows


def test_file_that_an_earlier_release_has_refused_opens_again(earlier_log):
    directory, earlier_contents = earlier_log.path.parent, earlier_log.path.read_bytes()
    assert finish_and_read(directory) == [OWN_TEXT]
    earlier_log.rename_corrupt_file()
    earlier_log.path.write_bytes(earlier_contents)

    assert finish_and_read(directory) == [OWN_TEXT]
