"""Random turns, retries, edits and deletions of several end users, against a model of handles."""

import asyncio
import random
from collections import Counter
from dataclasses import dataclass, field

import msgspec
import openai
import pytest

from stickymoe.errors import NotFoundError
from stickymoe.model.chat_input import to_chat_input
from stickymoe.model.prompt import encode_messages
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import PageQuery
from tests.support import fake_engine
from tests.support.dialogue_cluster import MODEL
from tests.support.fake_engine import compute_reply
from tests.support.openai_clients import Reply, TurnSender, build_messages, get_transcript

USERS = [None, None, None, "ann", "ann", "ben"]
ROUND_COUNT = 30


def compute_undecodable_reply(context_ids, sampling):
    """The text does not determine the token ids, so a turn that loses them gets another reply."""
    reply_ids, digest = compute_reply(context_ids, sampling)
    return [0xFF, *reply_ids[1:]], digest


@dataclass
class Request:
    endpoint: str
    texts: list[str]
    key: str | None
    seed: int | None
    previous: Reply | None
    reply: Reply | None = None


@dataclass
class Conversation:
    """`transcripts` has every dialogue id that was returned, with None after its deletion."""

    user: str | None
    requests: list[Request] = field(default_factory=list)
    transcripts: dict[str, list[str] | None] = field(default_factory=dict)

    def is_deleted(self, reply):
        return reply is not None and self.transcripts[reply.dialogue_id] is None


class Client:
    def __init__(self, cluster, user, seed, event_counts):
        self.conversations = [Conversation(user)]
        self._cluster, self._generator, self._event_counts = (
            cluster,
            random.Random(seed),
            event_counts,
        )

    async def run_step(self):
        conversation, generator = self.conversations[-1], self._generator
        action = generator.choice(["turn"] * 4 + ["retry"] * 3 + ["edit", "delete", "new"])
        if not conversation.requests:
            await self._send_turn(None)
        elif action == "turn":
            await self._send_turn(conversation.requests[-1])
        elif action == "edit":
            await self._send_turn(generator.choice(conversation.requests), generator.choice([0, 1]))
        elif action == "retry":
            await self._retry_request(generator.choice(conversation.requests))
        elif action == "delete":
            dialogue_id = generator.choice(list(conversation.transcripts))
            await generator.choice(self._cluster.nodes).client.delete_dialogue(dialogue_id)
            conversation.transcripts[dialogue_id] = None
        else:
            self.conversations.append(Conversation(conversation.user))

    async def _send_turn(self, parent, removed_length=0):
        conversation, generator = self.conversations[-1], self._generator
        history = [*parent.texts, parent.reply.text[removed_length:]] if parent else []
        endpoint = generator.choice(["chat", "responses", "responses"])
        is_chained = (
            parent is not None
            and parent.endpoint == endpoint == "responses"
            and not (removed_length or conversation.is_deleted(parent.reply))
            and generator.random() < 0.7
        )
        request = Request(
            endpoint,
            [*history, generator.choice("aaaab")],
            key=generator.choice([None, str(generator.random())]),
            seed=generator.choice([0, 0, 0, 0, None]),
            previous=parent.reply if is_chained else None,
        )
        request.reply = await self._send_request(request)
        conversation.requests.append(request)
        self._event_counts.update(chained=is_chained, cached=request.reply.cached_tokens > 0)

    async def _retry_request(self, request):
        conversation = self.conversations[-1]
        if conversation.is_deleted(request.reply if request.key else request.previous):
            with pytest.raises(openai.NotFoundError):
                await self._send_request(request)
            self._event_counts["deleted retry"] += 1
        elif request.key:
            assert await self._send_request(request) == request.reply
            self._event_counts["keyed retry"] += 1
        else:
            assert (await self._send_request(request)).text == request.reply.text
            self._event_counts["unkeyed retry"] += 1

    async def _send_request(self, request):
        conversation = self.conversations[-1]
        reply = await TurnSender(request.endpoint, self._generator.choice([True, False])).send(
            self._generator.choice(self._cluster.nodes),
            build_messages(*request.texts[-1 if request.previous else 0 :]),
            headers=request.key and {"Idempotency-Key": request.key},
            seed=request.seed,
            user=conversation.user,
            **({"previous_response_id": request.previous.id} if request.previous else {}),
        )
        if not (request.key and request.reply):
            assert reply.dialogue_id not in conversation.transcripts
            conversation.transcripts[reply.dialogue_id] = [*request.texts, reply.text]
        return reply


async def verify_replies(node, dialogue_id):
    context_ids = []
    for turn in (await node.client.get_dialogue(dialogue_id)).turns:
        context_ids.extend(encode_messages(MODEL, to_chat_input(turn).messages, turn.index == 0))
        sampling = msgspec.convert(to_chat_input(turn), SamplingParams, from_attributes=True)
        expected = compute_undecodable_reply(context_ids, sampling)
        assert (turn.reply_token_ids, turn.state_digest) == expected
        context_ids.extend([*turn.reply_token_ids, *MODEL.tokenizer.reply_suffix_token_ids])


async def verify_conversations(node, conversations):
    transcripts = [
        item for conversation in conversations for item in conversation.transcripts.items()
    ]
    assert len(dict(transcripts)) == len(transcripts), "two conversations share a dialogue id"
    for dialogue_id, expected in transcripts:
        if expected is None:
            with pytest.raises(NotFoundError):
                await node.client.get_dialogue(dialogue_id)
        else:
            assert await get_transcript(node, dialogue_id) == expected
            await verify_replies(node, dialogue_id)
    for user in ("ann", "ben"):
        page = await node.client.list_dialogues(PageQuery(user, limit=1000))
        assert sorted(dialogue.id for dialogue in page.data) == sorted(
            dialogue_id
            for conversation in conversations
            for dialogue_id, transcript in conversation.transcripts.items()
            if conversation.user == user and transcript
        )


@pytest.mark.parametrize(
    "seed", [*range(3), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(3, 40))]
)
async def test_conversations_match_the_model(cluster, monkeypatch, seed):
    monkeypatch.setattr(fake_engine, "compute_reply", compute_undecodable_reply)
    event_counts = Counter()
    clients = [
        Client(cluster, user, f"{seed}/{index}", event_counts) for index, user in enumerate(USERS)
    ]
    for round_index in range(1, ROUND_COUNT + 1):
        await asyncio.gather(*(client.run_step() for client in clients))
        node = cluster.nodes[round_index % len(cluster.nodes)]
        conversations = [item for client in clients for item in client.conversations]
        if round_index == ROUND_COUNT // 2:
            await node.client.erase_dialogues("ann")
            for conversation in conversations:
                if conversation.user == "ann":
                    conversation.transcripts = dict.fromkeys(conversation.transcripts)
        if round_index % 10 == 0:
            await verify_conversations(node, conversations)
    assert len(+event_counts) == 5, event_counts
