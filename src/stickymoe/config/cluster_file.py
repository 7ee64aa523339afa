"""cluster.json: the addresses and keys that clients and tools need."""

from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Annotated

import msgspec

from stickymoe.config.files import load_file
from stickymoe.errors import UsageError

CLUSTER_FILE_NAME = "cluster.json"


class ClusterNode(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One node. `pid` is set only by `up`; empty `cpu_ids` means that the node is not pinned."""

    name: str
    site: str
    kind: str
    url: str
    pid: int | None = None
    data_dir: str = ""
    command: tuple[str, ...] = ()
    zone: str = ""
    core_count: int = 0
    cpu_ids: tuple[int, ...] = ()


class ClusterFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    model: str
    api_key: str
    admin_key: str
    nodes: Annotated[tuple[ClusterNode, ...], msgspec.Meta(min_length=1)]

    def select_nodes(self, names: Collection[str]) -> list[ClusterNode]:
        """`names` are those of sites or nodes."""
        selected = expand_names(names, {node.name: node.site for node in self.nodes})
        return [node for node in self.nodes if node.name in selected]


def expand_names(names: Collection[str], sites_by_node: Mapping[str, str]) -> set[str]:
    """Return the nodes that `names` select. The name of both a site and a node means the site."""
    node_names = set(names).difference(sites_by_node.values())
    return {node for node, site in sites_by_node.items() if site in names or node in node_names}


def load_cluster_file(path: Path) -> ClusterFile:
    """Load cluster.json from `path`, which may also be the directory that contains it."""
    if path.is_dir():
        path /= CLUSTER_FILE_NAME
    if not path.exists():
        raise UsageError(f"{path} does not exist: run `stickymoe up` first, or pass --cluster FILE")
    return load_file(path, ClusterFile, "json")
