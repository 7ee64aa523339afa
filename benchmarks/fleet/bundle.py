"""Installs builds, their libraries and their compiled kernels in one archive.

DIRECTORY/staging stays, so that `configure` can run each build, and kernels compile only once.
They are compiled for this CPU, and for `cpu_names`, whose instructions this CPU must have.
"""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.fleet.machine import (
    BUNDLE_PATH,
    PROFILER_PATH,
    create_cpu_environment,
    create_environment,
)

COMMAND_TIMEOUT_S = 900
_BENCHMARK_DIRECTORY = Path(__file__).parents[1]
_TEMPLATE_DIRECTORY = "cache/history-templates"
_UNUSED_LIBRARY_PATHS = "stickymoe", "numba/tests", "numba/cuda/tests"


def write_bundle(
    directory: Path, checkouts_by_build: dict[str, Path], cpu_names: list[str], has_templates: bool
) -> None:
    staging = directory / "staging"
    for name in "libraries", "builds":
        shutil.rmtree(staging / name, ignore_errors=True)
    install = sys.executable, "-m", "pip", "install", "--quiet", "--no-compile", "--target"
    constraints = subprocess.check_output(
        [sys.executable, "-m", "pip", "freeze", "--exclude-editable"], timeout=COMMAND_TIMEOUT_S
    )
    staging.mkdir(exist_ok=True)
    (constraint_file := staging / "constraints.txt").write_bytes(constraints)
    for name, checkout in checkouts_by_build.items():
        _run_command(*install, staging / "libraries", "--upgrade", "-c", constraint_file, checkout)
        _run_command(*install, staging / "builds" / name, "--no-deps", checkout)
    for path in _UNUSED_LIBRARY_PATHS:
        shutil.rmtree(staging / "libraries" / path)
    shutil.copytree(_BENCHMARK_DIRECTORY, staging / "libraries" / "benchmarks")
    if profiler_path := shutil.which("py-spy", path=Path(sys.executable).parent):
        (staging / PROFILER_PATH).parent.mkdir(exist_ok=True)
        shutil.copy(profiler_path, staging / PROFILER_PATH)
    environments = [
        create_environment(staging, name) | create_cpu_environment(cpu_name)
        for name in checkouts_by_build
        for cpu_name in ("host", *cpu_names)
    ]
    command = sys.executable, "-P", "-m", "stickymoe", "prepare"
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda env: _run_command(*command, env=env), environments))
    if has_templates:
        for name in checkouts_by_build:
            _run_command(*command, "--history-templates", env=create_environment(staging, name))
    else:
        shutil.rmtree(staging / _TEMPLATE_DIRECTORY, ignore_errors=True)
    (staging / "builds.json").write_text(json.dumps(list(checkouts_by_build)))
    archive_staging_directory(directory)


def archive_staging_directory(directory: Path) -> None:
    (path := directory / BUNDLE_PATH).parent.mkdir(exist_ok=True)
    staging = directory / "staging"
    members = ["libraries", "builds", "builds.json", "cache/kernels"]
    members += [_TEMPLATE_DIRECTORY] * (staging / _TEMPLATE_DIRECTORY).exists()
    _run_command("tar", "-C", staging, "-I", "gzip -1", "-cf", path, *members)
    print(f"Wrote {path}: {path.stat().st_size >> 20} MiB")


def _run_command(*command: str | Path, env: dict[str, str] | None = None) -> None:
    subprocess.run(command, check=True, timeout=COMMAND_TIMEOUT_S, env=env)
