"""The cost of a placement, updated incrementally as experts are added and removed.

A layer waits for its slowest call. For each home, the sites are ranked by delay, and each expert
is served by its holder of lowest rank. If the experts served at rank r or beyond receive a share
t of the calls, then n calls reach that rank with probability 1 - (1 - t)^n. Summing over ranks
gives the expected slowest call. A call also waits in its link's queues, which all homes fill.
Only IEEE operations are used, so every node computes equal costs.
"""

import math

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct
from stickymoe.placement.planning.problem import COHORT_ROW_COUNT, PREFILL_ROW_COUNT

SHARE_SCALE = 2**30

_DECODE_WEIGHT, _LOADED_DECODE_WEIGHT, _PREFILL_WEIGHT = 0.15, 0.6, 0.25
# The cost of each site that a cohort calls in a layer: a frame's CPU time and exposure to stalls.
_FRAME_COST_S = 0.0007
# Each sent row adds to the transfer time of a frame. A loaded 8-core home sends this many at once.
_FRAME_ROW_COUNT = 128
# A link is an M/D/1 queue of bursts with this many rows, continued linearly above this utilization.
_BURST_ROW_COUNT = 512
_MAX_LINK_UTILIZATION = 0.9
# Fractions of the latency cost: per unit of load variance, and per expert loaded or not replicated.
_IMBALANCE_PENALTY = 0.2
_LOAD_PENALTY = 1e-5
_SINGLE_COPY_PENALTY = 0.05


class Objective(Struct):
    """A placement and the terms of its cost. Each layer's experts are indexed hottest first."""

    site_count: int
    layer_count: int
    expert_count: int
    num_experts_per_tok: int
    needs_second_copy: bool
    popularity: Pointer[np.int64]  # [layer, expert], in units of 1 / SHARE_SCALE
    home_weights: Pointer[np.float64]  # [home]
    cohort_sizes: Pointer[np.int64]  # [home]
    core_shares: Pointer[np.float64]  # [site]
    ranks: Pointer[np.int64]  # [home, site]
    ranked_delays_s: Pointer[np.float64]  # [home, rank]
    request_row_s: Pointer[np.float64]  # [home, site]
    response_row_s: Pointer[np.float64]  # [home, site]
    row_rates: Pointer[np.float64]  # [home]
    needs_load: Pointer[np.uint8]  # [site, layer, expert]

    is_held: Pointer[np.uint8]  # [site, layer, expert]
    layer_usage: Pointer[np.int64]  # [site, layer]
    slot_usage: Pointer[np.int64]  # [site]
    copy_counts: Pointer[np.int64]  # [layer, expert]
    holder_bits: Pointer[np.int64]  # [layer, expert, home]: bit r is set if rank r holds it
    shares: Pointer[np.int64]  # [layer, home, rank]: the popularity served at that rank
    total_shares: Pointer[np.int64]  # [home, rank]: `shares` summed over layers
    sent_rows: Pointer[np.int64]  # [layer, home, rank]: the probability that a row is sent there
    sent_frames: Pointer[np.int64]  # [layer, home, rank]: the same for any row of a cohort
    total_sent_rows: Pointer[np.int64]  # [home, rank]: summed over layers
    total_sent_frames: Pointer[np.int64]  # [home, rank]
    layer_costs_s: Pointer[np.float64]  # [home, layer]
    is_layer_stale: Pointer[np.uint8]  # [layer]
    load_count: int
    single_copy_count: int


@inline_kernel
def get_offset(objective: Objective, site: int, layer: int) -> int:
    """Return the index of expert 0 in an array with shape [site, layer, expert]."""
    return (site * objective.layer_count + layer) * objective.expert_count


@kernel
def toggle_expert(objective: Objective, site: int, layer: int, expert: int) -> None:
    """Remove `expert` from `site` if it is held, and add it otherwise."""
    index = get_offset(objective, site, layer) + expert
    delta = -1 if objective.is_held[index] else 1
    objective.is_held[index] = delta > 0
    objective.layer_usage[site * objective.layer_count + layer] += delta
    objective.slot_usage[site] += delta
    objective.load_count += delta * objective.needs_load[index]
    objective.is_layer_stale[layer] = 1

    pair = layer * objective.expert_count + expert
    objective.single_copy_count -= objective.copy_counts[pair] == 1
    objective.copy_counts[pair] += delta
    objective.single_copy_count += objective.copy_counts[pair] == 1

    site_count, share = objective.site_count, delta * objective.popularity[pair]
    for home in range(site_count):
        rank = objective.ranks[home * site_count + site]
        objective.holder_bits[pair * site_count + home] ^= 1 << rank
        other_bits = objective.holder_bits[pair * site_count + home] & ~(1 << rank)
        if other_bits & ((1 << rank) - 1) == 0:
            _add_share(objective, layer, home * site_count + rank, share)
            if other_bits:
                _add_share(objective, layer, home * site_count + trailing_zeros(other_bits), -share)


@kernel
def compute_cost(objective: Objective) -> float:
    """Return the 4-norm of the homes' latencies, which stresses the worst, times the penalties."""
    site_count, layer_count = objective.site_count, objective.layer_count
    for layer in range(layer_count):
        if objective.is_layer_stale[layer]:
            objective.is_layer_stale[layer] = 0
            for home in range(site_count):
                cost_s = _compute_layer_cost(objective, layer, home)
                objective.layer_costs_s[home * layer_count + layer] = cost_s
    power_sum = 0.0
    for home in range(site_count):
        latency_s = _FRAME_COST_S + _compute_link_cost(objective, home)
        for layer in range(layer_count):
            latency_s += objective.layer_costs_s[home * layer_count + layer]
        power_sum += objective.home_weights[home] * latency_s**4
    penalty = (
        _IMBALANCE_PENALTY * _compute_load_variance(objective)
        + _LOAD_PENALTY * objective.load_count
        + _SINGLE_COPY_PENALTY * objective.single_copy_count * objective.needs_second_copy
    )
    return math.sqrt(math.sqrt(power_sum)) * (1.0 + penalty)


@inline_kernel
def _add_share(objective: Objective, layer: int, home_rank_index: int, share: int) -> None:
    objective.shares[layer * objective.site_count**2 + home_rank_index] += share
    objective.total_shares[home_rank_index] += share


@inline_kernel
def _compute_layer_cost(objective: Objective, layer: int, home: int) -> float:
    shares = objective.shares + (layer * objective.site_count + home) * objective.site_count
    delays_s = objective.ranked_delays_s + home * objective.site_count
    cost_s, nearer_share, farther_probability = 0.0, 1.0, 0.0
    for rank in range(objective.site_count - 1, 0, -1):
        row_is_nearer, row_skips_site = 1.0, 1.0
        if shares[rank]:
            share = shares[rank] / SHARE_SCALE
            nearer_share -= share
            for _ in range(objective.num_experts_per_tok):
                row_is_nearer *= nearer_share
                row_skips_site *= 1.0 - share
            probability = 1.0 - (
                _DECODE_WEIGHT * row_is_nearer
                + _LOADED_DECODE_WEIGHT * row_is_nearer ** objective.cohort_sizes[home]
                + _PREFILL_WEIGHT * row_is_nearer**PREFILL_ROW_COUNT
            )
            cost_s += delays_s[rank] * (probability - farther_probability)
            farther_probability = probability
        _set_traffic(objective, layer, home * objective.site_count + rank, row_skips_site)
    return cost_s


@inline_kernel
def _set_traffic(objective: Objective, layer: int, total_index: int, row_skips_site: float) -> None:
    index = layer * objective.site_count**2 + total_index
    rows = int((1.0 - row_skips_site) * SHARE_SCALE)
    frames = int((1.0 - row_skips_site**COHORT_ROW_COUNT) * SHARE_SCALE) if rows else 0
    objective.total_sent_rows[total_index] += rows - objective.sent_rows[index]
    objective.total_sent_frames[total_index] += frames - objective.sent_frames[index]
    objective.sent_rows[index], objective.sent_frames[index] = rows, frames


@inline_kernel
def _get_row_rate(objective: Objective, home: int, site: int) -> float:
    offset = home * objective.site_count
    sent_rows: int = objective.total_sent_rows[offset + objective.ranks[offset + site]]
    row_rate: float = objective.row_rates[home]
    return row_rate * sent_rows / SHARE_SCALE


@inline_kernel
def _compute_queue_s(
    request_rate: float, request_s: float, response_rate: float, response_s: float
) -> float:
    """Return the mean wait in one direction of a link. Rates are in rows per second."""
    utilization = request_rate * request_s + response_rate * response_s
    idle_fraction = 1.0 - min(utilization, _MAX_LINK_UTILIZATION)
    excess = max(utilization - _MAX_LINK_UTILIZATION, 0.0)
    burst_count = (1.0 - idle_fraction + excess / idle_fraction) / (2.0 * idle_fraction)
    return burst_count * _BURST_ROW_COUNT * (request_s + response_s) / 2.0


@inline_kernel
def _compute_link_cost(objective: Objective, home: int) -> float:
    """Return the cost of a pass's frames: their stalls, transfer times and waits in queues."""
    offset, cost_s = home * objective.site_count, 0.0
    for site in range(objective.site_count):
        frames = objective.total_sent_frames[offset + objective.ranks[offset + site]]
        if frames:
            own_rate, peer_rate = (
                _get_row_rate(objective, home, site),
                _get_row_rate(objective, site, home),
            )
            request_s = objective.request_row_s[offset + site]
            response_s = objective.response_row_s[offset + site]
            queue_s = _compute_queue_s(own_rate, request_s, peer_rate, response_s)
            queue_s += _compute_queue_s(peer_rate, request_s, own_rate, response_s)
            cost_s += frames / SHARE_SCALE * (_FRAME_COST_S + queue_s)
            rows = objective.total_sent_rows[offset + objective.ranks[offset + site]] / SHARE_SCALE
            cost_s += rows * _FRAME_ROW_COUNT * (request_s + response_s)
    return cost_s


@inline_kernel
def _compute_load_variance(objective: Objective) -> float:
    """Return the variance of expert calls per core, relative to a mean of 1."""
    site_count, variance = objective.site_count, 0.0
    for site in range(site_count):
        load = 0.0
        for home in range(site_count):
            rank = objective.ranks[home * site_count + site]
            load += objective.home_weights[home] * objective.total_shares[home * site_count + rank]
        excess = load / (SHARE_SCALE * objective.layer_count) - objective.core_shares[site]
        variance += excess * excess / objective.core_shares[site]
    return variance
