"""Checks that refuse an unusable topology before any process starts."""

import contextlib
import errno
import math
import random
from collections.abc import Iterable

from stickymoe.cluster.addresses import assign_addresses, remove_hosts
from stickymoe.config.node_config import NodeAddress
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError
from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.groups import partition_sites
from stickymoe.transport.rpc.resolver import create_listeners

MIB = 1 << 20
BASE_PORT_CANDIDATES = range(9_000, 12_000, 50)


def check_capacity(topology: Topology, model: ModelConfig) -> None:
    """Raise UsageError unless the sites can hold every expert, and each node one context."""
    partition_sites(topology, model)
    _check_kv_memory(topology, model)


def check_ports(addresses: Iterable[NodeAddress]) -> None:
    """Raise UsageError unless this machine can listen on every port of `addresses`."""
    for address in addresses:
        for port in (address.http_port, address.peer_port, address.expert_port):
            try:
                for listener in create_listeners(address.host, port):
                    listener.close()
            except OSError as error:
                is_in_use = error.errno == errno.EADDRINUSE
                reason = (
                    "Address already in use; choose another --base-port" if is_in_use else error
                )
                raise UsageError(
                    f"node {address.name} cannot listen on {address.host} port {port}: {reason}"
                ) from None


def find_free_base_port(topology: Topology) -> int:
    """Return a base port at which all nodes of `topology` can listen on loopback."""
    for base_port in random.sample(BASE_PORT_CANDIDATES, len(BASE_PORT_CANDIDATES)):
        with contextlib.suppress(UsageError):
            check_ports(assign_addresses(remove_hosts(topology), base_port))
            return base_port
    raise UsageError("found no range of free ports: pass --base-port")


def _check_kv_memory(topology: Topology, model: ModelConfig) -> None:
    block_bytes = get_block_bytes(model) * model.num_layers
    context_limit = model.get_context_limit(topology.max_context_tokens)
    required_bytes = math.ceil(context_limit / BLOCK_SIZE) * block_bytes
    site = min(topology.sites, key=lambda site: site.kv_memory_mib)
    if site.kv_memory_mib * MIB >= required_bytes:
        return
    token_capacity = site.kv_memory_mib * MIB // block_bytes * BLOCK_SIZE
    alternative = f" or set max_context_tokens = {token_capacity}" if token_capacity else ""
    raise UsageError(
        f"site {site.name!r} has kv_memory_mib = {site.kv_memory_mib}, but one context of "
        f"{context_limit} tokens of {model.name} needs "
        f"{math.ceil(required_bytes / MIB)} MiB: in the topology, raise kv_memory_mib{alternative}"
    )
