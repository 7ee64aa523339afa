"""`stickymoe demo` from a fresh environment with only the declared run-time dependencies.

pip needs a package index, so these tests run with `make test-slow`.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.ports import reserve_ports

pytestmark = pytest.mark.slow

REPOSITORY_ROOT = Path(__file__).parents[2]
PAGE_DIRECTORY = Path("stickymoe/api/page")


def run_program(directory, *command):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    result = subprocess.run(
        list(map(str, command)), cwd=directory, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_wheel(directory):
    run_program(directory, sys.executable, "-m", "pip", "wheel", "--no-deps", REPOSITORY_ROOT)
    [wheel_file] = directory.glob("stickymoe-*.whl")
    return wheel_file


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_demo(tmp_path, source):
    requirement = build_wheel(tmp_path) if source == "wheel" else f"git+{REPOSITORY_ROOT.as_uri()}"
    run_program(tmp_path, sys.executable, "-m", "venv", "venv")
    run_program(tmp_path, "venv/bin/pip", "install", requirement)

    output = run_program(tmp_path, "venv/bin/stickymoe", "demo", "--base-port", reserve_ports(21))

    assert "All 16 replies are saved and equal the reference" in output
    [installed_directory] = tmp_path.glob(f"venv/lib/*/site-packages/{PAGE_DIRECTORY}")
    expected_names = {path.name for path in (REPOSITORY_ROOT / "src" / PAGE_DIRECTORY).iterdir()}
    assert {path.name for path in installed_directory.iterdir()} == expected_names
