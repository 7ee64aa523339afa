"""A node's DNS name moves to a replacement while its old process keeps running."""

import asyncio
import contextlib
import socket
import sys
from pathlib import Path

from msgspec.structs import replace

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.process import start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S
from tests.support.configs import create_nearest_home_topology, create_node_configs
from tests.support.waiting import wait_until

SERVE_WITH_HOSTS_FILE = """
import json, os, pathlib, runpy, socket, sys
hosts_path, getaddrinfo = pathlib.Path(sys.argv.pop(1)), socket.getaddrinfo
def resolve_host(host, *arguments, **options):
    address = json.loads(hosts_path.read_text()).get(os.fsdecode(host), host)
    return getaddrinfo(address, *arguments, **options)
socket.getaddrinfo = resolve_host
runpy.run_module("stickymoe", run_name="__main__")
"""
TCP_ESTABLISHED = "01"


def count_accepted_connections(address, port):
    endpoint = f"{int.from_bytes(socket.inet_aton(address), sys.byteorder):08X}:{port:04X}"
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return sum(row[1] == endpoint and row[3] == TCP_ESTABLISHED for row in rows)


async def test_fenced_process_loses_its_peers_and_drops_its_spilled_caches(tmp_path):
    topology = create_nearest_home_topology(emulate_links=False)
    hosts_path = tmp_path / "hosts.json"
    sites = tuple(replace(site, hosts=(f"{site.name}.test",)) for site in topology.sites)
    configs = create_node_configs(tmp_path, replace(topology, sites=sites))
    hosts = {site.hosts[0]: f"127.0.0.{octet}" for octet, site in enumerate(sites, 11)}
    admin_key, moved = load_cluster_file(tmp_path).admin_key, configs[0]
    old_address = hosts[moved.address.host]

    def start_node(config):
        directory = tmp_path / hosts[config.address.host]
        directory.mkdir()
        write_json_file(hosts_path, hosts)
        write_json_file(directory / "node.json", replace(config, data_dir=directory / "data"))
        arguments = [str(hosts_path), "serve", str(directory / "node.json")]
        process = start_child([sys.executable, "-c", SERVE_WITH_HOSTS_FILE, *arguments], None, None)
        processes.callback(processes.enter_context(process).kill)

    async def wait_until_ready(config):
        url = f"http://{hosts[config.address.host]}:{config.address.http_port}"
        async with asyncio.timeout(TIMEOUT_S), create_session() as session:
            while True:
                with contextlib.suppress(ConnectionFailedError):
                    if (await NodeClient(session, url, admin_key).get_status())["state"] == "ready":
                        return
                await asyncio.sleep(0.1)

    with contextlib.ExitStack() as processes:
        for config in configs:
            start_node(config)
        await asyncio.gather(*map(wait_until_ready, configs))
        expert_endpoint = old_address, moved.address.expert_port
        await wait_until(lambda: count_accepted_connections(*expert_endpoint), TIMEOUT_S)
        async with create_session() as session:
            url = f"http://{old_address}:{moved.address.http_port}"
            client = NodeClient(session, url, load_cluster_file(tmp_path).api_key)
            for index in range(8):
                await client.put_turn(f"d{index}", 0, TurnRequest(message="hello", max_tokens=4))
        spill_directory = tmp_path / old_address / "data" / "kv-cache"
        await wait_until(lambda: any(spill_directory.iterdir()), TIMEOUT_S)

        hosts[moved.address.host] = "127.0.0.20"
        start_node(moved)

        await wait_until_ready(moved)
        await wait_until(lambda: not count_accepted_connections(*expert_endpoint), TIMEOUT_S)
        await wait_until(lambda: not any(spill_directory.iterdir()), TIMEOUT_S)
