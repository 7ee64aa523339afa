"""Reads the `config.json` of a Hugging Face checkpoint, and refuses what the decoder cannot run."""

from pathlib import Path
from typing import Annotated

import msgspec

from stickymoe.errors import UsageError
from stickymoe.model.checkpoint_files import read_json_file
from stickymoe.model.checkpoint_settings import list_token_ids, read_checkpoint_settings
from stickymoe.model.config import ModelConfig

SUPPORTED_MODEL_TYPES = ("granitemoe", "mixtral")
_DEFAULT_ROPE_THETAS = {"granitemoe": 1e4, "mixtral": 1e6}
_NEUTRAL_ROPE_ITEMS = (("rope_type", "default"), ("type", "default"), ("partial_rotary_factor", 1))

_PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
_PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]


class _Architecture(msgspec.Struct):
    model_type: str | None = None
    rope_parameters: dict[str, object] | None = None


class _RopeParameters(msgspec.Struct, frozen=True):
    rope_theta: _PositiveFloat | None = None
    rope_type: str = "default"


class CheckpointConfig(msgspec.Struct, frozen=True):
    """The fields of `config.json` that affect the forward pass.

    The fingerprint covers their names and order, so a new key belongs in `checkpoint_settings`.
    """

    model_type: str
    num_hidden_layers: _PositiveInt
    hidden_size: _PositiveInt
    intermediate_size: _PositiveInt
    num_attention_heads: _PositiveInt
    num_key_value_heads: _PositiveInt
    num_local_experts: _PositiveInt
    num_experts_per_tok: _PositiveInt
    vocab_size: _PositiveInt
    eos_token_id: int | Annotated[list[int], msgspec.Meta(min_length=1)]
    rms_norm_eps: _PositiveFloat
    head_dim: int | None = None
    tie_word_embeddings: bool = False
    # transformers 4 writes `rope_theta` and `rope_scaling`; version 5 writes `rope_parameters`.
    rope_theta: _PositiveFloat | None = None
    rope_scaling: object = None
    rope_parameters: _RopeParameters = _RopeParameters()
    attention_multiplier: _PositiveFloat = 1.0
    embedding_multiplier: _PositiveFloat = 1.0
    residual_multiplier: _PositiveFloat = 1.0
    logits_scaling: _PositiveFloat = 1.0
    hidden_act: str = "silu"
    attention_bias: bool = False
    sliding_window: int | None = None
    quantization_config: object = None

    def list_unsupported_fields(self, context_limit: int) -> list[str]:
        is_supported = {
            "hidden_act": self.hidden_act == "silu",
            "attention_bias": not self.attention_bias,
            "rope_scaling": self.rope_scaling is None,
            "sliding_window": (self.sliding_window or context_limit) >= context_limit,
            "quantization_config": self.quantization_config is None,
        }
        for field in "embedding_multiplier", "residual_multiplier", "logits_scaling":
            is_supported[field] = self.model_type == "granitemoe" or getattr(self, field) == 1
        return [field for field, supported in is_supported.items() if not supported]

    def create_model_config(
        self, name: str, context_limit: int, end_token_ids: set[int]
    ) -> ModelConfig:
        eos_token_id = list_token_ids(self.eos_token_id)[0]
        rope_theta = self.rope_parameters.rope_theta or self.rope_theta
        return ModelConfig(
            name=name,
            num_layers=self.num_hidden_layers,
            hidden_size=self.hidden_size,
            num_attention_heads=self.num_attention_heads,
            num_key_value_heads=self.num_key_value_heads,
            head_dim=self.head_dim or self.hidden_size // self.num_attention_heads,
            num_experts=self.num_local_experts,
            num_experts_per_tok=self.num_experts_per_tok,
            moe_intermediate_size=self.intermediate_size,
            vocab_size=self.vocab_size,
            eos_token_id=eos_token_id,
            rope_theta=rope_theta or _DEFAULT_ROPE_THETAS[self.model_type],
            rms_norm_eps=self.rms_norm_eps,
            extra_end_token_ids=tuple(sorted(end_token_ids - {eos_token_id})),
            max_context_tokens=context_limit,
        )


def read_checkpoint_config(directory: Path, name: str) -> tuple[CheckpointConfig, ModelConfig]:
    path = directory / "config.json"
    architecture = read_json_file(path, _Architecture)
    if (model_type := architecture.model_type) not in SUPPORTED_MODEL_TYPES:
        raise UsageError(
            f"{path}: model_type={model_type!r} is not supported; "
            f"expected {' or '.join(SUPPORTED_MODEL_TYPES)}"
        )
    for key, value in (architecture.rope_parameters or {}).items():
        if key != "rope_theta" and (key, value) not in _NEUTRAL_ROPE_ITEMS:
            raise UsageError(f"{path}: rope_parameters.{key}={value!r} is not supported")
    config = read_json_file(path, CheckpointConfig)
    context_limit, end_token_ids = read_checkpoint_settings(directory, config.num_local_experts)
    if fields := config.list_unsupported_fields(context_limit):
        raise UsageError(f"{path}: {fields[0]}={getattr(config, fields[0])!r} is not supported")
    return config, config.create_model_config(name, context_limit, end_token_ids)
