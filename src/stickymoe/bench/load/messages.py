"""Turn requests whose messages have a given length in the model's tokens."""

import numpy as np

from stickymoe.bench.load.topics import Topic
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.schema import TurnRequest

CALIBRATION_BYTES = 20_000


def count_framing_tokens(tokenizer: ChatTokenizer) -> int:
    """Return the tokens that a turn adds to the context besides its message and its reply."""
    return len(tokenizer.encode_prompt("", None, False)) + len(tokenizer.reply_suffix_token_ids)


class RequestFactory:
    """Message lengths are exact for a byte tokenizer, and right on average for any other."""

    def __init__(self, tokenizer: ChatTokenizer, workload_seed: int) -> None:
        self._tokenizer = tokenizer
        self._workload_seed = workload_seed
        self._topics: dict[int, tuple[Topic, float]] = {}

    def create_request(
        self, topic_index: int, message_tokens: int, reply_tokens: int, rng: np.random.Generator
    ) -> TurnRequest:
        if topic_index not in self._topics:
            self._topics[topic_index] = self._calibrate_topic(topic_index)
        topic, bytes_per_token = self._topics[topic_index]
        return TurnRequest(
            message=topic.generate_text(round(message_tokens * bytes_per_token), rng),
            max_tokens=reply_tokens,
            seed=int(rng.integers(1 << 53)),
            ignore_eos=True,
        )

    def _calibrate_topic(self, topic_index: int) -> tuple[Topic, float]:
        topic = Topic(self._workload_seed, topic_index)
        text = topic.generate_text(CALIBRATION_BYTES, np.random.default_rng(0))
        return topic, CALIBRATION_BYTES / len(self._tokenizer.encode_text(text))
