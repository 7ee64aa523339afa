"""The format, model and cluster to which a log file belongs."""

import hashlib
import zlib
from collections.abc import Iterable, Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.sqlite_database import CorruptLogError

NO_AUTHORITY_ID = "none"


class LogSummary(Record, frozen=True):
    """Logs that share an item of `origin_ids` or `first_digests` were written by one cluster."""

    origin_ids: set[int]
    first_digests: dict[str, bytes]
    has_data: bool


class UnconfirmedLogError(UsageError):
    def __init__(self, path: Path) -> None:
        super().__init__(
            f"turn log {path} names no cluster, and no other site has confirmed that it is this "
            "cluster's: start the other nodes; if they run, use this node's own or an empty data "
            "directory, or, if you are certain that this cluster wrote the log, "
            f"create the empty file {get_acceptance_path(path, NO_AUTHORITY_ID)}"
        )


def read_authority_id(ca_file: Path) -> str:
    """Return a hash of the public key of the cluster's authority, which no other cluster has."""
    public_key = x509.load_pem_x509_certificate(ca_file.read_bytes()).public_key()
    encoded = public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(encoded).hexdigest()[:16]


def encode_cluster_row(authority_id: str) -> tuple[str, int]:
    return authority_id, zlib.crc32(authority_id.encode())


def get_acceptance_path(log_path: Path, previous_id: object) -> Path:
    """The operator creates this file to move a log from `previous_id` to the node's authority."""
    return log_path.with_name(f"accept-authority-{previous_id}")


def check_cluster_row(path: Path, row: tuple[object, object], authority_id: str) -> None:
    """Raise UsageError if `row` names another cluster, and CorruptLogError if it is damaged."""
    if not row[0] or row != encode_cluster_row(str(row[0])):  # An empty id has the checksum 0.
        raise CorruptLogError("the row of table cluster does not match its checksum")
    acceptance_path = get_acceptance_path(path, row[0])
    if row[0] != authority_id and not acceptance_path.exists():
        raise UsageError(
            f"turn log {path} belongs to another cluster: it was written under the certificate "
            f"authority {row[0]}, but this node's is {authority_id}; "
            "use this node's own data directory, or, if it is that and you have replaced the "
            f"cluster's authority, keep the data and create the empty file {acceptance_path}"
        )


def check_owner(path: Path, shard_holders: Iterable[set[str]], node_name: str) -> None:
    """Raise UsageError for another node's file, whose shards `node_name` would erase as moved.

    Each set of `shard_holders` is empty, or includes the node that stored one of those shards.
    """
    holder_sets = [holders for holders in shard_holders if holders]
    if any(node_name not in holders for holders in holder_sets):
        owners = " or ".join(sorted(set.intersection(*holder_sets)))
        raise UsageError(
            f"turn log {path} belongs to another node: it was written by {owners}, but this node "
            f"is {node_name}; use this node's own or an empty data directory"
        )


def check_identity(path: Path, compressed_identity: bytes, identities: Sequence[str]) -> None:
    """Raise UsageError for another format or model, and zlib.error for a damaged value."""
    stored_identity = zlib.decompress(compressed_identity).decode()
    if stored_identity not in identities:
        raise UsageError(
            f"turn log {path} has {stored_identity}, but this node has {identities[0]}: "
            "use the model and release that wrote it, or another data directory"
        )
