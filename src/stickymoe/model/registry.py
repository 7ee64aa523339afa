"""Resolves a model name to its configuration, tokenizer, fingerprint and weights."""

import hashlib
from dataclasses import dataclass

import msgspec

from stickymoe.errors import UsageError
from stickymoe.model.arithmetic import ARITHMETIC_VERSION
from stickymoe.model.config import ModelConfig
from stickymoe.model.synthetic import SYNTHETIC_MODELS, SyntheticWeights
from stickymoe.model.tokenizer import ByteTokenizer, ChatTokenizer
from stickymoe.model.weights import WeightSource


@dataclass(frozen=True)
class Model:
    """`fingerprint` covers the weights, the tokenizer, the chat framing and the arithmetic."""

    config: ModelConfig
    tokenizer: ChatTokenizer
    fingerprint: str
    weights: WeightSource


def create_synthetic_model(weights: SyntheticWeights) -> Model:
    identity = msgspec.json.encode([ARITHMETIC_VERSION, weights])
    fingerprint = hashlib.blake2b(identity, digest_size=16).hexdigest()
    return Model(weights.config, ByteTokenizer(), fingerprint, weights)


def load_model(name: str) -> Model:
    if name not in SYNTHETIC_MODELS:
        raise UsageError(f"unknown model {name!r}: expected one of {', '.join(SYNTHETIC_MODELS)}")
    return create_synthetic_model(SYNTHETIC_MODELS[name])
