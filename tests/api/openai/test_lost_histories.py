"""Conversations whose index records are lost in a recovery with `accept_data_loss`."""

import asyncio
import itertools

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.history_index import History
from stickymoe.dialogues.request_claims import build_claim_key
from stickymoe.dialogues.storage.index_rebuild import IndexRebuilder, RebuildProgress
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.suffix_index import StreamSuffixIndex, compute_prompt_digests
from stickymoe.schema import Exchange
from tests.dialogues.storage.test_data_loss import DataLoss
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages


def has_only_lost_records(loss, message):
    history = History(Tenant(name="alice"), (), None, (Exchange(message, "yes"),))
    suffix_key = build_record_key("alice", "suffix-v1", *history.compute_suffix_digests())
    return loss.is_lost(history.build_prompt_key()) and loss.is_lost(suffix_key)


def has_intact_claim_log(loss, key):
    claim_key = build_claim_key("alice", key.encode())
    return not loss.home.log.shard_map.get_replicas(claim_key).recovery_epoch


async def test_surviving_conversation_does_not_continue_a_later_equal_one(tmp_path, monkeypatch):
    may_rebuild, index_dialogue = asyncio.Event(), IndexRebuilder._index_dialogue

    async def index_later(*arguments):
        await may_rebuild.wait()
        await index_dialogue(*arguments)

    async def send(*texts):
        cluster.configure_engines(forced_reply=b"yes")
        sender, headers = TurnSender("chat", False), {"Idempotency-Key": next(keys)}
        return await sender.send(loss.home, build_messages(*texts), headers=headers, max_retries=8)

    async def continues_new_dialogue(message):
        return (await send(message)).dialogue_id == (await send(message, "yes", "next")).dialogue_id

    monkeypatch.setattr(IndexRebuilder, "_index_dialogue", index_later)
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(5)) as cluster:
        loss, messages = DataLoss(cluster), []
        keys = (key for key in map(str, itertools.count()) if has_intact_claim_log(loss, key))
        await loss.lagging.stop()
        candidates = (str(n) for n in itertools.count() if has_only_lost_records(loss, str(n)))
        while len(messages) < 2:
            reply = await send(message := next(candidates))
            if not loss.is_lost(f"alice/{reply.dialogue_id}"):
                messages.append(message)
        new_message = next(candidates)
        await loss.recover_shards()

        assert not await continues_new_dialogue(messages[0])
        may_rebuild.set()
        while await RebuildProgress(loss.home.log).read_pending_shards():
            await asyncio.sleep(0.1)
        assert not await continues_new_dialogue(messages[1])
        assert await continues_new_dialogue(new_message)


async def test_surviving_turn_of_the_dialogue_api_is_indexed_again(tmp_path):
    def build_log_key(message):
        digests = compute_prompt_digests((), (), message)
        return build_record_key("alice", StreamSuffixIndex.TRIE_NAME, *digests)

    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(5)) as cluster:
        loss, sender = DataLoss(cluster), TurnSender("chat", False)
        message = next(filter(lambda text: loss.is_lost(build_log_key(text)), map(str, range(999))))
        await loss.lagging.stop()
        cluster.configure_engines(forced_reply=b"yes")
        await loss.home.put_turn(loss.find_dialogue_id(is_lost=False), 0, message)
        await loss.recover_shards()
        while await RebuildProgress(loss.home.log).read_pending_shards():
            await asyncio.sleep(0.1)
        cluster.configure_engines(forced_reply=b"yes")
        other = await sender.send(loss.home, build_messages(message), max_retries=8)
        reply = await sender.send(loss.home, build_messages(message, "yes", "next"), max_retries=8)
        assert reply.dialogue_id != other.dialogue_id
