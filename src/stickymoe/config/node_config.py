"""One node's configuration file, written by `init` and read by `serve`."""

from functools import cached_property
from pathlib import Path

import msgspec

from stickymoe.config.files import load_file
from stickymoe.config.topology import Site, Topology


class NodeAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Where peers and clients reach a node. `index` counts the nodes of one site from 0."""

    name: str
    site: str
    index: int
    host: str
    http_port: int
    peer_port: int
    expert_port: int


class HttpsConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """PEM certificate chain and private key of the client-facing listener."""

    certificate_file: Path
    key_file: Path


class ModelReference(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    fingerprint: str


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """Everything that a node needs to start.

    `ca_file`, `certificate_file` and `key_file` are the mutual TLS credentials for peers.
    `api_keys_file` holds the hashed tenant and admin keys. Empty `cpu_ids` means unpinned.
    `is_joining` is ignored, and occurs only in files of earlier releases.
    `model_revision` is the commit of a Hugging Face model, and `model_fingerprint` is that
    commit's fingerprint. `certificate_generations` counts each node name's revocations.
    `first_model` is the model before the cluster's first model change, if it has had one.
    `serve` sets `bind_host` from its options, and `max_core_count` from its cgroup's CPU quota.
    """

    name: str
    data_dir: Path
    ca_file: Path
    certificate_file: Path
    key_file: Path
    api_keys_file: Path
    https: HttpsConfig | None = None
    cpu_ids: tuple[int, ...] = ()
    is_joining: bool | msgspec.UnsetType = msgspec.UNSET
    model_revision: str | msgspec.UnsetType = msgspec.UNSET
    model_fingerprint: str | msgspec.UnsetType = msgspec.UNSET
    certificate_generations: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    first_model: ModelReference | msgspec.UnsetType = msgspec.UNSET
    bind_host: str | msgspec.UnsetType = msgspec.UNSET
    max_core_count: int | msgspec.UnsetType = msgspec.UNSET
    nodes: tuple[NodeAddress, ...]
    topology: Topology

    def __post_init__(self) -> None:
        if self.name not in self._nodes_by_name:
            raise ValueError(f"name {self.name!r} is not listed in `nodes`")

    @property
    def address(self) -> NodeAddress:
        return self.get_node(self.name)

    @property
    def bind_address(self) -> NodeAddress:
        return msgspec.structs.replace(self.address, host=self.bind_host or self.address.host)

    @cached_property
    def site(self) -> Site:
        """Has the cores that this node uses. `topology` is the same at every node."""
        site = self.topology.get_site(self.address.site)
        core_count = min(site.cores_per_node, self.max_core_count or site.cores_per_node)
        return msgspec.structs.replace(site, cores_per_node=core_count)

    def get_node(self, name: str) -> NodeAddress:
        return self._nodes_by_name[name]

    def get_certificate_generation(self, name: str) -> int:
        """Return the lowest generation at which a certificate for `name` is valid."""
        return (self.certificate_generations or {}).get(name, 0)

    @cached_property
    def _nodes_by_name(self) -> dict[str, NodeAddress]:
        return {node.name: node for node in self.nodes}


def load_node_config(path: Path) -> NodeConfig:
    return load_file(path, NodeConfig, "json")
