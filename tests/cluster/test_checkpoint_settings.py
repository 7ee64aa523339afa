"""A running cluster applies a checkpoint's chat format, and keeps the turns of an earlier one."""

import msgspec
import openai
import pytest

from stickymoe.errors import ContextLengthExceededError, InvalidRequestError
from stickymoe.schema import ChatFormat, Exchange, TurnRequest
from tests.support.checkpoints import (
    CONTEXT_LIMIT,
    CONTROL_TOKEN_IDS,
    EXTRA_END_TOKEN_IDS,
    update_json_file,
    write_configured_checkpoint,
)
from tests.support.cluster import run_cluster
from tests.support.commands import run_command
from tests.support.configs import create_topology


@pytest.fixture
def cluster(tmp_path):
    topology = create_topology(model=str(write_configured_checkpoint(tmp_path / "model")))
    with run_cluster(tmp_path / "cluster", topology) as cluster:
        yield cluster


async def get_verified_turns(client, dialogue_id):
    dialogue = await client.get_dialogue(dialogue_id)
    result = run_command("reference", "--verify", "-", input=msgspec.json.encode(dialogue).decode())
    assert (result.returncode, result.stderr) == (0, "")
    return dialogue.turns


async def test_turns_follow_the_settings_and_verify_after_these_change(cluster, tmp_path):
    assert (await cluster.get_status("edge-1"))["max_context_tokens"] == CONTEXT_LIMIT
    async with cluster.connect() as client:
        with pytest.raises(ContextLengthExceededError, match=f"limit of {CONTEXT_LIMIT} tokens"):
            await client.put_turn("d", 0, TurnRequest(message="", max_tokens=CONTEXT_LIMIT))
        history = (Exchange("", "", list(CONTROL_TOKEN_IDS)),)
        with pytest.raises(InvalidRequestError, match="control token 263"):
            await client.put_turn("d", 0, TurnRequest(message="", history=history))
        await client.put_turn("d", 0, TurnRequest(message="hi", seed=2))
        await client.put_turn("d", 1, TurnRequest(message="hi", ignore_eos=True))
        turns = await get_verified_turns(client, "d")
        assert [turn.finish_reason for turn in turns] == ["stop", "length"]
        assert all(set(turn.reply_token_ids).isdisjoint(EXTRA_END_TOKEN_IDS) for turn in turns)

        (tmp_path / "model" / "generation_config.json").unlink()
        await cluster.restart(*cluster.sites)
        await client.put_turn("d", 2, TurnRequest(message="hi", ignore_eos=True))
        turns = await get_verified_turns(client, "d")
    earlier_format = ChatFormat("control-tokens", EXTRA_END_TOKEN_IDS, CONTEXT_LIMIT)
    assert [turn.chat_format for turn in turns] == [earlier_format, earlier_format, msgspec.UNSET]
    assert not set(turns[2].reply_token_ids).isdisjoint(EXTRA_END_TOKEN_IDS)


async def test_saved_turn_is_replayed_after_the_context_limit_is_lowered(cluster, tmp_path):
    request = TurnRequest(message="x" * 200)
    async with cluster.connect() as client:
        saved = await client.put_turn("d", 0, request)
        update_json_file(tmp_path / "model" / "config.json", max_position_embeddings=128)
        await cluster.restart(*cluster.sites)
        assert (await client.put_turn("d", 0, request)).state_digest == saved.state_digest
        assert len(await get_verified_turns(client, "d")) == 1


async def test_next_response_imports_the_control_tokens_that_the_model_sampled(cluster):
    url = f"{cluster.nodes[0].url}/v1"
    async with openai.AsyncOpenAI(base_url=url, api_key=cluster.api_key, max_retries=20) as sdk:
        fields = {"model": cluster.local.description.model, "extra_body": {"ignore_eos": True}}
        first = await sdk.responses.create(input="hi", max_output_tokens=600, **fields)
        following = await sdk.responses.with_raw_response.create(
            input="next", previous_response_id=first.id, max_output_tokens=2, **fields
        )
    async with cluster.connect() as client:
        (turn,) = await get_verified_turns(client, following.headers["X-Dialogue-Id"])
    assert not set(turn.history[0].reply_token_ids).isdisjoint(CONTROL_TOKEN_IDS)
