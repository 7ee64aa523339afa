"""Creation, rotation and distribution of tenant and admin keys."""

import signal
from contextlib import AbstractContextManager

import msgspec
from msgspec.structs import replace

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.locks import lock_directory, signal_lock_owner
from stickymoe.config.api_keys import KEY_ID_LENGTH, ApiKeys, Tenant, generate_key, hash_key
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.files import load_file, write_json_file
from stickymoe.config.node_config import load_node_config
from stickymoe.errors import UsageError

DEFAULT_TENANT = "default"
# The lock's owner syncs several files per node.
KEYS_LOCK_TIMEOUT_S = 60.0


class OperatorKeys(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """The only keys kept in plaintext: those that cluster.json gives to the operator's tools."""

    api_key: str
    admin_key: str


def get_key_id(key_hash: str) -> str:
    return key_hash[:KEY_ID_LENGTH]


def lock_keys(directory: ClusterDirectory) -> AbstractContextManager[None]:
    """Hold this from reading the keys to writing a copy, or the copy can undo a revocation."""
    return lock_directory(directory.secrets_directory, KEYS_LOCK_TIMEOUT_S)


def load_operator_keys(directory: ClusterDirectory) -> OperatorKeys:
    return load_file(directory.operator_keys_file, OperatorKeys, "json")


def create_initial_keys(directory: ClusterDirectory) -> None:
    operator_keys = OperatorKeys(api_key=generate_key(), admin_key=generate_key())
    tenant = Tenant(name=DEFAULT_TENANT, key_hashes=(hash_key(operator_keys.api_key),))
    api_keys = ApiKeys(admin_key_hashes=(hash_key(operator_keys.admin_key),), tenants=(tenant,))
    write_json_file(directory.api_keys_file, api_keys)
    write_json_file(directory.operator_keys_file, operator_keys)


class KeyEditor:
    """Edits a cluster's keys in memory until `save_keys`."""

    def __init__(self, directory: ClusterDirectory) -> None:
        api_keys = load_file(directory.api_keys_file, ApiKeys, "json")
        self.tenants = {tenant.name: tenant for tenant in api_keys.tenants}
        self.admin_key_hashes = api_keys.admin_key_hashes
        self.operator_keys = load_operator_keys(directory)
        self._directory = directory

    def add_tenant_key(self, name: str) -> str:
        """Return a new key of tenant `name`, creating the tenant if necessary."""
        try:
            tenant = self.tenants.get(name) or msgspec.convert({"name": name}, Tenant)
        except msgspec.ValidationError as error:
            raise UsageError(f"invalid tenant name {name!r}: {error}") from None
        key = generate_key()
        self.tenants[name] = replace(tenant, key_hashes=(*tenant.key_hashes, hash_key(key)))
        if name == DEFAULT_TENANT:
            self.operator_keys.api_key = key
        return key

    def add_admin_key(self) -> str:
        key = self.operator_keys.admin_key = generate_key()
        self.admin_key_hashes += (hash_key(key),)
        return key

    def revoke_key(self, key_id: str) -> None:
        for field, key in msgspec.structs.asdict(self.operator_keys).items():
            if get_key_id(hash_key(key)) == key_id:
                raise UsageError(f"key {key_id} is cluster.json's {field}: add its successor first")

        def remove_key(key_hashes: tuple[str, ...]) -> tuple[str, ...]:
            return tuple(key_hash for key_hash in key_hashes if get_key_id(key_hash) != key_id)

        previous_keys = self._build_api_keys()
        self.admin_key_hashes = remove_key(self.admin_key_hashes)
        for name, tenant in self.tenants.items():
            self.tenants[name] = replace(tenant, key_hashes=remove_key(tenant.key_hashes))
        if self._build_api_keys() == previous_keys:
            raise UsageError(f"no key has the id {key_id!r}: see `stickymoe keys list`")

    def set_field(self, name: str, field_name: str, value: object) -> None:
        if name not in self.tenants:
            raise UsageError(f"unknown tenant {name!r}: see `stickymoe keys list`")
        try:
            fields = msgspec.structs.asdict(self.tenants[name]) | {field_name: value}
            self.tenants[name] = msgspec.convert(fields, Tenant)
        except msgspec.ValidationError as error:
            raise UsageError(f"invalid {field_name}={value!r}: {error}") from None

    def save_keys(self) -> list[str]:
        """Write every copy of the keys and send SIGHUP to the nodes that run from this directory.

        Returns the names of the other nodes. The master copy is written after the nodes' copies,
        so an interrupted or failed command can be repeated.
        """
        directory, api_keys = self._directory, self._build_api_keys()
        unsignalled_names, failures = [], []
        for config_file in directory.list_config_files():
            try:
                config = load_node_config(config_file)
                write_json_file(config.api_keys_file, api_keys)
                if not signal_lock_owner(config.data_dir, signal.SIGHUP):
                    unsignalled_names.append(config.name)
            except (UsageError, OSError) as error:  # The other nodes still get the change.
                failures.append(f"node {config_file.parent.name}: {error}")
        if failures:
            raise UsageError(f"cannot update {'; '.join(failures)}; fix it and repeat the command")
        write_json_file(directory.api_keys_file, api_keys)
        write_json_file(directory.operator_keys_file, self.operator_keys)
        if directory.cluster_file.exists():
            cluster = load_cluster_file(directory.cluster_file)
            key_fields = msgspec.structs.asdict(self.operator_keys)
            write_json_file(directory.cluster_file, replace(cluster, **key_fields))
        return unsignalled_names

    def _build_api_keys(self) -> ApiKeys:
        return ApiKeys(admin_key_hashes=self.admin_key_hashes, tenants=tuple(self.tenants.values()))
