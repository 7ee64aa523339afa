"""`resumable`, `Last-Event-ID` and `?after`."""

import itertools

import pytest

from stickymoe.errors import InvalidRequestError
from tests.support.event_streams import join_text, read_events

PATH = "/v1/dialogues/d/turns/0"
BODY = {"message": "hello", "max_tokens": 12, "resumable": True}


@pytest.mark.parametrize(
    ("reply_ids", "stop"),
    [("aé歪🙂b".encode(), []), (b"abEN cdEND e", ["END"]), (b"ab\xf0\x9f", []), (b"abEN", ["END"])],
)
async def test_stream_continues_exactly_after_each_event(cluster, reply_ids, stop):
    cluster.configure_engines(forced_reply=reply_ids)
    body = BODY | {"stop": stop}
    _, (*tokens, complete) = await read_events(cluster.nodes[0], "PUT", PATH, body)
    token_counts = [token.data["token_count"] for token in tokens]
    assert [token.id for token in tokens] == list(itertools.accumulate(token_counts))
    assert join_text(tokens) == complete.data["reply"]
    for index, token in enumerate(tokens):
        dialogue_paths = (PATH, f"/v1/dialogues/unsaved{index}/turns/0")
        for node, path in zip(cluster.nodes[1:], dialogue_paths, strict=True):
            _, events = await read_events(node, "PUT", path, body, token.id)
            assert join_text(events) == join_text(tokens[index + 1 :])
            assert all(event.id > token.id for event in events[:-1])
            assert events[-1].data["reply"] == complete.data["reply"]


async def test_plain_stream_has_no_ids_and_ignores_the_header(cluster):
    saved = await cluster.nodes[0].put_turn("d", 0, resumable=True)
    _, events = await read_events(cluster.nodes[0], "PUT", PATH, BODY | {"resumable": False}, "x")
    assert join_text(events) == saved.reply and {event.id for event in events} == {None}


@pytest.mark.parametrize(
    ("last_event_id", "expected"), [("-1", "Last-Event-ID='-1'"), (13, "after 13 tokens")]
)
async def test_invalid_last_event_id_is_refused(cluster, last_event_id, expected):
    await cluster.nodes[0].put_turn("d", 0)
    status, body = await read_events(cluster.nodes[0], "PUT", PATH, BODY, last_event_id)
    assert status == 400 and expected in body["error"]["message"]


async def test_after_selects_later_turns(cluster):
    for index in range(3):
        await cluster.nodes[0].put_turn("d", index)
    client = cluster.nodes[1].client
    turns = (await client.get_dialogue("d")).turns
    for after in (-1, 0, 2, 10**12):
        assert (await client.get_dialogue("d", after)).turns == turns[after + 1 :]
    with pytest.raises(InvalidRequestError, match="after='-2'"):
        await client.get_dialogue("d", -2)
