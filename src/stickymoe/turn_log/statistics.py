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
    timeline: int = 0
    is_frozen: bool = False
    """The file waits for `stickymoe recover`, after an upgrade or an interrupted recovery."""
    kept_files: list[str] = []
    """The quarantined, original and unreadable logs in the data directory."""
    needs_recovery: bool = False
    """Some shards may lack saved turns, and wait for `stickymoe recover`."""
    moving_shards: int = 0
    target_nodes: list[str] = []
    """The nodes that should hold shards. Healing may have replaced some until they return."""
    healing_error: str | None = None
    is_expiry_blocked: bool = False
    """A period of tombstones is over, but cannot end. Only the node that ends them reports it."""

    @property
    def disk_state(self) -> str | None:
        """The node's state while the replica cannot save new turns."""
        if self.write_error is not None:
            return "disk failed"
        return "disk full" if self.is_full else None


class DiskSpace(msgspec.Struct, frozen=True):
    used_bytes: int = 0
    free_bytes: int = 0
    """On the disk, and in the free pages of the log's file."""
