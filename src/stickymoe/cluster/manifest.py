"""Records what a cluster's saved data depends on, and refuses to reopen it with anything else."""

from typing import Literal

import msgspec

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.config.files import load_file, write_json_file
from stickymoe.config.node_config import ModelReference
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError


class SiteLayout(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The properties of a site that determine which nodes store each log shard."""

    zone: str
    node_count: int

    def __str__(self) -> str:
        return f"in zone {self.zone!r} with node_count = {self.node_count}"


class Manifest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    version: Literal[1] = 1
    model: str
    model_revision: str | None = None
    fingerprint: str
    sites: dict[str, SiteLayout]
    has_changed_sites: bool = False
    first_model: ModelReference | msgspec.UnsetType = msgspec.UNSET


def has_changed_sites(directory: ClusterDirectory) -> bool:
    """Return whether the sites have ever differed from those of the cluster's creation."""
    manifest = _load_manifest(directory)
    return manifest is not None and manifest.has_changed_sites


def read_model_revision(directory: ClusterDirectory, model_name: str) -> str | None:
    """Return the Hugging Face commit of `model_name` that the cluster uses, if it is recorded."""
    manifest = _load_manifest(directory)
    return manifest.model_revision if manifest and manifest.model == model_name else None


def read_pinned_fingerprint(directory: ClusterDirectory) -> str | None:
    manifest = _load_manifest(directory)
    return manifest.fingerprint if manifest and manifest.model_revision else None


def read_first_model(directory: ClusterDirectory) -> ModelReference | msgspec.UnsetType:
    """Return the model before the first model change. Upgraded turns name none, and have it."""
    manifest = _load_manifest(directory)
    return manifest.first_model if manifest else msgspec.UNSET


def update_manifest(
    directory: ClusterDirectory,
    topology: Topology,
    fingerprint: str,
    change_sites: bool = False,
    model_revision: str | None = None,
    change_model: bool = False,
) -> None:
    """Write the manifest. Raises UsageError if it is incompatible with the existing one."""
    sites = {site.name: SiteLayout(site.zone, site.node_count) for site in topology.sites}
    manifest = Manifest(
        model=topology.model, model_revision=model_revision, fingerprint=fingerprint, sites=sites
    )
    saved = _load_manifest(directory) or manifest
    has_other_model = saved.fingerprint != fingerprint
    if has_other_model and not change_model:
        raise UsageError(
            f"{directory.root} holds a cluster with a different model: {saved.model} (fingerprint "
            f"{saved.fingerprint[:8]}), not {topology.model} (fingerprint {fingerprint[:8]}); "
            "pass its earlier --topology and --model, use another --data-dir, or add "
            "--change-model to continue its dialogues with this model"
        )
    manifest.first_model = saved.first_model
    if has_other_model and not saved.first_model:
        manifest.first_model = ModelReference(saved.model, saved.fingerprint)
    changed_names = [
        name for name in saved.sites | sites if saved.sites.get(name) != sites.get(name)
    ]
    if changed_names and not change_sites:
        name = changed_names[0]
        raise UsageError(
            f"{directory.root} holds a cluster with a different topology: site {name!r} was "
            f"{saved.sites.get(name, 'absent')} and is now {sites.get(name, 'absent')}; "
            "pass its earlier --topology, use another --data-dir, or run `init --change-sites` "
            "for a running deployment"
        )
    manifest.has_changed_sites = saved.has_changed_sites or bool(changed_names)
    write_json_file(directory.manifest_file, manifest)


def _load_manifest(directory: ClusterDirectory) -> Manifest | None:
    path = directory.manifest_file
    return load_file(path, Manifest, "json") if path.exists() else None
