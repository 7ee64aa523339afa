"""A log belongs to the cluster that wrote it, whatever the names of its sites."""

import shutil
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log import sqlite_store
from stickymoe.turn_log.core.shard_map import ReplicaSet, ShardMap
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import read_authority_id
from stickymoe.turn_log.scrubber import copy_store
from tests.support.bit_flips import flip_bit
from tests.support.configs import create_node_configs, create_topology
from tests.support.disks import limit_file_size, read_file_bytes
from tests.support.log_stores import SHARD_MAP, get_shard, write_payload

PAYLOAD = b"<saved turn>"
OWN_ID, OTHER_ID = "own-authority", "other-authority"


def create_bound_file(directory, authority_id):
    return LogFile(directory, "fingerprint", lambda: SHARD_MAP, authority_id)


def save_turn(directory, authority_id):
    log_file = create_bound_file(directory, authority_id)
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", PAYLOAD)
        store.commit()
    return log_file


def assert_turn_is_readable(directory, authority_id):
    with closing(create_bound_file(directory, authority_id).open_store()) as store:
        assert [entry.payload for entry in store.get_entries("key", 0)] == [PAYLOAD]


def assert_only_owner_opens(directory):
    for _ in range(2):
        with pytest.raises(UsageError, match=f"another cluster.*{OWN_ID}.*{OTHER_ID}"):
            create_bound_file(directory, OTHER_ID).open_store()
    assert PAYLOAD in read_file_bytes(directory)
    assert_turn_is_readable(directory, OWN_ID)


@pytest.mark.parametrize("has_damaged_header", [False, True])
def test_log_of_another_cluster_is_refused_and_kept(tmp_path, has_damaged_header):
    log_file = save_turn(tmp_path, OWN_ID)
    if has_damaged_header:
        flip_bit(log_file.path, 0)

    assert_only_owner_opens(tmp_path)
    assert_only_owner_opens(tmp_path)  # After the owner's salvage.


def test_unbound_log_joins_the_first_cluster_that_can_write_to_it(tmp_path):
    save_turn(tmp_path, None)
    (tmp_path / "accept-authority-none").touch()
    with limit_file_size(0), pytest.raises(UnavailableError, match="storage failed"):
        create_bound_file(tmp_path, OTHER_ID).open_store()

    assert_turn_is_readable(tmp_path, OWN_ID)
    assert_only_owner_opens(tmp_path)


def test_upgraded_log_is_refused_by_the_previous_format(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(sqlite_store, "FORMAT_VERSION", 1)
        released_file = save_turn(tmp_path, None)
    (tmp_path / "accept-authority-none").touch()
    assert_turn_is_readable(tmp_path, OWN_ID)

    with monkeypatch.context() as patch, pytest.raises(UsageError, match="has format_version=2"):
        patch.setattr(sqlite_store, "FORMAT_VERSION", 1)
        released_file.open_store()
    assert_turn_is_readable(tmp_path, OWN_ID)


def test_log_that_an_earlier_release_of_another_cluster_wrote_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(sqlite_store, "FORMAT_VERSION", 1)
        save_turn(tmp_path / "other", None)
    log_file = save_turn(tmp_path / "own", OWN_ID)
    shutil.copytree(tmp_path / "other", tmp_path / "own", dirs_exist_ok=True)

    with suppress(UsageError), closing(log_file.open_store()) as store:
        assert store.get_entries("key", 0) == []


def test_copy_keeps_the_cluster(tmp_path):
    log_file = save_turn(tmp_path, OWN_ID)
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        list(copy_store(store, copy))
        log_file.install_copy(store, copy).close()

    assert_only_owner_opens(tmp_path)


def test_salvage_does_not_take_a_row_of_empty_values_for_another_cluster(tmp_path):
    log_file = save_turn(tmp_path, OWN_ID)
    with closing(log_file.open_store()) as store:
        store.connection.execute("CREATE TABLE garbage AS SELECT '', 0")
    log_file.quarantine_file()

    assert_turn_is_readable(tmp_path, OWN_ID)


def test_damaged_authority_id_is_not_another_cluster(tmp_path):
    path = save_turn(tmp_path, OWN_ID).path
    flip_bit(path, 8 * path.read_bytes().index(OWN_ID.encode()))

    assert_turn_is_readable(tmp_path, OWN_ID)
    assert_only_owner_opens(tmp_path)


@pytest.mark.parametrize("has_damaged_header", [False, True])
def test_file_that_the_error_names_moves_a_log_to_a_new_authority(tmp_path, has_damaged_header):
    log_file = save_turn(tmp_path, OTHER_ID)
    if has_damaged_header:
        flip_bit(log_file.path, 0)
    (tmp_path / "accept-authority-unrelated").touch()
    with pytest.raises(UsageError, match="create the empty file") as refusal:
        create_bound_file(tmp_path, OWN_ID).open_store()
    acceptance_path = Path(str(refusal.value).partition("create the empty file ")[2])

    acceptance_path.touch()

    assert_turn_is_readable(tmp_path, OWN_ID)
    assert not acceptance_path.exists()
    assert_only_owner_opens(tmp_path)


def test_authority_id_survives_another_init_and_other_line_endings(tmp_path):
    ca_file = create_node_configs(tmp_path)[0].ca_file
    expected = read_authority_id(ca_file)
    create_node_configs(tmp_path)
    ca_file.write_bytes(ca_file.read_bytes().replace(b"\n", b"\r\n"))

    assert read_authority_id(ca_file) == expected


REBALANCED_LOG = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="its shards may also have just moved"
)


@pytest.mark.parametrize("map_version", [0, pytest.param(1, marks=REBALANCED_LOG)])
def test_log_without_fences_is_refused_by_a_node_that_holds_none_of_it(tmp_path, map_version):
    owner = "owner-node"
    shard_map = ShardMap(1, map_version, {}, {get_shard("key"): ReplicaSet((owner,))})
    with closing(save_turn(tmp_path, authority_id=None).open_store()) as store:
        store.commit_shard_map(shard_map)

    def open_as(node_name):
        log_file = LogFile(tmp_path, "fingerprint", lambda: SHARD_MAP, OWN_ID, node_name)
        log_file.confirm_file()
        return closing(log_file.open_store())

    for _ in range(2):
        with pytest.raises(UsageError, match=f"belongs to another node.*{owner}"):
            open_as("other-node")
    with open_as(owner) as store:
        assert [entry.payload for entry in store.get_entries("key", 0)] == [PAYLOAD]


async def test_node_refuses_the_data_of_a_cluster_with_equal_sites(cluster, tmp_path):
    node = cluster.nodes[0]
    await cluster.stop()
    other_config = create_node_configs(tmp_path / "other", create_topology(site_count=5))[0]
    shutil.copytree(node.config.data_dir, other_config.data_dir, dirs_exist_ok=True)
    node.config = other_config

    with pytest.raises(UsageError, match="belongs to another cluster"):
        await node.start()


async def test_node_refuses_and_keeps_the_data_of_another_node(cluster):
    owner, *_ = replicas = cluster.get_replicas("key")
    node = next(node for node in cluster.nodes if node not in replicas)
    await owner.append_payloads("key", [PAYLOAD])
    await owner.wait_until_stored("key", [PAYLOAD])
    await cluster.stop()
    node.config = replace(node.config, data_dir=owner.config.data_dir)

    with pytest.raises(UsageError, match=f"belongs to another node.*{owner.name}.*{node.name}"):
        await node.start()
    await node.stop()
    await owner.start()
    assert await owner.get_stored_payloads("key") == [PAYLOAD]


async def test_node_may_reuse_a_directory_without_dialogues(cluster):
    previous_owner, node, *_ = cluster.nodes
    await previous_owner.stop()
    await node.stop()
    node.config = replace(node.config, data_dir=previous_owner.config.data_dir)
    await node.start()

    assert node.log.shard_map.version == 0
