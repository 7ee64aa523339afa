"""A log belongs to the cluster that wrote it, whatever the names of its sites."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.errors import UsageError
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import LogIdentity, encode_identity, read_authority_id
from stickymoe.turn_log.scrubber import copy_store
from tests.support.bit_flips import flip_bit
from tests.support.configs import create_node_configs, create_topology
from tests.support.disks import read_file_bytes
from tests.support.log_stores import SHARD_MAP, write_payload

PAYLOAD = b"<saved turn>"
OWN_ID, OTHER_ID = "own-authority", "other-authority"


def create_bound_file(directory, authority_id):
    return LogFile(directory, LogIdentity(authority_id), lambda: SHARD_MAP)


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


def test_copy_keeps_the_cluster(tmp_path):
    log_file = save_turn(tmp_path, OWN_ID)
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        list(copy_store(store, copy))
        log_file.install_copy(store, copy).close()

    assert_only_owner_opens(tmp_path)


def test_damaged_authority_id_is_not_another_cluster(tmp_path):
    path = save_turn(tmp_path, OWN_ID).path
    flip_bit(path, 8 * path.read_bytes().index(encode_identity(LogIdentity(OWN_ID))) + 100)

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
