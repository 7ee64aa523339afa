"""Measures how often candidate drafters pick the true token, given the true sampling noise.

Usage: python benchmarks/draft_acceptance.py [--model NAME] [--dialogues N] [--temperature T]
"""

import argparse
import ctypes
from collections import defaultdict

import numpy as np

from stickymoe.bench.load.topics import Topic
from stickymoe.kernels.attention import attend_rows
from stickymoe.kernels.backend import FastBackend
from stickymoe.kernels.experts import add_expert_sums, run_experts
from stickymoe.kernels.projections import embed_tokens, project_qkv
from stickymoe.kernels.routing import add_attention_outputs, route_rows
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.model.noise import generate_noise
from stickymoe.model.registry import load_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.native.pointer import get_pointer

GREEDY = SamplingParams(temperature=0)
MESSAGES = [
    ["Explain how a hash table works.", "Now show it in Python.", "Add deletion to that code."],
    ["Write a short story about a lighthouse.", "Summarize it.", "Suggest three titles."],
    ["How do I make bread at home?", "Why did my dough not rise?", "Give me a shopping list."],
    ["Draft an email asking for a day off.", "Make it more formal.", "What if they refuse?"],
]


def view_array(pointer, dtype, count):
    buffer_type = ctypes.c_char * (count * np.dtype(dtype).itemsize)
    return np.frombuffer(buffer_type.from_address(pointer.address), dtype)


class LogitBackend(FastBackend):
    def __init__(self, model):
        super().__init__(model)
        self.routing_counts = np.zeros((self.config.num_layers, self.config.num_experts))
        self._discarded_kv = get_pointer(allocate_aligned(np.uint8, self._layer_kv_bytes))

    def compute_logits(self, token_id, position, expert_mask=None):
        """With an `expert_mask`, skip the other experts and attend to the true KV."""
        decoder, workspace, rows = self._decoder, self._workspace, self._row_array
        buffers = self._activations
        states, queries, sums = buffers.hidden_states, buffers.queries, buffers.expert_sums
        calls = (buffers.expert_inputs, buffers.topk_ids, buffers.topk_weights)
        topk_ids = view_array(buffers.topk_ids, np.int16, self.config.num_experts_per_tok)
        self._rows[0].set_fields(token_id=token_id, position=position)
        embed_tokens(decoder, rows, 1, states)
        for layer in range(self.config.num_layers):
            layer_kv = self._kv_pool + layer * self._layer_kv_bytes
            written_kv = layer_kv if expert_mask is None else self._discarded_kv
            heads = 0, decoder.num_key_value_heads
            project_qkv(decoder, workspace, layer, rows, 1, states, written_kv, queries, *heads)
            outputs, channels = buffers.attention_outputs, (0, decoder.hidden_size)
            attend_rows(decoder, workspace, rows, 1, layer_kv, queries, outputs, *heads)
            add_attention_outputs(decoder, workspace, layer, 1, outputs, states, *channels)
            route_rows(decoder, workspace, layer, 1, states, *calls)
            if expert_mask is None:
                self.routing_counts[layer, topk_ids] += 1
            else:
                topk_ids[~expert_mask[layer, topk_ids]] = -1
            view_array(sums, np.int32, self.config.hidden_size)[:] = 0
            addresses = self._expert_addresses + layer * self.config.num_experts
            run_experts(decoder, workspace, addresses, 1, *calls, sums)
            add_expert_sums(decoder, 1, sums, states)
        self._sample_rows(0, 1, GREEDY)
        return view_array(workspace.float_rows, np.float32, self.config.vocab_size).clip(-1e4)


class LogitTable:
    """Mean logits per input token, plus a moving average of the sequence's residuals."""

    def __init__(self, vocab_size, residual_rate):
        self._residual_rate = residual_rate
        self._means, self._counts = {}, defaultdict(int)
        self._residual = np.zeros(vocab_size, np.float32)

    def predict_logits(self, token_id):
        return self._means.get(token_id, 0) + self._residual

    def record_logits(self, token_id, logits):
        error = logits - self.predict_logits(token_id)
        self._counts[token_id] += 1
        self._means[token_id] = self._means.get(token_id, 0) + error / self._counts[token_id]
        self._residual += (self._counts[token_id] > 1) * self._residual_rate * error


def look_up_prompt(token_ids):
    """Return the successor of the latest longest match of the last three tokens, and its length."""
    ends, result = np.arange(2, len(token_ids) - 1), (-1, 0)
    for length in range(1, 4):
        ends = ends[token_ids[ends - length + 1] == token_ids[-length]]
        if len(ends):
            result = token_ids[ends[-1] + 1], length
    return result


def generate_token(backend, tables, context, temperature, seed):
    """Return the next token, and its rank among the candidates of each drafter."""
    token_id, position = context[-1], len(context) - 1
    logits = backend.compute_logits(token_id, position)
    offsets = -temperature * np.log2(generate_noise(seed, position, len(logits)))
    true_id = int((logits + offsets).argmax())
    drafts = {"noise only": np.where(logits > -1e4, 0, logits)}
    for name, table in tables.items():
        drafts[name] = table.predict_logits(token_id)
        table.record_logits(token_id, logits)
    if position % 4 == 0:
        quantiles = (-backend.routing_counts).argsort().argsort() / backend.config.num_experts
        for share in (0.25, 0.5, 0.75):
            mask = quantiles < share
            drafts[f"hottest {share:.0%}"] = backend.compute_logits(token_id, position, mask)
    scores = {name: draft + offsets for name, draft in drafts.items()}
    ranks = {name: (score >= score[true_id]).sum() for name, score in scores.items()}
    draft_id, match_length = look_up_prompt(np.array(context))
    for name in ("prompt lookup", f"prompt lookup, match length {match_length}"):
        ranks[name] = 1 if draft_id == true_id else np.inf
    return true_id, ranks


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="synthetic-small")
    parser.add_argument("--dialogues", type=int, default=12)
    parser.add_argument("--reply-tokens", type=int, default=200)
    parser.add_argument("--temperature", type=float, default=1.0)
    options = parser.parse_args()
    model, rng = load_model(options.model), np.random.default_rng(1)
    backend, ranks = LogitBackend(model), defaultdict(list)
    tables = {
        f"logit table, residual rate {rate}": LogitTable(model.config.vocab_size, rate)
        for rate in (0, 0.03, 0.1, 0.3)
    }
    for index in range(options.dialogues):
        context, messages = [], MESSAGES[index % len(MESSAGES)]
        if options.model.startswith("synthetic"):
            messages = [Topic(1, index).generate_text(200, rng) for _ in range(6)]
        for message in messages:
            start = max(0, len(context) - 8)
            context += model.tokenizer.encode_prompt(message, None, not context).tolist()
            backend.run_tokens(np.array(context[start:], np.int32), start, 1, GREEDY)
            for _ in range(options.reply_tokens):
                token_id, sample = generate_token(
                    backend, tables, context, options.temperature, index
                )
                if token_id == model.config.eos_token_id:
                    break
                context.append(token_id)
                if index >= options.dialogues // 4:  # The first quarter only trains the drafters.
                    for name, rank in sample.items():
                        ranks[name].append(rank)
            context += list(map(int, model.tokenizer.reply_suffix_token_ids))
    print(f"{'drafter':36} tokens  top-1  top-2  top-4")
    for name, values in sorted(ranks.items()):
        shares = [f"{(np.array(values) <= limit).mean():6.1%}" for limit in (1, 2, 4)]
        print(f"{name:36} {len(values):6}", *shares)


if __name__ == "__main__":
    main()
