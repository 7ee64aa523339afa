"""One link of the gossip overlay: heartbeats, loss detection and the queue of entries."""

import random

import msgspec

from stickymoe.transport.rpc.loop_delay import get_timeout_allowance_s

HEARTBEAT_INTERVAL_S = 0.4
MAX_SILENT_TICKS = 3

# After a local pause every neighbor reports silence, until it gets the next heartbeat.
_MAX_ONE_WAY_TICKS = 1
_MIN_HOLD_S, _MAX_HOLD_S = 1.0, 30.0
"""A link that has failed repeatedly is announced this long after it is up again."""
_STABLE_LINK_S = 60.0
_MAX_HEARTBEAT_BYTES = 16 << 10
_ENTRY_OVERHEAD_BYTES = 32

EntryKey = tuple[str, str]


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The encoded value that `node` published for `topic`. The highest `version` wins."""

    node: str
    topic: str
    version: int
    value: bytes


class Heartbeat(msgspec.Struct, array_like=True, gc=False):
    """The periodic message between neighbors.

    `is_selected` says that the sender selected the receiver, and `is_receiving` that it gets the
    receiver's heartbeats. A new `sync_id` requests all entries again. The receiver forwards
    `flooded_entries`, but not `direct_entries`.
    """

    sequence: int
    sync_id: int
    is_selected: bool
    is_receiving: bool
    direct_entries: list[Entry]
    flooded_entries: list[Entry]
    loop_delay_s: float = 0.0
    wakeup_delay_s: float = 0.0


class Neighbor:
    """Silence is counted in local ticks, so a pause of the local node does not add to it."""

    def __init__(self, rng: random.Random) -> None:
        self.is_selected = False
        self.unselected_ticks = 0
        self.needs_heartbeat = True
        self.direct_entries: dict[EntryKey, Entry] = {}
        self.flooded_entries: dict[EntryKey, Entry] = {}
        self._silent_ticks = 0
        self.is_receiving = False
        self._age_ticks = 0
        self._sequence = rng.getrandbits(30)
        self._sync_id = rng.getrandbits(30)
        self._peer_sequence = -2
        self._peer_sync_id = -1
        self._is_peer_receiving = False
        self._one_way_ticks = 0
        self.is_up = False
        """Whether heartbeats arrive in both directions."""
        self._peer_loop_delay_s = 0.0
        self._extra_ticks = 0
        self._up_ticks = 0
        self._failure_count = 0

    @property
    def is_announced(self) -> bool:
        """Whether the cluster is told that the link is up, which a flapping link must wait for."""
        hold_s = _MIN_HOLD_S * 2 ** min(self._failure_count - 2, 8) * (self._failure_count > 1)
        return self.is_up and self._up_ticks * HEARTBEAT_INTERVAL_S >= min(hold_s, _MAX_HOLD_S)

    @property
    def has_failed(self) -> bool:
        """Whether the link is down although this node selected it long enough ago."""
        is_old = self._age_ticks > MAX_SILENT_TICKS + self._extra_ticks
        return self.is_selected and not self.is_up and (is_old or self._failure_count > 0)

    def advance_tick(self, loop_delay_s: float) -> None:
        self._age_ticks += 1
        self._silent_ticks += 1
        self._up_ticks += self.is_up
        self._one_way_ticks += not self._is_peer_receiving
        self.unselected_ticks = 0 if self.is_selected else self.unselected_ticks + 1
        self.needs_heartbeat = True
        allowance_s = get_timeout_allowance_s(loop_delay_s, self._peer_loop_delay_s)
        self._extra_ticks = int(allowance_s / HEARTBEAT_INTERVAL_S)
        if self._silent_ticks > MAX_SILENT_TICKS + self._extra_ticks:
            self.mark_silent()
        elif self._one_way_ticks > _MAX_ONE_WAY_TICKS + self._extra_ticks:
            self._mark_down()

    def mark_silent(self) -> None:
        self.is_receiving = False
        self._mark_down()

    def _mark_down(self) -> None:
        if self.is_up:
            was_stable = self._up_ticks * HEARTBEAT_INTERVAL_S >= _STABLE_LINK_S
            self._failure_count = 1 if was_stable else self._failure_count + 1
            self.is_up, self._up_ticks = False, 0

    def record_heartbeat(self, heartbeat: Heartbeat) -> bool:
        """Update the link's state. Return whether the peer requests all entries."""
        if heartbeat.sequence != self._peer_sequence + 1:
            self._sync_id += 1
            self.needs_heartbeat = True
        if not self.is_receiving:
            self.needs_heartbeat = True
        if heartbeat.is_selected:
            self.unselected_ticks = 0
        needs_all_entries = heartbeat.sync_id != self._peer_sync_id
        self._peer_sequence, self._peer_sync_id = heartbeat.sequence, heartbeat.sync_id
        self._is_peer_receiving = heartbeat.is_receiving
        if heartbeat.is_receiving:
            self._one_way_ticks, self.is_up = 0, True
        self._silent_ticks, self.is_receiving = 0, True
        self._peer_loop_delay_s = heartbeat.loop_delay_s
        return needs_all_entries

    def create_heartbeat(self, loop_delay_s: float) -> Heartbeat:
        """Return the next heartbeat. Entries stay queued while the peer is silent."""
        self._sequence += 1
        heartbeat = Heartbeat(
            self._sequence, self._sync_id, self.is_selected, self.is_receiving, [], [], loop_delay_s
        )
        if heartbeat.is_receiving:
            heartbeat.direct_entries = _pop_entries(self.direct_entries)
            heartbeat.flooded_entries = _pop_entries(self.flooded_entries)
        self.needs_heartbeat = heartbeat.is_receiving and bool(self.flooded_entries)
        return heartbeat


def _pop_entries(queue: dict[EntryKey, Entry]) -> list[Entry]:
    entries = []
    byte_count = 0
    for key in list(queue):
        entries.append(queue.pop(key))
        byte_count += len(entries[-1].value) + _ENTRY_OVERHEAD_BYTES
        if byte_count >= _MAX_HEARTBEAT_BYTES:
            break
    return entries
