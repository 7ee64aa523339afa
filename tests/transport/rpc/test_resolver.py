"""Peers are named by hosts whose lookups time out, fail, change or give several addresses."""

import asyncio
import contextlib
import socket

import pytest
from msgspec.structs import replace

from stickymoe.cluster.preflight import check_ports
from stickymoe.errors import UsageError
from stickymoe.transport.rpc.methods import Method, PeerUnavailableError
from stickymoe.transport.rpc.resolver import Resolver, list_local_addresses
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology
from tests.support.dns import TIMEOUT
from tests.support.transports import FINGERPRINT, start_services
from tests.support.waiting import wait_until

GET_NAME = Method("get_name", type(None), str)
TIMEOUT_S = 30


@pytest.fixture
def configs(tmp_path, dns):
    """Three nodes that listen on the same ports of different loopback addresses."""
    topology = create_topology(3, emulate_links=False)
    sites = tuple(replace(site, hosts=(f"{site.name}.test",)) for site in topology.sites)
    dns.records |= {f"edge-{number}.test": [f"127.0.0.{10 + number}"] for number in (1, 2, 3)}
    return create_node_configs(tmp_path, replace(topology, sites=sites))


@contextlib.asynccontextmanager
async def start_transport(config):
    async def get_name(_peer, _request):
        return config.name

    transport = Transport(config, FINGERPRINT)
    transport.register(GET_NAME, get_name)
    async with start_services([transport]):
        yield transport


async def count_failed_calls(transport, node):
    """Call `node` until it answers."""
    for failure_count in range(50):
        with contextlib.suppress(PeerUnavailableError):
            assert await transport.call(node, GET_NAME, None, TIMEOUT_S) == node
            return failure_count
        await asyncio.sleep(0.1)
    pytest.fail(f"{node} is unreachable")


async def echo_address(address):
    return address


async def test_lookups_that_time_out_delay_no_other_name(dns):
    lost_names = [f"lost-{index}.test" for index in range(100)]
    dns.records = dict.fromkeys(lost_names, TIMEOUT) | {"alive.test": ["127.0.0.2"]}
    resolver = Resolver(dns.records)
    for _ in range(3):
        attempts = [resolver.connect_to_host(name, echo_address) for name in lost_names]
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*attempts), 0.05)
    async with asyncio.timeout(TIMEOUT_S):
        assert await resolver.connect_to_host("alive.test", echo_address) == "127.0.0.2"
    assert set(dns.lookup_counts.values()) == {1}


@pytest.mark.parametrize("failure", [TIMEOUT, None])
async def test_first_connection_to_a_peer_survives_a_dns_outage(configs, dns, failure):
    async with start_transport(configs[0]) as caller:
        await wait_until(lambda: dns.lookup_counts["edge-2.test"])
        async with start_transport(configs[1]):
            dns.records = dict.fromkeys(dns.records, failure)
            assert await count_failed_calls(caller, configs[1].name) == 0


async def test_peer_is_reached_at_its_new_address(configs, dns):
    async with start_transport(configs[0]) as caller:
        for address in ("127.0.0.21", "127.0.0.22"):
            dns.records["edge-2.test"] = [address]
            list_local_addresses.cache_clear()
            async with start_transport(configs[1]):
                assert await count_failed_calls(caller, configs[1].name) < 10


async def test_name_that_is_registered_after_the_start_is_resolved(configs, dns):
    addresses = dns.records.pop("edge-2.test")
    async with start_transport(configs[0]) as caller:
        with pytest.raises(PeerUnavailableError, match=r"cannot resolve edge-2\.test"):
            await caller.call(configs[1].name, GET_NAME, None, TIMEOUT_S)
        dns.records["edge-2.test"] = addresses
        async with start_transport(configs[1]):
            assert await count_failed_calls(caller, configs[1].name) < 10


async def test_refusing_silent_and_reassigned_addresses_are_skipped(configs, dns):
    async with start_transport(configs[1]), start_transport(configs[2]):
        dns.records["edge-2.test"] = ["127.0.0.31", "127.0.0.32", "127.0.0.13", "127.0.0.12"]
        with socket.create_server(("127.0.0.32", configs[1].address.peer_port)):
            async with start_transport(configs[0]) as caller:
                assert await count_failed_calls(caller, configs[1].name) == 2
                first_address = await caller.resolver.connect_to_host("edge-2.test", echo_address)
                assert first_address == "127.0.0.12"


@pytest.mark.parametrize("visible_address", ["::1", "127.0.0.12"])
async def test_node_listens_on_every_address_of_its_name(configs, dns, visible_address):
    dns.records["edge-2.test"] = ["127.0.0.12", "::1"]
    if visible_address not in list_local_addresses("edge-2.test"):
        pytest.skip("IPv6 is disabled")
    check_ports([configs[1].address])
    async with start_transport(configs[1]):
        dns.records["edge-2.test"] = [visible_address]
        async with start_transport(configs[0]) as caller:
            assert await count_failed_calls(caller, configs[1].name) == 0


def test_unusable_own_name_is_reported(configs, dns):
    dns.records = {}
    with pytest.raises(UsageError, match=r"edge-2\.test.*not known"):
        check_ports([configs[1].address])


async def test_a_non_ascii_name_is_encoded_and_an_invalid_one_is_unreachable(dns):
    dns.records = {"xn--bcher-kva.test": ["127.0.0.2"]}
    resolver = Resolver(["bücher.test", "empty..test"])
    assert await resolver.connect_to_host("bücher.test", echo_address) == "127.0.0.2"
    with pytest.raises(ConnectionError, match="cannot resolve"):
        await resolver.connect_to_host("empty..test", echo_address)
