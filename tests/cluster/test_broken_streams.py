"""Streams that are broken, resumed, followed and cancelled while a node is killed stay exact."""

import asyncio
import contextlib
import random

from msgspec.structs import replace

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.errors import NotFoundError, RetryableError
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_topology
from tests.support.event_streams import create_follower_cursor
from tests.support.waiting import wait_until

DIALOGUE_COUNT, TURN_COUNT = 6, 5


class DisconnectError(Exception):
    pass


class UnreliableClient:
    """Closes each connection after a few events, and continues at a random node."""

    def __init__(self, nodes, dialogue_id):
        self.saved_count = 0
        self._nodes, self._dialogue_id = nodes, dialogue_id
        self._random = random.Random(dialogue_id)

    async def run_dialogue(self):
        for index in range(TURN_COUNT):
            request = TurnRequest(
                message=f"{self._dialogue_id} {index}",
                max_tokens=self._random.randint(20, 60),
                seed=self._random.getrandbits(32),
                ignore_eos=self._random.random() < 0.5,
                stop=self._random.choice([(), ("\ufffd\ufffd\ufffd\ufffd", "\ufffdzz")]),
                background=self._random.random() < 0.3,
                resumable=True,
            )
            await self._run_turn(index, request, self._random.choice([5, 15, 100, 100]))
            self.saved_count += 1

    async def _run_turn(self, index, request, max_seen_tokens):
        events, saved = [], None

        def add_event(event):
            events.append(event)
            if self._random.random() < 0.15:
                raise DisconnectError

        while saved is None:
            node = self._random.choice(self._nodes)
            arguments = self._dialogue_id, index
            count = sum(event.token_count for event in events)
            try:
                if count >= max_seen_tokens:
                    saved = await node.cancel_turn(*arguments, request, count)
                    assert saved.reply.startswith("".join(event.text for event in events))
                    assert (
                        saved.finish_reason != "cancelled" or saved.usage.completion_tokens == count
                    )
                    break
                if self._random.random() < 0.3:
                    with contextlib.suppress(NotFoundError):
                        cursor = create_follower_cursor(request, count)
                        saved = await node.follow_turn(*arguments, add_event, cursor)
                else:
                    saved = await node.put_turn(*arguments, request, add_event, count)
            except (DisconnectError, ConnectionFailedError, RetryableError):
                await asyncio.sleep(0.02)
        else:
            assert "".join(event.text for event in events) == saved.reply
            assert sum(event.token_count for event in events) == saved.usage.completion_tokens
        while True:
            with contextlib.suppress(ConnectionFailedError, RetryableError):
                node, retry = self._random.choice(self._nodes), replace(request, stream=False)
                assert (await node.put_turn(*arguments, retry)).reply == saved.reply
                return


async def test_no_text_is_missing_repeated_or_wrong(tmp_path):
    with run_cluster(tmp_path, create_topology(4)) as cluster:
        async with create_session() as session, asyncio.TaskGroup() as tasks:
            nodes = [NodeClient(session, node.url, cluster.api_key) for node in cluster.nodes]
            dialogue_ids = [f"d{index}" for index in range(DIALOGUE_COUNT)]
            clients = [UnreliableClient(nodes, dialogue_id) for dialogue_id in dialogue_ids]
            for client in clients:
                tasks.create_task(client.run_dialogue())
            await wait_until(lambda: sum(c.saved_count for c in clients) >= DIALOGUE_COUNT, 120)
            cluster.kill(cluster.sites[0])
        async with cluster.connect() as client:
            dialogues = [await client.get_dialogue(dialogue_id) for dialogue_id in dialogue_ids]
    assert {len(dialogue.turns) for dialogue in dialogues} == {TURN_COUNT}
    assert_equal_to_reference(dialogues)
