"""The cost of expert calls between nearby sites, and the choice of gather sites."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from stickymoe.config.policies import Policies
from stickymoe.config.topology import Link, Site, Topology
from stickymoe.model.config import GEMM_MACS_PER_NS, ModelConfig
from stickymoe.placement.planning.groups import count_model_copies, get_layer_limit
from stickymoe.placement.planning.problem import FloatArray, IntArray, PlacementProblem

# The assumed cost of passing through a relay's step loop, once in each direction.
RELAY_OVERHEAD_S = 0.001
# Paths are compared for a call between the sizes of a decode cohort and a prefill chunk.
_REFERENCE_ROW_COUNT = 32
_PACKET_BYTES = 1500
_TYPICAL_SUM_BYTES = 2.2
# The experts' arithmetic takes this much of the cores at full load, and attention far more.
_EXPERT_CPU_FRACTION = 0.05


@dataclass(frozen=True)
class Network:
    """The links among `sites`. Matrices have shape [caller, callee]."""

    sites: tuple[Site, ...]
    rtts_s: FloatArray
    seconds_per_byte: FloatArray
    model_config: ModelConfig
    policies: Policies

    @classmethod
    def from_topology(
        cls, topology: Topology, model_config: ModelConfig, sites: Sequence[Site]
    ) -> Self:
        costs = np.array(
            [[_compute_link_cost(topology.get_link(a.name, b.name)) for b in sites] for a in sites]
        )
        return cls(tuple(sites), costs[..., 0], costs[..., 1], model_config, topology.policies)

    @property
    def row_bytes(self) -> int:
        """The bytes of one row in a call: int8 input, scale, routing, and the int32 partial sum."""
        return self._request_row_bytes + 4 * self.model_config.hidden_size

    @property
    def _request_row_bytes(self) -> int:
        return self.model_config.hidden_size + 4 + 6 * self.model_config.num_experts_per_tok

    def set_measured_rtts(self, caller: int, rtts_s: Mapping[str, float]) -> None:
        """Override the round trips from `sites[caller]` to the sites named in `rtts_s`."""
        for callee, site in enumerate(self.sites):
            if site.name in rtts_s:
                self.rtts_s[caller, callee] = rtts_s[site.name]

    def choose_paths(self) -> tuple[IntArray, FloatArray]:
        """Return the first hop and the delay of the fastest path, each with shape [home, site].

        The first hop is the site itself, or a relay that is nearer than the site and that the
        home calls directly. A relay is also nearer to the site than the home is, so none loops.
        """
        direct_s = self.rtts_s + self.seconds_per_byte * self.row_bytes * _REFERENCE_ROW_COUNT
        overhead_s = RELAY_OVERHEAD_S if self.policies.gather == "auto" else np.inf
        relayed_s = direct_s[:, :, None] + direct_s[None] + overhead_s
        relayed_s[relayed_s.min(1) < direct_s] = np.inf
        fastest_s = np.minimum(direct_s, relayed_s.min(1))
        site_indices = np.arange(len(self.sites))
        return np.where(fastest_s < direct_s, relayed_s.argmin(1), site_indices), fastest_s

    def choose_relays(self, home: int) -> dict[str, str]:
        """Map the name of each site that `sites[home]` reaches through a relay to the relay's."""
        names = [site.name for site in self.sites]
        first_hops = self.choose_paths()[0][home].tolist()
        return {names[site]: names[hop] for site, hop in enumerate(first_hops) if hop != site}

    def create_problem(self, popularity: FloatArray, has_backup: bool) -> PlacementProblem:
        """Return the placement problem of these sites. `has_backup`: another group has a copy."""
        model_config, sites = self.model_config, self.sites
        first_hops, delays_s = self.choose_paths()
        homes, callees = np.indices(first_hops.shape)
        byte_s = np.maximum(
            self.seconds_per_byte[homes, first_hops], self.seconds_per_byte[first_hops, callees]
        )
        call_count = model_config.num_layers * model_config.num_experts_per_tok
        expert_s = call_count * model_config.expert_bytes / GEMM_MACS_PER_NS / 1e9
        return PlacementProblem(
            slot_limits=np.array([site.expert_slots for site in sites]),
            layer_limits=np.array([get_layer_limit(site, model_config) for site in sites]),
            core_counts=np.array([site.node_count * site.cores_per_node for site in sites], float),
            delays_s=delays_s,
            request_row_s=byte_s * self._request_row_bytes,
            response_row_s=byte_s * model_config.hidden_size * _TYPICAL_SUM_BYTES,
            rows_per_core_s=_EXPERT_CPU_FRACTION / expert_s,
            zone_indices=np.unique([site.zone for site in sites], return_inverse=True)[1],
            popularity=popularity,
            num_experts_per_tok=model_config.num_experts_per_tok,
            needs_second_copy=not has_backup and count_model_copies(sites, model_config) >= 2,
        )


def _compute_link_cost(link: Link) -> tuple[float, float]:
    """Return the mean round trip and the seconds per byte. A lost packet costs two round trips."""
    rtt_s = (link.rtt_ms + link.jitter_ms / 2) / 1000
    retransmission_s = link.loss_percent / 100 * 2 * rtt_s / _PACKET_BYTES
    return rtt_s, 8e-6 / link.bandwidth_mbps + retransmission_s
