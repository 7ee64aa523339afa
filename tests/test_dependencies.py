"""The package uses only what its declared dependencies and every build of Python provide."""

import ast
import re
import sys
import tomllib
from importlib import metadata
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from tests.support.commands import run_command

REPOSITORY_ROOT = Path(__file__).parents[1]

# What conda-forge's Python lacks, because it is built against glibc 2.17 and Linux 3.10.
BUILD_DEPENDENT_PATTERN = re.compile(
    r"""fcntl\.F_\w*SEAL
    | mmap\.MADV_FREE
    | os\.(MFD_|RWF_|P_PIDFD|copy_file_range|memfd_create|pidfd_open)
    | select\.EPOLLEXCLUSIVE
    | signal\.pidfd_send_signal
    | socket\.(IPPROTO_MPTCP|IPV6_DONTFRAG|IPV6_\w*PATHMTU|SO_INCOMING_CPU|TCP_NOTSENT_LOWAT)""",
    re.VERBOSE,
)


@pytest.fixture(scope="module")
def syntax_nodes():
    paths = (REPOSITORY_ROOT / "src").rglob("*.py")
    return [node for path in paths for node in ast.walk(ast.parse(path.read_bytes()))]


@pytest.fixture(scope="module")
def specifiers():
    project = tomllib.loads((REPOSITORY_ROOT / "pyproject.toml").read_text())["project"]
    requirements = map(Requirement, project["dependencies"])
    return {canonicalize_name(item.name): item.specifier for item in requirements}


def list_imported_names(syntax_nodes):
    return [
        alias.name if isinstance(node, ast.Import) else f"{node.module}.{alias.name}"
        for node in syntax_nodes
        if isinstance(node, ast.Import | ast.ImportFrom)
        for alias in node.names
    ]


def test_every_imported_library_is_declared(syntax_nodes, specifiers):
    modules = {name.partition(".")[0] for name in list_imported_names(syntax_nodes)}
    modules -= {"stickymoe", *sys.stdlib_module_names}
    distributions = metadata.packages_distributions()
    assert {canonicalize_name(distributions[module][0]) for module in modules} <= set(specifiers)


@pytest.mark.parametrize("name", ["aiohttp", "cryptography", "llvmlite", "numba", "pyopenssl"])
def test_library_whose_private_interface_is_used_has_an_upper_bound(specifiers, name):
    assert {specifier.operator for specifier in specifiers[name]} == {">=", "<"}


def test_no_name_depends_on_how_python_was_built(syntax_nodes):
    names = list_imported_names(syntax_nodes) + [
        f"{node.value.id}.{node.attr}"
        for node in syntax_nodes
        if isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name)
    ]
    assert list(filter(BUILD_DEPENDENT_PATTERN.match, names)) == []


def test_typer_and_click_agree_on_help_and_on_missing_arguments():
    assert "workload" in run_command("bench", "--help").stdout
    result = run_command("serve")
    assert result.returncode == 2 and "Missing argument" in result.stderr


def test_version_option_prints_the_installed_version():
    assert run_command("--version").stdout == f"stickymoe {metadata.version('stickymoe')}\n"
