"""A keyed turn whose claim alone is lost in a recovery with `accept_data_loss`."""

import asyncio
import itertools

import openai
import pytest

from stickymoe.dialogues.request_claims import build_claim_key
from stickymoe.dialogues.storage.index_rebuild import IndexRebuilder, RebuildProgress
from tests.dialogues.storage.test_data_loss import DataLoss
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages


async def test_retry_is_replayed_once_its_claim_is_rebuilt(tmp_path, monkeypatch):
    may_rebuild, index_dialogue = asyncio.Event(), IndexRebuilder._index_dialogue

    async def index_later(*arguments):
        await may_rebuild.wait()
        await index_dialogue(*arguments)

    async def send(max_retries=8):
        sender, headers = TurnSender("chat", is_streamed=False), {"Idempotency-Key": key}
        return await sender.send(loss.home, build_messages(key), 12, headers, max_retries)

    monkeypatch.setattr(IndexRebuilder, "_index_dialogue", index_later)
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(5)) as cluster:
        loss = DataLoss(cluster)
        await loss.lagging.stop()
        for key in map(str, itertools.count()):
            if loss.is_lost(build_claim_key("alice", key.encode())):
                saved = await send()
                if not loss.is_lost(f"alice/{saved.dialogue_id}"):
                    break
        await loss.recover_shards()

        with pytest.raises(openai.InternalServerError):
            await send(max_retries=0)
        may_rebuild.set()
        while await RebuildProgress(loss.home.log).read_pending_shards():
            await asyncio.sleep(0.1)
        assert await send() == saved
