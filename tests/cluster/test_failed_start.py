"""A node whose background task fails during the start exits and names the cause."""

import os

import pytest

from tests.support.cluster import TIMEOUT_S
from tests.support.commands import run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.ports import reserve_ports

SITE_CUSTOMIZATION = """
from stickymoe.transport.rpc import connection

del connection._TCP_NOTSENT_LOWAT
"""


@pytest.mark.usefixtures("leased_cpus")
def test_up_names_an_exception_that_prevents_peer_connections(tmp_path):
    topology = create_topology()
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION)
    result = run_command(
        "up",
        f"--topology={write_topology_file(tmp_path / 'topology.toml', topology)}",
        f"--data-dir={tmp_path / 'data'}",
        f"--base-port={reserve_ports(count_ports(topology))}",
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 2
    assert "exited with status 1 (NameError: name '_TCP_NOTSENT_LOWAT'" in result.stderr
