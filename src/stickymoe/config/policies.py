"""The optional `[policies]` table of a topology file."""

from typing import Literal

import msgspec


class Policies(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selectable policies. No policy changes a reply; each default is the best one measured."""

    # "balanced" keeps each dialogue on a near node with headroom. The others are baselines for
    # benchmarks (journal/home-selection.md): "nearest" avoids relaying but overloads popular entry
    # sites, and "per_turn" spreads every turn evenly but recomputes most of its context.
    home_selection: Literal["balanced", "nearest", "per_turn"] = "balanced"
    dispatch: Literal["parallel", "serial"] = "parallel"
    batching: Literal["cohorts", "immediate"] = "cohorts"
    hedging: bool = True
