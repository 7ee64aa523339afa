"""Measure the stand-in properties of a synthetic model, on larger samples than the tests use.

Run from the repository root. Each NAME=VALUE overrides a field of `SyntheticWeights`:

    python -m benchmarks.synthetic_calibration synthetic-small down_gain=0.3
"""

import argparse
import json
from dataclasses import replace
from itertools import combinations, pairwise

import numpy as np
from threadpoolctl import threadpool_limits

from stickymoe.model.registry import create_synthetic_model
from stickymoe.model.synthetic import SYNTHETIC_MODELS
from tests.support import model_properties


def measure_properties(probe, dialogue_count, turn_count, trial_count):
    replies = probe.generate_replies(trial_count, max_tokens=None, ignore_eos=False)
    yield "stop_fraction", np.mean([turn.finish_reason == "stop" for turn in replies])
    yield "mean_reply_tokens", np.mean([len(turn.reply) for turn in replies])
    greedy = probe.generate_replies(8, max_tokens=1000, temperature=0)
    yield (
        "greedy_repeats",
        max(model_properties.compute_repeat_fraction(turn.reply) for turn in greedy),
    )
    yield "draft_agreement", probe.measure_draft_agreement(turn_count)
    topic_counts = probe.count_routing_by_topic(dialogue_count, turn_count).values()
    yield "top5_share", model_properties.compute_top5_share(sum(topic_counts))
    yield "min_used_experts", np.count_nonzero(sum(topic_counts), axis=1).min()
    changes = [
        model_properties.count_changed_hot_experts(*pair) for pair in combinations(topic_counts, 2)
    ]
    yield "changed_hot_experts", np.mean(changes)
    variants = pairwise(probe.vary_first_turn(4000, trial_count + 1))
    yield "changed_replies", np.mean([first.reply != second.reply for first, second in variants])
    first, second = probe.vary_first_turn(32_000, 2, max_tokens=1)
    yield "changed_digest_at_32000", first.state_digest != second.state_digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=SYNTHETIC_MODELS)
    parser.add_argument("overrides", nargs="*", metavar="NAME=VALUE")
    parser.add_argument("--dialogues", type=int, default=16)
    parser.add_argument("--turns", type=int, default=12)
    parser.add_argument("--trials", type=int, default=100)
    arguments = parser.parse_args()
    pairs = (override.split("=") for override in arguments.overrides)
    overrides = {name: json.loads(value) for name, value in pairs}
    model = create_synthetic_model(replace(SYNTHETIC_MODELS[arguments.model], **overrides))
    probe = model_properties.ModelProbe(model, seed=1)
    sizes = (arguments.dialogues, arguments.turns, arguments.trials)
    with threadpool_limits(1):
        results = [f"{name}={value:.3f}" for name, value in measure_properties(probe, *sizes)]
    print(arguments.model, *arguments.overrides, *results)


if __name__ == "__main__":
    main()
