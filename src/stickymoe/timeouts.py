"""The timeouts and intervals that a `Node` is given. They are no configuration: `serve` uses these.

Components read a field at each use, so a test can change it on a running node.
"""

from dataclasses import dataclass, field


@dataclass(slots=True)
class LogTimeouts:
    operation_s: float = 5.0
    """For a quorum read or write."""
    call_s: float = 3.0
    congested_call_delay_s: float = 0.5
    read_hedge_margin_s: float = 0.02
    """Beyond the round trip to the nearest quorum. The other replicas are then asked too."""
    accept_hedge_margin_s: float = 0.15
    """A confirmation delays the first token, but an accept only the end of the reply."""
    read_slot_s: float = 1.0
    """A read of an unavailable shard then no longer delays those of other shards."""
    transfer_queue_s: float = 5.0
    job_queue_s: float = 2.0
    disk_stall_s: float = 15.0
    address_check_s: float = 2.0
    """Leaves time to answer the caller if the address does not respond."""
    abstention_delay_s: float = 5.0
    """An ordinary start catches up within this time, and then causes no gossip."""
    sync_start_s: float = 10.0
    sync_interval_s: float = 2.0
    scan_start_s: float = 2.0
    scan_slice_s: float = 0.004
    scan_pause_s: float = 10.0
    repair_interval_s: float = 1.0
    sweep_interval_s: float = 3.0
    min_expiry_interval_s: float = 1.0
    moved_shard_interval_s: float = 2.0
    quarantine_interval_s: float = 2.0
    recovery_poll_interval_s: float = 0.25
    recovery_reconnect_s: float = 15.0
    watch_update_interval_s: float = 1.0
    watch_retry_interval_s: float = 1.0


@dataclass(slots=True)
class DialogueTimeouts:
    keep_alive_interval_s: float = 4.0
    release_delay_s: float = 2.0
    """Lets another node finish a takeover, and a retry return, before the log is read."""
    unsaved_cache_ttl_s: float = 60.0
    """The client of an unsaved first turn may retry it, but may have no id to delete it with."""
    source_check_interval_s: float = 10.0
    move_delay_s: float = 10.0
    """A move stalls its stream for a prefill, so a leaving node first lets most replies end."""
    move_ttl_s: float = 10.0
    """How long a home that has failed or redirected a turn expects it to continue elsewhere."""
    mirror_release_s: float = 0.15
    """A home that answers later is no better a node for a duplicate of its running turn."""
    drain_retry_interval_s: float = 1.0
    recompute_retry_s: float = 60.0
    """A target recomputes only while it has no other background prefill, which may be never.

    This long after its first failed recomputation, a dialogue moves without its cache. One that
    replaces failed copies also ends after this time, because its target is probably overloaded.
    """
    reply_backup_interval_s: float = 1.0
    reply_expiry_interval_s: float = 5.0


@dataclass(slots=True)
class HttpTimeouts:
    shutdown_s: float = 20.0
    stalled_client_s: float = 60.0
    """The kernel closes a connection whose client accepts no data for this long."""
    idle_connection_s: float = 620.0
    """Also bounds incomplete request headers. A load balancer's idle timeout must be shorter."""
    body_s: float = 60.0
    parse_wait_s: float = 5.0
    padding_interval_s: float = 50.0
    """Below the 60 s for which nginx waits for a byte by default. A proxy may be anonymous."""
    unkeyed_silence_s: float = 12.0
    """Exceeds the quorum timeouts of two homes, whose error thus keeps its status.

    A retry without an idempotency key repeats every step, so a client's read timeout could end
    each attempt.
    """
    disconnect_ttl_s: float = 300.0
    """How long a node remembers that the client of an unstreamed request disconnected."""


@dataclass(frozen=True, slots=True)
class Timeouts:
    log: LogTimeouts = field(default_factory=LogTimeouts)
    dialogues: DialogueTimeouts = field(default_factory=DialogueTimeouts)
    http: HttpTimeouts = field(default_factory=HttpTimeouts)
