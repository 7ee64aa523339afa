"""Prints a scenario's topology with other node sizes, and with hosts for `stickymoe init`.

    python -m benchmarks.scaling.topology scenarios/dunmere.toml --nodes-per-site 1 \\
        --cores-per-node 8 --hosts HOST... > topology.toml

KV budgets per core stay those of the scenario. Nodes take the hosts in rotation.
"""

import argparse
import itertools
import json
import tomllib
from pathlib import Path
from typing import Any


def resize_site(site: dict[str, Any], node_count: int, core_count: int) -> dict[str, Any]:
    budgets = {
        key: site[key] * core_count // site["cores_per_node"]
        for key in ("kv_memory_mib", "kv_disk_mib")
    }
    return site | budgets | {"node_count": node_count, "cores_per_node": core_count}


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        fields = (f"{key} = {json.dumps(item)}" for key, item in value.items())
        return "{ " + ", ".join(fields) + " }"
    if isinstance(value, list):
        return "[\n" + "".join(f"  {format_toml_value(item)},\n" for item in value) + "]"
    return json.dumps(value)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--nodes-per-site", type=int, required=True)
    parser.add_argument("--cores-per-node", type=int, required=True)
    parser.add_argument("--hosts", nargs="+", default=[])
    arguments = parser.parse_args()
    topology = tomllib.loads(arguments.scenario.read_text())
    topology["sites"] = [
        resize_site(site, arguments.nodes_per_site, arguments.cores_per_node)
        for site in topology["sites"]
    ]
    if arguments.hosts:
        hosts = itertools.cycle(arguments.hosts)
        for site in topology["sites"]:
            site["hosts"] = list(itertools.islice(hosts, site["node_count"]))
    for key, value in topology.items():
        print(f"{key} = {format_toml_value(value)}")


if __name__ == "__main__":
    main()
