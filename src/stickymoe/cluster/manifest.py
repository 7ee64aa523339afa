"""Records what a cluster's saved data depends on, and refuses to reopen it with anything else."""

from typing import Literal

import msgspec

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.config.files import load_file, write_json_file
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError


class SiteLayout(msgspec.Struct, frozen=True):
    """The properties of a site that determine which nodes store each log shard."""

    zone: str
    node_count: int

    def __str__(self) -> str:
        return f"in zone {self.zone!r} with node_count = {self.node_count}"


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    model: str
    fingerprint: str
    sites: dict[str, SiteLayout]


def update_manifest(directory: ClusterDirectory, topology: Topology, fingerprint: str) -> None:
    """Write the manifest. Raises UsageError if it is incompatible with the existing one."""
    sites = {site.name: SiteLayout(site.zone, site.node_count) for site in topology.sites}
    manifest = Manifest(model=topology.model, fingerprint=fingerprint, sites=sites)
    if directory.manifest_file.exists():
        saved = load_file(directory.manifest_file, Manifest, "json")
        if difference := _describe_difference(saved, manifest):
            raise UsageError(
                f"{directory.root} holds a cluster with {difference}; "
                "restore the original settings or use another --data-dir"
            )
    write_json_file(directory.manifest_file, manifest)


def _describe_difference(saved: Manifest, requested: Manifest) -> str | None:
    if saved.fingerprint != requested.fingerprint:
        return (
            f"a different model: {saved.model} (fingerprint {saved.fingerprint[:8]}), "
            f"not {requested.model} (fingerprint {requested.fingerprint[:8]})"
        )
    for name in saved.sites | requested.sites:
        if saved.sites.get(name) != requested.sites.get(name):
            return (
                f"a different topology: site {name!r} was {saved.sites.get(name, 'absent')} "
                f"and is now {requested.sites.get(name, 'absent')}"
            )
    return None
