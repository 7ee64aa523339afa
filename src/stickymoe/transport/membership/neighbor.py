"""One link of the gossip overlay: heartbeats, loss detection and the queue of entries."""

import random

import msgspec

HEARTBEAT_INTERVAL_S = 0.4
MAX_SILENT_TICKS = 3

# After a local pause every neighbor reports silence, until it gets the next heartbeat.
_MAX_ONE_WAY_TICKS = 1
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


class Neighbor:
    """Silence is counted in local ticks, so a pause of the local node does not add to it."""

    def __init__(self, rng: random.Random) -> None:
        self.is_selected = False
        self.unselected_ticks = 0
        self.needs_heartbeat = True
        self.direct_entries: dict[EntryKey, Entry] = {}
        self.flooded_entries: dict[EntryKey, Entry] = {}
        self._silent_ticks = MAX_SILENT_TICKS + 1
        self._age_ticks = 0
        self._sequence = rng.getrandbits(30)
        self._sync_id = rng.getrandbits(30)
        self._peer_sequence = -2
        self._peer_sync_id = -1
        self._is_peer_receiving = False
        self._one_way_ticks = _MAX_ONE_WAY_TICKS + 1

    @property
    def is_receiving(self) -> bool:
        return self._silent_ticks <= MAX_SILENT_TICKS

    @property
    def is_up(self) -> bool:
        """Whether heartbeats arrive in both directions."""
        return self._one_way_ticks <= _MAX_ONE_WAY_TICKS and self._silent_ticks <= MAX_SILENT_TICKS

    @property
    def has_failed(self) -> bool:
        """Whether the link is down although this node selected it long enough ago."""
        return self._age_ticks > MAX_SILENT_TICKS and self.is_selected and not self.is_up

    def advance_tick(self) -> None:
        self._age_ticks += 1
        self._silent_ticks += 1
        self._one_way_ticks += not self._is_peer_receiving
        self.unselected_ticks = 0 if self.is_selected else self.unselected_ticks + 1
        self.needs_heartbeat = True

    def mark_silent(self) -> None:
        self._silent_ticks = MAX_SILENT_TICKS + 1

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
            self._one_way_ticks = 0
        self._silent_ticks = 0
        return needs_all_entries

    def create_heartbeat(self) -> Heartbeat:
        """Return the next heartbeat. Entries stay queued while the peer is silent."""
        self._sequence += 1
        heartbeat = Heartbeat(
            self._sequence, self._sync_id, self.is_selected, self.is_receiving, [], []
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
