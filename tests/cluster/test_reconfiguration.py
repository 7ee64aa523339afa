"""What `init` refuses in a changed topology, and what it keeps from its first run."""

import pytest
from msgspec.structs import replace

from stickymoe import node as node_module
from stickymoe.cli.init import initialize_cluster
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.provision import provision_cluster
from stickymoe.config.node_config import load_node_config
from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError
from stickymoe.model import checkpoint_files
from stickymoe.model.registry import load_model
from tests.support.bit_flips import flip_bit
from tests.support.checkpoints import write_checkpoint
from tests.support.commands import write_topology_file
from tests.support.configs import create_topology


def load_with_host(tmp_path, host):
    path = write_topology_file(tmp_path / "t.toml", create_topology(3, {"hosts": ("HOST",)}))
    path.write_text(path.read_text().replace("HOST", host))
    return load_topology(path)


@pytest.mark.parametrize("host", ["127.0..1", "10.0.0.256", "a.test:8700", ".a", "a" * 64])
def test_an_invalid_host_is_refused(tmp_path, host):
    with pytest.raises(UsageError, match=f"site 'edge-1' has the host '{host}'"):
        load_with_host(tmp_path, host)


@pytest.mark.parametrize("host", ["10.0.0.1", "fd00::1", "edge_1", "a-1.example.test."])
def test_a_valid_host_is_accepted(tmp_path, host):
    assert load_with_host(tmp_path, host).sites[0].hosts == (host,)


def test_reordered_sites_keep_their_ports(tmp_path):
    def provision_urls(topology, base_port):
        nodes = provision_cluster(topology, ClusterDirectory(tmp_path), base_port).nodes
        return {node.name: node.url for node in nodes}

    topology = create_topology()
    urls = provision_urls(topology, 9000)
    assert provision_urls(replace(topology, sites=topology.sites[::-1]), 9000) == urls
    assert provision_urls(topology, 9100)["edge-1-0"] == "http://127.0.0.1:9100"


def test_init_and_nodes_keep_the_first_model_revision(tmp_path, monkeypatch):
    old, new = snapshots = [tmp_path / (character * 40) for character in "ab"]
    for snapshot in snapshots:
        snapshot.mkdir()
        write_checkpoint(snapshot, "granitemoe")
    weights_file = new / "model.safetensors"
    flip_bit(weights_file, 8 * (weights_file.stat().st_size - 4))

    def download_snapshot(_name, revision=None, **_options):
        return tmp_path / revision if revision else latest

    def stop_with_fingerprint(model):
        raise InterruptedError(model.fingerprint)

    monkeypatch.setattr(checkpoint_files, "snapshot_download", download_snapshot)
    monkeypatch.setattr(node_module, "prepare_engine", stop_with_fingerprint)
    topology_file = write_topology_file(tmp_path / "t.toml", create_topology(model="example/moe"))
    directory = ClusterDirectory(tmp_path / "cluster")
    latest = old
    initialize_cluster(topology_file, directory.root)
    latest = new
    initialize_cluster(topology_file, directory.root)
    with pytest.raises(InterruptedError, match=load_model(str(old)).fingerprint):
        node_module.Node(load_node_config(directory.get_config_file("edge-1-0")))


@pytest.mark.parametrize("has_equal_weights", [True, False])
def test_a_node_without_the_hub_uses_only_an_equal_cached_commit(
    tmp_path, monkeypatch, has_equal_weights
):
    pinned, cached = snapshots = [tmp_path / (character * 40) for character in "ab"]
    for snapshot in snapshots:
        snapshot.mkdir()
        write_checkpoint(snapshot, "granitemoe")
    if not has_equal_weights:
        weights_file = cached / "model.safetensors"
        flip_bit(weights_file, 8 * (weights_file.stat().st_size - 4))

    def read_node_cache(_name, revision=None, **_options):
        if revision == pinned.name:
            raise OSError("the hub is unreachable")
        return cached

    def stop_with_fingerprint(model):
        raise InterruptedError(model.fingerprint)

    monkeypatch.setattr(checkpoint_files, "snapshot_download", lambda *_, **_options: pinned)
    topology_file = write_topology_file(tmp_path / "t.toml", create_topology(model="example/moe"))
    directory = ClusterDirectory(tmp_path / "cluster")
    initialize_cluster(topology_file, directory.root)
    monkeypatch.setattr(checkpoint_files, "snapshot_download", read_node_cache)
    monkeypatch.setattr(node_module, "prepare_engine", stop_with_fingerprint)
    expected = load_model(str(pinned)).fingerprint if has_equal_weights else pinned.name
    with pytest.raises(InterruptedError if has_equal_weights else UsageError, match=expected):
        node_module.Node(load_node_config(directory.get_config_file("edge-1-0")))
