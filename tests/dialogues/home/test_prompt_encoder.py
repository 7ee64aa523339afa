"""The cost of tokenizing a prompt that cannot fit the context."""

import pytest

from stickymoe.errors import ContextLengthExceededError
from stickymoe.schema import Exchange
from tests.support.dialogue_cluster import MODEL

LONG_TEXT = "x" * 4_000_000


@pytest.mark.parametrize(
    "fields",
    [
        {"message": LONG_TEXT},
        {"system": LONG_TEXT},
        {"history": (Exchange(LONG_TEXT, ""),)},
        {"history": (Exchange("", LONG_TEXT[:10_000]),) * 400},
    ],
)
async def test_oversized_prompt_is_refused_after_tokenizing_a_part(cluster, monkeypatch, fields):
    token_counts = []

    def count_tokens(encode):
        def encode_and_count(*arguments):
            token_counts.append(len(token_ids := encode(*arguments)))
            return token_ids

        return encode_and_count

    tokenizer_type = type(MODEL.tokenizer)
    for name in ("encode_text", "frame_messages"):
        monkeypatch.setattr(tokenizer_type, name, count_tokens(getattr(tokenizer_type, name)))
    with pytest.raises(ContextLengthExceededError, match="context limit of 32768 tokens"):
        await cluster.nodes[0].put_turn("d", 0, **fields)
    assert 0 < sum(token_counts) < len(LONG_TEXT) / 10
