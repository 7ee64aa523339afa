"""Holds a streamed response in mid-reply, on a cluster with fake engines."""

import contextlib

from tests.support.openai_clients import MODEL_NAME, create_client
from tests.support.waiting import wait_until


@contextlib.asynccontextmanager
async def run_paused_response(cluster, messages, key="alice", **fields):
    """Yield the id of a response that pauses after 50 of 100 tokens, and disconnect on exit."""
    cluster.configure_engines(token_limit=50)
    async with (
        create_client(cluster.nodes[0].url, key) as client,
        await client.responses.create(
            model=MODEL_NAME, input=messages, max_output_tokens=100, stream=True, **fields
        ) as stream,
    ):
        yield (await anext(stream)).response.id
    await cluster.wait_until_idle()


async def wait_until_held(cluster):
    """Wait until a second request has joined a running turn, or waits for its outcome."""
    await wait_until(
        lambda: any(
            turn._client_count + turn._waiter_count > 1
            for node in cluster.nodes
            for turn in node.dialogues.home._running.values()
        )
    )


async def wait_until_started(cluster):
    """Wait until a home has confirmed a turn's history, which may follow its first tokens."""
    homes = [node.dialogues.home for node in cluster.nodes]
    await wait_until(
        lambda: any(turn.has_started for home in homes for turn in home._running.values())
    )
