"""The cluster's certificate authority and the node certificates for mutual TLS."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from stickymoe.config.files import write_private_file
from stickymoe.errors import UsageError

VALIDITY = timedelta(days=3650)
MAX_CLOCK_SKEW = timedelta(days=1)
AUTHORITY_NAME = "stickymoe cluster CA"


@dataclass(frozen=True)
class Credential:
    """A certificate and its private key."""

    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey


def create_certificate_authority() -> Credential:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder(_create_name(AUTHORITY_NAME), key, issuer_key=key)
    return Credential(builder.sign(key, hashes.SHA256()), key)


def issue_node_credential(authority: Credential, node_name: str, generation: int = 0) -> Credential:
    """Issue a client and server certificate with `node_name` as its CN and DNS SAN."""
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _create_builder(_create_name(node_name, generation), key, issuer_key=authority.private_key)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(node_name)]), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return Credential(builder.sign(authority.private_key, hashes.SHA256()), key)


def save_credential(credential: Credential, certificate_file: Path, key_file: Path) -> None:
    pem = serialization.Encoding.PEM
    key_bytes = credential.private_key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_private_file(key_file, key_bytes)
    write_private_file(certificate_file, credential.certificate.public_bytes(pem))


def load_credential(certificate_file: Path, key_file: Path) -> Credential:
    try:
        certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
        key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    except (OSError, ValueError) as error:
        raise UsageError(f"cannot load {certificate_file} and {key_file}: {error}") from None
    if (
        not isinstance(key, ec.EllipticCurvePrivateKey)
        or key.public_key() != certificate.public_key()
    ):
        raise UsageError(f"{key_file} is not the private key of {certificate_file}")
    return Credential(certificate, key)


def _create_name(common_name: str, generation: int = 0) -> x509.Name:
    attributes = [x509.NameAttribute(NameOID.COMMON_NAME, common_name)]
    if generation:
        attributes.append(x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(generation)))
    return x509.Name(attributes)


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer_key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    """Start a certificate with the extensions that strict X.509 verification requires."""
    is_authority = key is issuer_key
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_create_name(AUTHORITY_NAME))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + VALIDITY)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(issuer_id, critical=False)
    )
