"""Fresh environments: the declared dependencies, their lower bounds, and conda-forge's Python.

pip needs a package index, so these tests run with `make test-slow`.
"""

import os
import shutil
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest

from tests.support.ports import reserve_ports

pytestmark = pytest.mark.slow

REPOSITORY_ROOT = Path(__file__).parents[2]
PAGE_DIRECTORY = Path("stickymoe/api/page")
HUB_MODEL_NAME = "ibm-granite/granite-3.1-1b-a400m-instruct"
# The tests of the code that calls libraries.
TEST_DIRECTORIES = "api bench cluster config experts kernels model native openai_api transport"
# The second call must notice that the cached snapshot lacks a file.
DOWNLOAD_PROGRAM = f"""
from stickymoe.model.checkpoint_files import fetch_files

for name in ("config.json", "tokenizer_config.json"):
    print((fetch_files({HUB_MODEL_NAME!r}, [name]) / name).is_file())
"""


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


def assert_demo_succeeds(directory):
    output = run_program(directory, "venv/bin/stickymoe", "demo", "--base-port", reserve_ports(21))
    assert "All 16 replies are saved and equal the reference" in output


@pytest.fixture(scope="module")
def lower_bounds_directory(tmp_path_factory):
    """Its `venv` has exactly the lower bound of each run-time dependency."""
    directory = tmp_path_factory.mktemp("lower-bounds")
    project = tomllib.loads((REPOSITORY_ROOT / "pyproject.toml").read_text())["project"]
    pins = [requirement.replace(">=", "==") for requirement in project["dependencies"]]
    assert all("==" in pin for pin in pins), pins
    run_program(directory, sys.executable, "-m", "venv", "venv")
    run_program(directory, "venv/bin/pip", "install", f"--editable={REPOSITORY_ROOT}[dev]", *pins)
    return directory


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_demo(tmp_path, source):
    requirement = build_wheel(tmp_path) if source == "wheel" else f"git+{REPOSITORY_ROOT.as_uri()}"
    run_program(tmp_path, sys.executable, "-m", "venv", "venv")
    run_program(tmp_path, "venv/bin/pip", "install", requirement)

    assert_demo_succeeds(tmp_path)
    [installed_directory] = tmp_path.glob(f"venv/lib/*/site-packages/{PAGE_DIRECTORY}")
    expected_names = {path.name for path in (REPOSITORY_ROOT / "src" / PAGE_DIRECTORY).iterdir()}
    assert {path.name for path in installed_directory.iterdir()} == expected_names


@pytest.mark.skipif(shutil.which("micromamba") is None, reason="micromamba is not on PATH")
@pytest.mark.parametrize("version", ["3.12", "3.13"])
def test_conda_forge_python_runs_the_demo(tmp_path, version):
    options = ["--yes", "--override-channels", "--channel=conda-forge", f"--prefix={tmp_path}/venv"]
    run_program(tmp_path, "micromamba", "create", *options, f"python={version}", "pip")
    run_program(tmp_path, "venv/bin/pip", "install", REPOSITORY_ROOT)
    assert_demo_succeeds(tmp_path)


def test_lower_bounds_run_the_demo(lower_bounds_directory):
    assert_demo_succeeds(lower_bounds_directory)


def test_lower_bounds_pass_the_tests(lower_bounds_directory):
    paths = [f"tests/{name}" for name in TEST_DIRECTORIES.split()]
    options = ["--numprocesses=auto", "--dist=loadfile"]
    program = lower_bounds_directory / "venv/bin/pytest"
    assert " passed" in run_program(REPOSITORY_ROOT, program, *options, *paths)


def test_lower_bounds_complete_a_partial_download(lower_bounds_directory):
    command = ["env", "HF_HUB_CACHE=hub", "venv/bin/python", "-c", DOWNLOAD_PROGRAM]
    assert run_program(lower_bounds_directory, *command).split() == ["True", "True"]


def test_a_wheel_from_the_source_distribution_has_the_scenarios_and_deployment_files(tmp_path):
    run_program(tmp_path, sys.executable, "-m", "venv", "venv")
    run_program(tmp_path, "venv/bin/pip", "install", "build")
    run_program(tmp_path, "venv/bin/python", "-m", "build", "--outdir=.", REPOSITORY_ROOT)
    [wheel_file] = tmp_path.glob("stickymoe-*.whl")
    paths = [*REPOSITORY_ROOT.glob("scenarios/*"), *REPOSITORY_ROOT.glob("deploy/*")]
    with zipfile.ZipFile(wheel_file) as wheel:
        for path in paths:
            name = f"stickymoe/config/{path.relative_to(REPOSITORY_ROOT)}"
            assert wheel.read(name) == path.read_bytes()
