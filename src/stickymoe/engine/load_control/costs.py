"""Forecasts the compute time of a turn from the model's dimensions."""

from stickymoe.capacity.stream_model import StreamModel
from stickymoe.engine.step_loop.state import CostModel
from stickymoe.model.config import GEMM_MACS_PER_NS, ModelConfig
from stickymoe.placement.planning.forecast import Forecast

# One core with AVX-512 VNNI. Admission scales its forecasts by the speed that it measures.
_MEMORY_BYTES_PER_NS = 11.0
_ATTENTION_MACS_PER_NS = 250.0
_SOFTMAX_SCORE_NS = 0.3
_ROW_OVERHEAD_NS = 400.0


def estimate_costs(config: ModelConfig) -> CostModel:
    query_size = config.num_attention_heads * config.head_dim
    projection_size = query_size + config.num_key_value_heads * config.head_dim
    return CostModel(
        decode_position_ns=config.kv_bytes_per_token / config.num_layers / _MEMORY_BYTES_PER_NS,
        prefill_position_ns=2 * query_size / _ATTENTION_MACS_PER_NS
        + config.num_attention_heads * _SOFTMAX_SCORE_NS,
        dense_row_ns=_ROW_OVERHEAD_NS + config.hidden_size * projection_size / GEMM_MACS_PER_NS,
        expert_call_ns=config.expert_bytes / GEMM_MACS_PER_NS,
    )


def estimate_draft_row_s(config: ModelConfig, row_count: float = 0) -> tuple[float, float]:
    """Return the fixed and per-position time of a row that joins `row_count` others.

    It shares their KV reads, and reads only the experts that none of them calls.
    """
    costs, scale = estimate_costs(config), config.num_layers / 1e9
    unread_fraction = (1 - config.num_experts_per_tok / config.num_experts) ** row_count
    read_ns = unread_fraction * config.expert_bytes / _MEMORY_BYTES_PER_NS
    expert_ns = config.num_experts_per_tok * max(read_ns, costs.expert_call_ns)
    return (2 * costs.dense_row_ns + expert_ns) * scale, costs.prefill_position_ns * scale


def estimate_stream_model(config: ModelConfig, core_count: int, forecast: Forecast) -> StreamModel:
    costs = TurnCosts(config)
    weight_bytes = config.num_layers * config.num_experts * config.expert_bytes
    token_s = costs.estimate_decode_token_s(0)
    return StreamModel(
        fixed_pass_s=forecast.token_gap_s + weight_bytes / _MEMORY_BYTES_PER_NS / 1e9 / core_count,
        token_s=token_s / core_count,
        position_s=(costs.estimate_decode_token_s(1) - token_s) / core_count,
        cohort_wait_s=forecast.cohort_token_gap_s - forecast.token_gap_s,
    )


class TurnCosts:
    """Core-seconds over all layers. A node serves about as many expert calls as it sends."""

    def __init__(self, config: ModelConfig) -> None:
        costs = estimate_costs(config)
        scale = config.num_layers / 1e9
        expert_ns = config.num_experts_per_tok * costs.expert_call_ns
        self._token_s = (2 * costs.dense_row_ns + expert_ns) * scale
        self._prefill_position_s = costs.prefill_position_ns * scale
        self._decode_position_s = costs.decode_position_ns * scale

    def estimate_attention_s(self, start_position: int, end_position: int) -> float:
        return (end_position**2 - start_position**2) / 2 * self._prefill_position_s

    def estimate_prefill_s(self, start_position: int, end_position: int) -> float:
        attention_s = self.estimate_attention_s(start_position, end_position)
        return (end_position - start_position) * self._token_s + attention_s

    def find_end_position(self, start_position: int, work_s: float) -> int:
        """Invert `estimate_prefill_s`, rounding down."""
        offset = self._token_s / self._prefill_position_s
        square = (start_position + offset) ** 2 + 2 * work_s / self._prefill_position_s
        return max(int(square**0.5 - offset), start_position)

    def estimate_decode_token_s(self, position: int) -> float:
        return self._token_s + position * self._decode_position_s
