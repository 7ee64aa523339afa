"""The local steps of a load test on many machines. `machine.py` has the steps of each machine."""

import argparse
import sys
from pathlib import Path

from benchmarks.fleet.bundle import write_bundle
from benchmarks.fleet.layout import LayoutOptions, write_configuration
from benchmarks.fleet.machine import CPU_FEATURES
from benchmarks.fleet.report import write_reports
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.errors import UsageError


def parse_build(text: str) -> tuple[str, Path]:
    name, _, path = text.partition("=")
    if not name.isidentifier() or not Path(path, "pyproject.toml").is_file():
        raise argparse.ArgumentTypeError(f"{text!r} is not NAME=CHECKOUT")
    return name, Path(path).resolve()


def parse_arguments() -> dict:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.fleet", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    bundle = commands.add_parser("bundle", help="install builds and their libraries in an archive")
    bundle.add_argument("directory", type=Path)
    bundle.add_argument(
        "builds", nargs="+", type=parse_build, metavar="NAME=CHECKOUT", help="the first generates"
    )
    bundle.add_argument(
        "--cpus", nargs="+", choices=CPU_FEATURES, default=[], help="also compile kernels for these"
    )
    bundle.add_argument(
        "--history-templates", action="store_true", help="include them: 214 MB, or 100 s to compute"
    )

    configure = commands.add_parser("configure", help="assign a topology's nodes to machines")
    configure.add_argument("directory", type=Path, help="the directory of `bundle`")
    configure.add_argument("--topology", type=Path, required=True)
    configure.add_argument("--hosts", nargs="+", required=True, help="servers, then generators")
    configure.add_argument("--generator-count", type=int, required=True, help="spares included")
    configure.add_argument("--nodes-per-site", type=int, help="link bandwidth is scaled alike")
    configure.add_argument("--cores-per-node", type=int, help="so are links and KV budgets")
    configure.add_argument("--link-scale", type=float, help="overrides the factor on bandwidth")
    configure.add_argument("--nodes-per-machine", type=int, default=1, help="of one zone")
    configure.add_argument("--zones", nargs="+", default=[], help="default: all")
    configure.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    configure.add_argument("--history-templates", action="store_true")

    report = commands.add_parser("report", help="merge the machines' results, and write the table")
    report.add_argument("directory", type=Path, help="receives the reports and table.md")
    report.add_argument("inputs", nargs="+", type=Path, help="searched for the machines' outputs")
    return vars(parser.parse_args())


def main() -> int:
    arguments = parse_arguments()
    command, directory = arguments.pop("command"), arguments.pop("directory").resolve()
    directory.mkdir(parents=True, exist_ok=True)
    if command == "bundle":
        builds, has_templates = dict(arguments["builds"]), arguments["history_templates"]
        write_bundle(directory, builds, arguments["cpus"], has_templates)
    elif command == "configure":
        write_configuration(directory, LayoutOptions(**arguments))
    else:
        return int(write_reports(directory, arguments["inputs"]) > 0)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UsageError as error:
        sys.exit(f"error: {error}")
