"""What a gateway or a second device needs: usage, replay marks, listing, tracing and CORS."""

import json
import logging
import math

import msgspec
import pytest

from stickymoe.errors import InvalidRequestError
from stickymoe.schema import AccountedTurn, PageQuery
from tests.support.openai_clients import MODEL_NAME, build_messages, create_client

TRACEPARENT = f"00-{'a' * 32}-{'b' * 16}-01"
TURN = {"message": "hello", "max_tokens": 5, "stream": False}
BODIES = {
    "/v1/chat/completions": {"messages": build_messages("hello"), "max_tokens": 5},
    "/v1/responses": {"input": "hello", "max_output_tokens": 5},
}


async def get_turns(node, dialogue_id):
    response = await node.send_json("GET", f"/v1/dialogues/{dialogue_id}")
    return msgspec.convert(json.loads(response.text)["turns"], list[AccountedTurn])


async def test_only_the_request_that_ran_a_turn_is_not_a_replay(cluster):
    first, second, third = cluster.nodes
    cluster.configure_engines(token_limit=3)
    original = first.put_turn("d", 0)
    await original.wait_for_tokens(3)
    duplicate = second.put_turn("d", 0)
    await duplicate.wait_for_tokens(3)
    cluster.configure_engines(token_limit=math.inf)
    events = [await original, await duplicate, await third.put_turn("d", 0)]
    events.append(await third.client.follow_turn("d", 0))
    assert [event.replayed for event in events] == [False, True, True, True]
    (turn,) = await get_turns(third, "d")
    assert (turn.usage, turn.created_at) == (events[0].usage, events[0].created_at)
    assert turn.completed_at > 0 and events[0].remaining_tokens == 32_768 - 7 - 12


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("path", BODIES)
async def test_keyed_replay_has_a_header(cluster, path, is_streamed):
    body, headers = BODIES[path] | {"stream": is_streamed}, {"Idempotency-Key": "key"}
    responses = [
        await node.send_json("POST", path, body, headers=headers) for node in cluster.nodes
    ]
    assert [item.headers.get("Idempotent-Replayed") for item in responses] == [None, "true", "true"]
    if not is_streamed:
        assert responses[0].text == responses[1].text
        assert json.loads(responses[0].text)["remaining_tokens"] == 32_768 - 7 - 5


async def test_replayed_response_has_the_fields_of_the_saved_request(cluster):
    async with create_client(cluster.nodes[0].url) as client:
        fields = {
            "model": MODEL_NAME,
            "max_output_tokens": 5,
            "extra_headers": {"Idempotency-Key": "k"},
        }
        first = await client.responses.create(input="a", instructions="b", **fields)
        assert (
            await client.responses.create(input=build_messages("a", system="b"), **fields) == first
        )


async def test_dialogues_are_listed_by_their_last_turn(cluster):
    node = cluster.nodes[0]
    for dialogue_id, index in ("a", 0), ("b", 0), ("c", 0), ("a", 1):
        await node.put_turn(dialogue_id, index, f"{dialogue_id}{index}" * 50, user="ann")
    expected = []
    for dialogue_id in "abc":
        turns = await get_turns(node, dialogue_id)
        expected.append((turns[-1].completed_at, dialogue_id, len(turns), f"{dialogue_id}0" * 40))
    first = await node.client.list_dialogues(PageQuery("ann", 2, order="recent"))
    second = await node.client.list_dialogues(PageQuery("ann", 2, first.next_cursor, "recent"))
    assert (first.has_more, second.has_more) == (True, False)
    items = [
        (item.updated_at, item.id, item.turn_count, item.title) for item in first.data + second.data
    ]
    assert items == sorted(expected, reverse=True)
    with pytest.raises(InvalidRequestError, match="after="):
        await node.client.list_dialogues(PageQuery("ann", 2, "b-0", "recent"))


async def test_trace_ids_are_echoed_and_logged_by_the_entry_node_and_the_home(cluster, caplog):
    caplog.set_level(logging.INFO, "stickymoe.dialogues")
    node, headers = cluster.nodes[0], {"X-Request-Id": "r-1", "traceparent": TRACEPARENT}
    for body, key in (TURN | {"stream": True}, "alice"), (TURN, "unknown"):
        response = await node.send_json("PUT", "/v1/dialogues/d/turns/0", body, key, headers)
        assert {name: response.headers[name] for name in headers} == headers
    for value in TRACEPARENT[:-1] + "0", "malformed":
        response = await node.send_json(
            "PUT", "/v1/dialogues/d/turns/1", TURN, headers={"traceparent": value}
        )
    assert response.status == 200 and "traceparent" not in response.headers
    records = [record for record in caplog.records if hasattr(record, "traceparent")]
    assert [(record.message, record.traceparent, record.request_id) for record in records] == [
        (message, TRACEPARENT, "r-1") for message in ("traced turn served", "traced turn ended")
    ]


async def test_complete_has_the_phases_and_the_failed_home(cluster):
    first = await cluster.nodes[0].put_turn("d", 0)
    trace, home = first.trace, cluster.get_node(first.home)
    phases = trace.lookup_ms, trace.first_token_ms, trace.decode_ms, trace.commit_ms
    assert min(phases) >= 0 and 0 < sum(phases) <= trace.total_ms + 0.1 and not trace.failed_homes
    cluster.configure_engines(token_limit=3)
    turn = next(node for node in cluster.nodes if node is not home).put_turn("d", 1)
    await turn.wait_for_tokens(3)
    await home.stop()
    cluster.configure_engines(token_limit=math.inf)
    complete = await turn
    assert complete.trace.failed_homes == (home.config.name,) and not complete.replayed


async def test_cors_is_off_until_an_origin_is_allowed(cluster):
    node = cluster.nodes[0]

    async def list_allowed_requests(origin):
        headers = {"Origin": origin, "Access-Control-Request-Headers": "authorization, x-a"}
        requests = [
            ("OPTIONS", "/v1/responses", None, ""),
            ("PUT", "/v1/dialogues/d/turns/0", TURN | {"stream": True}, "alice"),
            ("GET", "/v1/models", None, "unknown"),
            ("GET", "/admin/status", None, "unknown"),
        ]
        responses = [await node.send_json(*request, headers) for request in requests]
        return [item for item in responses if "Access-Control-Allow-Origin" in item.headers]

    assert not await list_allowed_requests("https://a.example")
    node.configure_tenant(allowed_origins=("https://a.example",))
    assert not await list_allowed_requests("https://b.example")
    responses = await list_allowed_requests("https://a.example")
    assert [response.status for response in responses] == [204, 200, 401]
    assert responses[0].headers["Access-Control-Allow-Headers"] == "authorization, x-a"


async def test_tenant_may_draw_fresh_seeds_and_rename_the_model(cluster):
    node = cluster.nodes[0]
    node.configure_tenant(draws_fresh_seeds=True, model_aliases=("support",))

    async def count_replies(key, **fields):
        body = BODIES["/v1/chat/completions"] | {"max_tokens": 20} | fields
        responses = [
            await node.send_json("POST", "/v1/chat/completions", body, key) for _ in range(2)
        ]
        return len(
            {json.loads(item.text)["choices"][0]["message"]["content"] for item in responses}
        )

    assert await count_replies("alice", model="support") == 2
    assert await count_replies("alice", seed=0) == await count_replies("bob") == 1
    async with create_client(node.url) as client:
        assert [model.id async for model in client.models.list()] == [MODEL_NAME, "support"]
    assert (await node.send_json("GET", "/v1/models/support", key="bob")).status == 404


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"n": 2}, "n"),
        ({"best_of": 2}, "best_of"),
        ({"top_p": 9}, "top_p"),
        ({"model": "x"}, "model"),
    ],
)
async def test_error_has_the_name_of_its_parameter(cluster, fields, expected):
    response = await cluster.nodes[0].send_json("POST", "/v1/responses", {"input": "a"} | fields)
    assert json.loads(response.text)["error"]["param"] == expected
