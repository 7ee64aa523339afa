"""Tenants, their limits and their API keys. Nodes store only SHA-256 hashes of keys."""

import asyncio
import contextlib
import hashlib
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import jwt
import msgspec

from stickymoe.config.files import load_file
from stickymoe.config.topology import Name
from stickymoe.documents import create_json_object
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
# A thread that computes without a pause makes each callback of the event loop wait for the GIL.
_RELOAD_SLICE_S, _RELOAD_PAUSE_S = 0.0005, 0.0005


class Tenant(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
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


class _KeyTable:
    """Holds no object that the garbage collector must visit. Calls `pause` between short steps."""

    def __init__(self, path: Path, pause: Callable[[], None]) -> None:
        def convert_object(pairs: list[tuple[str, Any]]) -> object:
            """`load_file` reports what is not a valid tenant, with its location."""
            pause()
            fields = create_json_object(pairs)
            with contextlib.suppress(msgspec.ValidationError):
                return msgspec.convert(fields, Tenant)
            return fields

        api_keys = load_file(path, ApiKeys, "json", convert_object)
        self.admin_key_hashes = frozenset(api_keys.admin_key_hashes)
        self.tenants_by_hash: dict[str, Tenant] = {}
        self.hashes_by_id: dict[str, str] = {}
        self.allowed_origins: set[str] = set()
        for tenant in api_keys.tenants:
            pause()
            self.allowed_origins.update(tenant.allowed_origins)
            for key_hash in tenant.key_hashes:
                self.tenants_by_hash[key_hash] = tenant
                self.hashes_by_id[key_hash[:KEY_ID_LENGTH]] = key_hash

    def clear(self, pause: Callable[[], None]) -> None:
        for mapping in self.tenants_by_hash, self.hashes_by_id:
            while mapping:
                pause()
                mapping.popitem()


class _Throttle:
    def __init__(self) -> None:
        self._slice_end_s = time.monotonic() + _RELOAD_SLICE_S

    def pause_if_due(self) -> None:
        if time.monotonic() >= self._slice_end_s:
            time.sleep(_RELOAD_PAUSE_S)
            self._slice_end_s = time.monotonic() + _RELOAD_SLICE_S


class KeyStore:
    """Authenticates bearer keys against an api-keys.json file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.reload_keys()

    @property
    def allowed_origins(self) -> set[str]:
        return self._table.allowed_origins

    def reload_keys(self) -> None:
        """Read the file again. On UsageError the previous keys stay in effect."""
        self._set_table(_KeyTable(self._path, pause=lambda: None))

    async def reload_keys_in_thread(self) -> None:
        """Like `reload_keys`, but neither a large file nor a slow disk stalls the event loop."""
        previous_table, pause = self._table, _Throttle().pause_if_due
        self._set_table(await asyncio.to_thread(_KeyTable, self._path, pause))
        await asyncio.to_thread(previous_table.clear, pause)

    def _set_table(self, table: _KeyTable) -> None:
        self._table = table
        self._verified_secrets = LruCache[tuple[Caller, int]](SECRET_CACHE_CAPACITY)

    def find_caller(self, key: str) -> Caller | None:
        key_hash = hash_key(key)
        if tenant := self._table.tenants_by_hash.get(key_hash):
            return Caller(tenant, key_hash)
        if not key.startswith(SECRET_PREFIX):
            return None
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
            key_hash = self._table.hashes_by_id[jwt.get_unverified_header(token)["kid"]]
            payload = jwt.api_jws.decode(
                token, jwt.Key.load(key_hash, _SIGNATURE_ALGORITHM), [_SIGNATURE_ALGORITHM]
            )
        except (jwt.InvalidTokenError, KeyError, RecursionError):
            return None
        claims = msgspec.json.decode(payload, type=_SecretClaims)
        tenant = self._table.tenants_by_hash[key_hash]
        tenant = msgspec.structs.replace(
            tenant,
            max_user_concurrent_turns=tenant.max_user_concurrent_turns or SECRET_CONCURRENT_TURNS,
            max_user_turns_per_minute=tenant.max_user_turns_per_minute or SECRET_TURNS_PER_MINUTE,
        )
        return Caller(tenant, key_hash, claims.sub), claims.exp

    def is_admin_key(self, key: str) -> bool:
        return hash_key(key) in self._table.admin_key_hashes
