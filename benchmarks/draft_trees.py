"""Measures the engine's drafter on one thread: tokens and draft rows per pass, and calibration.

Usage: python -m benchmarks.draft_trees [--thresholds P ...] [--dialogues N] [--temperature T]
"""

import argparse
from collections import Counter

import numpy as np

from benchmarks.draft_acceptance import view_array
from stickymoe.bench.load.topics import Topic, compute_zipf_weights
from stickymoe.engine.speculation.draft_pool import DraftPool
from stickymoe.engine.speculation.drafting import (
    MAX_DRAFT_TOKENS,
    choose_thresholds,
    create_drafter,
    draft_from_table,
    learn_from_rows,
)
from stickymoe.kernels.backend import FastBackend
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Row
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array

PROBABILITY_BINS = (0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9)


class SpeculativeBackend(FastBackend):
    """Computes a tree's rows one at a time, in preorder, so that each sees its ancestors' KV."""

    def __init__(self, model, threshold):
        super().__init__(model)
        self._drafter = create_drafter(self._decoder)
        self._drafter.min_probability = threshold
        self._pool = DraftPool(self._drafter, self._decoder, 1)
        self._tree_rows = allocate_array(Row, MAX_DRAFT_TOKENS + 1)
        self._tree_states = np.zeros((MAX_DRAFT_TOKENS + 1, self.config.hidden_size), np.float32)
        self._state = view_array(
            self._activations.hidden_states, np.float32, self.config.hidden_size
        )
        self.counts, self.outcomes = Counter(), []

    def generate_reply(self, cache_key, context, cached_count, sampling):
        """Append the reply to `context`, of which `cached_count` tokens have KV."""
        for start in range(cached_count, len(context), MAX_BATCH_ROWS):
            self._run_chunk(np.array(context[start : start + MAX_BATCH_ROWS]), start)
        draft, table = (
            self._pool.acquire_draft(0, cache_key, np.array(context), sampling.max_tokens),
            self._drafter.table,
        )
        choose_thresholds(self._drafter, draft, 0, np.inf)
        decoder, rows, states = self._decoder, self._tree_rows, get_pointer(self._tree_states)
        max_length = len(context) + sampling.max_tokens
        while len(context) < max_length:
            tokens = [draft.tokens[index] for index in range(draft.token_count)]
            last_row = self._verify_tokens(context, tokens, sampling)
            self.counts.update(passes=1, drafts=len(tokens))
            draft.token_count = 0
            learn_from_rows(table, decoder, self._workspace, draft, rows, len(tokens) + 1, states)
            draft_from_table(table, decoder, draft, last_row, max_length - 2)
        self.counts.update(tokens=sampling.max_tokens)
        self._pool.release_draft(0, sampling.max_tokens)

    def _compute_row(self, row_index, token_id, position, sampling):
        self._run_chunk(np.array([token_id]), position)
        self._tree_rows[row_index].set_fields(**self._sample_rows(0, 1, sampling)[0].get_fields())
        self._tree_states[row_index] = self._state
        return self._tree_rows[row_index]

    def _verify_tokens(self, context, tokens, sampling):
        start = len(context)
        parent = self._compute_row(0, context[-1], start - 1, sampling)
        context.append(parent.sampled_token_id)
        path = []
        for row_index, token in enumerate(tokens, 1):
            row = self._compute_row(row_index, token.token_id, token.position, sampling)
            path[token.position - start :] = [token.token_id]
            self.outcomes.append((token.probability, path == context[start:]))
            if path == context[start:]:
                parent = row
                context.append(row.sampled_token_id)
        accepted_ids = context[start:-1]
        if path[: len(accepted_ids)] != accepted_ids:
            self._run_chunk(np.array(accepted_ids), start)
        return parent


def draw_length(rng, mean, sigma, maximum):
    return int(np.clip(rng.lognormal(np.log(mean) - sigma**2 / 2, sigma), 1, maximum))


def run_dialogue(backend, tokenizer, index, options):
    """Run `options.turns` turns of the standard workload after a history of up to 6,000 tokens."""
    rng = np.random.default_rng([options.seed, index])
    topic = Topic(options.seed, int(rng.choice(16, p=compute_zipf_weights(16, 1))))
    context = tokenizer.encode_text(topic.generate_text(rng.integers(6000), rng)).tolist()
    cached_count = 0
    for _ in range(options.turns):
        message = topic.generate_text(draw_length(rng, 200, 1.7, 8000), rng)
        context += tokenizer.encode_prompt(message, None, False).tolist()
        reply_length, seed = draw_length(rng, 350, 0.8, 2000), int(rng.integers(2**32))
        sampling = SamplingParams(reply_length, options.temperature, seed=seed, ignore_eos=True)
        backend.generate_reply(str(index), context, cached_count, sampling)
        cached_count = len(context) - 1
        context += tokenizer.reply_suffix_token_ids.tolist()


def format_calibration(outcomes):
    """Return the mean predicted probability and the acceptance of each bin."""
    bins = np.digitize(outcomes[:, 0], PROBABILITY_BINS)
    means = [outcomes[bins == index].mean(axis=0) for index in np.unique(bins)]
    return " ".join(f"{predicted:.2f}:{accepted:.2f}" for predicted, accepted in means)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="synthetic-small")
    parser.add_argument("--thresholds", nargs="+", type=float, default=[0.6, 0.4, 0.25, 0.13, 0.05])
    parser.add_argument("--dialogues", type=int, default=10)
    parser.add_argument("--warmup-dialogues", type=int, default=2, help="not counted")
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("--temperature", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    model = load_model(options.model)
    for threshold in options.thresholds:
        backend = SpeculativeBackend(model, threshold)
        for index in range(options.warmup_dialogues + options.dialogues):
            if index == options.warmup_dialogues:
                backend.counts, backend.outcomes = Counter(), []
            run_dialogue(backend, model.tokenizer, index, options)
        counts = backend.counts
        print(
            f"threshold={threshold} tokens={counts['tokens']}",
            *(
                f"{name}/pass={counts[name] / counts['passes']:.3f}"
                for name in ("drafts", "tokens")
            ),
            f"predicted:accepted {format_calibration(np.array(backend.outcomes).reshape(-1, 2))}",
            flush=True,
        )


if __name__ == "__main__":
    main()
