"""The log probabilities of a reply, in the format of both endpoints."""

from collections.abc import Sequence

import msgspec

from stickymoe.schema import CompleteEvent


class _TokenLogprob(msgspec.Struct, omit_defaults=True, gc=False):
    token: str
    logprob: float
    bytes: tuple[int, ...]
    top_logprobs: "list[_TokenLogprob] | None" = None


def encode_logprobs(event: CompleteEvent, token_bytes: Sequence[bytes]) -> msgspec.Raw:
    """Return a JSON list, which is empty unless the request asked for log probabilities."""
    tokens = []
    for entries in event.logprobs or ():
        sampled, *most_probable = (
            _TokenLogprob(token_bytes[i].decode(errors="replace"), value, tuple(token_bytes[i]))
            for i, value in entries
        )
        sampled.top_logprobs = most_probable
        tokens.append(sampled)
    return msgspec.Raw(msgspec.json.encode(tokens))
