"""A loaded model, and the fingerprint that peers, turn logs and spilled caches must share."""

import hashlib
from dataclasses import dataclass

import msgspec

from stickymoe.model.arithmetic import ARITHMETIC_VERSION
from stickymoe.model.config import ModelConfig
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.model.weights import WeightSource


@dataclass(frozen=True)
class Model:
    """`fingerprint` covers the weights, the tokenizer, the chat framing and the arithmetic."""

    config: ModelConfig
    tokenizer: ChatTokenizer
    fingerprint: str
    weights: WeightSource


def compute_fingerprint(*components: object) -> str:
    """Hash the arithmetic version and the MessagePack encoding of `components`."""
    identity = msgspec.msgpack.encode([ARITHMETIC_VERSION, *components])
    return hashlib.blake2b(identity, digest_size=16).hexdigest()
