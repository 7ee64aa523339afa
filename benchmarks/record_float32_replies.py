"""Sample replies with float32 transformers, as the baseline for benchmarks/model_accuracy.py.

Needs `torch` and `transformers`, which stickymoe does not depend on:

    python -m benchmarks.record_float32_replies MODEL float32.json
"""

import argparse
import json
from pathlib import Path
from pydoc_data.topics import topics

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

SYSTEM = "You are a helpful AI assistant."
REPLY_TOKENS_PER_GROUP = 2000
DOCUMENT_TOKENS = 8000
QUESTIONS = [
    "Explain how a refrigerator works.",
    "Write a Python function that merges two sorted lists, and explain it.",
    "Plan a three-day trip to Lisbon for a family.",
    "What were the main causes of the French Revolution?",
    "Write a short story about a lighthouse keeper.",
    "A train covers 180 km in 2.5 hours. How long does it need for 300 km? Show the steps.",
    "Erkläre den Unterschied zwischen Wetter und Klima.",
    "Draft an email that asks my landlord to repair the heating.",
    "Compare TCP and UDP.",
    "Give me a recipe for lentil soup.",
    "How do vaccines train the immune system?",
    "What should I check before buying a used car?",
]


def generate_long_messages(tokenizer):
    """Yield questions about consecutive parts of the Python language reference."""
    token_ids = tokenizer.encode("\n".join(topics.values()))
    for start in range(0, len(token_ids), DOCUMENT_TOKENS):
        document = tokenizer.decode(token_ids[start : start + DOCUMENT_TOKENS])
        yield f"{document}\n\nExplain each topic of the text above in detail, from its beginning."


@torch.inference_mode()
def record_reply(model, tokenizer, message, max_tokens):
    chat = [{"role": "system", "content": SYSTEM}, {"role": "user", "content": message}]
    inputs = tokenizer.apply_chat_template(chat, add_generation_prompt=True, return_tensors="pt")
    output = model.generate(
        **inputs,
        max_new_tokens=max_tokens,
        output_logits=True,
        return_dict_in_generate=True,
    )
    logits = torch.cat(output.logits)
    reply_ids = output.sequences[0, -len(logits) :]
    return {
        "prompt_token_ids": inputs["input_ids"][0].tolist(),
        "reply_token_ids": reply_ids.tolist(),
        "top1_token_ids": logits.argmax(-1).tolist(),
        "losses": torch.nn.functional.cross_entropy(logits, reply_ids, reduction="none").tolist(),
    }


def record_group(model, tokenizer, messages, max_tokens):
    replies = []
    for message in messages:
        replies.append(record_reply(model, tokenizer, message, max_tokens))
        if sum(len(reply["losses"]) for reply in replies) >= REPLY_TOKENS_PER_GROUP:
            break
    return replies


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("output", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--greedy", action="store_true", help="temperature 0 instead of 1")
    arguments = parser.parse_args()
    torch.manual_seed(arguments.seed)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    model = AutoModelForCausalLM.from_pretrained(
        arguments.model, dtype=torch.float32, experts_implementation="eager"
    )
    if not arguments.greedy:
        model.generation_config.update(do_sample=True, top_k=0)
    groups = {}
    for name, messages, max_tokens in [
        ("short", QUESTIONS, 250),
        ("long", generate_long_messages(tokenizer), 1000),
    ]:
        groups[name] = record_group(model, tokenizer, messages, max_tokens)
        arguments.output.write_text(json.dumps(groups))


if __name__ == "__main__":
    main()
