"""Mutual TLS 1.3 between nodes, trusting only the cluster's certificate authority."""

import asyncio
import ssl

from cryptography import x509
from cryptography.x509.oid import NameOID

from stickymoe.config.node_config import NodeConfig
from stickymoe.errors import UsageError


def create_tls_context(config: NodeConfig, *, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    # `authenticate_peer` returns the node name, which need not be a valid hostname.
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


def authenticate_certificate(config: NodeConfig, certificate: x509.Certificate) -> str:
    """Return the node that a verified `certificate` names. Raises ConnectionError if revoked."""
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    name = subject.get(NameOID.COMMON_NAME, "")
    if int(subject.get(NameOID.GENERATION_QUALIFIER, 0)) < config.get_certificate_generation(name):
        raise ConnectionError(f"the certificate of node {name!r} is revoked")
    return name


def authenticate_peer(config: NodeConfig, stream: asyncio.BaseTransport) -> str:
    """Like `authenticate_certificate`, for the peer of `stream`."""
    data = stream.get_extra_info("ssl_object").getpeercert(binary_form=True)
    return authenticate_certificate(config, x509.load_der_x509_certificate(data))
