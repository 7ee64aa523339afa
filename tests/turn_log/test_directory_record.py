"""A replica votes only after it has stored that its file is complete."""

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.shard_state import Role
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.waiting import wait_until


def collect_roles(replica):
    return {state.role for state in replica.shards.values()}


async def test_replica_does_not_vote_until_its_completeness_is_stored(cluster, monkeypatch):
    node, commit_metadata, has_failed_write = cluster.nodes[0], SqliteStore.commit_metadata, False

    def fail_complete_shards(store, metadata):
        nonlocal has_failed_write
        if store._path.parent == node.config.data_dir and metadata.marks.complete_shards:
            has_failed_write = True
            raise UnavailableError("turn log storage failed")
        commit_metadata(store, metadata)

    await node.wipe_disk()
    with monkeypatch.context() as patch:
        patch.setattr(SqliteStore, "commit_metadata", fail_complete_shards)
        await node.start(is_joining=True)
        await wait_until(lambda: has_failed_write)
        assert await node.log._worker.run_job(collect_roles) == {Role.CATCHING_UP}

    await cluster.wait_until_caught_up()
    assert await node.log._worker.run_job(collect_roles) == {Role.VOTER}
