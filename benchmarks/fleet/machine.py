"""One step of a load test on one machine. Needs only the standard library.

Give every machine the same command, with its own index in the `--hosts` of `configure`. A machine
to which a step does not apply does nothing. Every step and background process has a timeout.
"""

import argparse
import contextlib
import json
import lzma
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Collection
from pathlib import Path

BUNDLE_PATH = "bundle/bundle.tar.gz"
CONFIGURATION_PATH = "configuration/configuration.tar.xz"
FAULT_PREFIX = "Run on every machine: "
READ_BACK_PREFIX = "The cluster is no longer needed: checked "
PROFILER_PATH = "libraries/bin/py-spy"
PROFILE_RATE_HZ = 50
SAVED_LOG_BYTES = 200_000
FAULT_ACTIONS = "kill", "wipe", "pause"
STEP_NAMES = ("install", "start", "probe", "load", "audit", "wait", "interrupt", "archive")
STEP_NAMES += ("profile", "fault", "run-fault", "stop")
MAX_PROCESS_LIFETIME_S = 7200
POLL_INTERVAL_S = 0.25
PRINTED_LINE_COUNT = 4
CPU_FEATURES = {"znver3": "+avx2", "znver4": "+avx2,+avx512bw,+avx512vnni"}
"""LLVM's CPU names for which `bundle` can cross-compile, and the features that select kernels."""
_CPU_NAME_SCRIPT = "import llvmlite.binding as llvm; print(llvm.get_host_cpu_name(), end='')"


def create_environment(root: Path, build: str) -> dict[str, str]:
    return os.environ | {
        "PYTHONPATH": f"{root / 'builds' / build}:{root / 'libraries'}",
        "STICKYMOE_CACHE_DIR": str(root / "cache"),
    }


def create_cpu_environment(cpu_name: str) -> dict[str, str]:
    """Return what makes Numba load cross-compiled kernels. Any other CPU compiles its own."""
    if cpu_name not in CPU_FEATURES:
        return {}
    return {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": CPU_FEATURES[cpu_name]}


def read_start_time(pid: int) -> str | None:
    """Return what distinguishes a running process from a later one with its pid."""
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return None if fields[0] == "Z" else fields[19]
    return None


def parse_indices(text: str) -> list[int]:
    """Parse a list such as 4,6-9."""
    ranges = ([int(bound) for bound in item.split("-")] for item in text.split(","))
    return sorted({index for bounds in ranges for index in range(bounds[0], bounds[-1] + 1)})


def replace_generators(current: list[int], chosen: list[int] | None) -> list[int]:
    """Return each shard's machine. A machine that stays keeps its shard."""
    if len(chosen or current) != len(current):
        sys.exit(f"error: --generators must list {len(current)} machines, as for the first load")
    added = (index for index in chosen or () if index not in current)
    return [index if index in (chosen or current) else next(added) for index in current]


class Machine:
    def __init__(self, index: int, root: Path, output_directory: Path, timeout_s: float) -> None:
        self.index = index
        self.root = root.resolve()
        self.output_directory = output_directory.resolve()
        self.deadline = time.monotonic() + timeout_s

    def install(self) -> None:
        """Unpack the archives, and compile what this CPU type lacks."""
        self.stop_processes()
        self.root.mkdir(parents=True, exist_ok=True)
        for name in "libraries", "builds", "configuration":
            shutil.rmtree(self.root / name, ignore_errors=True)
        (self.root / "configuration").mkdir()
        source = Path(__file__).parents[1]
        self.run_command("tar", "-C", self.root, "-xf", source / BUNDLE_PATH)
        self.run_command(
            "tar", "-C", self.root / "configuration", "-xf", source / CONFIGURATION_PATH
        )
        self.load_layout()
        cpu_name = subprocess.check_output(
            [sys.executable, "-c", _CPU_NAME_SCRIPT],
            env=create_environment(self.root, self.builds[0]),
            timeout=self.get_remaining_s(),
        )
        (self.root / "cpu-name").write_bytes(cpu_name)
        for build in self.builds if self.role["nodes"] else self.builds[:1]:
            options = ["--history-templates"] * self.uses_templates
            command = "-m", "stickymoe", "prepare", "--model", self.layout["model"], *options
            self.run_command(sys.executable, "-P", *command, env=self.get_environment(build))

    def get_environment(self, build: str) -> dict[str, str]:
        cpu_name = (self.root / "cpu-name").read_text()
        return create_environment(self.root, build) | create_cpu_environment(cpu_name)

    def start(self, run: str, build: str) -> None:
        """Start the sampler and the empty nodes of `build`, and wait until those are ready."""
        self.load_layout()
        if build not in self.builds:
            sys.exit(f"error: build={build!r} is not one of {self.builds}")
        self.stop_processes()
        if (self.output_directory / run).exists():
            sys.exit(f"error: run={run!r} already has results in {self.output_directory}")
        (self.output_directory / run).mkdir(parents=True)
        for name in "logs", "population":
            shutil.rmtree(self.root / name, ignore_errors=True)
        (self.root / "run.json").write_text(json.dumps({"run": run, "build": build}))
        self.load_run()
        sample_path = self.run_directory / f"samples-{self.index}.jsonl"
        if not self.role["nodes"]:  # The report needs the nodes' sites, but not the keys.
            names = "name", "site", "kind", "zone", "url"
            nodes = [{name: node[name] for name in names} for node in self.nodes.values()]
            (self.run_directory / "nodes.json").write_text(json.dumps(nodes))
        self.spawn_module("sampler", "benchmarks.fleet.sampler", sample_path)
        self.start_nodes(self.role["nodes"], "start", is_empty=True)

    def probe(self, seconds: float) -> None:
        """Print a generator machine's steal and wakeup delay under a synthetic load."""
        self.load_layout()
        if not self.role["nodes"]:
            command = sys.executable, "-P", "-m", "benchmarks.fleet.probe", str(seconds)
            self.run_command(*command, env=self.get_environment(self.builds[0]))

    def load(self, arguments: list[str], generators: list[int] | None, **options: object) -> None:
        """Start this generator's shard. Other arguments are those of `benchmarks.fleet.shard`.

        `--generators`, `--seed` and `--processes` also hold for the run's later loads. Until the
        first window, ids are fixed, so a machine that takes over a shard replays its histories.
        """
        self.load_run()
        if self.role["nodes"]:
            return
        if self.find_pid("shard"):
            sys.exit("error: the shard is running: `wait --all-shards` or `interrupt` first")
        settings, state_directory = self.read_settings(), self.root / "population/shard"
        if not (self.root / "population").exists():
            settings |= options | {"generators": generators or settings["generators"]}
        elif any(value not in (None, settings[name]) for name, value in options.items()):
            sys.exit(f"error: {options} differs from the run's first load: {settings}")
        settings["generators"] = replace_generators(settings["generators"], generators)
        if not set(settings["generators"]) <= set(self.list_generator_machines()):
            sys.exit(f"error: --generators must be among {self.list_generator_machines()}")
        state_directory.mkdir(parents=True, exist_ok=True)
        next_settings = settings | ({} if "--history-only" in arguments else {"run_id": None})
        (self.root / "population/settings.json").write_text(json.dumps(next_settings))
        if self.index in settings["generators"]:
            fixed = (
                self.cluster_directory,
                self.run_directory,
                state_directory,
                json.dumps(settings),
            )
            self.spawn_module("shard", "benchmarks.fleet.shard", *fixed, *arguments)
        else:
            shutil.rmtree(state_directory)

    def audit(self, arguments: list[str]) -> None:
        """Start to check every history, and then to verify a sample on the generators."""
        self.load([*arguments, "--audit"], None)

    def interrupt(self) -> None:
        """End a drain early, or else the shard. Its dialogues stay for the next load."""
        self.signal_processes(["shard"], signal.SIGTERM)

    def wait(self, all_shards: bool) -> None:
        """Print the shard's last lines once it has ended or read the histories, or at the timeout.

        Without `--all-shards`, only shard 0 waits, and also returns once it has planned a fault.
        """
        self.load_run()
        log_path, offset_path = self.root / "logs/shard.log", self.root / "logs/wait-offset"
        waiting_indices = self.read_settings()["generators"][: None if all_shards else 1]
        if self.index not in waiting_indices or not log_path.exists():
            return
        offset = int(offset_path.read_text()) if offset_path.exists() else 0
        prefixes = READ_BACK_PREFIX, *[FAULT_PREFIX] * (not all_shards)

        def list_notices(text: str) -> list[str]:
            return [line for line in text[offset:].splitlines() if line.startswith(prefixes)]

        with contextlib.suppress(TimeoutError):
            self.wait_until(
                lambda: list_notices(log_path.read_text()) or not self.find_pid("shard"),
                "the shard",
            )
        state = "The shard is running" if self.find_pid("shard") else "The shard has ended"
        text = log_path.read_text()
        offset_path.write_text(str(len(text)))
        (self.run_directory / f"shard-{self.index}.log").write_text(text[-SAVED_LOG_BYTES:])
        lines = [line for line in text.splitlines() if not line.startswith(FAULT_PREFIX)]
        faults = re.findall(f"(?m)^{FAULT_PREFIX}.*", text[offset:])
        size_kib = sum(path.stat().st_size for path in self.output_directory.rglob("*")) >> 10
        state += f"; {size_kib} KiB of output at {time.time():.0f}"
        print(*lines[-PRINTED_LINE_COUNT:], *faults, state, sep="\n")

    def archive(self) -> None:
        """Move the steps' results that existed at the last `wait` from the output to the root."""
        offset_path = self.root / "logs/wait-offset"
        for path in self.output_directory.glob("*/step-*.xz"):
            if offset_path.exists() and path.stat().st_mtime <= offset_path.stat().st_mtime:
                (directory := self.root / "archive" / path.parent.name).mkdir(0o777, True, True)
                shutil.move(path, directory / path.name)

    def profile(self, seconds: int) -> None:
        """Sample the Python stacks of this machine's nodes or shard, without pausing them."""
        self.load_run()
        for name in filter(self.find_pid, self.role["nodes"] or ["shard"]):
            timeout_pid, path = self.find_pid(name), self.root / "logs/profile.txt"
            pid = Path(f"/proc/{timeout_pid}/task/{timeout_pid}/children").read_text().split()[0]
            command = [self.root / PROFILER_PATH, "record", "--pid", pid, "--output", path]
            command += ["--duration", seconds, "--rate", PROFILE_RATE_HZ, "--format", "raw"]
            command += ["--subprocesses", "--threads", "--nonblocking"]
            subprocess.run(
                list(map(str, command)),
                stdout=subprocess.DEVNULL,
                timeout=self.get_remaining_s(),
                check=True,
            )
            output_path = self.run_directory / f"profile-{name}-{time.time():.0f}.txt.xz"
            output_path.write_bytes(lzma.compress(path.read_bytes()))
            print(f"Wrote {output_path.name}")

    def fault(self, site: str, action: str, start_time: float, end_time: float) -> None:
        """Apply a fault to this machine's nodes of `site`, in the background. It may be late."""
        self.load_run()
        if self.list_site_nodes(site):
            timeout_s = max(0, end_time - time.time()) + self.get_remaining_s()
            options = self.index, self.root, self.output_directory, "--timeout", timeout_s
            arguments = *options, "run-fault", site, action, start_time, end_time
            self.spawn_process(f"fault-{site}-{start_time}", [sys.executable, __file__, *arguments])

    def run_fault(self, site: str, action: str, start_time: float, end_time: float) -> None:
        """Apply a fault in the foreground."""
        self.load_run()
        names = self.list_site_nodes(site)
        time.sleep(max(0, start_time - time.time()))
        self.signal_processes(names, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        self.record_event(f"{action} {site}", delay_s=time.time() - start_time)
        time.sleep(max(0, end_time - time.time()))
        if action == "pause":
            self.signal_processes(names, signal.SIGCONT)
        else:
            self.start_nodes(names, f"return of {site}", is_empty=action == "wipe")

    def stop(self) -> None:
        """End the run's processes, and save the logs' ends and the counts of nodes' messages."""
        self.load_run()
        exited_nodes = [name for name in self.role["nodes"] if not self.find_pid(name)]
        self.stop_processes()
        counts = Counter(f"{name} had exited" for name in exited_nodes)
        for name in self.role["nodes"]:
            log = (self.root / f"logs/{name}.log").read_text(errors="replace")
            saved_log = lzma.compress(log[-SAVED_LOG_BYTES:].encode())
            (self.run_directory / f"log-{name}.txt.xz").write_bytes(saved_log)
            for line in log.splitlines():
                message = re.search(r'"message": ?"(.*?)"', line)
                counts[re.sub(r"\d+", "N", message[1] if message else line)[:200]] += 1
        path = self.run_directory / f"messages-{self.index}.json"
        path.write_text(json.dumps(dict(counts.most_common(100))))
        if (log_path := self.root / "logs/shard.log").exists():
            shutil.copy(log_path, self.run_directory / f"shard-{self.index}.log")

    def load_layout(self) -> None:
        self.builds = json.loads((self.root / "builds.json").read_text())
        self.layout = json.loads((self.root / "configuration/layout.json").read_text())
        if not 0 <= self.index < len(self.layout["machines"]):
            sys.exit(f"error: index={self.index}, but {len(self.layout['machines'])} hosts exist")
        self.role = self.layout["machines"][self.index]
        self.uses_templates = self.layout["history_templates"] and bool(self.role["nodes"])

    def load_run(self) -> None:
        self.load_layout()
        run = json.loads((self.root / "run.json").read_text())
        self.build, self.run_directory = run["build"], self.output_directory / run["run"]
        self.cluster_directory = self.root / "configuration" / self.build
        self.cluster = json.loads((self.cluster_directory / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in self.cluster["nodes"]}

    def list_generator_machines(self) -> list[int]:
        return [index for index, item in enumerate(self.layout["machines"]) if not item["nodes"]]

    def read_settings(self) -> dict:
        if (path := self.root / "population/settings.json").exists():
            return json.loads(path.read_text())
        return {
            "generators": self.list_generator_machines(),
            "run_id": "first",
            "seed": None,
            "processes": None,
        }

    def list_site_nodes(self, site: str) -> list[str]:
        if all(node["site"] != site for node in self.nodes.values()):
            sys.exit(f"error: the cluster has no site {site!r}")
        return [name for name in self.role["nodes"] if self.nodes[name]["site"] == site]

    def start_nodes(self, names: Collection[str], phase: str, is_empty: bool) -> None:
        """Nodes that share the machine get disjoint CPUs, if it has enough."""
        environment = self.get_environment(self.build)
        environment["STICKYMOE_HISTORY_TEMPLATES"] = str(int(self.uses_templates))
        start_time, cpu_ids = time.time(), sorted(os.sched_getaffinity(0))
        core_counts = [self.nodes[name]["core_count"] for name in self.role["nodes"]]
        for name in names:
            directory = self.cluster_directory / "nodes" / name
            if is_empty:
                shutil.rmtree(directory / "data", ignore_errors=True)
            command = [sys.executable, "-P", "-m", "stickymoe", "serve", directory / "node.json"]
            if sum(core_counts) <= len(cpu_ids):
                position = self.role["nodes"].index(name)
                node_cpu_ids = cpu_ids[sum(core_counts[:position]) :][: core_counts[position]]
                command = ["taskset", "-c", ",".join(map(str, node_cpu_ids)), *command]
            self.spawn_process(name, command, environment)
        for name in names:
            self.wait_until(lambda name=name: self.is_node_ready(name), f"node {name}")
            self.record_event(phase, node=name, duration_s=time.time() - start_time)

    def is_node_ready(self, name: str) -> bool:
        if not self.find_pid(name):
            log = (self.root / f"logs/{name}.log").read_text(errors="replace")
            sys.exit(f"error: node {name} has exited: {log[-1000:]}")
        headers = {"Authorization": f"Bearer {self.cluster['admin_key']}"}
        request = urllib.request.Request(f"{self.nodes[name]['url']}/admin/status", None, headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(request, timeout=5) as response:
            status = json.load(response)
            return status["ready"] and not status["catching_up_shards"]
        return False

    def record_event(self, phase: str, **fields: object) -> None:
        with (self.run_directory / f"events-{self.index}.jsonl").open("a") as file:
            print(json.dumps({"phase": phase, "build": self.build, **fields}), file=file)

    def spawn_module(self, name: str, module: str, *arguments: object) -> None:
        """The first build generates the load, whichever build serves it."""
        layout_arguments = self.root / "configuration/layout.json", self.index
        command = [sys.executable, "-P", "-u", "-m", module, *layout_arguments, *arguments]
        self.spawn_process(name, command, self.get_environment(self.builds[0]))

    def spawn_process(self, name: str, command: list, env: dict[str, str] | None = None) -> None:
        if self.find_pid(name):
            sys.exit(f"error: {name} is already running")
        for directory in "logs", "pids":
            (self.root / directory).mkdir(exist_ok=True)
        with (self.root / f"logs/{name}.log").open("ab") as log:
            process = subprocess.Popen(
                ["timeout", "--signal=KILL", *map(str, (MAX_PROCESS_LIFETIME_S, *command))],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                start_new_session=True,
            )
        (self.root / "pids" / name).write_text(f"{process.pid} {read_start_time(process.pid)}")

    def find_pid(self, name: str) -> int | None:
        with contextlib.suppress(FileNotFoundError):
            pid, start_time = (self.root / "pids" / name).read_text().split()
            return int(pid) if read_start_time(int(pid)) == start_time else None
        return None

    def signal_processes(self, names: Collection[str], signal_number: int) -> None:
        for pid in filter(None, map(self.find_pid, names)):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal_number)

    def stop_processes(self) -> None:
        """Faults end first, since they start nodes."""
        for pattern in "pids/fault-*", "pids/*":
            names = [path.name for path in self.root.glob(pattern)]
            self.signal_processes(names, signal.SIGKILL)
            self.wait_until(lambda names=names: not any(map(self.find_pid, names)), "the exits")

    def run_command(self, *command: str | Path, env: dict[str, str] | None = None) -> None:
        subprocess.run(command, check=True, timeout=self.get_remaining_s(), env=env)

    def get_remaining_s(self) -> float:
        return self.deadline - time.monotonic()

    def wait_until(self, condition: Callable[[], object], subject: str) -> None:
        while not condition():
            if self.get_remaining_s() < 0:
                raise TimeoutError(f"--timeout expired while waiting for {subject}")
            time.sleep(POLL_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index", type=int)
    parser.add_argument("root", type=Path, help="holds the builds and the nodes' data")
    parser.add_argument("output_directory", type=Path, help="receives one directory per run")
    parser.add_argument("--timeout", dest="timeout_s", type=float, default=540, metavar="SECONDS")
    steps = parser.add_subparsers(dest="step", required=True)
    parsers = {
        name: steps.add_parser(name, help=getattr(Machine, name.replace("-", "_")).__doc__)
        for name in STEP_NAMES
    }
    parsers["start"].add_argument("run")
    parsers["start"].add_argument("build")
    parsers["wait"].add_argument("--all-shards", action="store_true")
    parsers["load"].add_argument("--generators", type=parse_indices, help="default: all")
    parsers["load"].add_argument("--seed", type=int)
    parsers["load"].add_argument("--processes", type=int, help="default: half of the CPUs")
    for name in "probe", "profile":
        parsers[name].add_argument("seconds", type=int)
    for name in "fault", "run-fault":
        parsers[name].add_argument("site")
        parsers[name].add_argument("action", choices=FAULT_ACTIONS)
        parsers[name].add_argument("start_time", type=float)
        parsers[name].add_argument("end_time", type=float)
    namespace, shard_arguments = parser.parse_known_args()
    if namespace.step in ("load", "audit"):
        namespace.arguments = shard_arguments
    elif shard_arguments:
        parser.error(f"unrecognized arguments: {' '.join(shard_arguments)}")
    arguments = vars(namespace)
    machine = Machine(*map(arguments.pop, ("index", "root", "output_directory", "timeout_s")))
    try:
        getattr(machine, arguments.pop("step").replace("-", "_"))(**arguments)
    except (OSError, subprocess.SubprocessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
