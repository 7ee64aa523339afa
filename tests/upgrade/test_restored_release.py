"""An earlier release's dialogues and idempotency keys after an upgrade, a backup and a restore."""

from stickymoe.cluster.keys import KeyEditor
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import run_command
from tests.support.configs import create_topology
from tests.upgrade import fixture, released_data

# Only its idempotency keys also need index records.
RELEASE = "4ef07f7"


async def test_released_data_survives_a_backup_and_a_restore(tmp_path):
    def run_backup_command(name, cluster):
        options = f"--cluster={cluster.cluster_file}", tmp_path / "dialogues.backup"
        result = run_command(name, *options, timeout=TIMEOUT_S)
        assert result.returncode == 0, result.stderr

    with released_data.run_upgraded_cluster(tmp_path / "old", RELEASE, "balanced") as upgraded:
        run_backup_command("backup", upgraded.cluster)
    with run_cluster(tmp_path / "new", create_topology(3)) as cluster:
        run_backup_command("restore", cluster)
        editor = KeyEditor(cluster.local.directory)
        second_key = editor.add_tenant_key(fixture.SECOND_TENANT)
        editor.save_keys()
        await cluster.restart(cluster.sites[0])
        restored = released_data.UpgradedCluster(cluster, second_key, upgraded.recording)
        restored.set_entry_sites(cluster.sites[:1])

        await restored.assert_recorded_turns_are_unchanged()
        await released_data.test_keyed_retry_of_a_deleted_turn_is_not_found(restored)
        verify_keys = (
            released_data.test_openai_retry_returns_the_same_reply_and_with_a_key_is_saved_once
        )
        for path in (fixture.CHAT_PATH, fixture.RESPONSES_PATH):
            await verify_keys(restored, path)
