"""The origins at which a browser reaches the nodes without a proxy."""

from stickymoe.config.node_config import NodeAddress, NodeConfig

_DEFAULT_PORTS = {"http": 80, "https": 443}
_MAX_FALLBACK_COUNT = 8


def list_origins(config: NodeConfig, node: NodeAddress) -> list[str]:
    """The first has the configured host. Every node is assumed to use HTTPS if this one does."""
    hosts = [node.host, "localhost"] if node.host == "127.0.0.1" else [node.host]
    scheme = "http" if config.https is None else "https"
    port = "" if node.http_port == _DEFAULT_PORTS[scheme] else f":{node.http_port}"
    return [f"{scheme}://{host.lower()}{port}" for host in hosts]


def list_fallback_origins(config: NodeConfig) -> list[str]:
    """Return one node of each of the nearest other sites."""
    site = config.address.site
    nodes = [node for node in config.nodes if node.site != site and node.index == 0]
    nodes.sort(key=lambda node: config.topology.get_link(site, node.site).rtt_ms)
    # A content security policy cannot name an IPv6 address.
    nodes = [node for node in nodes if ":" not in node.host]
    return [list_origins(config, node)[0] for node in nodes[:_MAX_FALLBACK_COUNT]]
