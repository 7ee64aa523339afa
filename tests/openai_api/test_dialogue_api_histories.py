"""A history that the dialogue API returned continues no other conversation's dialogue."""

import pytest

from stickymoe.dialogues import openai_tenants
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.proposer import Proposer
from tests.support.openai_clients import TurnSender, build_messages, get_transcript

SENDER = TurnSender("chat", is_streamed=False)
IS_UNINDEXED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-dialogue-api-history.md"
)


@pytest.mark.parametrize(
    "steps",
    [
        ("other", "own"),
        ("unrelated put", "unrelated chat", "own", "other"),
        pytest.param(("own", "other"), marks=IS_UNINDEXED),
    ],
)
async def test_history_of_the_dialogue_api_continues_no_other(cluster, monkeypatch, steps):
    monkeypatch.setattr(openai_tenants, "ABSENCE_TTL_S", 0)
    node, texts = cluster.nodes[0], ["hello", "yes", "next", "yes"]
    cluster.configure_engines(forced_reply=b"yes")
    for step in steps:
        for index in range(2):
            if step.endswith(("own", "put")):
                await node.put_turn(step.split()[0], index, texts[2 * index])
            elif step == "other":
                other = await SENDER.send(node, build_messages(*texts[: 2 * index + 1]))
            else:
                await SENDER.send(cluster.nodes[1], build_messages("unrelated"))
    await SENDER.send(node, build_messages(*texts, "secret"))
    assert await get_transcript(node, other.dialogue_id) == texts


async def test_tenant_without_openai_turns_needs_no_index_record(cluster, monkeypatch):
    monkeypatch.setattr(openai_tenants, "ABSENCE_TTL_S", 0)
    await SENDER.send(cluster.nodes[0], build_messages("hello"))
    for index, name in enumerate(("append", "read")):
        method = getattr(Proposer, name)

        async def fail_for_records(proposer, *arguments, method=method):
            if is_record_key(proposer._key):
                raise UnavailableError("no quorum")
            return await method(proposer, *arguments)

        monkeypatch.setattr(Proposer, name, fail_for_records)
        assert (await cluster.nodes[0].put_turn("d", index, key="bob")).index == index
