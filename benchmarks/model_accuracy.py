"""Compare the exact int8 arithmetic with float32 transformers, teacher-forced on its replies.

python -m benchmarks.record_float32_replies MODEL float32.json
python -m benchmarks.model_accuracy MODEL float32.json
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.registry import load_model


def compare_reply(backend, reply):
    """Return three rows per reply token: top-1 agreement, int8 loss and float32 loss."""
    reply_ids = reply["reply_token_ids"]
    token_ids = np.array(reply["prompt_token_ids"] + reply_ids[:-1], np.int32)
    hidden_states = backend.compute_hidden_states(token_ids, 0)[-len(reply_ids) :]
    logits = backend.compute_logits(hidden_states) * np.log(2)
    logits -= logits.max(axis=-1, keepdims=True)
    losses = np.log(np.exp(logits).sum(axis=-1)) - logits[np.arange(len(reply_ids)), reply_ids]
    return np.stack([logits.argmax(axis=-1) == reply["top1_token_ids"], losses, reply["losses"]])


def report_group(backend, name, replies):
    comparisons = np.hstack([compare_reply(backend, reply) for reply in replies])
    agreement, loss, float32_loss = comparisons.mean(axis=1)
    print(
        f"{name}: {comparisons.shape[1]} reply tokens, "
        f"prompts from {min(len(reply['prompt_token_ids']) for reply in replies)} tokens, "
        f"top-1 agreement {agreement:.2%}, perplexity {np.exp(loss):.4f} against "
        f"{np.exp(float32_loss):.4f} ({np.expm1(loss - float32_loss):+.2%})",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("recording", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.threads) as executor, threadpool_limits(1):
        backend = NumpyBackend(load_model(arguments.model), executor)
        for name, replies in json.loads(arguments.recording.read_text()).items():
            report_group(backend, name, replies)


if __name__ == "__main__":
    main()
