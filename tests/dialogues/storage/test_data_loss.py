"""Turns and erasures after a recovery with `accept_data_loss`."""

import asyncio
import itertools
import math

import pytest

from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.storage.user_index import build_user_keys
from stickymoe.errors import NotFoundError, UnavailableError
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import Message
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.disks import read_file_bytes
from tests.support.waiting import wait_until


class DataLoss:
    """A shard of `lagging` and both `lost` nodes loses what is written while `lagging` is down."""

    def __init__(self, cluster):
        self.home, self.other, self.lagging, *self.lost = cluster.nodes

    def is_lost(self, key):
        names = {node.config.name for node in (self.lagging, *self.lost)}
        return set(self.home.log.shard_map.get_members(key)) == names

    def find_dialogue_id(self, is_lost):
        candidates = (f"d{number}" for number in itertools.count())
        return next(item for item in candidates if self.is_lost(f"alice/{item}") == is_lost)

    def find_user(self, is_lost):
        users = (f"u{number}" for number in itertools.count())
        return next(u for u in users if self.is_lost(*build_user_keys("alice", [u])) == is_lost)

    async def recover_shards(self):
        for node in self.lost:
            await node.stop()
        await self.lagging.start()
        lost_sites = [node.site for node in self.lost]
        recovery = self.other.log.recovery.create_recovery(lost_sites, accept_data_loss=True)
        await recovery.run_phases()
        survivors = self.home, self.other, self.lagging
        await wait_until(lambda: not any(node.log.catching_up_shards for node in survivors))

    async def erase_user(self, user):
        for _ in range(10):
            try:
                return await self.home.client.erase_dialogues(user)
            except UnavailableError as error:
                last_error = error
        raise last_error


@pytest.fixture
async def loss(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(5)) as cluster:
        yield DataLoss(cluster)


async def test_erasure_finds_a_dialogue_whose_index_was_lost(loss):
    dialogue_id, user = loss.find_dialogue_id(is_lost=False), loss.find_user(is_lost=True)
    await loss.lagging.stop()
    await loss.home.put_turn(dialogue_id, 0, user=user)
    await loss.recover_shards()

    await loss.erase_user(user)

    with pytest.raises(NotFoundError):
        await loss.other.client.get_dialogue(dialogue_id)


async def test_repeated_erasure_finds_a_dialogue_whose_deletion_was_lost(loss):
    dialogue_id, user = loss.find_dialogue_id(is_lost=True), loss.find_user(is_lost=False)
    await loss.home.put_turn(dialogue_id, 0, "confidential", user=user)
    directory = loss.lagging.config.data_dir
    await wait_until(lambda: b"confidential" in read_file_bytes(directory))
    await loss.lagging.stop()
    await loss.erase_user(user)
    await loss.recover_shards()
    await verify_history(loss.other, dialogue_id, 1)

    await loss.erase_user(user)

    with pytest.raises(NotFoundError):
        await loss.other.client.get_dialogue(dialogue_id)


async def test_running_turn_is_not_saved_on_another_history(loss):
    dialogue_id, home = loss.find_dialogue_id(is_lost=True), loss.home
    await loss.lagging.stop()
    await home.put_turn(dialogue_id, 0, "lost")
    home.engine.token_limit = 1
    call = TurnCall(
        f"alice/{dialogue_id}", 1, ChatInput((Message("user", "next"),), max_tokens=12), True
    )
    events = []
    turn = asyncio.create_task(home.dialogues.home.run_turn(call, events.append))
    await wait_until(lambda: events)
    await loss.recover_shards()
    await loss.other.put_turn(dialogue_id, 0, "new")
    await verify_history(home, dialogue_id, 1)

    home.engine.token_limit = math.inf

    with pytest.raises(UnavailableError, match="data loss"):
        await turn
    await verify_history(loss.other, dialogue_id, 1)
