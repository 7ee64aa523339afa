"""An idempotency key that a release bound in its own log, once the rebuild has converted it."""

import msgspec
import openai
import pytest

from stickymoe.dialogues.storage.request_ids import build_claim_key, derive_dialogue_id
from stickymoe.errors import NotFoundError, TurnConflictError
from tests.support.openai_clients import TurnSender, build_messages

KEY = {"Idempotency-Key": "key"}
CLAIM_KEY = build_claim_key("alice", b"key")
SENDER = TurnSender("chat", is_streamed=False)
HELLO = build_messages("hello")


async def convert_claim(node, request_id, is_released=False):
    """Store the claim of a first turn as 8a7cc97 did, and run the rebuild's step for it."""
    claim = [1, "digest", request_id, None, False, request_id, is_released, True, None, False]
    await node.log.open_dialogue(CLAIM_KEY).append(0, msgspec.msgpack.encode(claim))
    for _ in range(2):
        await node.dialogues._rebuilder._index_key(CLAIM_KEY)


async def test_key_replays_its_turn_until_that_is_deleted(cluster):
    saved = await SENDER.send(cluster.nodes[0], HELLO)
    await convert_claim(cluster.nodes[0], saved.dialogue_id)
    for node in cluster.nodes:
        assert await SENDER.send(node, HELLO, headers=KEY) == saved
    for fields in (
        {"messages": build_messages("other")},
        {"user": "ben"},
        {"seed": 1},
        {"max_tokens": None},
    ):
        with pytest.raises(openai.ConflictError):
            await SENDER.send(node, headers=KEY, **{"messages": HELLO} | fields)
    await node.client.delete_dialogue(saved.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await SENDER.send(node, HELLO, headers=KEY)


async def test_alias_is_no_dialogue(cluster):
    node, alias_id = cluster.nodes[0], derive_dialogue_id(CLAIM_KEY)
    await convert_claim(node, (await SENDER.send(node, HELLO)).dialogue_id)
    with pytest.raises(NotFoundError):
        await node.client.get_dialogue(alias_id)
    for index, error_type in enumerate((TurnConflictError, NotFoundError)):
        with pytest.raises(error_type):
            await node.put_turn(alias_id, index)
    await node.dialogues._rebuilder._index_key(f"alice/{alias_id}")
    await node.dialogues.retention.delete_idle_dialogues(3600)


@pytest.mark.parametrize("is_released", [False, True])
async def test_key_of_an_unsaved_request_is_free(cluster, is_released):
    await convert_claim(cluster.nodes[0], "ot" + "0" * 30, is_released)
    reply = await SENDER.send(cluster.nodes[1], HELLO, headers=KEY)
    assert reply.dialogue_id.startswith(derive_dialogue_id(CLAIM_KEY))
