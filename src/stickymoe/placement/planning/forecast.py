"""The network floor of a home: the time that its rows wait for remote experts, without compute."""

import msgspec
import numpy as np

from stickymoe.model.config import GEMM_MACS_PER_NS
from stickymoe.placement.planning.network import RELAY_OVERHEAD_S, Network
from stickymoe.placement.planning.problem import (
    COHORT_ROW_COUNT,
    PREFILL_ROW_COUNT,
    FloatArray,
    IntArray,
    Placement,
)
from stickymoe.slo import MAX_SLOWEST_TENTH_GAP_S, MAX_TTFT_S

# The mean of the highest tenth of a normal distribution, in standard deviations.
_SLOWEST_TENTH_DEVIATIONS = 1.755
# The fraction of each SLO that the network may use; the rest is for compute and queues.
_NETWORK_BUDGET = 0.9
_PREFILL_PEER_COUNT = 2
# Pacing hides a far home's variance, but some dialogues call more cold experts than the mean.
_FAR_HOME_GAP_MARGIN = 1.4
# From the entry node, to start the segment, for its KV, for the last row, and two for a loss.
_SEGMENT_ROUND_TRIPS = 6


class Forecast(msgspec.Struct, frozen=True):
    """Expected values for one pass through every layer."""

    meets_slo: bool
    """Whether the network and the cores allow tokens and a prompt within the SLO."""
    token_gap_s: float
    """For a decode row that travels alone."""
    tail_token_gap_s: float
    """The mean of the slowest tenth of such gaps."""
    cohort_token_gap_s: float
    """For `COHORT_ROW_COUNT` decode rows that wait for each other in every layer."""
    prefill_s: float
    """For a chunk of `PREFILL_ROW_COUNT` rows: the floor of the time to first token."""
    remote_waits_per_token: float
    sent_rows_per_token: float
    """Each row sent by the home costs `Network.row_bytes`."""
    needs_prefill_peers: bool = False
    """Whether only a peer, nearer to the experts, can compute a prompt within the SLO."""

    @property
    def is_mostly_local(self) -> bool:
        """Whether a single row waits far less than a cohort."""
        return self.token_gap_s <= self.cohort_token_gap_s / 2


def is_preferred_home(forecast: Forecast | None) -> bool:
    """Prefill peers decline under load, which is when a home that needs them would be of use."""
    return forecast is not None and forecast.meets_slo and not forecast.needs_prefill_peers


def compute_forecast(
    network: Network, placement: Placement, popularity: FloatArray, home: int
) -> Forecast | None:
    """Return the forecast of `network.sites[home]`, or None if an expert has no holder."""
    if not placement.any(0).all():
        return None
    forecast = _forecast_home(network, placement, popularity, home)
    if _estimate_chunk_compute_s(network, home) > MAX_TTFT_S:
        return msgspec.structs.replace(forecast, meets_slo=False)
    if forecast.meets_slo or not network.policies.parallel_prefill:
        return forecast
    rtts_s, gap_s = network.rtts_s[home], _FAR_HOME_GAP_MARGIN * forecast.token_gap_s
    for peer in np.argsort(rtts_s)[: _PREFILL_PEER_COUNT + 1]:
        prefill_s = _forecast_home(network, placement, popularity, peer).prefill_s
        if _meets_slo(gap_s, prefill_s + _SEGMENT_ROUND_TRIPS * rtts_s[peer]):
            return msgspec.structs.replace(forecast, meets_slo=True, needs_prefill_peers=True)
    return forecast


def _estimate_chunk_compute_s(network: Network, home: int) -> float:
    """Return the time of a prefill chunk's expert calls on all cores of one of the home's nodes."""
    config = network.model_config
    call_count = PREFILL_ROW_COUNT * config.num_layers * config.num_experts_per_tok
    core_s = call_count * config.expert_bytes / GEMM_MACS_PER_NS / 1e9
    return core_s / network.sites[home].cores_per_node


def _meets_slo(tail_gap_s: float, prefill_s: float) -> bool:
    return bool(
        max(tail_gap_s / MAX_SLOWEST_TENTH_GAP_S, prefill_s / MAX_TTFT_S) <= _NETWORK_BUDGET
    )


def _forecast_home(
    network: Network, placement: Placement, popularity: FloatArray, home: int
) -> Forecast:
    first_hops, sites = network.choose_paths()[0][home], np.arange(len(placement))
    # The dispatcher ranks holders by measured latency, which small decode calls dominate.
    delays_s = network.rtts_s[home, first_hops] + network.rtts_s[first_hops, sites]
    delays_s += RELAY_OVERHEAD_S * (first_hops != sites)
    delays_s[home] = -1.0
    shares = compute_shares(placement, popularity, delays_s)
    routing = _RoutingModel(popularity, network.model_config.num_experts_per_tok)
    (gap_s, deviation_s, sent_rows), (cohort_s, _, _), (prefill_s, _, _) = (
        _forecast_pass(network, routing, shares, first_hops, home, row_count)
        for row_count in (1, COHORT_ROW_COUNT, PREFILL_ROW_COUNT)
    )
    local_probabilities = routing.compute_probabilities(shares[:, [home]])
    tail_gap_s = gap_s + _SLOWEST_TENTH_DEVIATIONS * deviation_s
    return Forecast(
        meets_slo=_meets_slo(tail_gap_s, prefill_s),
        token_gap_s=gap_s,
        tail_token_gap_s=tail_gap_s,
        cohort_token_gap_s=cohort_s,
        prefill_s=prefill_s,
        remote_waits_per_token=float((1 - local_probabilities).sum()),
        sent_rows_per_token=sent_rows,
    )


def compute_shares(
    placement: Placement, popularity: FloatArray, delays_s: FloatArray
) -> FloatArray:
    """Return the share of a home's calls by [layer, site], each sent to its nearest holder."""
    shares = np.zeros((len(popularity), len(placement)))
    unserved = popularity.copy()
    for site in np.argsort(delays_s, kind="stable"):
        served = unserved * placement[site]
        shares[:, site] = served.sum(1)
        unserved -= served
    return shares


class _RoutingModel:
    """Top-k routing as draws without replacement from 1 / sum(popularity^2) equal experts."""

    def __init__(self, popularity: FloatArray, top_k: int) -> None:
        expert_shares = np.minimum((popularity**2).sum(1, keepdims=True), 1 / top_k)
        self._drawn_shares = np.arange(top_k)[:, None, None] * expert_shares

    def compute_probabilities(self, shares: FloatArray) -> FloatArray:
        """Return the probability that a row routes only to a set, for `shares` by [layer, set]."""
        factors = (shares - self._drawn_shares) / (1 - self._drawn_shares)
        return np.asarray(factors.clip(0.0, 1.0).prod(0))


def _forecast_pass(
    network: Network,
    routing: _RoutingModel,
    shares: FloatArray,
    first_hops: IntArray,
    home: int,
    row_count: int,
) -> tuple[float, float, float]:
    """Return the mean and standard deviation of a pass of `row_count` rows, and the rows sent."""
    sites = np.arange(len(first_hops))

    def count_rows(site_shares: FloatArray) -> FloatArray:
        return row_count * (1 - routing.compute_probabilities(1 - site_shares))

    def compute_delays_s(caller: IntArray | int, callee: IntArray, rows: FloatArray) -> FloatArray:
        byte_counts = np.maximum(rows, 1.0) * network.row_bytes
        link = (caller, callee)
        return np.asarray(network.rtts_s[link] + network.seconds_per_byte[link] * byte_counts)

    first_hop_rows = count_rows(shares @ (first_hops[:, None] == sites)) * (sites != home)
    second_hop_s = compute_delays_s(first_hops, sites, count_rows(shares)) + RELAY_OVERHEAD_S
    delays_s = compute_delays_s(home, first_hops, first_hop_rows[:, first_hops])
    delays_s += second_hop_s * (first_hops != sites)

    order = (np.arange(len(shares))[:, None], np.argsort(delays_s))
    row_probabilities = routing.compute_probabilities(shares[order].cumsum(1))
    probabilities = np.diff(row_probabilities**row_count, prepend=0.0)
    means_s = (probabilities * delays_s[order]).sum(1, keepdims=True)
    variance = (probabilities * (delays_s[order] - means_s) ** 2).sum()
    return float(means_s.sum()), float(np.sqrt(variance)), float(first_hop_rows.sum())
