"""What a node reports about its replica of the turn log."""

import msgspec


class LogStatistics(msgspec.Struct, frozen=True, kw_only=True):
    """A batch is a group of requests that share a commit. core/store.py defines the disk flags."""

    catching_up_shards: int
    shard_map_version: int
    file_bytes: int
    disk_free_bytes: int
    batch_count: int
    batch_time_s: float
    is_fenced: bool
    is_full: bool
    write_error: str | None
    has_residue: bool
    needs_confirmation: bool = False
    """Some shards wait for `rebalance --accept-data-loss`: see core/directory_trust.py."""

    @property
    def disk_state(self) -> str | None:
        """The node's state while the replica cannot save new turns."""
        if self.write_error is not None:
            return "disk failed"
        return "disk full" if self.is_full else None
