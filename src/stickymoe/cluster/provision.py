"""Writes each node's configuration and credentials. Repeating it keeps all keys and data."""

from collections import Counter
from collections.abc import Collection

from msgspec import UNSET

from stickymoe.cluster import credentials
from stickymoe.cluster.addresses import assign_addresses, assign_cpus
from stickymoe.cluster.directory import API_KEYS_FILE_NAME, ClusterDirectory
from stickymoe.cluster.keys import KeyEditor, create_initial_keys
from stickymoe.cluster.manifest import (
    has_changed_sites,
    read_first_model,
    read_model_revision,
    read_pinned_fingerprint,
)
from stickymoe.cluster.process import build_command
from stickymoe.config.cluster_file import ClusterFile, ClusterNode
from stickymoe.config.files import load_file, write_json_file, write_private_file
from stickymoe.config.node_config import HttpsConfig, NodeAddress, NodeConfig, load_node_config
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError


def resolve_addresses(
    topology: Topology, directory: ClusterDirectory, base_port: int
) -> tuple[NodeAddress, ...]:
    """Return the nodes' addresses. Existing nodes keep their ports.

    Until the sites change, another `base_port` or an unusable node.json reassigns all ports.
    """
    must_retain = has_changed_sites(directory)
    try:
        retained = [load_node_config(path).address for path in directory.list_config_files()]
    except UsageError:
        if must_retain:
            raise
        retained = []
    if not must_retain and min((node.http_port for node in retained), default=0) != base_port:
        retained = []
    return assign_addresses(topology, base_port, retained)


def revoke_certificates(directory: ClusterDirectory, node_names: Collection[str]) -> None:
    """Make the next `provision_cluster` refuse every certificate so far for `node_names`."""
    if node_names:
        generations = Counter(_load_generations(directory)) + Counter(set(node_names))
        write_json_file(directory.generations_file, dict(generations))


def _load_generations(directory: ClusterDirectory) -> dict[str, int]:
    path = directory.generations_file
    return load_file(path, dict[str, int], "json") if path.exists() else {}


def provision_cluster(
    topology: Topology,
    directory: ClusterDirectory,
    base_port: int,
    allowed_cpu_ids: Collection[int] = (),
    https: HttpsConfig | None = None,
) -> ClusterFile:
    """Write `nodes/<name>/` for every node and return the contents of cluster.json."""
    addresses = resolve_addresses(topology, directory, base_port)
    model_revision = read_model_revision(directory, topology.model)
    model_fingerprint = read_pinned_fingerprint(directory)
    first_model = read_first_model(directory)
    if not directory.operator_keys_file.exists() and not directory.list_config_files():
        _create_secrets(directory)
    operator_keys = KeyEditor(directory).operator_keys
    authority = credentials.load_credential(directory.ca_file, directory.ca_key_file)
    generations = _load_generations(directory)
    nodes = []
    for address, cpu_ids in zip(addresses, assign_cpus(topology, allowed_cpu_ids), strict=True):
        node_directory = directory.get_config_file(address.name).parent
        config = NodeConfig(
            name=address.name,
            data_dir=node_directory / "data",
            ca_file=node_directory / "ca.pem",
            certificate_file=node_directory / "certificate.pem",
            key_file=node_directory / "key.pem",
            api_keys_file=node_directory / API_KEYS_FILE_NAME,
            https=https,
            cpu_ids=cpu_ids,
            model_revision=model_revision or UNSET,
            model_fingerprint=model_fingerprint or UNSET,
            certificate_generations=generations or UNSET,
            first_model=first_model,
            nodes=addresses,
            topology=topology,
        )
        _write_node_files(directory, config, authority)
        nodes.append(_describe_node(directory, config))
    return ClusterFile(
        model=topology.model,
        api_key=operator_keys.api_key,
        admin_key=operator_keys.admin_key,
        nodes=tuple(nodes),
    )


def _create_secrets(directory: ClusterDirectory) -> None:
    directory.secrets_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    authority = credentials.create_certificate_authority()
    credentials.save_credential(authority, directory.ca_file, directory.ca_key_file)
    create_initial_keys(directory)


def _write_node_files(
    directory: ClusterDirectory, config: NodeConfig, authority: credentials.Credential
) -> None:
    config_file = directory.get_config_file(config.name)
    config_file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    generation = config.get_certificate_generation(config.name)
    credential = credentials.issue_node_credential(authority, config.name, generation)
    credentials.save_credential(credential, config.certificate_file, config.key_file)
    write_private_file(config.ca_file, directory.ca_file.read_bytes())
    write_private_file(config.api_keys_file, directory.api_keys_file.read_bytes())
    write_json_file(config_file, config)


def _describe_node(directory: ClusterDirectory, config: NodeConfig) -> ClusterNode:
    address = config.address
    scheme = "http" if config.https is None else "https"
    url_host = f"[{address.host}]" if ":" in address.host else address.host
    config_file = directory.get_config_file(config.name)
    return ClusterNode(
        name=config.name,
        site=address.site,
        kind=config.site.kind,
        url=f"{scheme}://{url_host}:{address.http_port}",
        data_dir=str(config.data_dir),
        command=build_command("serve", str(config_file)),
        zone=config.site.zone,
        core_count=config.site.cores_per_node,
        cpu_ids=config.cpu_ids,
    )
