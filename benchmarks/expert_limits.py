"""Checks held experts against a site's limits, with no code of the placement."""

from collections.abc import Collection

from stickymoe.config.topology import Site


def list_exceeded_limits(site: Site, layer_counts: Collection[int]) -> list[str]:
    """Describe each limit that is exceeded. `layer_counts` has the expert count of each layer."""
    details = []
    if sum(layer_counts) > site.expert_slots:
        details.append(f"holds {sum(layer_counts)} experts, but expert_slots={site.expert_slots}")
    max_count, limit = max(layer_counts, default=0), site.max_experts_per_layer
    if limit is not None and max_count > limit:
        details.append(f"holds {max_count} experts of a layer, but max_experts_per_layer={limit}")
    return details
