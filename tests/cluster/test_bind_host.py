"""A node behind NAT: peers and clients reach it at an address on which it does not listen."""

import asyncio
import contextlib
from functools import partial

from msgspec.structs import replace

from stickymoe.client import ClusterClient, create_session
from stickymoe.cluster.process import start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports

BIND_HOSTS = {"127.0.0.2": "127.0.1.2", "127.0.0.3": "127.0.1.3", "127.0.0.4": "127.0.1.4"}


async def copy_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()


async def forward_connection(host, port, reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        node_reader, node_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(copy_stream(reader, node_writer), copy_stream(node_reader, writer))


async def test_nodes_listen_on_their_bind_hosts_and_advertise_their_hosts(tmp_path):
    topology, base_port = create_topology(emulate_links=False), reserve_ports(3)
    pairs = zip(topology.sites, BIND_HOSTS, strict=True)
    topology = replace(topology, sites=tuple(replace(site, hosts=(host,)) for site, host in pairs))
    options = [f"--topology={write_topology_file(tmp_path / 't.toml', topology)}"]
    run_command("init", *options, f"--data-dir={tmp_path}", f"--base-port={base_port}", check=True)
    cluster = load_cluster_file(tmp_path)
    async with contextlib.AsyncExitStack() as stack:
        log = stack.enter_context((tmp_path / "log").open("ab"))
        for node, (host, bind_host) in zip(cluster.nodes, BIND_HOSTS.items(), strict=True):
            for port in range(base_port, base_port + 3):
                forward = partial(forward_connection, bind_host, port)
                stack.callback((await asyncio.start_server(forward, host, port)).close)
            process = start_child([*node.command, f"--bind-host={bind_host}"], log, log)
            stack.callback(stack.enter_context(process).kill)
        session = await stack.enter_async_context(create_session())
        client = ClusterClient(session, [cluster.nodes[0].url], cluster.api_key, TIMEOUT_S)
        turn = await client.put_turn("a", 0, TurnRequest(message="hello", max_tokens=4))
    assert len(turn.saved_on) >= 2 and len(turn.expert_sites) >= 2

    result = run_command("serve", cluster.nodes[0].command[-1], "--bind-host=a..b")
    assert_usage_error(result, "cannot listen on a..b")
