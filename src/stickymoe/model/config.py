"""Dimensions of a decoder, and the limits within which its arithmetic cannot overflow."""

import msgspec

from stickymoe.errors import UsageError

MAX_CONTEXT_TOKENS = 32_768
MAX_INPUT_CHANNELS = 32_768
MAX_EXPERTS = 256
MAX_EXPERTS_PER_TOKEN = 8
HEAD_DIMS = (16, 32, 64, 128)
HIDDEN_SIZE_MULTIPLE = 64
EXPERT_ROTATION_SIZE = 256
GEMM_MACS_PER_NS = 120.0
"""The speed that forecasts assume for one core with AVX-512 VNNI."""


class ModelConfig(msgspec.Struct, frozen=True, kw_only=True):
    """Shapes only: every multiplier of a checkpoint is folded into its weights."""

    name: str
    num_layers: int
    hidden_size: int
    num_attention_heads: int
    num_key_value_heads: int
    head_dim: int
    num_experts: int
    num_experts_per_tok: int
    moe_intermediate_size: int
    vocab_size: int
    eos_token_id: int
    rope_theta: float = 1e6
    rms_norm_eps: float = 1e-6
    extra_end_token_ids: tuple[int, ...] = ()
    """Sampling reports each of these as `eos_token_id`."""
    max_context_tokens: int = MAX_CONTEXT_TOKENS

    def __post_init__(self) -> None:
        if self.head_dim not in HEAD_DIMS:
            raise UsageError(f"model {self.name}: head_dim={self.head_dim} is not in {HEAD_DIMS}")
        max_heads = MAX_INPUT_CHANNELS // self.head_dim
        self._check_dimension("hidden_size", MAX_INPUT_CHANNELS, HIDDEN_SIZE_MULTIPLE)
        self._check_dimension("moe_intermediate_size", MAX_INPUT_CHANNELS, EXPERT_ROTATION_SIZE)
        self._check_dimension("num_key_value_heads", max_heads)
        self._check_dimension("num_attention_heads", max_heads, self.num_key_value_heads)
        self._check_dimension("num_experts", MAX_EXPERTS)
        self._check_dimension("num_experts_per_tok", min(self.num_experts, MAX_EXPERTS_PER_TOKEN))
        self._check_dimension("max_context_tokens", MAX_CONTEXT_TOKENS)
        for token_id in (self.eos_token_id, *self.extra_end_token_ids):
            if not 0 <= token_id < self.vocab_size:
                raise UsageError(
                    f"model {self.name}: eos_token_id={token_id} is not in [0, {self.vocab_size})"
                )

    def get_context_limit(self, topology_limit: int) -> int:
        """Return the context limit under a topology's `max_context_tokens`."""
        return min(self.max_context_tokens, topology_limit)

    def _check_dimension(self, field: str, maximum: int, multiple: int = 1) -> None:
        value = getattr(self, field)
        if not 1 <= value <= maximum:
            raise UsageError(f"model {self.name}: {field}={value} is not between 1 and {maximum}")
        if value % multiple:
            raise UsageError(f"model {self.name}: {field}={value} is not a multiple of {multiple}")

    @property
    def kv_bytes_per_token(self) -> int:
        """KV bytes of one token over all layers: int8 keys and values with 16-bit scales."""
        return self.num_layers * self.num_key_value_heads * 2 * (self.head_dim + 2)

    @property
    def expert_bytes(self) -> int:
        """Bytes of one expert: three int8 matrices and a float32 scale per output channel."""
        output_channels = 2 * self.moe_intermediate_size + self.hidden_size
        return 3 * self.hidden_size * self.moe_intermediate_size + 4 * output_channels
