"""The optional `[policies]` table of a topology file."""

from typing import Literal

import msgspec


class Policies(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selectable policies. No policy changes a reply; each default is the best one measured."""

    dispatch: Literal["parallel", "serial"] = "parallel"
    batching: Literal["cohorts", "immediate"] = "cohorts"
    hedging: bool = True
