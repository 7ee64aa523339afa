"""Holds the synthetic models to their stand-in properties, and freezes them with golden replies.

benchmarks/synthetic_calibration.py measures the same properties on larger samples.
"""

from itertools import combinations
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from stickymoe.model.history_file import parse_history_lines
from stickymoe.model.reference import run_dialogue
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from tests.support import model_properties


@pytest.fixture(scope="module", params=["synthetic-small", "synthetic-large"])
def probe(request):
    return model_properties.ModelProbe(load_model(request.param), seed=0)


@pytest.fixture(autouse=True)
def reset_seed(probe):
    probe.rng = np.random.default_rng(0)


def test_golden_replies(probe):
    golden_file = Path(__file__).parent / "data" / f"{probe.model.config.name}.jsonl"
    (line,) = parse_history_lines(golden_file.read_bytes().splitlines())
    for backend in (probe.instrumented_backend, probe.fast_backend):
        assert run_dialogue(probe.model, backend, line.turns, verify=True) == (line.turns, [])


def test_routing_is_skewed_and_depends_on_the_topic(probe):
    topic_counts = probe.count_routing_by_topic(dialogue_count=6, turn_count=1).values()
    assert 0.28 <= model_properties.compute_top5_share(sum(topic_counts)) <= 0.32
    assert np.count_nonzero(sum(topic_counts), axis=1).min() >= 60
    changes = [
        model_properties.count_changed_hot_experts(*pair) for pair in combinations(topic_counts, 2)
    ]
    assert np.mean(changes) >= 2


def test_hottest_quarter_of_the_experts_is_a_poor_draft(probe):
    assert probe.measure_draft_agreement(turn_count=1) <= 0.5


def test_first_turn_changes_the_reply_after_4000_tokens(probe):
    variant_count = 20 if probe.model.config.name == "synthetic-small" else 3
    assert len({turn.reply for turn in probe.vary_first_turn(4000, variant_count)}) == variant_count


@pytest.mark.parametrize("probe", ["synthetic-small"], indirect=True)
def test_first_turn_changes_the_digest_after_32000_tokens(probe):
    first, second = probe.vary_first_turn(32_000, 2, max_tokens=1)
    assert first.state_digest != second.state_digest


def test_each_omitted_expert_call_changes_the_state_hash(probe):
    backend = probe.instrumented_backend
    prompt_ids = probe.model.tokenizer.encode_prompt("hello", None, True)
    backend.compute_hidden_states(prompt_ids, 0)

    def compute_state_hash(expert_mask):
        with mock.patch.object(backend, "expert_mask", expert_mask):
            token_ids = np.array([ord("x")], np.int32)
            return backend.run_tokens(token_ids, len(prompt_ids), 1, SamplingParams()).state_hashes[
                0
            ]

    backend.routing_counts[:] = 0
    state_hashes = {compute_state_hash(backend.expert_mask)}
    for layer, expert in np.argwhere(backend.routing_counts):
        expert_mask = backend.expert_mask.copy()
        expert_mask[layer, expert] = False
        state_hashes.add(compute_state_hash(expert_mask))
    assert len(state_hashes) == 1 + 24 * 2


def test_replies_are_printable_and_usually_stop(probe):
    turns = probe.generate_replies(20, max_tokens=None, ignore_eos=False)
    assert all(turn.reply.isascii() and turn.reply.isprintable() for turn in turns)
    assert sum(turn.finish_reason == "stop" for turn in turns) >= 16


@pytest.mark.parametrize("temperature", [0, 1])
def test_replies_do_not_loop(probe, temperature):
    for turn in probe.generate_replies(2, max_tokens=500, temperature=temperature):
        assert model_properties.compute_repeat_fraction(turn.reply) < 0.1
