"""Every kind of deletion works while all the disks of a cluster are full."""

import asyncio

import openai
import pytest

from stickymoe.errors import NotFoundError, UnavailableError
from tests.api.openai.test_shared_keys import stop_request
from tests.support.disks import DiskLimits
from tests.support.waiting import wait_until

NEGATIVE_RETENTION_S = -1000  # Expires every dialogue.


@pytest.fixture
async def full_cluster(cluster, monkeypatch, caplog):
    """Holds the dialogues d0 and d1 of one end user, and a stopped keyed request of "stopped"."""
    node = cluster.nodes[0]
    for dialogue_id in ("d0", "d1"):
        await node.put_turn(dialogue_id, 0, user="end user")
    await stop_request(cluster, user="stopped")
    limits = DiskLimits(monkeypatch)
    limits.capacities = {node.config.data_dir: 0 for node in cluster.nodes}
    await node.client.delete_dialogue("unknown")  # Its checkpoint frees the preallocated pages.
    await wait_until(lambda: all(node.log.get_statistics().is_full for node in cluster.nodes))
    with pytest.raises(UnavailableError):
        await node.put_turn("new", 0)
    assert caplog.text.count("turn log disk is full") == len(cluster.nodes)
    return cluster


async def assert_dialogues_are_deleted(cluster):
    for dialogue_id in ("d0", "d1"):
        with pytest.raises(NotFoundError):
            await cluster.nodes[0].client.get_dialogue(dialogue_id)


async def test_retention_deletes_idle_dialogues(full_cluster):
    for node in full_cluster.nodes:
        await node.dialogues.retention.delete_idle_dialogues(NEGATIVE_RETENTION_S)
    await assert_dialogues_are_deleted(full_cluster)


async def test_end_user_is_erased(full_cluster):
    await full_cluster.nodes[0].client.erase_dialogues("end user")
    await assert_dialogues_are_deleted(full_cluster)


async def test_end_user_with_a_stopped_keyed_request_is_erased(full_cluster):
    await full_cluster.nodes[1].client.erase_dialogues("stopped")
    with pytest.raises(openai.NotFoundError):
        await stop_request(full_cluster, user="stopped")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/full-disks-block-index-rebuild.md"
)
async def test_end_user_is_erased_after_a_recovery(full_cluster, monkeypatch):
    for node in full_cluster.nodes:
        monkeypatch.setattr(node.log, "get_recovery_version", lambda: 1)
    erasure = full_cluster.nodes[0].client.erase_dialogues("end user")
    assert await asyncio.gather(erasure, return_exceptions=True) == [None]
