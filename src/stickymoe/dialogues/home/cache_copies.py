"""How the dialogue layer lists KV caches and copies them between nodes, and what a copy costs."""

from collections.abc import Callable
from typing import Protocol

from stickymoe.config.node_config import NodeConfig
from stickymoe.config.topology import Site
from stickymoe.model.arrays import Int32Array
from stickymoe.model.config import ModelConfig

# A nominal rate of one core. The two estimates usually differ by an order of magnitude.
PREFILL_MACS_PER_S = 1e11
MEAN_POSITION = 3000


class LocalCaches(Protocol):
    """`kv_cache.manager.KvCacheManager` describes the methods."""

    def subscribe_keys(
        self, on_added: Callable[[str], None], on_removed: Callable[[str], None]
    ) -> None: ...

    def count_tokens(self, key: str) -> int: ...

    def has_primary_cache(self, key: str) -> bool: ...

    def list_primary_keys(self) -> list[str]: ...

    def list_standby_keys(self) -> list[str]: ...

    def mark_used(self, key: str, idle_s: float = 0.0) -> None: ...

    def set_history(self, key: str, turn_count: int, history_ids: Int32Array) -> None: ...

    def get_history(self, key: str, turn_count: int) -> Int32Array | None: ...

    def set_standby(self, key: str, is_standby: bool) -> None: ...


class CacheCopier(Protocol):
    """`kv_cache.transfer.CacheTransfer` describes the methods."""

    async def send_cache(
        self,
        peer: str,
        key: str,
        is_standby: bool = ...,
        sufficient_count: int = ...,
        is_mirror: bool = ...,
    ) -> bool: ...

    async def fetch_cache(self, peer: str, key: str, max_token_count: float = ...) -> bool: ...


class CopyCosts:
    """Estimates for copies between this node and `peer`, and for computing their KV instead."""

    def __init__(self, config: NodeConfig, model_config: ModelConfig) -> None:
        self._config = config
        self._model = model_config

    def get_size_bytes(self, token_count: int) -> int:
        return token_count * self._model.kv_bytes_per_token

    def estimate_copy_s(self, peer: str, token_count: int) -> float:
        site = self._config.get_node(peer).site
        return self._estimate_site_copy_s(self._config.site, site, token_count)

    def estimate_token_prefill_s(self, position: int) -> float:
        """Return one core's time for the token at `position`."""
        model = self._model
        query_size = model.num_attention_heads * model.head_dim
        key_size = model.num_key_value_heads * model.head_dim
        expert_size = 3 * model.num_experts_per_tok * model.moe_intermediate_size
        weight_macs = model.hidden_size * (2 * query_size + 2 * key_size + expert_size)
        return model.num_layers * (weight_macs + 2 * query_size * position) / PREFILL_MACS_PER_S

    def is_copy_faster(self, peer: str, token_count: int) -> bool:
        """Compare sending a cache of `token_count` tokens with computing it again."""
        return self.estimate_copy_s(peer, 1) < self.estimate_token_prefill_s(token_count // 2)

    def can_mirror_between(self, site: Site, other_site: Site) -> bool:
        """Return whether a copy in either direction is faster than a typical prefill."""
        sender, receiver = sorted((site, other_site), key=lambda item: -item.node_count)
        copy_s = self._estimate_site_copy_s(sender, receiver.name, 1)
        return copy_s < self.estimate_token_prefill_s(MEAN_POSITION)

    def _estimate_site_copy_s(self, sender: Site, receiver: str, token_count: int) -> float:
        """A node gets an equal share of its site's links."""
        link = self._config.topology.get_link(sender.name, receiver)
        return self.get_size_bytes(token_count) * 8 * sender.node_count / link.bandwidth_mbps / 1e6
