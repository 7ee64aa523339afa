"""Every turn that is saved can be read, whatever the limits on requests are."""

import pytest
from msgspec.structs import replace

from stickymoe.dialogues.home.turn_saver import TurnSaver
from stickymoe.errors import InvalidRequestError, NotFoundError
from stickymoe.schema import MAX_HISTORY_EXCHANGES, Exchange, PageQuery
from tests.support.openai_clients import TurnSender, build_messages


async def test_branch_with_more_exchanges_than_a_request_may_send_is_readable(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello", user="ann")
    second = await sender.send(node, "hello", previous_response_id=first.id)
    body = {
        "previous_response_id": second.id,
        "input": build_messages(*[""] * (2 * MAX_HISTORY_EXCHANGES - 1)),
        "max_output_tokens": 1,
        "user": "ann",
    }
    async with cluster.session.post(
        f"{cluster.nodes[1].url}/v1/responses", json=body, headers={"Authorization": "Bearer alice"}
    ) as response:
        assert response.status == 200, await response.text()
    (turn,) = (await node.client.get_dialogue(response.headers["X-Dialogue-Id"])).turns
    assert len(turn.history) == MAX_HISTORY_EXCHANGES + 1
    assert len((await node.client.list_dialogues(PageQuery("ann"))).data) == 3
    await node.client.erase_dialogues("ann")
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_request_with_too_many_exchanges_is_refused(cluster):
    history = (Exchange("", ""),) * (MAX_HISTORY_EXCHANGES + 1)
    with pytest.raises(InvalidRequestError, match=f"<= {MAX_HISTORY_EXCHANGES}"):
        await cluster.nodes[0].put_turn("d", 0, history=history)


async def test_undecodable_record_is_not_saved(cluster, monkeypatch):
    create_record = TurnSaver._create_record

    async def create_invalid_record(*arguments):
        return replace(await create_record(*arguments), finish_reason="unknown")

    monkeypatch.setattr(TurnSaver, "_create_record", create_invalid_record)
    with pytest.raises(InvalidRequestError, match="cannot be saved"):
        await cluster.nodes[0].put_turn("d", 0)
    with pytest.raises(NotFoundError):
        await cluster.nodes[0].client.get_dialogue("d")
