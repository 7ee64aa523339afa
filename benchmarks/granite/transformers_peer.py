"""Prints the tokens per second of transformers as a JSON list: each prefill, then decode.

`benchmarks.granite.throughput` runs this with an interpreter that has `torch` and `transformers`.
"""

import json
import os
import sys
import time

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.granite.prompts import sample_prompt_ids


def run_prefill(model, tokenizer, stream_count, prompt_tokens):
    prompts = [sample_prompt_ids(tokenizer.encode, prompt_tokens) for _ in range(stream_count)]
    return model(torch.tensor(prompts), logits_to_keep=1)


def measure_prefill(model, tokenizer, prompt_tokens, prompt_count):
    start_s = time.perf_counter()
    for _ in range(prompt_count):
        run_prefill(model, tokenizer, 1, prompt_tokens)
    return prompt_count * prompt_tokens / (time.perf_counter() - start_s)


def measure_decode(model, tokenizer, stream_count, context_tokens, reply_tokens):
    output = run_prefill(model, tokenizer, stream_count, context_tokens)
    start_s = time.perf_counter()
    for _ in range(reply_tokens):
        output = model(output.logits.argmax(-1), past_key_values=output.past_key_values)
    return stream_count * reply_tokens / (time.perf_counter() - start_s)


@torch.inference_mode()
def main():
    model_name, dtype, experts_implementation, prefills, decode = json.load(sys.stdin)
    torch.set_num_threads(len(os.sched_getaffinity(0)))
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    model = AutoModelForCausalLM.from_pretrained(
        model_name, dtype=dtype, experts_implementation=experts_implementation
    )
    measure_decode(model, tokenizer, stream_count=1, context_tokens=512, reply_tokens=2)
    rates = [measure_prefill(model, tokenizer, *prefill) for prefill in prefills]
    print(json.dumps([*rates, measure_decode(model, tokenizer, *decode)]))


if __name__ == "__main__":
    main()
