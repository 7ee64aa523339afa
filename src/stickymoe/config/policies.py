"""The optional `[policies]` table of a topology file."""

from typing import Annotated, Literal

import msgspec

PlacementPolicy = Literal["latency", "striped", "eplb"]
SpeculationPolicy = Literal["auto", "always", "off"]
MAX_CONNECTIONS_PER_PEER = 16


class Policies(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selectable policies. No policy changes a reply; each default is the best one measured."""

    # "balanced" keeps each dialogue on a near node with headroom. The others are baselines for
    # benchmarks (journal/home-selection.md): "nearest" avoids relaying but overloads popular entry
    # sites, and "per_turn" spreads every turn evenly but recomputes most of its context.
    home_selection: Literal["balanced", "nearest", "per_turn"] = "balanced"
    # Without it a dialogue never leaves its home and its mirror, even if both are too slow. Turn
    # it off where traffic between sites is costly: journal/mirrors.md.
    handover: bool = True
    # Without them a slow machine keeps its dialogues, and a node's crash rebuilds their caches.
    # Turn them off to halve the spill space, and to send no KV per turn: journal/mirrors.md.
    mirrors: bool = True
    # Without them a site's loss rebuilds long contexts from their start. Turn them off to save a
    # third of the spill space: journal/site-loss.md.
    standby_caches: bool = True
    # "serial" waits for each expert of a row in turn, which gains nothing. Select it as a baseline
    # only: journal/hot-experts.md.
    dispatch: Literal["parallel", "serial"] = "parallel"
    # "immediate" sends every row at once: token gaps are shorter on a lightly loaded node, but
    # frames exhaust the CPU far sooner. Select it where load stays low: journal/batching.md.
    batching: Literal["cohorts", "immediate"] = "cohorts"
    # Without it a call to a silent peer waits for a 50 ms timeout. Turn it off to save CPU time on
    # lossy links: journal/hot-experts.md.
    hedging: bool = True
    # Expert connections per peer where a link's `loss_percent` is 0.25 or more. A loss blocks only
    # its own connection: journal/hot-experts.md.
    lossy_link_connections: Annotated[int, msgspec.Meta(ge=1, le=MAX_CONNECTIONS_PER_PEER)] = 8
    # Without it each prefill puts a gap into every stream of a busy home. Turn it off to send each
    # token at once: journal/token-pacing.md.
    pacing: bool = True
    # Without it long messages have later first tokens. Turn it off to save a copy of the context
    # per peer where traffic between sites is costly: journal/parallel-prefill.md.
    parallel_prefill: bool = True
    # "auto" drafts less as passes lengthen, unless they are paced. "always" ignores their length,
    # which shortens turns on a quiet home but can lengthen their slowest gaps. Select it for long
    # links, or where turn time outweighs the gap SLO: journal/speculative-decoding.md.
    speculation: SpeculationPolicy = "auto"
    # "striped" (repairs only) and "eplb" (striped with hot replicas) skip the search but wait
    # longer per token. Select them as baselines only: journal/expert-placement.md.
    placement: PlacementPolicy = "latency"
    # "home" never relays, which saves a hub's CPU but is slower where a direct link is slow or
    # thin. Select it if a hub is overloaded: journal/gather-site.md.
    gather: Literal["auto", "home"] = "auto"
