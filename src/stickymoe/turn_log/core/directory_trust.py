"""Whether a replica's earlier voter may still run in another data directory.

The lock on the log file excludes that for the directory in which the replica last caught up, but
not for an empty one, a copy or a former one. If two replicas in such directories caught up from
each other, their old processes would learn of no fence, and remain a quorum.
See journal/bugs/two-replaced-nodes.md and journal/bugs/former-directory.md.
"""

import enum

from stickymoe.turn_log.core.directory_claims import NO_TAG, compute_directory_tag, get_claim
from stickymoe.turn_log.core.fences import NO_GENERATION, Fences, Generation
from stickymoe.turn_log.core.shard_map import ReplicaSet

CONFIRMATION_HINT = (
    "two replicas of a log shard have empty, copied or former data directories; start one of them "
    "in the directory in which it last voted, or stop their old processes for good and run "
    "`stickymoe rebalance --accept-data-loss`"
)
_CAUGHT_UP_KEY = "#caught-up"


class Trust(enum.IntEnum):
    NEW = enum.auto()
    """Only a process in an established directory may count a sync from this one."""
    ALL_NEW = enum.auto()
    """No source had an established directory: the cluster was created, moved or recovered."""
    ESTABLISHED = enum.auto()
    """The replica has caught up or joined in this directory."""


def encode_withheld_copy(recovery_epoch: int, copy_epoch: int) -> Fences:
    """Return an item to store among the fences of a copy that predates `recovery_epoch`."""
    return {f"#withheld:{recovery_epoch}": Generation(round=copy_epoch)}


def _decode_caught_up_epoch(name: str, replicas: ReplicaSet, stored: Fences) -> int:
    """A learner is established without a catch-up, but is a source only after one by its peers."""
    if not replicas.recovery_epoch:
        return 0
    join_version = replicas.get_join_version(name)
    key_suffix = f":{replicas.recovery_epoch}:{Trust.ESTABLISHED:d}"  # In any directory.
    level_items = [item for key, item in stored.items() if key.endswith(key_suffix)]
    if name in replicas.sources and Generation(join_version) in level_items:
        return replicas.recovery_epoch
    item = stored.get(_CAUGHT_UP_KEY, NO_GENERATION)
    is_valid = item.join_version == join_version and item.round <= replicas.recovery_epoch
    return item.round if is_valid else 0


class DirectoryTrust:
    """The level of one replica in one recovery epoch. Only another directory's claim lowers it.

    A copy from the earlier `copy_epoch` `is_withheld` from all syncs until the sources show what
    it is: a survivor's at ALL_NEW, or a backup if one of them has a later `caught_up_epoch`. Unlike
    the level, that recovery epoch survives a move of the directory.
    """

    def __init__(self, directory_id: int, name: str, replicas: ReplicaSet, stored: Fences) -> None:
        self._key_prefix = f"#directory:{directory_id:x}:{replicas.recovery_epoch}"
        self._tag = compute_directory_tag(directory_id)
        self._replica_id = Generation(replicas.get_join_version(name))
        self._source_levels: dict[str, Trust] = {}
        levels = [level for level in Trust if stored.get(self._get_key(level)) == self._replica_id]
        self.level = max(levels, default=Trust.NEW)
        self._recovery_epoch = replicas.recovery_epoch
        [withheld_key] = encode_withheld_copy(replicas.recovery_epoch, 0)
        self.is_withheld = withheld_key in stored
        self.copy_epoch = stored.get(withheld_key, NO_GENERATION).round
        self.caught_up_epoch = _decode_caught_up_epoch(name, replicas, stored)
        self._has_no_later_copy = False

    @property
    def needs_confirmation(self) -> bool:
        """Whether only a recovery epoch, or an established directory's return, ends the wait."""
        if self.is_withheld and self._has_no_later_copy:
            return True
        source_levels = set(self._source_levels.values())
        return self.level is Trust.NEW and source_levels >= {Trust.NEW, Trust.ESTABLISHED}

    def encode_level(self) -> Fences:
        """Return items to store among the shard's fences. No node's name begins with `#`."""
        items = {self._get_key(self.level): self._replica_id}
        if self.is_withheld:
            items |= encode_withheld_copy(self._recovery_epoch, self.copy_epoch)
        if self.caught_up_epoch:
            items[_CAUGHT_UP_KEY] = Generation(self._replica_id.join_version, self.caught_up_epoch)
        return items

    def record_source(
        self, node: str, level: Trust, other_sources: set[str], is_recovery_merged: bool
    ) -> None:
        """With `is_recovery_merged`, a withheld copy is a backup, so it needs another recovery."""
        levels = self._source_levels | {node: level}
        self._source_levels = levels = {name: levels[name] for name in other_sources & set(levels)}
        if levels.keys() == other_sources and Trust.ESTABLISHED not in levels.values():
            if self.is_withheld and is_recovery_merged:
                self._has_no_later_copy = True
            else:
                self.level, self.is_withheld = max(self.level, Trust.ALL_NEW), False

    def has_claim(self, generation: Generation) -> bool:
        _, tag = get_claim(generation)
        return tag == self._tag

    def record_own_fence(self, previous: Generation, fence: Generation) -> None:
        """A moved cluster reaches ALL_NEW under its old claims, so only a later one ends that."""
        _, tag = claim = get_claim(fence)
        is_outdated = self.level is Trust.ESTABLISHED or claim != get_claim(previous)
        if is_outdated and tag not in (NO_TAG, self._tag):
            self.level = Trust.NEW

    def may_count_source(self, level: Trust) -> bool:
        return self.level is Trust.ESTABLISHED or level is not Trust.NEW

    def find_blocked_sources(self) -> set[str]:
        levels = self._source_levels
        return {node for node in levels if not self.may_count_source(levels[node])}

    def _get_key(self, level: Trust) -> str:
        return f"{self._key_prefix}:{level:d}"
