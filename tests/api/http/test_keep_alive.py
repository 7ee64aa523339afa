"""Comments keep a stream open during a long prefill."""

import asyncio
import math

import pytest

from stickymoe.api.http.event_stream import KEEP_ALIVE_COMMENT
from stickymoe.errors import UnavailableError
from tests.support.dialogue_cluster import verify_history
from tests.support.waiting import wait_until

INTERVAL_S = 0.02
HEADERS = {"Authorization": "Bearer alice"}
MESSAGES = [{"role": "user", "content": "hello"}]


@pytest.fixture(autouse=True)
def shorten_interval(timeouts):
    timeouts.dialogues.keep_alive_interval_s = INTERVAL_S


@pytest.mark.parametrize(
    ("entry_index", "method", "path", "body", "final_event"),
    [
        (0, "PUT", "/v1/dialogues/d/turns/1", {"message": "hello"}, "event: complete"),
        (1, "PUT", "/v1/dialogues/d/turns/1", {"message": "hello"}, "event: complete"),
        (0, "POST", "/v1/chat/completions", {"messages": MESSAGES}, "data: [DONE]"),
        (0, "POST", "/v1/responses", {"input": "hello"}, "response.completed"),
    ],
)
async def test_comments_precede_only_the_first_token(
    cluster, entry_index, method, path, body, final_event
):
    await cluster.nodes[0].put_turn("d", 0)
    cluster.configure_engines(token_limit=0, forced_reply=b"reply")
    url = cluster.nodes[entry_index].url + path
    body = {**body, "stream": True}
    async with cluster.session.request(method, url, headers=HEADERS, json=body) as response:
        assert (response.status, response.content_type) == (200, "text/event-stream")
        for _ in range(2):
            assert await response.content.readuntil(b"\n\n") == KEEP_ALIVE_COMMENT
        cluster.configure_engines(token_limit=math.inf)
        events = (await response.text()).partition("data:")[2]
    assert final_event in events
    assert KEEP_ALIVE_COMMENT.decode() not in events


async def test_home_is_replaced_after_comments(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 0
    turn = entry.put_turn("d", 1)
    await wait_until(lambda: home.engine.running_count)
    await asyncio.sleep(10 * INTERVAL_S)
    await home.stop()
    assert (await turn).home != home.site
    await verify_history(entry, "d", 2)


async def test_unreachable_expert_is_still_reported_by_status(cluster):
    home = cluster.nodes[0]
    home.engine.token_limit = 0
    for node in cluster.nodes:
        node.forecast = None
    await wait_until(lambda: not home.dialogues.balancer.has_admitting_node(set()))
    url = home.url + "/v1/dialogues/d/turns/0"
    request = asyncio.create_task(cluster.session.put(url, headers=HEADERS, json={"message": "a"}))
    await wait_until(lambda: home.engine.running_count)
    await asyncio.sleep(10 * INTERVAL_S)
    home.engine.failure = UnavailableError("no replica")
    async with await request as response:
        assert response.status == 503
