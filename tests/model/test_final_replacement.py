"""A stop string also matches the U+FFFD of a reply that ends inside a character."""

import pytest
from msgspec.structs import replace

from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.schema import Turn
from tests.support.checkpoints import write_checkpoint
from tests.support.dialogue_cluster import cluster  # noqa: F401

STOP = ("\ufffd",)


def test_reference_stops_new_replies_and_verifies_those_of_earlier_releases(tmp_path):
    model = load_model(str(write_checkpoint(tmp_path, "mixtral")))

    def run_turns(*turns, verify=False):
        return run_dialogue(model, NumpyBackend(model), list(turns), verify)

    def ends_inside_character(turn):
        return turn.reply_token_ids and (
            turn.reply == model.tokenizer.create_decoder().decode(turn.reply_token_ids) + "\ufffd"
        )

    requests = (Turn(message="hi", max_tokens=1, temperature=9, seed=seed) for seed in range(500))
    request = next(turn for turn in requests if ends_inside_character(run_turns(turn)[0][0]))
    next_request = Turn(message="next", max_tokens=4)
    (unstopped, successor), _ = run_turns(request, next_request)
    released_turns = [replace(unstopped, stop=STOP), successor]
    new_turns, _ = run_turns(replace(request, stop=STOP), next_request)
    assert (new_turns[0].reply, new_turns[0].finish_reason) == ("", "stop")
    for turns in (released_turns, new_turns):
        assert run_turns(*turns, verify=True) == (turns, [])


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_home_stops_at_the_final_replacement(cluster, is_streamed):  # noqa: F811
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"ab\xc3")
    event = await node.put_turn("d", 0, stop=("b\ufffd",), stream=is_streamed)
    assert (event.reply, event.finish_reason, event.usage.completion_tokens) == ("a", "stop", 3)
    assert not (await node.client.get_dialogue("d")).turns[0].reply_token_ids
