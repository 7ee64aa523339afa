"""Accepts, dials and redials expert connections, and attaches each one to a `Channel`."""

import asyncio
import logging
import socket
import sys
from collections import Counter
from dataclasses import dataclass, field

import numpy as np
from OpenSSL import SSL

from stickymoe.config.node_config import NodeConfig
from stickymoe.experts.exchange.allocation import CHANNEL_COUNT, OUTBOUND_CHANNEL_COUNT
from stickymoe.experts.exchange.channel import ByteQueue, Channel
from stickymoe.experts.exchange.state import PEER_SLOT_COUNT, Exchange
from stickymoe.experts.wire.frames import PROTOCOL_VERSIONS
from stickymoe.experts.wire.sockets import attach_channel, detach_channel
from stickymoe.native.atomic import create_lock
from stickymoe.tasks import TaskSet
from stickymoe.transport.emulation.link_emulator import LinkState
from stickymoe.transport.sessions.endpoint import HANDSHAKE_TIMEOUT_S, Session, SessionService
from stickymoe.transport.sessions.openssl import get_session_address
from stickymoe.transport.transport import Transport

logger = logging.getLogger(__name__)

_MAINTENANCE_INTERVAL_S = 0.5
_MIN_REDIAL_DELAY_S = 0.05
_MAX_REDIAL_DELAY_S = 1.0
_QUEUE_FRAME_COUNT = 32
"""Each direction of a channel buffers this many frames of the largest size."""
_SEND_DELAY_NS = 150_000
"""The typical time from the timestamp of a frame to its socket write."""
_MIN_HOLD_NS = 500_000
"""More frequent polls would cost more than the wakeups that they replace."""
_MAX_HOLD_NS = 1_000_000
"""Bounds the extra delay of a frame that was written late or delayed on the real path."""
_TCP_INFO_MIN_RTT = slice(148, 152)
"""The bytes of `tcpi_min_rtt`, in microseconds, in Linux's `struct tcp_info`."""


def compute_hold_ns(link: LinkState, path_rtt_ns: int) -> int:
    """Return `Channel.hold_ns` for `link`, which is emulated on a path with `path_rtt_ns`."""
    hold_ns = min(link.rtt_ns // 2 - path_rtt_ns - _SEND_DELAY_NS, _MAX_HOLD_NS)
    return hold_ns if link.is_emulated and hold_ns >= _MIN_HOLD_NS else 0


def _get_path_rtt_ns(session: SSL.Connection) -> int:
    tcp_info = session.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_MIN_RTT.stop)
    return 1000 * int.from_bytes(tcp_info[_TCP_INFO_MIN_RTT], sys.byteorder)


@dataclass
class _Attachment:
    node_name: str
    site: str
    channel: Channel
    is_closed: asyncio.Event = field(default_factory=asyncio.Event)


class Connector:
    def __init__(
        self, config: NodeConfig, fingerprint: str, exchange: Exchange, transport: Transport
    ) -> None:
        self._config = config
        self._exchange = exchange
        self._transport = transport
        self._free_inbound_indices = list(range(OUTBOUND_CHANNEL_COUNT, CHANNEL_COUNT))
        self._attachments: dict[int, _Attachment] = {}
        self._tasks = TaskSet()
        protocols = [
            f"stickymoe-experts/{version}/{fingerprint}".encode()
            for version in reversed(PROTOCOL_VERSIONS)
        ]
        self._service = SessionService(protocols, self._serve_channel, self._tasks)

    def start(self) -> None:
        self._transport.sessions.add_service(self._service)
        self._tasks.spawn_essential_task(self._maintain_channels())
        self._transport.subscribe_incoming_close(self._close_inbound_channels)

    async def close(self) -> None:
        await self._transport.sessions.remove_service(self._service)

    def connect(self, node_name: str, peer_index: int) -> list[asyncio.Task[None]]:
        """Keep the peer's channels connected to `node_name` until the tasks are cancelled."""
        return [
            self._tasks.spawn_task(
                self._redial_channel(node_name, peer_index + connection * PEER_SLOT_COUNT)
            )
            for connection in range(self._exchange.peers[peer_index].connection_count)
        ]

    def pop_byte_counts(self) -> dict[str, int]:
        """Return by site the bytes of the busier direction, since this method's last use."""
        sent_bytes, received_bytes = Counter[str](), Counter[str]()
        for attachment in self._attachments.values():
            channel = attachment.channel
            sent_bytes[attachment.site] += channel.sent_bytes
            received_bytes[attachment.site] += channel.received_bytes
            channel.sent_bytes = channel.received_bytes = 0
        return sent_bytes | received_bytes

    async def _serve_channel(self, session: Session) -> None:
        if self._free_inbound_indices:
            channel_index = self._free_inbound_indices.pop()
            try:
                await self._attach_session(session.tls, session.peer_name, channel_index)
            finally:
                self._free_inbound_indices.append(channel_index)

    async def _redial_channel(self, node_name: str, channel_index: int) -> None:
        delay_s = _MIN_REDIAL_DELAY_S
        while True:
            try:
                await self._dial_channel(node_name, channel_index)
                delay_s = _MIN_REDIAL_DELAY_S
            except (OSError, KeyError) as error:
                logger.debug("expert dial failed", extra={"peer": node_name, "error": repr(error)})
                delay_s = min(2 * delay_s, _MAX_REDIAL_DELAY_S)
            await asyncio.sleep(delay_s)

    async def _dial_channel(self, node_name: str, channel_index: int) -> None:
        session = await self._transport.sessions.open_session(node_name, self._service)
        with session.tcp_socket:
            await self._attach_session(session.tls, node_name, channel_index)

    async def _attach_session(self, session: SSL.Connection, node_name: str, index: int) -> None:
        """Let the workers use `session` until it fails. On return they no longer touch it."""
        node = self._config.get_node(node_name)
        link = self._transport.get_link_state(node.site)
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            while link.is_emulated and self._transport.get_clock_offset_ns(node_name) is None:
                await asyncio.sleep(_MIN_REDIAL_DELAY_S)
        exchange = self._exchange
        capacity = _QUEUE_FRAME_COUNT * exchange.max_row_count * exchange.hidden_size * 4
        hold_ns = compute_hold_ns(link, _get_path_rtt_ns(session))
        if node.site == self._config.address.site:
            hold_ns = _MAX_HOLD_NS  # It carries only KV, which is not worth more frequent polls.
        channel: Channel = exchange.channels[index]
        channel.set_fields(
            node_index=self._config.nodes.index(node),
            fd=session.fileno(),
            session_address=get_session_address(session),
            session_lock=create_lock(),
            link=link,
            hold_ns=hold_ns,
            input=ByteQueue(data=np.empty(capacity, np.uint8), capacity=capacity),
            output=ByteQueue(data=np.zeros(capacity, np.uint8), capacity=capacity),
        )
        attachment = self._attachments[index] = _Attachment(node_name, node.site, channel)
        self._update_clock_offset(attachment)
        attach_channel(exchange, channel)
        try:
            await attachment.is_closed.wait()
        finally:
            del self._attachments[index]
            detach_channel(exchange, channel)

    def _close_inbound_channels(self) -> None:
        for index, attachment in self._attachments.items():
            if index >= OUTBOUND_CHANNEL_COUNT:
                attachment.is_closed.set()

    async def _maintain_channels(self) -> None:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            for attachment in self._attachments.values():
                self._update_clock_offset(attachment)
                if not attachment.channel.is_open:
                    attachment.is_closed.set()

    def _update_clock_offset(self, attachment: _Attachment) -> None:
        if attachment.channel.link.is_emulated:
            offset_ns = self._transport.get_clock_offset_ns(attachment.node_name)
            if offset_ns is not None:
                attachment.channel.clock_offset_ns = offset_ns
