"""Turn requests whose messages have a given length in the model's tokens."""

import functools
from collections.abc import Callable

import numpy as np

from stickymoe.bench.load.english_text import (
    CUSTOMER_SENTENCES,
    POLICY_SENTENCES,
    generate_sentences,
)
from stickymoe.bench.load.schedule import RandomStream, create_rng
from stickymoe.bench.load.topics import Topic
from stickymoe.bench.workload import Workload
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.schema import TurnRequest

CALIBRATION_BYTES = 20_000

TextGenerator = Callable[[int, np.random.Generator], str]
"""Returns text of the given length."""


def count_framing_tokens(tokenizer: ChatTokenizer) -> int:
    """Return the tokens that a turn adds to the context besides its message and its reply."""
    return len(tokenizer.encode_prompt("", None, False)) + len(tokenizer.reply_suffix_token_ids)


class RequestFactory:
    """Text lengths are exact for a byte tokenizer, and right on average for any other."""

    def __init__(self, tokenizer: ChatTokenizer, workload: Workload) -> None:
        self._tokenizer = tokenizer
        self._workload = workload
        self._message_generators: dict[int, TextGenerator] = {}
        self._generate_policy = self._calibrate(
            functools.partial(generate_sentences, POLICY_SENTENCES)
        )

    def create_request(
        self,
        topic_index: int,
        message_tokens: int,
        reply_tokens: int,
        rng: np.random.Generator,
        system_prompt_index: int | None = None,
    ) -> TurnRequest:
        if topic_index not in self._message_generators:
            self._message_generators[topic_index] = self._calibrate(
                functools.partial(generate_sentences, CUSTOMER_SENTENCES)
                if self._workload.text == "english"
                else Topic(self._workload.seed, topic_index).generate_text
            )
        return TurnRequest(
            message=self._message_generators[topic_index](message_tokens, rng),
            system=self._create_system_prompt(system_prompt_index),
            max_tokens=reply_tokens,
            temperature=self._workload.temperature,
            seed=int(rng.integers(1 << 53)),
            ignore_eos=True,
        )

    def _create_system_prompt(self, index: int | None) -> str | None:
        if index is None:
            return None
        rng = create_rng(self._workload.seed, RandomStream.SYSTEM_PROMPT, index)
        return self._generate_policy(self._workload.system_prompt_tokens, rng)

    def _calibrate(self, generate_bytes: TextGenerator) -> TextGenerator:
        """Return a generator whose length is in tokens instead of bytes."""
        text = generate_bytes(CALIBRATION_BYTES, np.random.default_rng(0))
        bytes_per_token = CALIBRATION_BYTES / len(self._tokenizer.encode_text(text))
        return lambda token_count, rng: generate_bytes(round(token_count * bytes_per_token), rng)
