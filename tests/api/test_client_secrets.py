"""A client secret reaches one end user's dialogues, on every route, and can block no other's."""

import json
import math
import time
from types import SimpleNamespace

import jwt
import openai
import pytest

from stickymoe.api.http import request_limiter
from stickymoe.config import api_keys
from stickymoe.config.api_keys import SECRET_PREFIX, create_client_secret, hash_key
from stickymoe.errors import (
    BusyError,
    InvalidRequestError,
    NotFoundError,
    TurnOutOfOrderError,
    UnauthorizedError,
)
from stickymoe.schema import ClientSecretRequest, PageQuery
from tests.support.openai_clients import MODEL_NAME, TurnSender, build_messages, create_client
from tests.support.paused_responses import wait_until_started

TEXT = "confidential"
TURN = {"message": TEXT, "max_tokens": 12, "stream": False}
# Per route: the requests of ann's secret for what is not hers, and their expected status.
# A new route fails the test until it is listed.
PROBES = {
    "PUT /v1/dialogues/{id}/turns/{index}": [("", TURN, 404), ("", TURN | {"user": "ben"}, 400)],
    "GET /v1/dialogues/{id}/turns/{index}": [
        ("", None, 404),
        ("?stream=true", None, 404),
        ("?user=ben", None, 400),
    ],
    "POST /v1/dialogues/{id}/turns/{index}/cancel": [
        ("", {"request": TURN, "keep_tokens": 1}, 404)
    ],
    "GET /v1/dialogues/{id}": [("", None, 404), ("?after=0", None, 404), ("?user=ben", None, 400)],
    "DELETE /v1/dialogues/{id}": [("", None, 404), ("?user=ben", None, 400)],
    "GET /v1/dialogues": [("", None, 200), ("?order=recent", None, 200), ("?user=ben", None, 400)],
    "DELETE /v1/dialogues": [("?user=ben", None, 401), ("?user=ann", None, 401)],
    "POST /v1/client_secrets": [("", {"user": "ann"}, 401)],
    "POST /v1/chat/completions": [
        ("", {"messages": build_messages("a"), name: "ben"}, 400)
        for name in ("user", "safety_identifier")
    ],
    "POST /v1/responses": [
        ("", {"input": "a", "user": "ben"}, 400),
        ("", {"input": "a", "previous_response_id": "{id}"}, 404),
    ],
    "GET /v1/responses/{id}": [("", None, 404), ("?stream=true", None, 404)],
    "POST /v1/responses/{id}/cancel": [("", None, 404)],
    "DELETE /v1/responses/{id}": [("", None, 404)],
    "GET /v1/models": [("", None, 200)],
    "GET /v1/models/{model}": [("", None, 200)],
}
PUBLIC_PREFIXES = ("/health", "/metrics", "/page/")


async def create_secret(node, user, key="alice"):
    return (await node.connect(key).create_client_secret(ClientSecretRequest(user))).value


@pytest.fixture
async def secrets(cluster):
    node = cluster.nodes[1]
    return SimpleNamespace(**{user: await create_secret(node, user) for user in ("ann", "ben")})


async def list_ids(client, user=None):
    return sorted(item.id for item in (await client.list_dialogues(PageQuery(user))).data)


async def test_no_route_reaches_a_dialogue_that_is_not_the_end_users_alone(
    cluster, secrets, monkeypatch
):
    monkeypatch.setattr(request_limiter, "SECRET_REQUEST_LIMITS", (16, None))
    node = cluster.nodes[0]
    for dialogue_id, users in ("ben", ["ben"]), ("nobody", [None]), ("both", ["ann", "ben"]):
        for index, user in enumerate(users):
            await node.put_turn(dialogue_id, index, TEXT, user=user)
    await node.put_turn("private", 0, TEXT, key=secrets.ben)
    responses = [
        await TurnSender("responses", False, key).send(node, TEXT, **fields)
        for key, fields in [
            ("alice", {}),
            ("alice", {"user": "ben", "headers": {"Idempotency-Key": "k"}}),
            ("alice", {"user": "ann", "safety_identifier": "ben"}),
            (secrets.ben, {}),
        ]
    ]
    dialogue_ids = ["nobody", responses[0].dialogue_id, *await list_ids(node.client, "ben")]
    dialogues = [await node.client.get_dialogue(item) for item in dialogue_ids]
    assert len(dialogues) == 8

    unused_names = set(PROBES)
    for route in node.server._runner.app.router.routes():
        template = route.resource.canonical
        name = f"{route.method.replace('HEAD', 'GET')} {template}"
        if not template.startswith("/v1/"):
            if template != "/" and not template.startswith(PUBLIC_PREFIXES):
                assert (await node.send_json(route.method, template, key=secrets.ann)).status == 401
            continue
        unused_names.discard(name)
        target_ids = [item.id for item in responses] if "responses" in name else dialogue_ids
        for (query, body, status), target_id, index in (
            (probe, target_id, index)
            for probe in PROBES[name]
            for target_id in target_ids
            for index in range(3 if "index" in name else 1)
        ):
            path = template.format(id=target_id, index=index, model=MODEL_NAME) + query
            body = json.loads(json.dumps(body).replace("{id}", target_id))
            response = await node.send_json(route.method, path, body, secrets.ann)
            assert response.status == status, (name, path, response.text)
            assert TEXT not in response.text and '"both"' not in response.text
    assert not unused_names
    assert [await node.client.get_dialogue(item) for item in dialogue_ids] == dialogues
    assert await list_ids(node.connect(secrets.ann)) == []


async def test_running_turn_of_another_end_user_cannot_be_followed_or_continued(cluster, secrets):
    node, ann = cluster.nodes[0], cluster.nodes[0].connect(secrets.ann)
    await node.put_turn("shared", 0, user="ann")
    cluster.configure_engines(token_limit=3)
    turns = [node.put_turn(name, index, user="ben") for name, index in (("shared", 1), ("new", 0))]
    for turn in turns:
        await turn.wait_for_tokens(3)
    for name, index in ("shared", 1), ("new", 0):
        path = f"/v1/dialogues/{name}/turns/{index}?stream=true"
        assert (await node.send_json("GET", path, key=secrets.ann)).status == 404
    with pytest.raises(TurnOutOfOrderError):
        await node.put_turn("shared", 2, key=secrets.ann)
    await ann.delete_dialogue("new")
    cluster.configure_engines(token_limit=math.inf)
    assert [(await turn).index for turn in turns] == [1, 0]


async def test_secret_works_at_every_node_and_the_tenant_reaches_its_dialogues(cluster, secrets):
    long_id, tenant = "x" * 128, cluster.nodes[0].client
    await cluster.nodes[0].put_turn("started", 0, user="ann")
    for index, node in enumerate(cluster.nodes):
        await node.put_turn(long_id, index, key=secrets.ann)
        await node.put_turn("started", index + 1, key=secrets.ann, user="ann")
    ann = node.connect(secrets.ann)
    assert await list_ids(ann) == ["started", long_id]
    turns = (await ann.get_dialogue(long_id)).turns
    _, private_id = await list_ids(tenant, "ann")
    assert len(turns) == 3 and (await tenant.get_dialogue(private_id)).turns == turns
    assert (await node.send_json("GET", f"/v1/dialogues/{long_id}?user=ann")).status == 200
    assert (await node.send_json("DELETE", f"/v1/dialogues/{long_id}?user=ann")).status == 204
    for dialogue_id in long_id, "started", "started":
        await ann.delete_dialogue(dialogue_id)
        with pytest.raises(NotFoundError):
            await node.put_turn(dialogue_id, 0, key=secrets.ann)
    assert await list_ids(tenant, "ann") == []


async def test_tenant_must_name_the_end_user_to_delete_a_chosen_id(cluster, secrets):
    node, tenant = cluster.nodes[0], cluster.nodes[2].client
    for key in secrets.ann, secrets.ben:
        await node.put_turn("d", 0, key=key)
    with pytest.raises(InvalidRequestError, match=r"id='d'.*\?user="):
        await tenant.delete_dialogue("d")
    await node.connect("bob").delete_dialogue("d")
    assert (await node.send_json("DELETE", "/v1/dialogues/d?user=ann")).status == 204
    assert await list_ids(tenant, "ann") == []

    await node.put_turn("d", 0)
    for _ in range(2):
        await tenant.delete_dialogue("d")
    assert len((await node.connect(secrets.ben).get_dialogue("d")).turns) == 1


async def test_secret_follows_and_cancels_its_running_turn(cluster, secrets):
    node, other = cluster.nodes[:2]
    cluster.configure_engines(token_limit=3)
    turn = node.put_turn("d", 0, key=secrets.ann)
    await turn.wait_for_tokens(3)
    with pytest.raises(BusyError):
        await other.put_turn("d", 1, key=secrets.ann)
    async with cluster.session.get(
        f"{other.url}/v1/dialogues/d/turns/0?stream=true",
        headers={"Authorization": f"Bearer {secrets.ann}"},
    ) as response:
        assert await response.content.readline() == b"event: token\n"
    body = {"request": {"message": "hello", "max_tokens": 12}, "keep_tokens": 3}
    response = await other.send_json("POST", "/v1/dialogues/d/turns/0/cancel", body, secrets.ann)
    assert json.loads(response.text)["finish_reason"] == (await turn).finish_reason == "cancelled"


@pytest.mark.parametrize("endpoint", ["chat", "responses"])
async def test_ids_and_keys_of_a_secret_block_nobody(cluster, secrets, endpoint):
    node, sender = cluster.nodes[0], TurnSender(endpoint, False)
    await node.connect(secrets.ann).delete_dialogue("unused")
    replies = []
    for key in secrets.ann, secrets.ben, "alice":
        await node.put_turn("ticket-1", 0, key[-9:], key=key)
        sender.key = key
        options = {"messages": build_messages(key[-9:]), "headers": {"Idempotency-Key": "1"}}
        replies.append(await sender.send(node, **options))
        assert await sender.send(node, **options) == replies[-1]
    for key in secrets.ann, secrets.ben, "alice":
        assert (await node.connect(key).get_dialogue("ticket-1")).turns[0].message == key[-9:]
    assert len({reply.dialogue_id for reply in replies}) == 3
    await node.put_turn("unused", 0, key=secrets.ben)
    await node.put_turn("unused", 0)


async def test_secret_continues_retrieves_and_deletes_its_responses(cluster, secrets):
    async with create_client(cluster.nodes[0].url, secrets.ann) as client:
        fields = {"model": MODEL_NAME, "input": "hello", "max_output_tokens": 9}
        first = await client.responses.create(**fields)
        cluster.configure_engines(token_limit=3)
        second = await client.responses.create(
            previous_response_id=first.id, background=True, **fields
        )
        await wait_until_started(cluster)
        assert (await client.responses.cancel(second.id)).status == "cancelled"
        assert await client.responses.retrieve(first.id) == first
        await client.responses.delete(first.id)
        with pytest.raises(openai.NotFoundError):
            await client.responses.retrieve(first.id)
    assert len(await list_ids(cluster.nodes[0].client, "ann")) == 1


async def test_secrets_share_no_system_prompt(cluster, secrets):
    node, system = cluster.nodes[0], "Be brief. " * 100
    earlier_hashes = set()
    for key in secrets.ann, secrets.ben, "alice":
        await node.put_turn("d", 0, key=key, system=system)
        await TurnSender("chat", False, key).send(node, build_messages("a", system=system))
        requests = [request for node in cluster.nodes for request in node.engine.requests]
        hashes = {item for request in requests for item in request.shared_prefix.hashes}
        assert hashes and hashes.isdisjoint(earlier_hashes)
        earlier_hashes |= hashes
        cluster.configure_engines(requests=[])


async def test_secret_ends_with_its_time_or_its_key_and_cannot_be_forged(
    cluster, secrets, monkeypatch
):
    node = cluster.nodes[0]

    async def is_accepted(key):
        return (await node.send_json("GET", "/v1/models", key=key)).status == 200

    header, _, signature = secrets.ann.split(".")
    key_id = hash_key("alice")[:12]
    claims = {"sub": "ben", "exp": 1 << 40}
    forged = [
        ".".join([header, secrets.ben.split(".")[1], signature]),
        SECRET_PREFIX + jwt.encode(claims, None, "none", {"kid": key_id}),
        SECRET_PREFIX
        + jwt.encode(claims, jwt.Key.load(hash_key("bob"), "HS256"), "HS256", {"kid": key_id}),
        SECRET_PREFIX + jwt.encode(claims, jwt.Key.load(hash_key("alice"), "HS256"), "HS256"),
        create_client_secret(hash_key("admin"), "ann", 1 << 40),
        SECRET_PREFIX,
        SECRET_PREFIX + "é.é.é",
    ]
    assert not any([await is_accepted(key) for key in forged])
    assert await is_accepted(secrets.ann) and await is_accepted(
        await create_secret(node, "🙂" * 512)
    )
    with monkeypatch.context() as patch:
        patch.setattr(api_keys, "time", SimpleNamespace(time=lambda: time.time() + 602))
        assert not await is_accepted(secrets.ann)
    node.configure_tenant(key_hashes=(hash_key("successor"),))
    assert not await is_accepted(secrets.ann)
    with pytest.raises(UnauthorizedError):
        await create_secret(node, "ann", key="admin")
    for request in (
        ClientSecretRequest(""),
        ClientSecretRequest("ann", 0),
        ClientSecretRequest("ann", 86_401),
    ):
        with pytest.raises(InvalidRequestError):
            await node.connect("successor").create_client_secret(request)


async def test_end_user_at_a_limit_gets_replays_and_leaves_room_for_others(cluster, secrets):
    node = cluster.nodes[0]
    saved = await node.put_turn("saved", 0, key=secrets.ann)
    cluster.configure_engines(token_limit=1)
    turns = [node.put_turn(f"d{index}", 0, key=secrets.ann) for index in range(4)]
    turns += [node.put_turn("d", 0, key=secrets.ben), node.put_turn("e", 0, user="ann")]
    for turn in turns:
        await turn.wait_for_tokens(1)
    with pytest.raises(BusyError, match="end user is at 4 concurrent turns"):
        await node.put_turn("more", 0, key=secrets.ann)
    assert (await node.put_turn("saved", 0, key=secrets.ann)).reply == saved.reply
    cluster.configure_engines(token_limit=math.inf)
    for turn in turns:
        await turn

    node.configure_tenant(max_user_turns_per_minute=1)
    await node.put_turn("f", 0, user="cat")
    with pytest.raises(BusyError, match="1 turns per minute"):
        await node.put_turn("g", 0, user="cat")
    await node.put_turn("g", 0, user="dan")


async def test_requests_of_any_kind_are_limited_per_end_user(cluster, secrets, monkeypatch):
    monkeypatch.setattr(request_limiter, "SECRET_REQUEST_LIMITS", (16, 1))
    keys = secrets.ann, secrets.ann, secrets.ben, "alice", "alice"
    responses = [await cluster.nodes[0].send_json("GET", "/v1/models", key=key) for key in keys]
    assert [response.status for response in responses] == [200, 429, 200, 200, 200]
