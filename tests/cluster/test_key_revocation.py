"""A revocation reaches every node, also one that races a start, a failure or another command."""

import asyncio
import os
import signal
import subprocess
from pathlib import Path

import pytest

from stickymoe import node as node_module
from stickymoe.cluster import keys
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import KeyEditor, get_key_id
from stickymoe.cluster.local import open_local_cluster
from stickymoe.cluster.locks import find_lock_owner, lock_directory
from stickymoe.cluster.process import build_command
from stickymoe.config.api_keys import KeyStore, hash_key
from stickymoe.config.cluster_file import load_cluster_file
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_node_configs, create_topology
from tests.support.ports import lease_ports
from tests.support.waiting import wait_until


def add_key(root, owner="acme"):
    return run_command("keys", "add", owner, "--data-dir", root, check=True).stdout.strip()


def revoke_key(root, key):
    return run_command("keys", "revoke", get_key_id(hash_key(key)), "--data-dir", root)


def list_accepting_nodes(configs, key):
    return [config.name for config in configs if KeyStore(config.api_keys_file).find_tenant(key)]


async def test_a_key_that_is_revoked_while_a_node_starts_is_refused(tmp_path, monkeypatch):
    config = create_node_configs(tmp_path)[0]
    key, tenants, prepare_engine = add_key(tmp_path), [], node_module.prepare_engine

    def revoke_and_prepare(model):
        revoke_key(tmp_path, key).check_returncode()
        return prepare_engine(model)

    async def authenticate_key(node, _stop_event):
        tenants.append(node._local_entry.key_store.find_tenant(key))

    monkeypatch.setattr(node_module, "prepare_engine", revoke_and_prepare)
    monkeypatch.setattr(node_module.Node, "run", authenticate_key)
    await node_module.run_node(config)
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        asyncio.get_running_loop().remove_signal_handler(signal_number)
    assert tenants == [None]


@pytest.mark.parametrize("write_count", range(1, 7))
def test_an_interrupted_revocation_can_be_repeated(tmp_path, monkeypatch, write_count):
    configs = create_node_configs(tmp_path)
    key, written_paths, write_json_file = add_key(tmp_path), [], keys.write_json_file

    def write_and_interrupt(path, value):
        write_json_file(path, value)
        written_paths.append(path)
        if len(written_paths) == write_count:
            raise KeyboardInterrupt

    monkeypatch.setattr(keys, "write_json_file", write_and_interrupt)
    editor = KeyEditor(ClusterDirectory(tmp_path))
    editor.revoke_key(get_key_id(hash_key(key)))
    with pytest.raises(KeyboardInterrupt):
        editor.save_keys()
    revoke_key(tmp_path, key)
    assert list_accepting_nodes(configs, key) == []


def test_one_unusable_node_directory_does_not_keep_a_key_at_the_others(tmp_path):
    configs = create_node_configs(tmp_path)
    key, config_file = add_key(tmp_path), configs[0].api_keys_file.with_name("node.json")
    content = config_file.read_bytes()
    config_file.write_text("{")
    assert_usage_error(revoke_key(tmp_path, key), configs[0].name)
    assert list_accepting_nodes(configs, key) == [configs[0].name]
    config_file.write_bytes(content)
    assert revoke_key(tmp_path, key).returncode == 0
    assert list_accepting_nodes(configs, key) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's files")
def test_a_keys_command_of_root_keeps_the_owner_of_each_file(tmp_path):
    paths = [config.api_keys_file for config in create_node_configs(tmp_path)]
    paths += [tmp_path / "cluster.json", tmp_path / "secrets" / "api-keys.json"]
    for path in paths:
        os.chown(path, 1000, -1)
    add_key(tmp_path)
    assert {path.stat().st_uid for path in paths} == {1000}


async def test_init_does_not_copy_the_keys_during_a_keys_command(tmp_path):
    config = create_node_configs(tmp_path)[0]
    config.api_keys_file.unlink()
    topology_file = write_topology_file(tmp_path / "t.toml", create_topology())
    command = build_command("init", f"--topology={topology_file}", f"--data-dir={tmp_path}")
    with lock_directory(tmp_path / "secrets"):
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        await wait_until(lambda: find_lock_owner(tmp_path) or process.poll() is not None, TIMEOUT_S)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(1)
        assert not config.api_keys_file.exists()
    assert process.wait() == 0 and config.api_keys_file.exists()


def test_up_writes_the_admin_key_that_was_added_during_its_start(tmp_path):
    topology = create_topology()
    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, tmp_path, base_port) as cluster,
    ):
        admin_key = add_key(tmp_path, "--admin")
        cluster.write_cluster_file()
        assert load_cluster_file(tmp_path).admin_key == admin_key


async def test_status_fails_until_the_node_has_retried_a_failed_key_reload(tmp_path):
    with run_cluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        keys_file = Path(node.data_dir).with_name("api-keys.json")
        keys_file.write_text("{")
        os.kill(node.pid, signal.SIGHUP)
        await wait_until(lambda: "API keys not reloaded" in cluster.read_log(node.site))
        result = run_command("status", "--cluster", tmp_path)
        assert result.returncode == 1 and "previous API keys" in result.stdout
        reload_count = cluster.read_log(node.site).count("API keys reloaded")
        keys_file.write_bytes(cluster.local.directory.api_keys_file.read_bytes())  # No SIGHUP.
        await wait_until(
            lambda: cluster.read_log(node.site).count("API keys reloaded") > reload_count
        )
        assert (await cluster.get_status(node.site))["key_reload_error"] is None


async def test_the_event_loop_runs_with_the_previous_keys_while_the_file_is_read(tmp_path):
    path, key = create_node_configs(tmp_path)[0].api_keys_file, add_key(tmp_path)
    store = KeyStore(path)
    revoke_key(tmp_path, key).check_returncode()
    content = path.read_bytes()
    path.unlink()
    os.mkfifo(path)  # Its reader blocks until this test writes to it.
    reload = asyncio.create_task(store.reload_keys_in_thread())
    with await asyncio.to_thread(path.open, "wb") as file:
        assert store.find_tenant(key)
        file.write(content)
    await reload
    assert store.find_tenant(key) is None
