"""The membership protocol, free of I/O and clocks: ticks and heartbeats in, heartbeats out.

Values. Neighbors get each published value with the next heartbeat. The rest of the cluster gets
it by flooding, which each node starts less often the larger the cluster is, so the rate of
entries that a node handles is bounded. Urgent values have a higher bound.

Liveness. As in link-state routing, each node floods the list of its neighbors that are up. A
neighbor is alive if its link is up, and any other node if a path of such links leads to it. A
stable cluster therefore floods nothing, and no node has to refute a suspicion. A node's own report
that it is slow is flooded in the same way.
"""

import math
import random
from collections.abc import Collection

import msgspec

from stickymoe.transport.membership.neighbor import (
    HEARTBEAT_INTERVAL_S,
    MAX_SILENT_TICKS,
    Entry,
    EntryKey,
    Heartbeat,
    Neighbor,
)

_LINKS_TOPIC, _SLOW_TOPIC = _LIVENESS_TOPICS = "_links", "_slow"
_FLOODS_PER_TOPIC_PER_S = 40
_URGENT_FLOODS_PER_TOPIC_PER_S = 250
_WATCH_INTERVAL_TICKS = 8
_MAX_UNSELECTED_TICKS = 10 * MAX_SILENT_TICKS

_decode_names = msgspec.msgpack.Decoder(frozenset[str]).decode


class GossipCore:
    """One node's state. `first_version` should exceed the versions of its earlier processes."""

    def __init__(self, name: str, first_version: int, rng: random.Random) -> None:
        self.name = name
        self.alive_nodes = {name}
        self.slow_nodes: set[str] = set()
        self.loop_delay_s = 0.0
        """The local `LoopDelay`, which extends the timeouts of both ends of each link."""
        self._version = first_version
        self._rng = rng
        self._nodes = frozenset([name])
        self._neighbors: dict[str, Neighbor] = {}
        self._latest_entries: dict[EntryKey, Entry] = {}
        self._flooded_entries: dict[EntryKey, Entry] = {}
        self._tick = 0
        self._last_flood_ticks: dict[str, float] = {}
        self._urgent_topics: set[str] = set()
        self._links: dict[str, frozenset[str]] = {}
        self._reported_slow_nodes: set[str] = set()
        self._connected_nodes = {name}
        self._unreachable_nodes: set[str] = set()
        self.is_liveness_stale = False

    def set_nodes(self, nodes: Collection[str], selected_neighbors: Collection[str]) -> None:
        """Set the cluster's node names. Nodes need not agree on them, or change them together."""
        self._nodes = frozenset(nodes)
        for name in self._neighbors.keys() - self._nodes:
            del self._neighbors[name]
        for name in selected_neighbors:
            self._get_neighbor(name)
        for name, neighbor in self._neighbors.items():
            neighbor.is_selected = name in selected_neighbors
        self.is_liveness_stale = True

    def publish(self, topic: str, value: bytes, is_urgent: bool = False) -> bool:
        """Set the local value of `topic`. Return whether it changed."""
        if value == self.get_value(topic, self.name):
            return False
        if is_urgent:
            self._urgent_topics.add(topic)
        self._publish_entry(topic, value)
        return True

    def get_value(self, topic: str, node: str) -> bytes | None:
        entry = self._latest_entries.get((node, topic))
        return None if entry is None else entry.value

    def set_slow(self, is_slow: bool) -> None:
        self.publish(_SLOW_TOPIC, b"1" if is_slow else b"")

    def set_reachable(self, node: str, is_reachable: bool) -> None:
        """Record the transport's direct observation, which overrides the other nodes' reports."""
        if is_reachable:
            self._unreachable_nodes.discard(node)
        elif node != self.name:
            self._unreachable_nodes.add(node)
            if node in self._neighbors:
                self._neighbors[node].mark_silent()
        self.is_liveness_stale = True

    def select_ping_targets(self, watched_nodes: Collection[str]) -> set[str]:
        """Return the due watched nodes, and those whose heartbeats do not show them reachable."""
        due_nodes = watched_nodes if self._tick % _WATCH_INTERVAL_TICKS == 0 else ()
        targets = self._unreachable_nodes.union(self._neighbors) - self._get_up_neighbors()
        targets = targets.union(due_nodes) & self._connected_nodes.union(self._neighbors)
        return (targets & self._nodes) - {self.name}

    def advance_tick(self) -> None:
        """Advance the protocol by `HEARTBEAT_INTERVAL_S`."""
        self._tick += 1
        for name, neighbor in list(self._neighbors.items()):
            previous_state = neighbor.is_up, neighbor.is_announced, neighbor.has_failed
            neighbor.advance_tick(self.loop_delay_s)
            is_expired = neighbor.unselected_ticks > _MAX_UNSELECTED_TICKS
            if is_expired:
                del self._neighbors[name]
            if (
                is_expired
                or (neighbor.is_up, neighbor.is_announced, neighbor.has_failed) != previous_state
            ):
                self.is_liveness_stale = True
        for topic in self._last_flood_ticks:
            self._flood_topic_if_due(topic)

    def receive_heartbeat(self, sender: str, heartbeat: Heartbeat) -> list[Entry]:
        """Apply `heartbeat` and return the entries that replace older ones."""
        neighbor = self._get_neighbor(sender)
        was_up = neighbor.is_up
        if neighbor.record_heartbeat(heartbeat):
            self._queue_all_entries(neighbor)
        self.is_liveness_stale |= neighbor.is_up != was_up
        new_entries = [entry for entry in heartbeat.direct_entries if self._store_entry(entry)]
        for entry in heartbeat.flooded_entries:
            key = entry.node, entry.topic
            known = self._flooded_entries.get(key)
            if known is None or entry.version > known.version:
                if entry.node == self.name:
                    self._supersede_entry(entry)
                    continue
                self._flood_entry(entry)
                if self._store_entry(entry):
                    new_entries.append(entry)
            elif entry.version < known.version:
                continue
            neighbor.flooded_entries.pop(key, None)
        return new_entries

    def has_pending_output(self) -> bool:
        """Return whether `update_liveness` and `create_heartbeats` are due before the next tick."""
        return self.is_liveness_stale or any(
            neighbor.needs_heartbeat for neighbor in self._neighbors.values()
        )

    def update_liveness(self) -> set[str]:
        """Recompute `alive_nodes` and `slow_nodes`. Return the nodes that entered or left one."""
        if not self.is_liveness_stale:
            return set()
        links = sorted(name for name, neighbor in self._neighbors.items() if neighbor.is_announced)
        self.publish(_LINKS_TOPIC, msgspec.msgpack.encode(links))
        self.is_liveness_stale = False
        self._connected_nodes = self._find_connected_nodes()
        failed_nodes = {name for name, neighbor in self._neighbors.items() if neighbor.has_failed}
        failed_nodes |= self._unreachable_nodes
        previous_alive_nodes, previous_slow_nodes = self.alive_nodes, self.slow_nodes
        self.alive_nodes = (self._connected_nodes & self._nodes) - failed_nodes
        self.slow_nodes = self._reported_slow_nodes & self.alive_nodes
        return (self.alive_nodes ^ previous_alive_nodes) | (self.slow_nodes ^ previous_slow_nodes)

    def create_heartbeats(self) -> list[tuple[str, Heartbeat]]:
        """Return the heartbeats that are due, each with the name of its receiver."""
        return [
            (name, neighbor.create_heartbeat(self.loop_delay_s))
            for name, neighbor in self._neighbors.items()
            if neighbor.needs_heartbeat
        ]

    def _get_neighbor(self, name: str) -> Neighbor:
        if name not in self._neighbors:
            self._neighbors[name] = Neighbor(self._rng)
        return self._neighbors[name]

    def _get_up_neighbors(self) -> set[str]:
        return {name for name, neighbor in self._neighbors.items() if neighbor.is_up}

    def _queue_all_entries(self, neighbor: Neighbor) -> None:
        local_keys = [(self.name, topic) for topic in self._last_flood_ticks]
        neighbor.direct_entries = {key: self._latest_entries[key] for key in local_keys}
        neighbor.flooded_entries = self._flooded_entries.copy()
        neighbor.needs_heartbeat = True

    def _publish_entry(self, topic: str, value: bytes) -> None:
        self._version += 1
        entry = Entry(self.name, topic, self._version, value)
        self._store_entry(entry)
        self._last_flood_ticks.setdefault(topic, -math.inf)
        if not self._flood_topic_if_due(topic):
            for neighbor in self._neighbors.values():
                neighbor.direct_entries[self.name, topic] = entry

    def _supersede_entry(self, entry: Entry) -> None:
        """Outnumber an entry of an earlier local process, whose clock may have been ahead."""
        self._version = max(self._version, entry.version) + 2**32
        if (value := self.get_value(entry.topic, self.name)) is not None:
            self._last_flood_ticks[entry.topic] = -math.inf
            self._publish_entry(entry.topic, value)

    def _flood_topic_if_due(self, topic: str) -> bool:
        entry = self._latest_entries[self.name, topic]
        is_flooded = self._flooded_entries.get((self.name, topic)) is entry
        is_urgent = topic in self._urgent_topics
        floods_per_s = _URGENT_FLOODS_PER_TOPIC_PER_S if is_urgent else _FLOODS_PER_TOPIC_PER_S
        elapsed_s = (self._tick - self._last_flood_ticks[topic]) * HEARTBEAT_INTERVAL_S
        if is_flooded or elapsed_s < len(self._nodes) / floods_per_s:
            return False
        if topic not in _LIVENESS_TOPICS:
            self._last_flood_ticks[topic] = self._tick
        self._urgent_topics.discard(topic)
        self._flood_entry(entry)
        return True

    def _flood_entry(self, entry: Entry) -> None:
        key = entry.node, entry.topic
        is_urgent = entry.topic in _LIVENESS_TOPICS or key not in self._flooded_entries
        self._flooded_entries[key] = entry
        for neighbor in self._neighbors.values():
            neighbor.flooded_entries[key] = entry
            if is_urgent and neighbor.is_receiving:
                neighbor.needs_heartbeat = True

    def _store_entry(self, entry: Entry) -> bool:
        key = entry.node, entry.topic
        known = self._latest_entries.get(key)
        if known is not None and known.version >= entry.version:
            return False
        self._latest_entries[key] = entry
        if entry.topic == _LINKS_TOPIC:
            self._links[entry.node] = _decode_names(entry.value)
        elif entry.topic == _SLOW_TOPIC and entry.value:
            self._reported_slow_nodes.add(entry.node)
        elif entry.topic == _SLOW_TOPIC:
            self._reported_slow_nodes.discard(entry.node)
        self.is_liveness_stale |= entry.topic in _LIVENESS_TOPICS
        return True

    def _find_connected_nodes(self) -> set[str]:
        connected: set[str] = set()
        frontier = {self.name, *self._get_up_neighbors()}
        while frontier:
            connected |= frontier
            frontier = set().union(*(self._links.get(node, ()) for node in frontier)) - connected
        return connected
