"""The topology file: sites, their limits, and the links between them."""

import ipaddress
import itertools
import math
import re
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from stickymoe.config.files import load_file
from stickymoe.config.packaged_files import SCENARIO_DIRECTORY, resolve_scenario
from stickymoe.config.policies import Policies
from stickymoe.errors import UsageError
from stickymoe.model.config import MAX_CONTEXT_TOKENS

MIN_SITE_COUNT = 3
# One site more than replicas, so that a lost site can be replaced.
FIVE_REPLICA_SITE_COUNT = 6
DEFAULT_MODEL = "synthetic-small"
DEFAULT_TOPOLOGY_PATH = SCENARIO_DIRECTORY / "one-metro.toml"

# Site names become file names and certificate DNS names.
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,47}\Z")]
NonNegativeInt = Annotated[int, Meta(ge=0, le=2**31 - 1)]
Milliseconds = Annotated[float, Meta(ge=0, le=60_000)]


class Site(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A failure domain of identical nodes. Expert limits are per site, the others per node."""

    name: Name
    kind: Literal["edge", "cloud"]
    zone: Name
    node_count: Annotated[int, Meta(ge=1, le=1000)] = 1
    cores_per_node: Annotated[int, Meta(ge=1, le=1024)] = 1
    expert_slots: NonNegativeInt
    max_experts_per_layer: NonNegativeInt | None = None
    kv_memory_mib: NonNegativeInt
    kv_disk_mib: NonNegativeInt = 0
    hosts: tuple[Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]+\Z")], ...] = ()

    def __post_init__(self) -> None:
        if self.hosts and len(self.hosts) != self.node_count:
            raise ValueError(
                f"site {self.name!r} has node_count = {self.node_count} "
                f"but lists {len(self.hosts)} hosts"
            )


def _is_valid_host(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        labels = host.removesuffix(".").split(".")
        has_valid_labels = all(re.fullmatch(r"[\w-]{1,63}", label) for label in labels)
        return has_valid_labels and not labels[-1].isdigit()
    return True


class Link(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Properties of the path between two sites. Bandwidth and loss apply in each direction."""

    rtt_ms: Milliseconds
    jitter_ms: Milliseconds = 0.0
    bandwidth_mbps: Annotated[float, Meta(ge=0.001, le=1e7)] = 1000.0
    loss_percent: Annotated[float, Meta(ge=0, le=100)] = 0.0


class LinkRule(Link, frozen=True, kw_only=True):
    """An entry of `links`: `between` names two sites or two zones."""

    between: tuple[str, str]


SAME_SITE_LINK = Link(rtt_ms=0.0, bandwidth_mbps=math.inf)


class Topology(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """A cluster's description. Construction checks everything that is independent of the model."""

    model: str = DEFAULT_MODEL
    emulate_links: bool = False
    sites: tuple[Site, ...]
    links: tuple[LinkRule, ...] = ()
    max_context_tokens: Annotated[int, Meta(ge=16, le=MAX_CONTEXT_TOKENS)] = MAX_CONTEXT_TOKENS
    # Deletes dialogues that are idle this long, which bounds the log's size. Off because deletion
    # is permanent; set it where a policy or the disk requires it: journal/retention.md.
    retention_days: Annotated[float, Meta(gt=0, le=36_500)] | None = None
    tombstone_days: Annotated[float, Meta(gt=0, le=36_500)] = 30.0
    log_shards: Literal[16, 32, 64, 128, 256, 512, 1024] = 1024
    log_replicas: Literal[3, 5] | None = None
    replace_after_s: Annotated[float, Meta(ge=1)] = 600.0
    policies: Policies = msgspec.field(default_factory=Policies)

    def __post_init__(self) -> None:
        self._check_sites()
        self._check_link_rules()
        self._check_link_coverage()

    def get_site(self, name: str) -> Site:
        return self._sites_by_name[name]

    def get_log_replicas(self) -> int:
        """Return the replica count of a new shard map. An existing map keeps its own."""
        return self.log_replicas or (5 if len(self.sites) >= FIVE_REPLICA_SITE_COUNT else 3)

    def get_link(self, site_a: str, site_b: str) -> Link:
        """Return the link between two site names. A site pair overrides its zones."""
        if site_a == site_b:
            return SAME_SITE_LINK
        site_link = self._links_by_pair.get(frozenset((site_a, site_b)))
        if site_link is not None:
            return site_link
        zones = frozenset((self.get_site(site_a).zone, self.get_site(site_b).zone))
        return self._links_by_pair[zones]

    @cached_property
    def _sites_by_name(self) -> dict[str, Site]:
        return {site.name: site for site in self.sites}

    @cached_property
    def _links_by_pair(self) -> dict[frozenset[str], Link]:
        return {frozenset(rule.between): rule for rule in self.links}

    def _check_sites(self) -> None:
        if len(self.sites) < (min_count := self.log_replicas or MIN_SITE_COUNT):
            raise ValueError(
                f"the turn log needs at least {min_count} sites, "
                f"but `sites` lists {len(self.sites)}"
            )
        seen_names: set[str] = set()
        for site in self.sites:
            # Certificate names are compared without case.
            if site.name.lower() in seen_names:
                raise ValueError(f"duplicate site name {site.name!r}")
            seen_names.add(site.name.lower())
            if site.zone != site.name and site.zone in self._sites_by_name:
                raise ValueError(f"zone {site.zone!r} of site {site.name!r} is also a site name")

    def _check_link_rules(self) -> None:
        site_names = set(self._sites_by_name)
        zones = {site.zone for site in self.sites}
        seen_pairs: set[frozenset[str]] = set()
        for rule in self.links:
            pair = frozenset(rule.between)
            label = f"link between {rule.between[0]!r} and {rule.between[1]!r}"
            if unknown_names := pair - site_names - zones:
                raise ValueError(f"{label}: {min(unknown_names)!r} is neither a site nor a zone")
            if not (pair <= zones or (pair <= site_names and len(pair) == 2)):
                raise ValueError(f"{label} must name two different sites or two zones")
            if pair in seen_pairs:
                raise ValueError(f"duplicate {label}")
            seen_pairs.add(pair)

    def _check_link_coverage(self) -> None:
        for site_a, site_b in itertools.combinations(self.sites, 2):
            try:
                self.get_link(site_a.name, site_b.name)
            except KeyError:
                raise ValueError(
                    f"missing link between sites {site_a.name!r} and {site_b.name!r}: add one for "
                    f"these sites or for their zones {site_a.zone!r} and {site_b.zone!r}"
                ) from None


def load_topology(path: Path | str = DEFAULT_TOPOLOGY_PATH, model: str | None = None) -> Topology:
    """Load a topology file or scenario; `model` overrides its model. Raises UsageError."""
    path = resolve_scenario(Path(path))
    topology = load_file(path, Topology, "toml")
    for site in topology.sites:
        if host := next(itertools.filterfalse(_is_valid_host, site.hosts), None):
            raise UsageError(
                f"{path}: site {site.name!r} has the host {host!r}: "
                "expected an IP address or a DNS name, without a port"
            )
    base_directory = path.parent if model is None else Path()
    model = topology.model if model is None else model
    # Nodes run in any working directory, so a local checkpoint needs an absolute path.
    if (base_directory / model / "config.json").is_file():
        model = str((base_directory / model).resolve())
    return msgspec.structs.replace(topology, model=model)
