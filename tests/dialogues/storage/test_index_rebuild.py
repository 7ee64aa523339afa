"""The index rebuild's retries while shards have no quorum."""

from stickymoe import tasks
from stickymoe.dialogues.storage.index_rebuild import IndexRebuilder, RebuildProgress
from stickymoe.errors import UnavailableError


async def test_shard_without_a_quorum_stays_pending_and_counts_as_no_failure(cluster, monkeypatch):
    node = cluster.nodes[0]
    progress, previous_counts = RebuildProgress(node.log), dict(tasks.failure_counts)
    progress.version = 1

    async def list_keys(shard):
        if shard == 1:
            raise UnavailableError("no quorum")
        return set()

    monkeypatch.setattr(node.log, "list_keys", list_keys)
    add_dialogue = node.dialogues.home.user_index.add_dialogue
    rebuilder = IndexRebuilder(node.config.name, node.log, add_dialogue)

    await rebuilder._index_leading_shards([0, 1], progress)

    assert {0, 1} & await progress.read_pending_shards() == {1}
    assert tasks.failure_counts == previous_counts
