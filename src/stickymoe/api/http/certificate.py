"""The HTTPS certificate of the client-facing listener."""

import ssl
from datetime import UTC, datetime
from typing import NamedTuple, NoReturn

from cryptography import x509

from stickymoe.config.node_config import HttpsConfig
from stickymoe.errors import UsageError


class HttpsCertificate(NamedTuple):
    context: ssl.SSLContext
    leaf: x509.Certificate


def load_certificate(https: HttpsConfig) -> HttpsCertificate:
    """Raises UsageError unless both files are valid PEM, and the key matches the certificate."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        leaf = x509.load_pem_x509_certificates(https.certificate_file.read_bytes())[0]
        context.load_cert_chain(https.certificate_file, https.key_file, _refuse_password)
    except (OSError, ValueError) as error:
        raise UsageError(
            f"cannot load certificate_file={https.certificate_file} "
            f"with key_file={https.key_file}: {error}"
        ) from error
    return HttpsCertificate(context, leaf)


def load_renewed_certificate(https: HttpsConfig) -> HttpsCertificate:
    """Also refuses a certificate outside its validity period, which every client would refuse."""
    certificate = load_certificate(https)
    start, end = certificate.leaf.not_valid_before_utc, certificate.leaf.not_valid_after_utc
    if not start <= datetime.now(UTC) <= end:
        raise UsageError(
            f"certificate_file={https.certificate_file} is valid only from {start} to {end}"
        )
    return certificate


def _refuse_password() -> NoReturn:
    """OpenSSL would otherwise wait for input from the terminal."""
    raise ValueError("the key is encrypted")
