"""The format, cluster and node to which a log file belongs."""

import hashlib
import re
import zlib
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from stickymoe.errors import UsageError

FORMAT_VERSION = 3


class LogIdentity(NamedTuple):
    """In an expected identity, an empty field matches any value."""

    authority_id: str = ""
    node_name: str = ""
    format_version: int = FORMAT_VERSION


def read_authority_id(ca_file: Path) -> str:
    """Return a hash of the public key of the cluster's authority, which no other cluster has."""
    public_key = x509.load_pem_x509_certificate(ca_file.read_bytes()).public_key()
    encoded = public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(encoded).hexdigest()[:16]


def encode_identity(identity: LogIdentity) -> bytes:
    """Every format stores compressed text that begins with its version."""
    authority_id, node_name, format_version = identity
    text = f"format_version={format_version} authority={authority_id} node={node_name}"
    return zlib.compress(text.encode())


def decode_identity(data: bytes) -> LogIdentity:
    """Raises zlib.error for a damaged value. Of another format, only the version is decoded."""
    text = zlib.decompress(data).decode(errors="replace")
    if not (match := re.match(r"format_version=(\d+)(?: authority=(\S*) node=(\S*))?", text)):
        raise zlib.error("the value is not an identity")
    return LogIdentity(match[2] or "", match[3] or "", int(match[1]))


def get_acceptance_path(log_path: Path, previous_id: object) -> Path:
    """The operator creates this file to move a log from `previous_id` to the node's authority."""
    return log_path.with_name(f"accept-authority-{previous_id}")


def check_identity(path: Path, stored: LogIdentity, expected: LogIdentity) -> None:
    """Raise UsageError for the file of another format, cluster or node."""
    if stored.format_version != expected.format_version:
        raise UsageError(
            f"turn log {path} has format_version={stored.format_version}, but this node has "
            f"format_version={expected.format_version}: use the release that wrote it"
        )
    acceptance_path = get_acceptance_path(path, stored.authority_id)
    if expected.authority_id not in ("", stored.authority_id) and not acceptance_path.exists():
        raise UsageError(
            f"turn log {path} belongs to another cluster: it was written under the certificate "
            f"authority {stored.authority_id}, but this node's is {expected.authority_id}; "
            "use this node's own data directory, or, if it is that and you have replaced the "
            f"cluster's authority, keep the data and create the empty file {acceptance_path}"
        )
    if expected.node_name not in ("", stored.node_name):
        raise UsageError(
            f"turn log {path} belongs to another node: it was written by {stored.node_name}, but "
            f"this node is {expected.node_name}; use this node's own or an empty data directory"
        )
