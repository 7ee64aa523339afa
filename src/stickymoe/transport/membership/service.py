"""Failure detection and gossip of small values: runs `GossipCore` over a `Transport`."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

import msgspec

from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.gossip import GossipCore
from stickymoe.transport.membership.neighbor import HEARTBEAT_INTERVAL_S, Heartbeat
from stickymoe.transport.membership.overlay import select_neighbors
from stickymoe.transport.rpc.frames import encode_payload
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

ValueT = TypeVar("ValueT")

MAX_VALUE_BYTES = 64 << 10
FLUSH_DELAY_S = 0.04
MIN_CHANGE_INTERVAL_S = 0.25
"""Subscribers get the liveness changes of this interval in one event loop iteration."""

_HEARTBEAT: Method[Heartbeat, None] = Method("heartbeat", Heartbeat, type(None))


class Topic(Generic[ValueT]):
    """A named value of which every node publishes its own."""

    def __init__(self, name: str, value_type: type[ValueT]) -> None:
        self.name = name
        self.decoder = msgspec.msgpack.Decoder(value_type)


class Membership:
    """An eventually consistent view of the cluster. Callbacks run on the event loop."""

    def __init__(self, transport: Transport) -> None:
        config = transport.config
        # `StarvationMonitor` sets these. Only `wakeup_delay_s` is sent, and only to neighbors.
        self.is_degraded = self.is_saturated = False
        self.timer_error_s = self.wakeup_delay_s = 0.0
        self._transport = transport
        self._core = GossipCore(config.name, time.time_ns() // 1000, random.Random())
        self._core.set_nodes(
            [node.name for node in config.nodes],
            select_neighbors(config.address, config.nodes, config.topology),
        )
        self._decoded_values: dict[tuple[str, str], Any] = {}
        self._liveness_callbacks: list[Callable[[str, bool], None]] = []
        self._watched_nodes: set[str] = set()
        self._tick_timer: asyncio.TimerHandle | None = None
        self._is_flush_scheduled = False
        self._next_change_s = 0.0
        self._seen_nodes: set[str] = set()
        self._wakeup_delays_s: dict[str, float] = {}

    async def start(self) -> None:
        self._transport.register_notification(_HEARTBEAT, self._receive_heartbeat)
        self._transport.subscribe_reachability(self._set_reachable)
        self._core.set_slow(False)  # Replaces the report of an earlier process.
        self._advance_tick()

    async def close(self) -> None:
        if self._tick_timer is not None:
            self._tick_timer.cancel()
            self._tick_timer = None

    def is_alive(self, node: str) -> bool:
        """Return whether `node` is running and reachable. False until its first heartbeat."""
        return node in self._core.alive_nodes

    def is_slow(self, node: str) -> bool:
        """Return whether `node` is alive, and reports that it is starved of CPU time."""
        return node in self._core.slow_nodes

    def is_available(self, node: str) -> bool:
        """Return whether `node` should be given work that another node can do."""
        return self.is_alive(node) and not self.is_slow(node)

    def set_slow(self, is_slow: bool) -> None:
        self._core.set_slow(is_slow)
        self._next_change_s = 0.0
        self._flush_output()

    def list_wakeup_delays_s(self) -> list[float]:
        """Return each neighbor's last report, also if it seems dead: this node may be the cause."""
        return list(self._wakeup_delays_s.values())

    def get_rtt_s(self, node: str) -> float:
        """Return the measured round-trip time to `node`, or else the topology's."""
        return self._transport.get_rtt_s(node)

    def set_watched_nodes(self, nodes: Iterable[str]) -> None:
        """Ping `nodes` every few seconds, to follow their round trips and reachability."""
        self._watched_nodes = set(nodes)

    def publish(self, topic: Topic[ValueT], value: ValueT, is_urgent: bool = False) -> None:
        """Set this node's value. Other nodes may skip intermediate values.

        In a large cluster, nodes other than neighbors get the value sooner with `is_urgent`.
        """
        if self._core.publish(topic.name, encode_payload(value, MAX_VALUE_BYTES), is_urgent):
            self._decoded_values.pop((topic.name, self._core.name), None)
            self._schedule_flush()

    def get_value(self, topic: Topic[ValueT], node: str) -> ValueT | None:
        """Return the last known value of `node`, alive or not. Callers must not modify it."""
        value: ValueT | None = self._decoded_values.get((topic.name, node))
        if value is None and (encoded := self._core.get_value(topic.name, node)) is not None:
            try:
                value = self._decoded_values[topic.name, node] = topic.decoder.decode(encoded)
            except msgspec.DecodeError:
                logger.debug("invalid gossip value", extra={"peer": node, "topic": topic.name})
        return value

    def subscribe_liveness(self, callback: Callable[[str, bool], None]) -> None:
        """Call `callback(node, is_alive)` after each change of `is_alive` or `is_slow`."""
        self._liveness_callbacks.append(callback)

    def _advance_tick(self) -> None:
        loop = asyncio.get_running_loop()
        self._tick_timer = loop.call_later(
            get_aligned_delay_s(HEARTBEAT_INTERVAL_S), self._advance_tick
        )
        self._core.loop_delay_s = self._transport.loop_delay.delay_s
        self._core.advance_tick()
        self._flush_output()
        for node in self._core.select_ping_targets(self._watched_nodes):
            self._transport.send_ping(node)

    def _receive_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        if self._tick_timer is None:
            return
        if heartbeat.wakeup_delay_s:
            self._wakeup_delays_s[sender] = heartbeat.wakeup_delay_s
        self._transport.set_peer_loop_delay(sender, heartbeat.loop_delay_s)
        for entry in self._core.receive_heartbeat(sender, heartbeat):
            self._decoded_values.pop((entry.topic, entry.node), None)
        self._schedule_flush()

    def _set_reachable(self, node: str, is_reachable: bool) -> None:
        self._core.set_reachable(node, is_reachable)
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        if self._tick_timer and not self._is_flush_scheduled and self._core.has_pending_output():
            self._is_flush_scheduled = True
            delay_s = min(FLUSH_DELAY_S + self._core.loop_delay_s, HEARTBEAT_INTERVAL_S)
            asyncio.get_running_loop().call_later(delay_s, self._flush_output)

    def _flush_output(self) -> None:
        self._is_flush_scheduled = False
        if self._tick_timer is None:
            return
        if time.monotonic() >= self._next_change_s:
            self._report_changes()
        for node, heartbeat in self._core.create_heartbeats():
            heartbeat.wakeup_delay_s = self.wakeup_delay_s
            self._transport.send_notification(node, _HEARTBEAT, heartbeat)
        if self._core.is_liveness_stale:
            self._schedule_flush()

    def _report_changes(self) -> None:
        for node in sorted(self._core.update_liveness()):
            self._next_change_s = time.monotonic() + MIN_CHANGE_INTERVAL_S
            is_alive = self.is_alive(node)
            fields = {"peer": node, "is_alive": is_alive, "is_slow": self.is_slow(node)}
            if node in self._seen_nodes or self.is_slow(node):  # Every start sees every node.
                logger.info("peer liveness changed", extra=fields)
            self._seen_nodes.add(node)
            self._transport.set_peer_available(node, self.is_available(node))
            for callback in self._liveness_callbacks:
                asyncio.get_running_loop().call_soon(callback, node, is_alive)
