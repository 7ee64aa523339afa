"""Measures the properties that make a synthetic model a fair stand-in for a trained one."""

from dataclasses import replace
from unittest import mock

import numpy as np

from stickymoe.bench.load.topics import Topic, compute_zipf_weights
from stickymoe.kernels.backend import FastBackend
from stickymoe.model.attention import HeadCache
from stickymoe.model.moe import select_experts, sum_experts
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.reference import run_dialogue
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import Turn

# The seed, the topics and the mean lengths of scenarios/standard-workload.toml.
WORKLOAD_SEED = 1
TOPIC_WEIGHTS = compute_zipf_weights(16, 1.0)
MESSAGE_TOKENS, REPLY_TOKENS = 200, 350


class InstrumentedBackend(NumpyBackend):
    """Counts expert calls, and can be restricted to the experts in `expert_mask`."""

    def __init__(self, model):
        super().__init__(model)
        shape = (model.config.num_layers, model.config.num_experts)
        self.routing_counts = np.zeros(shape, np.int64)
        self.expert_mask = np.ones(shape, bool)
        self.reroutes_masked_calls = False

    def compute_expert_sums(self, layer_index, inputs):
        layer, mask = self.layers[layer_index], self.expert_mask[layer_index]
        if self.reroutes_masked_calls:
            layer = replace(layer, router_bias=np.where(mask, layer.router_bias, -np.inf))
        topk_ids, topk_weights = select_experts(layer, inputs, self.config.num_experts_per_tok)
        np.add.at(self.routing_counts[layer_index], topk_ids, 1)
        return sum_experts(layer, inputs, topk_ids, topk_weights * mask[topk_ids])


def find_hottest_experts(routing_counts, count):
    """Return a [layer, expert] mask."""
    return np.argsort(np.argsort(-routing_counts, kind="stable")) < count


def compute_top5_share(routing_counts):
    return routing_counts[find_hottest_experts(routing_counts, 5)].sum() / routing_counts.sum()


def count_changed_hot_experts(first_counts, second_counts):
    """Return how many of a layer's five hottest experts differ, as a mean over layers."""
    changed = find_hottest_experts(first_counts, 5) & ~find_hottest_experts(second_counts, 5)
    return changed.sum(axis=1).mean()


class ModelProbe:
    """Generates workload-like dialogues with the kernels, and inspects them with NumPy."""

    def __init__(self, model, seed):
        self.model = model
        self.rng = np.random.default_rng(seed)
        self.fast_backend = FastBackend(model)
        self.instrumented_backend = InstrumentedBackend(model)

    def create_turn(self, topic_index, message_tokens=MESSAGE_TOKENS, **fields):
        message = Topic(WORKLOAD_SEED, topic_index).generate_text(message_tokens, self.rng)
        fields = {"max_tokens": REPLY_TOKENS, "ignore_eos": True} | fields
        return Turn(message=message, seed=int(self.rng.integers(2**63)), **fields)

    def complete_turns(self, turns):
        return run_dialogue(self.model, self.fast_backend, turns)[0]

    def generate_context(self, topic_index, turn_count):
        tokenizer, parts = self.model.tokenizer, []
        for turn in self.complete_turns([self.create_turn(topic_index) for _ in range(turn_count)]):
            parts += [tokenizer.encode_prompt(turn.message, None, not parts)]
            parts += [tokenizer.encode_text(turn.reply), tokenizer.reply_suffix_token_ids]
        return np.concatenate(parts)[:-1]

    def count_routing(self, context):
        self.instrumented_backend.routing_counts[:] = 0
        self.instrumented_backend.compute_hidden_states(context, 0)
        return self.instrumented_backend.routing_counts.copy()

    def count_routing_by_topic(self, dialogue_count, turn_count):
        """Run a stratified sample of the workload's topics."""
        quantiles = (np.arange(dialogue_count) + 0.5) / dialogue_count
        counts = {}
        for topic_index in np.searchsorted(np.cumsum(TOPIC_WEIGHTS), quantiles).tolist():
            context = self.generate_context(topic_index, turn_count)
            counts[topic_index] = counts.get(topic_index, 0) + self.count_routing(context)
        return counts

    def measure_draft_agreement(self, turn_count):
        """Return how often the hottest quarter of the experts picks the true token.

        The draft has every advantage: the true KV cache, experts ranked on the same text, and the
        better of skipping and rerouting the other calls.
        """
        backend, sampling = self.instrumented_backend, SamplingParams(ignore_eos=True)
        context = self.generate_context(0, turn_count)
        hot_experts = find_hottest_experts(self.count_routing(context), 16)
        arguments = (context[-REPLY_TOKENS:], len(context) - REPLY_TOKENS, REPLY_TOKENS, sampling)
        true_ids = self.fast_backend.run_tokens(*arguments).token_ids
        agreements = []
        for reroutes in (False, True):
            draft_fields = {"expert_mask": hot_experts, "reroutes_masked_calls": reroutes}
            with (
                mock.patch.object(HeadCache, "write_rows"),
                mock.patch.multiple(backend, **draft_fields),
            ):
                agreements.append((backend.run_tokens(*arguments).token_ids == true_ids).mean())
        return max(agreements)

    def vary_first_turn(self, context_tokens, variant_count, max_tokens=64):
        """Return one reply for each of several histories that differ in turn 0 only."""
        outputs = {"reply": "ok", "finish_reason": "stop", "state_digest": ""}
        last_turn = self.create_turn(0, context_tokens - MESSAGE_TOKENS, max_tokens=max_tokens)
        return [
            self.complete_turns([self.create_turn(0, **outputs), last_turn])[-1]
            for _ in range(variant_count)
        ]

    def generate_replies(self, reply_count, **fields):
        turns = [self.create_turn(index, 40, **fields) for index in range(reply_count)]
        return [self.complete_turns([turn])[0] for turn in turns]


def compute_repeat_fraction(text, ngram_size=16):
    """Return the fraction of the n-grams of `text` that occurred earlier in it."""
    ngrams = [text[start : start + ngram_size] for start in range(len(text) - ngram_size + 1)]
    return 1 - len(set(ngrams)) / len(ngrams)
