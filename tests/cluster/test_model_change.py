"""A cluster changes its model, and continues its dialogues from their text."""

import contextlib
import json
import shutil

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from stickymoe.client import create_session
from stickymoe.cluster.local import open_local_cluster
from stickymoe.config.node_config import ModelReference, load_node_config
from stickymoe.errors import ContextLengthExceededError
from stickymoe.model.registry import load_model
from stickymoe.schema import Exchange, TurnRequest
from tests.support.checkpoints import CONTEXT_LIMIT, write_checkpoint, write_configured_checkpoint
from tests.support.cluster import RunningCluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_nearest_home_topology
from tests.support.openai_clients import create_client
from tests.support.ports import reserve_ports

SYNTHETIC = "synthetic-small"
REQUEST = TurnRequest(message="hello", max_tokens=12, ignore_eos=True)


@contextlib.asynccontextmanager
async def run_model(root, model):
    """Stops gracefully, which leaves the caches on disk for the next model."""
    topology = create_nearest_home_topology(model=model)
    base_port = reserve_ports(count_ports(topology))
    with open_local_cluster(topology, root, base_port, change_model=True) as local_cluster:
        local_cluster.prepare_model()
        local_cluster.start_cluster()
        cluster = RunningCluster(local_cluster)
        async with cluster.connect("edge-1") as client:
            yield cluster, client


def run_reference(dialogue, *options):
    return run_command("reference", *options, "-", input=msgspec.json.encode(dialogue).decode())


def assert_verified(dialogue, *options):
    result = run_reference(dialogue, "--verify", *options)
    assert (result.returncode, result.stderr) == (0, "")


async def test_dialogues_continue_under_another_model_and_back(tmp_path):
    root, checkpoint = tmp_path / "cluster", str(write_checkpoint(tmp_path / "a", "granitemoe"))
    async with run_model(root, checkpoint) as (cluster, client):
        first_request = replace(REQUEST, system="brief", history=(Exchange("q", "a"),))
        first = await client.put_turn("d", 0, first_request)
        (saved_turn,) = (await client.get_dialogue("d")).turns
        assert saved_turn.reply_token_ids and saved_turn.model is UNSET
        openai_client = create_client(cluster.nodes[0].url, cluster.api_key)
        options = {"model": checkpoint, "max_output_tokens": 16}
        response = await openai_client.responses.create(input="one", **options)
        response = await openai_client.responses.create(
            input="two", previous_response_id=response.id, top_logprobs=2, **options
        )

    async with run_model(root, SYNTHETIC) as (cluster, client):
        assert (await cluster.get_status("edge-1"))["kv_cache"]["cache_count"] == 0
        events = []
        replay = await client.put_turn("d", 0, first_request, events.append)
        assert replace(replay, saved_on=first.saved_on) == first
        assert "".join(event.text for event in events) == first.reply
        async with create_session() as session:
            headers = {"Authorization": f"Bearer {cluster.api_key}", "Last-Event-ID": "3"}
            url = f"{cluster.nodes[1].url}/v1/dialogues/d/turns/0"
            body = msgspec.to_builtins(replace(first_request, resumable=True))
            async with session.put(url, json=body, headers=headers) as resumed:
                assert resumed.status == 400 and "earlier model" in await resumed.text()
        assert (await client.put_turn("d", 1, REQUEST)).usage.cached_tokens == 0
        assert (await client.put_turn("d", 2, REQUEST)).usage.cached_tokens > 0

        openai_client = create_client(cluster.nodes[0].url, cluster.api_key)
        retrieved = await openai_client.responses.retrieve(response.id)
        assert retrieved.output_text == response.output_text
        continued = await openai_client.responses.with_raw_response.create(
            model=SYNTHETIC, input="three", previous_response_id=response.id, max_output_tokens=16
        )
        branch = await client.get_dialogue(continued.headers["X-Dialogue-Id"])
        assert branch.turns[0].history[-1] == Exchange("two", response.output_text)
        assert_verified(branch)
        dialogue = await client.get_dialogue("d")
    assert [turn.model for turn in dialogue.turns] == [checkpoint, UNSET, UNSET]
    assert dialogue.turns[0].reply_token_ids == saved_turn.reply_token_ids
    assert_verified(dialogue)

    async with run_model(root, checkpoint) as (_, client):
        await client.put_turn("d", 3, REQUEST)
        dialogue = await client.get_dialogue("d")
    assert [turn.model for turn in dialogue.turns] == [UNSET, SYNTHETIC, SYNTHETIC, UNSET]
    assert_verified(dialogue, "--backend=numpy")
    for index, turn in enumerate(dialogue.turns):
        turns = [*dialogue.turns]
        turns[index] = replace(turn, state_digest="0")
        result = run_reference(replace(dialogue, turns=turns), "--verify")
        assert result.returncode == 1 and f"turn {index}: state_digest" in result.stderr
    for start in 0, 2:  # `reference` generates each missing reply with its own model.
        turns = [
            replace(turn, reply=None, state_digest=None) if index >= start else turn
            for index, turn in enumerate(dialogue.turns)
        ]
        turns = json.loads(run_reference(replace(dialogue, turns=turns)).stdout)["turns"]
        assert [turn["state_digest"] for turn in turns] == [t.state_digest for t in dialogue.turns]


async def test_a_model_that_was_replaced_under_its_name_is_found_by_its_fingerprint(tmp_path):
    root, directory = tmp_path / "cluster", write_checkpoint(tmp_path / "model", "granitemoe")
    request = replace(REQUEST, system="[INST]")  # A role marker of the next model.
    async with run_model(root, str(directory)) as (_, client):
        await client.put_turn("d", 0, request)
        await client.put_turn("long", 0, replace(REQUEST, message="x y " * CONTEXT_LIMIT))
    shutil.move(directory, tmp_path / "earlier")
    write_configured_checkpoint(directory)
    async with run_model(root, str(directory)) as (_, client):
        await client.put_turn("d", 1, REQUEST)
        dialogue = await client.get_dialogue("d")
        with pytest.raises(ContextLengthExceededError):
            await client.put_turn("long", 1, REQUEST)
        assert len((await client.get_dialogue("long")).turns) == 1
    assert_usage_error(run_reference(dialogue, "--verify"), "turn 0", "--earlier-model")
    assert_verified(dialogue, f"--earlier-model={tmp_path / 'earlier'}")
    assert run_reference(dialogue).returncode == 0  # Complete turns need only their text.


def test_init_changes_the_model_only_on_request_and_remembers_the_first(tmp_path):
    topology_file = write_topology_file(tmp_path / "t.toml", create_nearest_home_topology())
    arguments = "init", f"--topology={topology_file}", f"--data-dir={tmp_path / 'cluster'}"
    run_command(*arguments, check=True)
    for model_type in "granitemoe", "mixtral":
        option = f"--model={write_checkpoint(tmp_path / model_type, model_type)}"
        assert_usage_error(run_command(*arguments, option), "different model", "--change-model")
        run_command(*arguments, option, "--change-model", check=True)
    run_command(*arguments, check=True)
    config = load_node_config(tmp_path / "cluster/nodes/edge-1-0/node.json")
    assert config.topology.model == str(tmp_path / "mixtral")
    assert config.first_model == ModelReference(SYNTHETIC, load_model(SYNTHETIC).fingerprint)
