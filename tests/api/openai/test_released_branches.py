"""Keyed requests that 4ef07f7 saved as branches. The records are built as that release did."""

import msgspec
import openai
import pytest

from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.request_ids import build_claim_key
from tests.support.openai_clients import TurnSender, build_messages

PARENT_ID = "0" * 32
# The ids differ from the encoding of the text, so only the parent or the branch has them.
HISTORY = [{"message": "hello", "reply": "\ufffd", "reply_token_ids": [200]}]


def build_input(message, max_tokens, history=None):
    fields = {"message": message, "system": None, "max_tokens": max_tokens, "temperature": 1.0}
    fields |= {"top_p": 1.0, "seed": 0, "ignore_eos": False}
    return fields | ({"history": history} if history else {})


async def save_turn(node, dialogue_id, index, turn_input, reply, reply_ids):
    usage = {"prompt_tokens": 20, "cached_tokens": 0, "completion_tokens": len(reply_ids)}
    packed_ids = node.dialogues.home.codec._pack_token_ids(reply_ids)
    record = [1, turn_input, b"", packed_ids, reply, "length", "digest", usage, "node", "site"]
    view = node.log.open_dialogue(f"alice/{dialogue_id}")
    await view.read()
    await view.append(index, msgspec.msgpack.encode(record))
    await node.dialogues._rebuilder._index_key(f"alice/{dialogue_id}")


async def save_branch(node, endpoint, key):
    """Return the id of a branch whose request had no token limit. Its reply is `key`."""
    if endpoint == "responses":
        previous = {"position": [1, PARENT_ID, 0], "replaced_length": None}
        request_digest = compute_digest(build_input("more", 256), previous)
    else:
        history = [{"message": "hello", "reply": "\ufffd"}]
        request_digest = compute_digest(build_input("more", 256, history), None)
    branch = build_input("more", 256, HISTORY)
    dialogue_id = compute_digest("alice", key.encode(), branch)
    await save_turn(node, dialogue_id, 0, branch, key, list(key.encode()))
    claim_key = build_claim_key("alice", key.encode())
    await node.log.open_dialogue(claim_key).append(0, request_digest.encode())
    await node.dialogues._rebuilder._index_key(claim_key)
    return dialogue_id


@pytest.mark.parametrize("is_parent_deleted", [False, True])
async def test_retry_gets_its_own_branch_until_that_is_deleted(
    cluster, endpoint, is_parent_deleted
):
    node, sender = cluster.nodes[0], TurnSender(endpoint, is_streamed=False)
    await save_turn(node, PARENT_ID, 0, build_input("hello", 1), "\ufffd", [200])
    await save_turn(node, PARENT_ID, 1, build_input("more", 8), "other", list(b"other"))
    branch_ids = {key: await save_branch(node, endpoint, key) for key in ("first", "second")}
    if is_parent_deleted:
        await node.client.delete_dialogue(PARENT_ID)
    fields = {"messages": build_messages("hello", "\ufffd", "more")}
    if endpoint == "responses":
        fields = {"messages": "more", "previous_response_id": f"resp_{PARENT_ID}_0"}

    async def send_retry(key):
        headers = {"Idempotency-Key": key}
        return await sender.send(cluster.nodes[1], max_tokens=None, headers=headers, **fields)

    for key, dialogue_id in branch_ids.items():
        reply = await send_retry(key)
        assert (reply.text, reply.dialogue_id) == (key, dialogue_id)
    await node.client.delete_dialogue(branch_ids["first"])
    with pytest.raises(openai.NotFoundError):
        await send_retry("first")
