"""The optional `[policies]` table of a topology file."""

import msgspec


class Policies(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selectable policies. No policy changes a reply; each default is the best one measured."""
