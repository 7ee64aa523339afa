"""A branch of a `previous_response_id` does not save the text of a deleted dialogue again."""

import openai
import pytest

from stickymoe.dialogues.deletion import DialogueDeleter
from stickymoe.dialogues.service import DialogueService
from stickymoe.schema import PageQuery
from tests.support.openai_clients import TurnSender


@pytest.mark.parametrize("headers", [None, {"Idempotency-Key": "key"}], ids=["unkeyed", "keyed"])
@pytest.mark.parametrize("user", [None, "ann"])
async def test_deletion_after_the_import_ends_the_branch(cluster, monkeypatch, headers, user):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=True)
    first, route_turn = await sender.send(node, "secret", user=user), DialogueService.route_turn

    async def route_after_deletion(*arguments):
        client = node.client
        await (client.erase_dialogues(user) if user else client.delete_dialogue(first.dialogue_id))
        return await route_turn(*arguments)

    monkeypatch.setattr(DialogueService, "route_turn", route_after_deletion)
    for _ in range(2):
        with pytest.raises(openai.APIError) as failure:
            await sender.send(
                node, "next", headers=headers, previous_response_id=first.id, instructions="new"
            )
        assert failure.value.code == "not_found"
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_erasure_follows_a_chain_of_branches(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    replies, delete = [await sender.send(node, "secret", user="ann")], DialogueDeleter.delete

    async def delete_after_branch(deleter, key):
        if len(replies) < 4 and key.endswith(replies[-1].dialogue_id):
            fields = {"previous_response_id": replies[-1].id, "instructions": str(len(replies))}
            replies.append(await sender.send(node, "next", **fields))
        await delete(deleter, key)

    monkeypatch.setattr(DialogueDeleter, "delete", delete_after_branch)
    await node.client.erase_dialogues("ann")
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data
    assert len({reply.dialogue_id for reply in replies}) == 4
