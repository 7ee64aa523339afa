"""Resizes a topology, assigns its nodes to machines, and writes each build's configuration."""

import json
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.fleet import machine
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError

INIT_TIMEOUT_S = 300

Document = dict[str, Any]


@dataclass
class LayoutOptions:
    topology: Path
    hosts: list[str]
    generator_count: int
    nodes_per_site: int | None = None
    cores_per_node: int | None = None
    nodes_per_machine: int = 1
    zones: list[str] = field(default_factory=list)
    base_port: int = DEFAULT_BASE_PORT
    history_templates: bool = False
    link_scale: float | None = None


def resize_topology(topology: Document, options: LayoutOptions) -> Document:
    """Each core keeps its KV budgets, and the first site's cores keep their share of each link."""
    sites = [
        site for site in topology["sites"] if site["zone"] in (options.zones or [site["zone"]])
    ]
    if unknown_zones := set(options.zones) - {site["zone"] for site in sites}:
        raise UsageError(f"--zones: {options.topology} has no zone {min(unknown_zones)!r}")
    resized_sites, scales = [], []
    for site in sites:
        old_counts = site.get("node_count", 1), site.get("cores_per_node", 1)
        node_count = options.nodes_per_site or old_counts[0]
        core_count = options.cores_per_node or old_counts[1]
        budgets = {
            key: site.get(key, 0) * core_count // old_counts[1]
            for key in ("kv_memory_mib", "kv_disk_mib")
        }
        resized_sites.append(
            site | budgets | {"node_count": node_count, "cores_per_node": core_count}
        )
        scales.append(node_count * core_count / (old_counts[0] * old_counts[1]))
    names = {site[key] for site in sites for key in ("name", "zone")}
    link_scale = options.link_scale or scales[0]
    links = [
        link | {"bandwidth_mbps": link.get("bandwidth_mbps", 1000) * link_scale}
        for link in topology["links"]
        if names.issuperset(link["between"])
    ]
    return topology | {"sites": resized_sites, "links": links}


def group_nodes(sites: list[Document], nodes_per_machine: int) -> list[list[tuple[Document, int]]]:
    """Return each server's sites and node indices. A machine's nodes share a zone, not a site."""
    groups = defaultdict(list)
    for index in range(max(site["node_count"] for site in sites)):
        for site in sites:
            if index < site["node_count"]:
                groups[index, site["zone"]].append((site, index))
    return [
        nodes[start : start + nodes_per_machine]
        for nodes in groups.values()
        for start in range(0, len(nodes), nodes_per_machine)
    ]


def plan_layout(options: LayoutOptions) -> tuple[Document, Document]:
    """Return the topology with its hosts, and the contents of layout.json."""
    model = load_topology(options.topology).model
    topology = resize_topology(tomllib.loads(options.topology.read_text()), options)
    if min(options.generator_count, options.nodes_per_machine) < 1:
        raise UsageError("--generator-count and --nodes-per-machine must be at least 1")
    groups = group_nodes(topology["sites"], options.nodes_per_machine)
    if len(options.hosts) != len(groups) + options.generator_count:
        raise UsageError(
            f"--hosts lists {len(options.hosts)} machines, "
            f"expected {len(groups)} servers and {options.generator_count} generators"
        )
    for site in topology["sites"]:
        site["hosts"] = []
    machines = []
    for index, host in enumerate(options.hosts):
        nodes = groups[index] if index < len(groups) else []
        for site, _ in nodes:
            site["hosts"].append(host)
        machines.append(
            {
                "host": host,
                "zone": nodes[0][0]["zone"] if nodes else None,
                "nodes": [f"{site['name']}-{node_index}" for site, node_index in nodes],
                "echo_port": options.base_port - 2 - options.hosts[:index].count(host),
            }
        )
    layout = {
        "model": model,
        "history_templates": options.history_templates,
        "barrier_port": options.base_port - 1,
        "machines": machines,
    }
    return topology, layout


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml_value(value[key])}" for key in value) + " }"
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return "[\n" + "".join(f"  {format_toml_value(item)},\n" for item in value) + "]"
    return json.dumps(value)


def write_configuration(directory: Path, options: LayoutOptions) -> None:
    topology, layout = plan_layout(options)
    staging = directory / "staging"
    if not (staging / "builds.json").exists():
        raise UsageError(f"{directory} has no builds: run `bundle` first")
    with tempfile.TemporaryDirectory() as root_name:
        root = Path(root_name)
        lines = (f"{key} = {format_toml_value(value)}\n" for key, value in topology.items())
        (root / "topology.toml").write_text("".join(lines))
        (root / "layout.json").write_text(json.dumps(layout))
        for build in json.loads((staging / "builds.json").read_text()):
            subprocess.run(
                [
                    *(sys.executable, "-P", "-m", "stickymoe", "init"),
                    *("--topology", root / "topology.toml", "--model", layout["model"]),
                    *("--data-dir", root / build, "--base-port", str(options.base_port)),
                ],
                env=machine.create_environment(staging, build),
                stdout=subprocess.DEVNULL,
                timeout=INIT_TIMEOUT_S,
                check=True,
            )
            shutil.rmtree(root / build / "secrets")
        path = directory / machine.CONFIGURATION_PATH
        shutil.make_archive(str(path).removesuffix(".tar.xz"), "xztar", root)
    shutil.copy(machine.__file__, path.parent)
    print(f"Copy {path.parent} and {(directory / machine.BUNDLE_PATH).parent} to every machine")
