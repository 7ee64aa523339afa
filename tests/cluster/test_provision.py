import shutil
import stat

import pytest
from msgspec.structs import replace

from stickymoe.cluster.addresses import assign_addresses, assign_cpus
from stickymoe.cluster.credentials import load_credential
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.manifest import update_manifest
from stickymoe.config.api_keys import KeyStore
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.node_config import load_node_config
from stickymoe.errors import UsageError
from tests.support.configs import create_node_configs, create_topology


def set_hosts(topology, *hosts):
    pairs = zip(topology.sites, hosts, strict=True)
    return replace(topology, sites=tuple(replace(site, hosts=names) for site, names in pairs))


def test_every_file_is_private_and_nodes_get_no_plaintext_key(tmp_path):
    create_node_configs(tmp_path)
    cluster = load_cluster_file(tmp_path)
    secrets = [cluster.api_key, cluster.admin_key, (tmp_path / "secrets/ca-key.pem").read_text()]
    for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        if path.is_relative_to(tmp_path / "nodes"):
            assert not any(secret in path.read_text() for secret in secrets)


def test_node_directory_is_relocatable(tmp_path):
    config = create_node_configs(tmp_path / "cluster")[0]
    shutil.move(config.ca_file.parent, tmp_path / "moved")
    config = load_node_config(tmp_path / "moved" / "node.json")
    assert config.data_dir == tmp_path / "moved" / "data"
    load_credential(config.certificate_file, config.key_file)
    api_key = load_cluster_file(tmp_path / "cluster").api_key
    assert KeyStore(config.api_keys_file).find_tenant(api_key).name == "default"


def test_provisioning_again_keeps_keys_and_certificate_authority(tmp_path):
    create_node_configs(tmp_path)
    first = load_cluster_file(tmp_path)
    authority = load_credential(tmp_path / "secrets/ca.pem", tmp_path / "secrets/ca-key.pem")
    for config in create_node_configs(tmp_path):
        credential = load_credential(config.certificate_file, config.key_file)
        credential.certificate.verify_directly_issued_by(authority.certificate)
    second = load_cluster_file(tmp_path)
    assert (first.api_key, first.admin_key) == (second.api_key, second.admin_key)


def test_lost_secrets_are_not_silently_replaced(tmp_path):
    create_node_configs(tmp_path)
    (tmp_path / "secrets" / "operator-keys.json").unlink()
    with pytest.raises(UsageError, match="operator-keys"):
        create_node_configs(tmp_path)


def test_ports_are_counted_per_host():
    topology = set_hosts(create_topology(), ("a.test",), ("b.test",), ("a.test",))
    assert [node.http_port for node in assign_addresses(topology, 9000)] == [9000, 9000, 9003]


def test_partial_hosts_and_out_of_range_ports_are_refused():
    with pytest.raises(UsageError, match="'edge-2' has no `hosts`"):
        assign_addresses(set_hosts(create_topology(), ("a.test",), (), ()), 9000)
    for base_port in (0, 65_530):
        with pytest.raises(UsageError, match=f"--base-port {base_port}"):
            assign_addresses(create_topology(), base_port)


def test_cpus_come_from_the_allowed_set_and_only_if_all_nodes_fit():
    topology = create_topology(site_fields={"cores_per_node": 2})
    assert assign_cpus(topology, {3, 4, 8, 9, 11, 20, 21}) == [(3, 4), (8, 9), (11, 20)]
    assert assign_cpus(topology, range(5)) == [(), (), ()]


@pytest.mark.parametrize(
    ("topology", "fingerprint", "expected_message"),
    [
        (
            create_topology(model="synthetic-large"),
            "other",
            "model: synthetic-small.*earlier --topology",
        ),
        (create_topology(4), "original", "site 'edge-4' was absent.*earlier --topology"),
        (create_topology(site_fields={"node_count": 2}), "original", "now .* node_count = 2"),
    ],
)
def test_incompatible_reopening_is_refused(tmp_path, topology, fingerprint, expected_message):
    directory = ClusterDirectory(tmp_path)
    update_manifest(directory, create_topology(), "original")
    with pytest.raises(UsageError, match=expected_message):
        update_manifest(directory, topology, fingerprint)
    retuned = create_topology(site_fields={"kv_memory_mib": 64}, link_fields={"rtt_ms": 9})
    update_manifest(directory, retuned, "original")
