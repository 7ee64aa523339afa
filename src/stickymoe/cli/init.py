"""`stickymoe init`: writes the configuration and credentials of every node."""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from stickymoe.cli import options
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT, assign_addresses
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import lock_keys
from stickymoe.cluster.locks import lock_directory
from stickymoe.cluster.manifest import read_model_revision, update_manifest
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.config.node_config import HttpsConfig, NodeConfig, load_node_config
from stickymoe.config.topology import DEFAULT_MODEL, DEFAULT_TOPOLOGY_PATH, Topology, load_topology
from stickymoe.errors import UsageError


def initialize_cluster(
    topology_file: Annotated[
        Path | None,
        typer.Option(
            "--topology",
            metavar="FILE",
            help="Topology file, or a name from `stickymoe show`.",
            show_default="one-metro",
        ),
    ] = None,
    data_directory: options.DataDirectoryOption = options.DEFAULT_DATA_DIRECTORY,
    base_port: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            help="First port. Each node uses three.",
            show_default=str(DEFAULT_BASE_PORT),
        ),
    ] = None,
    model_name: options.ModelOption = None,
    https_certificate: Annotated[
        Path | None, typer.Option(metavar="FILE", help="PEM certificate chain's path on each node.")
    ] = None,
    https_key: Annotated[
        Path | None, typer.Option(metavar="FILE", help="PEM private key's path on each node.")
    ] = None,
    no_https: Annotated[bool, typer.Option("--no-https", help="Return to plain HTTP.")] = False,
    change_sites: Annotated[
        bool, typer.Option("--change-sites", help="Add or remove sites of the running cluster.")
    ] = False,
    revoked_nodes: Annotated[
        list[str] | None,
        typer.Option("--revoke", metavar="NODE", help="Refuse this node's earlier certificates."),
    ] = None,
    change_model: options.ChangeModelOption = False,
) -> None:
    """Write each node's configuration and credentials.

    Run again, it keeps all keys and data, and the earlier value of each omitted option.
    """
    from stickymoe.cluster.preflight import check_capacity
    from stickymoe.cluster.provision import (
        provision_cluster,
        resolve_addresses,
        revoke_certificates,
    )
    from stickymoe.cluster.site_changes import check_shard_holders
    from stickymoe.model.registry import load_model, resolve_revision

    https = _create_https_config(https_certificate, https_key)
    if https is not None and no_https:
        raise UsageError("--no-https excludes --https-certificate and --https-key")
    directory = ClusterDirectory(data_directory)
    earlier = _load_earlier_config(directory)
    topology = _select_topology(topology_file, model_name, earlier)
    if earlier is not None:
        https = None if no_https else https or earlier.https
    if base_port is None:
        base_port = min(node.http_port for node in earlier.nodes) if earlier else DEFAULT_BASE_PORT
    node_names = [address.name for address in assign_addresses(topology, base_port)]
    earlier_names = {node.name for node in earlier.nodes} if earlier else set()
    if unknown_names := set(revoked_nodes or ()) - earlier_names:
        raise UsageError(f"--revoke {min(unknown_names)}: {directory.root} has no such node")
    revision = None if change_model else read_model_revision(directory, topology.model)
    model = load_model(topology.model, revision)
    revision = revision or resolve_revision(topology.model)
    check_capacity(topology, model.config)
    with lock_directory(directory.root), lock_keys(directory):
        _refuse_local_cluster(directory)
        if change_sites:
            asyncio.run(check_shard_holders(load_cluster_file(directory.root), node_names))
        update_manifest(
            directory, topology, model.fingerprint, change_sites, revision, change_model
        )
        # A later site may take a removed node's name.
        revoke_certificates(
            directory, [*earlier_names.difference(node_names), *(revoked_nodes or ())]
        )
        cluster = provision_cluster(topology, directory, base_port, https=https)
        write_json_file(directory.cluster_file, cluster)
    print(
        "Install each directory's *.json and *.pem files on its host (never data/), and run "
        "`stickymoe serve DIRECTORY/node.json` there:"
    )
    for address in resolve_addresses(topology, directory, base_port):
        node_directory = directory.get_config_file(address.name).parent
        ports = f"{address.http_port}-{address.expert_port}"
        print(f"  {node_directory}  ->  {address.host}, ports {ports}")
    print(f"Client addresses and keys: {directory.cluster_file}")
    if https is None and topology.sites[0].hosts:
        typer.echo("warning: the API uses plain HTTP; see --https-certificate", err=True)


def _load_earlier_config(directory: ClusterDirectory) -> NodeConfig | None:
    """The files of removed nodes remain, so the latest one has the settings."""
    paths = sorted(directory.list_config_files(), key=lambda path: -path.stat().st_mtime_ns)
    for path in paths:
        with suppress(UsageError):
            return load_node_config(path)
    return None


def _select_topology(
    topology_file: Path | None, model_name: str | None, earlier: NodeConfig | None
) -> Topology:
    topology = load_topology(topology_file or DEFAULT_TOPOLOGY_PATH, model_name)
    if earlier is None:
        return topology
    has_model = model_name is not None or topology.model != DEFAULT_MODEL
    model = topology.model if has_model else earlier.topology.model
    return replace(topology if topology_file else earlier.topology, model=model)


def _refuse_local_cluster(directory: ClusterDirectory) -> None:
    if directory.reserve_file.exists() and directory.list_data_directories():
        raise UsageError(
            f"{directory.root} holds the turn logs of `stickymoe up` in nodes/*/data, and copying "
            "them would overwrite a deployed node's log: use another --data-dir. To keep this "
            f"cluster instead, delete {directory.reserve_file}, and never copy a data/ directory"
        )


def _create_https_config(
    certificate_file: Path | None, key_file: Path | None
) -> HttpsConfig | None:
    if certificate_file is None and key_file is None:
        return None
    if certificate_file is None or key_file is None:
        raise UsageError("--https-certificate and --https-key must be given together")
    return HttpsConfig(certificate_file.absolute(), key_file.absolute())
