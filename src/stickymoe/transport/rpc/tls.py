"""Mutual TLS 1.3 between nodes, trusting only the cluster's certificate authority."""

import asyncio
import ssl

from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import UsageError


def create_tls_context(config: NodeConfig, *, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    # Connections compare `get_peer_name` with the node name, which need not be a valid hostname.
    context.check_hostname = False
    if is_server:
        context.num_tickets = 0
    try:
        context.load_verify_locations(config.ca_file)
        context.load_cert_chain(config.certificate_file, config.key_file)
    except OSError as error:
        files = f"{config.ca_file}, {config.certificate_file} and {config.key_file}"
        raise UsageError(f"cannot load the TLS credentials {files}: {error}") from None
    return context


def get_peer_name(stream: asyncio.BaseTransport) -> str:
    """Return the DNS name in the peer's verified certificate, or "" if it has none."""
    names = (stream.get_extra_info("peercert") or {}).get("subjectAltName", ())
    return next((str(value) for kind, value in names if kind == "DNS"), "")
