"""Tenants, their limits and their API keys. Nodes store only SHA-256 hashes of keys."""

import hashlib
import secrets
from pathlib import Path
from typing import Annotated

import msgspec

from stickymoe.config.files import load_file
from stickymoe.config.topology import Name

KeyHash = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
Limit = Annotated[int, msgspec.Meta(ge=1)]
LIMIT_NAMES = ("max_concurrent_turns", "max_turns_per_minute", "max_concurrent_requests")


class Tenant(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A tenant. Dialogues belong to `name`, so they survive key rotation.

    Each limit applies at each entry node, and None removes it. The defaults bound a node's memory
    and are above what it can serve; lower them to share capacity between tenants.
    """

    name: Name
    key_hashes: tuple[KeyHash, ...] = ()
    max_concurrent_turns: Limit | None = 4096
    max_turns_per_minute: Limit | None = 30_000
    max_concurrent_requests: Limit | None = 8192


class ApiKeys(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Contents of api-keys.json."""

    admin_key_hashes: tuple[KeyHash, ...]
    tenants: tuple[Tenant, ...]

    def __post_init__(self) -> None:
        seen_names: set[str] = set()
        seen_hashes = set(self.admin_key_hashes)
        for tenant in self.tenants:
            if tenant.name in seen_names:
                raise ValueError(f"duplicate tenant name {tenant.name!r}")
            if not seen_hashes.isdisjoint(tenant.key_hashes):
                raise ValueError(f"tenant {tenant.name!r} shares a key with another owner")
            seen_names.add(tenant.name)
            seen_hashes.update(tenant.key_hashes)


def generate_key() -> str:
    return f"smk-{secrets.token_urlsafe(32)}"


def hash_key(key: str) -> str:
    """Keys have 256 random bits, so an unsalted fast hash is sufficient."""
    return hashlib.sha256(key.encode(errors="backslashreplace")).hexdigest()


class KeyStore:
    """Authenticates bearer keys against an api-keys.json file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.reload_keys()

    def reload_keys(self) -> None:
        """Read the file again. On UsageError the previous keys stay in effect."""
        api_keys = load_file(self._path, ApiKeys, "json")
        self._admin_key_hashes = frozenset(api_keys.admin_key_hashes)
        self._tenants_by_hash = {
            key_hash: tenant for tenant in api_keys.tenants for key_hash in tenant.key_hashes
        }

    def find_tenant(self, key: str) -> Tenant | None:
        return self._tenants_by_hash.get(hash_key(key))

    def is_admin_key(self, key: str) -> bool:
        return hash_key(key) in self._admin_key_hashes
