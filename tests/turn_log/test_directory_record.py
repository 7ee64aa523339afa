"""A replica votes only after it has stored that its data directory is established."""

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.directory_trust import Trust
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.waiting import wait_until


def collect_roles(replica):
    return {state.role for state in replica.shards.values()}


async def test_replica_does_not_vote_until_its_directory_record_is_stored(cluster, monkeypatch):
    node, commit_fences, has_failed_write = cluster.nodes[0], SqliteStore.commit_fences, False

    def fail_directory_record(store, fences):
        nonlocal has_failed_write
        if store._path.parent == node.config.data_dir and any(
            key.endswith(f":{Trust.ESTABLISHED:d}") for row in fences.values() for key in row
        ):
            has_failed_write = True
            raise UnavailableError("turn log storage failed")
        commit_fences(store, fences)

    await node.wipe_disk()
    with monkeypatch.context() as patch:
        patch.setattr(SqliteStore, "commit_fences", fail_directory_record)
        await node.start()
        await wait_until(lambda: has_failed_write)
        assert await node.log._worker.run_job(collect_roles) == {Role.CATCHING_UP}

    await cluster.wait_until_caught_up()
    assert await node.log._worker.run_job(collect_roles) == {Role.VOTER}
