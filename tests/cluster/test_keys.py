import pytest

from stickymoe.cluster.keys import get_key_id
from stickymoe.config.api_keys import KeyStore, hash_key
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError
from tests.support.commands import assert_usage_error, run_command
from tests.support.configs import create_node_configs


@pytest.fixture
def keys_file(tmp_path):
    return create_node_configs(tmp_path)[-1].api_keys_file


def run_keys_command(root, *arguments):
    return run_command("keys", *arguments, "--data-dir", root)


def test_tenant_key_rotation_and_limit(tmp_path, keys_file):
    old_key, new_key = (run_keys_command(tmp_path, "add", "acme").stdout.strip() for _ in range(2))
    store = KeyStore(keys_file)
    assert store.find_tenant(old_key).name == store.find_tenant(new_key).name == "acme"
    assert not store.is_admin_key(new_key)

    *_, old_key_id, _ = run_keys_command(tmp_path, "list").stdout.split()
    run_keys_command(tmp_path, "revoke", old_key_id)
    run_keys_command(tmp_path, "limit", "acme", "--max-concurrent-turns", 5)
    run_keys_command(tmp_path, "limit", "acme", "--max-turns-per-minute", 0)
    create_node_configs(tmp_path)
    store.reload_keys()
    assert store.find_tenant(old_key) is None
    assert store.find_tenant(new_key).max_concurrent_turns == 5
    assert store.find_tenant(new_key).max_turns_per_minute is None
    assert store.find_tenant(new_key).max_concurrent_requests is not None


def test_tenant_options_are_validated_and_replaced(tmp_path, keys_file):
    options = ["--fresh-seeds", "--model-alias=a", "--model-alias=b", "--allow-origin=*"]
    run_keys_command(tmp_path, "set", "default", *options)
    run_keys_command(tmp_path, "set", "default", "--allow-origin=")
    result = run_keys_command(tmp_path, "set", "default", "--allow-origin=https://a.example/path")
    assert_usage_error(result, "allowed_origins")
    tenant = KeyStore(keys_file).find_tenant(load_cluster_file(tmp_path).api_key)
    assert (tenant.draws_fresh_seeds, tenant.model_aliases, tenant.allowed_origins) == (
        True,
        ("a", "b"),
        (),
    )


def test_admin_key_is_revocable_only_after_it_has_a_successor(tmp_path, keys_file):
    old_key = load_cluster_file(tmp_path).admin_key
    old_key_id = get_key_id(hash_key(old_key))
    assert_usage_error(run_keys_command(tmp_path, "revoke", old_key_id), "admin_key")
    new_key = run_keys_command(tmp_path, "add", "--admin").stdout.strip()
    assert run_keys_command(tmp_path, "revoke", old_key_id).returncode == 0
    store = KeyStore(keys_file)
    assert load_cluster_file(tmp_path).admin_key == new_key
    assert store.is_admin_key(new_key) and not store.is_admin_key(old_key)
    assert store.find_tenant(new_key) is None


@pytest.mark.parametrize(
    ("arguments", "expected_fragment"),
    [
        (["add", "a/b"], "'a/b'"),
        (["add"], "--admin"),
        (["limit", "default"], "at least one limit"),
        (["revoke", ""], "no key has the id"),
        (["limit", "acme", "--max-concurrent-turns", 1], "unknown tenant 'acme'"),
    ],
)
def test_invalid_arguments_change_nothing(tmp_path, keys_file, arguments, expected_fragment):
    original_content = keys_file.read_bytes()
    assert_usage_error(run_keys_command(tmp_path, *arguments), expected_fragment)
    assert keys_file.read_bytes() == original_content


def test_failed_reload_keeps_the_previous_keys(tmp_path, keys_file):
    store = KeyStore(keys_file)
    keys_file.write_text("{")
    with pytest.raises(UsageError):
        store.reload_keys()
    assert store.find_tenant(load_cluster_file(tmp_path).api_key).name == "default"
    assert store.find_tenant("") is store.find_tenant("\udcff") is None
