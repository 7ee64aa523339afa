"""A revoked certificate is refused on the peer port and the expert port, in both directions."""

import shutil

import pytest

from stickymoe.config.node_config import load_node_config
from stickymoe.transport.bulk import BulkService
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from tests.support.commands import run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.ports import reserve_ports
from tests.support.transports import FINGERPRINT, start_services

GET_NAME = Method("get_name", int, str)
NAME, PEER_NAME = "edge-1-0", "edge-2-0"


@pytest.fixture
def root(tmp_path):
    """`old` has the files from before `NAME` was revoked, and `new` those after."""
    topology = create_topology(3, {"kv_memory_mib": 100_000})
    topology_file = write_topology_file(tmp_path / "topology.toml", topology)
    command = "init", f"--data-dir={tmp_path / 'new'}"
    base_port = reserve_ports(count_ports(topology))
    run_command(*command, f"--topology={topology_file}", f"--base-port={base_port}")
    shutil.copytree(tmp_path / "new", tmp_path / "old")
    refusal = run_command(*command, "--revoke=absent-0")
    assert refusal.returncode and "--revoke absent-0" in refusal.stderr
    run_command(*command, f"--revoke={NAME}").check_returncode()
    run_command(*command).check_returncode()  # A later run keeps the revocation.
    return tmp_path


async def get_name(peer, _request):
    return peer


async def get_bulk_name(peer, _metadata, _payload):
    return peer.encode()


async def call_both_ports(transport, service, node):
    """Return the caller's name as each port of `node` saw it, or None after a refusal."""
    try:
        name = await transport.call(node, GET_NAME, 0, 30)
    except PeerUnavailableError:
        name = None
    try:
        async with service.acquire_connection(node) as connection:
            return name, bytes((await connection.exchange_messages(b"", 0))[0]).decode()
    except OSError:
        return name, None


async def test_only_an_updated_peer_refuses_the_old_certificate(root):
    for version, peer_version in ("old", "new"), ("new", "new"), ("new", "old"), ("old", "old"):
        transports = [
            Transport(load_node_config(root / files / "nodes" / name / "node.json"), FINGERPRINT)
            for files, name in ((version, NAME), (peer_version, PEER_NAME))
        ]
        services = [BulkService(item, "test", 4096, get_bulk_name) for item in transports]
        is_refused = (version, peer_version) == ("old", "new")
        async with start_services(transports), start_services(services):
            for transport in transports:
                transport.register(GET_NAME, get_name)
            for transport, service, node in zip(
                transports, services, (PEER_NAME, NAME), strict=True
            ):
                expected = None if is_refused else transport.config.name
                assert await call_both_ports(transport, service, node) == (expected, expected)
