"""Keyed retries of a branch in the form in which release 4ef07f7 saved it."""

import pytest

from stickymoe.dialogues.request_claims import Position
from stickymoe.dialogues.storage.record_keys import build_record_key, compute_digest
from stickymoe.schema import Exchange, TurnInput
from tests.api.openai.test_legacy_index import copy_as_legacy_dialogue, index_legacy_dialogues

PARENT_ID = "0" * 32


@pytest.fixture
async def branch_id(cluster):
    node = cluster.nodes[0]
    history = (Exchange("hello", (await node.put_turn(PARENT_ID, 0)).reply),)
    fields = {"message": "next", "max_tokens": 12}
    dialogue_id = compute_digest("alice", b"key", TurnInput(**fields, history=history))
    await node.put_turn("source", 0, **fields, history=history)
    for copy_id in ("1" * 32, dialogue_id, "f" * 32):  # Two are equal requests with other keys.
        await copy_as_legacy_dialogue(node, "source", copy_id)
    previous = {"position": Position(PARENT_ID, 0), "replaced_length": None}
    claim_view = node.log.open_dialogue(build_record_key("alice", "idempotency-v1", b"key"))
    await claim_view.append(0, compute_digest(TurnInput(**fields), previous).encode())
    return dialogue_id


async def send_retry(cluster):
    async with cluster.session.post(
        f"{cluster.nodes[1].url}/v1/responses",
        json={
            "input": "next",
            "previous_response_id": f"resp_{PARENT_ID}_0",
            "max_output_tokens": 12,
        },
        headers={"Authorization": "Bearer alice", "Idempotency-Key": "key"},
    ) as response:
        return response.status, response.headers.get("X-Dialogue-Id")


async def test_replayed_branch_is_replayed_again_after_its_parent_is_deleted(cluster, branch_id):
    assert await send_retry(cluster) == (200, branch_id)
    await cluster.nodes[0].client.delete_dialogue(PARENT_ID)
    assert await send_retry(cluster) == (200, branch_id)
    await cluster.nodes[0].client.delete_dialogue(branch_id)
    assert await send_retry(cluster) == (404, None)


async def test_branch_is_first_replayed_after_its_parent_is_deleted(cluster, branch_id):
    await cluster.nodes[0].client.delete_dialogue(PARENT_ID)
    await index_legacy_dialogues(cluster)
    assert await send_retry(cluster) == (200, branch_id)
    await cluster.nodes[0].client.delete_dialogue(branch_id)
    assert await send_retry(cluster) == (404, None)
