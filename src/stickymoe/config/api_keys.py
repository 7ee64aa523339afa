"""Tenants, their limits and their API keys. Nodes store only SHA-256 hashes of keys."""

import hashlib
import secrets
import time
from pathlib import Path
from typing import Annotated, NamedTuple

import jwt
import msgspec

from stickymoe.config.files import load_file
from stickymoe.config.topology import Name
from stickymoe.lru import LruCache

KeyHash = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
Limit = Annotated[int, msgspec.Meta(ge=1)]
Origin = Annotated[str, msgspec.Meta(pattern=r"^(\*|[a-z][a-z0-9+.-]*://[!-.0-~]+)\Z")]
LIMIT_NAMES = ("max_concurrent_turns", "max_turns_per_minute", "max_concurrent_requests")
USER_LIMIT_NAMES = ("max_user_concurrent_turns", "max_user_turns_per_minute")
# For a client secret whose tenant has not set them.
SECRET_CONCURRENT_TURNS, SECRET_TURNS_PER_MINUTE = 4, 60
KEY_ID_LENGTH = 12
SECRET_PREFIX = "smc-"
SECRET_CACHE_CAPACITY = 10_000
_SIGNATURE_ALGORITHM = "HS256"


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
    max_user_concurrent_turns: Limit | None = None
    max_user_turns_per_minute: Limit | None = None
    draws_fresh_seeds: bool = False
    """Whether an OpenAI request without a `seed` gets a random one."""
    model_aliases: tuple[Annotated[str, msgspec.Meta(min_length=1)], ...] = ()
    allowed_origins: tuple[Origin, ...] = ()
    """For CORS. A preflight request has no key, so the origins of all tenants apply to all."""


class Caller(NamedTuple):
    """The holder of a tenant's key or, if `user` is set, of a client secret."""

    tenant: Tenant
    key_hash: str
    user: str | None = None


class _SecretClaims(msgspec.Struct):
    sub: str
    exp: int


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


def create_client_secret(key_hash: str, user: str, expires_at_s: int) -> str:
    """Sign with the hash of a tenant's key: every node has it, until that key is revoked."""
    claims = msgspec.json.encode(_SecretClaims(user, expires_at_s))
    headers = {"kid": key_hash[:KEY_ID_LENGTH]}
    return SECRET_PREFIX + jwt.api_jws.encode(
        claims, jwt.Key.load(key_hash, _SIGNATURE_ALGORITHM), _SIGNATURE_ALGORITHM, headers
    )


class KeyStore:
    """Authenticates bearer keys against an api-keys.json file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.reload_keys()

    def reload_keys(self) -> None:
        """Read the file again. On UsageError the previous keys stay in effect."""
        api_keys = load_file(self._path, ApiKeys, "json")
        self._admin_key_hashes = frozenset(api_keys.admin_key_hashes)
        self._callers_by_hash = {
            key_hash: Caller(tenant, key_hash)
            for tenant in api_keys.tenants
            for key_hash in tenant.key_hashes
        }
        self._hashes_by_id = {item[:KEY_ID_LENGTH]: item for item in self._callers_by_hash}
        self._verified_secrets = LruCache[tuple[Caller, int]](SECRET_CACHE_CAPACITY)
        self.allowed_origins = {
            item for tenant in api_keys.tenants for item in tenant.allowed_origins
        }

    def find_caller(self, key: str) -> Caller | None:
        key_hash = hash_key(key)
        if (caller := self._callers_by_hash.get(key_hash)) or not key.startswith(SECRET_PREFIX):
            return caller
        if (verified := self._verified_secrets.get(key_hash) or self._verify_secret(key)) is None:
            return None
        self._verified_secrets.put(key_hash, verified)
        caller, expires_at_s = verified
        return caller if time.time() < expires_at_s else None

    def find_tenant(self, key: str) -> Tenant | None:
        """Also accepts a client secret, so use it for limits and never for access to dialogues."""
        return caller.tenant if (caller := self.find_caller(key)) else None

    def _verify_secret(self, secret: str) -> tuple[Caller, int] | None:
        token = secret.removeprefix(SECRET_PREFIX).encode(errors="replace")
        try:
            key_hash = self._hashes_by_id[jwt.get_unverified_header(token)["kid"]]
            payload = jwt.api_jws.decode(
                token, jwt.Key.load(key_hash, _SIGNATURE_ALGORITHM), [_SIGNATURE_ALGORITHM]
            )
        except (jwt.InvalidTokenError, KeyError, RecursionError):
            return None
        claims = msgspec.json.decode(payload, type=_SecretClaims)
        tenant = self._callers_by_hash[key_hash].tenant
        tenant = msgspec.structs.replace(
            tenant,
            max_user_concurrent_turns=tenant.max_user_concurrent_turns or SECRET_CONCURRENT_TURNS,
            max_user_turns_per_minute=tenant.max_user_turns_per_minute or SECRET_TURNS_PER_MINUTE,
        )
        return Caller(tenant, key_hash, claims.sub), claims.exp

    def is_admin_key(self, key: str) -> bool:
        return hash_key(key) in self._admin_key_hashes
