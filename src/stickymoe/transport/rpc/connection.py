"""One TLS connection: batching of messages into frames, emulated delivery, and fragmentation."""

import asyncio
import socket
import time
from abc import ABC, abstractmethod
from collections import deque
from dataclasses import dataclass, field
from typing import cast

from stickymoe.config.node_config import NodeConfig
from stickymoe.tasks import TaskSet
from stickymoe.transport.emulation.link_emulator import schedule_frame
from stickymoe.transport.emulation.timer import PreciseTimer
from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.clock import ClockOffset
from stickymoe.transport.rpc.frames import Frame, Message, ProtocolError
from stickymoe.transport.rpc.handshake_limiter import HandshakeLimiter
from stickymoe.transport.rpc.loop_delay import LoopDelay, get_timeout_allowance_s
from stickymoe.transport.rpc.peer import Peer
from stickymoe.transport.rpc.traffic import sent_byte_counts

# Timeouts advance by one interval per tick, so a stall of the local process does not count.
TICK_INTERVAL_S = 0.4
SILENCE_TIMEOUT_S = 2.7
IDLE_TIMEOUT_S = 120.0
KEEP_ALIVE_INTERVAL_S = 5.0
"""A caller with pending calls pings this often while it receives frames."""

_MAX_BATCH_BYTES = 64 << 10
_MAX_BUFFERED_BYTES = 64 << 20
_MAX_HELD_FRAMES = 100_000
_MAX_UNSENT_SOCKET_BYTES = 128 << 10
_MESSAGE_OVERHEAD_BYTES = 32
_FRAME_OVERHEAD_BYTES = 102  # frame header, TLS record, TCP and IP
_TCP_NOTSENT_LOWAT = 25  # `socket` omits it if Python was built against old Linux headers.


@dataclass
class ConnectionContext:
    """What all connections of a node share. `tasks` are cancelled when the transport closes."""

    config: NodeConfig
    fingerprint: str
    timer: PreciseTimer
    loop_delay: LoopDelay
    handshakes: HandshakeLimiter
    connections: set["Connection"] = field(default_factory=set)
    tasks: TaskSet = field(default_factory=TaskSet)


class Connection(asyncio.Protocol, ABC):
    """Delivers a prefix of the messages sent, in order.

    After a blocked link has dropped one frame, the connection drops all later frames too.
    """

    peer: Peer

    def __init__(self, context: ConnectionContext) -> None:
        self.is_closed = False
        self.has_dropped_frames = False
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._stream: asyncio.Transport | None = None
        self._clock = ClockOffset()
        self._silence_s = self._peer_loop_delay_s = 0.0
        self._outbox: list[Message] = [frames.create_hello(context.fingerprint)]
        self._outbox_bytes = 0
        self._last_delivery_ns = 0
        self._writable = asyncio.Event()
        self._fragmenting_bytes = 0
        self._payload_ended = asyncio.Event()
        self._parser = frames.FrameParser()
        self._fragments = frames.FragmentBuffer()
        self._held_frames: deque[tuple[int, Frame]] = deque()
        self._has_received_hello = False

    @abstractmethod
    def check_timeouts(self) -> None:
        """Advance the timeouts by `TICK_INTERVAL_S`."""

    @abstractmethod
    def _handle_message(self, message: Message, frame: Frame) -> None: ...

    @abstractmethod
    def _abort_calls(self, reason: str) -> None: ...

    def _get_overdue_s(self) -> float:
        """Return the part of the silence that neither the link nor an event loop explains."""
        peer_delay_s = max(self.peer.loop_delay_s, self._peer_loop_delay_s)
        return (
            self._silence_s
            - self.peer.link.max_response_delay_s
            - get_timeout_allowance_s(self._context.loop_delay.delay_s, peer_delay_s)
        )

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._context.connections.discard(self)
        self._held_frames.clear()
        self._writable.set()
        if self._stream is not None:
            self._stream.abort()
            self._stream = None
        self._abort_calls(reason)

    def send_message(self, message: Message, payload_bytes: int = 0) -> None:
        """Queue `message`. The messages of one event loop iteration share a frame and a write."""
        if self.is_closed:
            return
        if not self._outbox:
            self._loop.call_soon(self._flush_outbox)
        self._outbox.append(message)
        self._outbox_bytes += payload_bytes + _MESSAGE_OVERHEAD_BYTES
        if self._outbox_bytes > _MAX_BUFFERED_BYTES:
            self.close(f"more than {_MAX_BUFFERED_BYTES} bytes wait for the connection")
        elif self._outbox_bytes > _MAX_BATCH_BYTES:
            self._flush_outbox()

    async def _send_fragments(self, call_id: int, payload: bytes) -> None:
        """Send a `payload` of over `MAX_UNFRAGMENTED_BYTES` as paced fragments."""
        # The receiver closes the connection if incomplete payloads exceed its `FragmentBuffer`.
        while self._fragmenting_bytes + len(payload) > 2 * frames.MAX_PAYLOAD_BYTES:
            self._payload_ended.clear()
            await self._payload_ended.wait()
        self._fragmenting_bytes += len(payload)
        try:
            await self._write_fragments(call_id, payload)
        finally:
            self._fragmenting_bytes -= len(payload)
            self._payload_ended.set()

    async def _write_fragments(self, call_id: int, payload: bytes) -> None:
        link = self.peer.link
        for start in range(0, len(payload), link.fragment_bytes):
            await self._writable.wait()
            if self.is_closed:
                break
            await link.reserve_fragment(self._context.timer)
            part = memoryview(payload)[start : start + link.fragment_bytes]
            self._outbox.append(frames.Fragment(call_id, part))
            self._flush_outbox()

    def _attach_stream(self, stream: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, stream)
        try:
            self._stream.set_write_buffer_limits(_MAX_BATCH_BYTES)
            stream.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_SOCKET_BYTES
            )
        except Exception as error:
            # It would recur on every connection, but the event loop would attribute it to this one.
            reason = "cannot configure a peer socket"
            self._loop.call_exception_handler({"message": reason, "exception": error})
            self.close(reason)
            return
        self._writable.set()
        # Together, the messages queued during the handshake could exceed the frame limit.
        for message in self._take_outbox():
            self._write_frame([message])

    def _take_outbox(self) -> list[Message]:
        messages, self._outbox, self._outbox_bytes = self._outbox, [], 0
        return messages

    def _flush_outbox(self) -> None:
        if self._outbox and self._stream is not None:
            self._write_frame(self._take_outbox())

    def _write_frame(self, messages: list[Message]) -> None:
        stream, link = self._stream, self.peer.link
        if stream is None or stream.is_closing() or self._should_drop_frame():
            return
        body = frames.encode_value(messages)
        sent_byte_counts["sent_control_bytes"] += len(body)
        now_ns = time.monotonic_ns()
        delay_ns = 0
        if link.is_emulated:
            self._last_delivery_ns = schedule_frame(
                link.state, now_ns, len(body) + _FRAME_OVERHEAD_BYTES, self._last_delivery_ns
            )
            delay_ns = self._last_delivery_ns - now_ns
        stream.write(frames.encode_frame(now_ns, delay_ns, self._clock.lower_bound_ns, body))
        if not self._writable.is_set() and stream.get_write_buffer_size() > _MAX_BUFFERED_BYTES:
            self.close(f"the peer left more than {_MAX_BUFFERED_BYTES} bytes unread")

    def _should_drop_frame(self) -> bool:
        if self.peer.link.is_blocked:
            self.has_dropped_frames = True
        return self.has_dropped_frames

    def pause_writing(self) -> None:
        if not self.is_closed:
            self._writable.clear()

    def resume_writing(self) -> None:
        self._writable.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._stream = None
        if not self._held_frames:
            self.close(f"connection lost: {exc}" if exc else "connection closed by the peer")

    def data_received(self, data: bytes) -> None:
        if self.is_closed:
            return
        now_ns = time.monotonic_ns()
        is_timer_pending = bool(self._held_frames)
        try:
            for frame in self._parser.parse_frames(data):
                self._clock.add_sample(frame.sent_ns, now_ns, frame.clock_bound_ns)
                due_ns = frame.sent_ns + frame.delay_ns - self._clock.offset_ns
                if len(frame.messages) == 1 and isinstance(frame.messages[0], frames.Fragment):
                    due_ns = 0  # It has no effect before its payload's last frame, which is timed.
                self._held_frames.append((due_ns, frame))
        except ProtocolError as error:
            self._reject_peer(error)
        if len(self._held_frames) > _MAX_HELD_FRAMES:
            self.close(f"more than {_MAX_HELD_FRAMES} frames wait for the emulated link")
        elif not is_timer_pending:
            self._deliver_due_frames()

    def _deliver_due_frames(self) -> None:
        held_frames = self._held_frames
        try:
            while held_frames and held_frames[0][0] <= time.monotonic_ns():
                self._deliver_frame(held_frames.popleft()[1])
        except ProtocolError as error:
            self._reject_peer(error)
        if held_frames:
            self._context.timer.call_at(held_frames[0][0], self._deliver_due_frames)
        elif self._stream is None:
            self.close("connection closed by the peer")

    def _deliver_frame(self, frame: Frame) -> None:
        if self._should_drop_frame():
            return
        self._silence_s = 0.0
        for message in frame.messages:
            if self._has_received_hello:
                self._handle_message(message, frame)
            else:
                self._check_hello(message)
        if not self.peer.is_reachable:
            self.peer.set_reachable(True)

    def _check_hello(self, message: Message) -> None:
        if not isinstance(message, frames.Hello):
            raise ProtocolError(f"expected Hello, got {type(message).__name__}")
        frames.check_hello(frames.create_hello(self._context.fingerprint), message)
        self._has_received_hello = True

    def _reject_peer(self, error: ProtocolError) -> None:
        self.peer.log_protocol_error(str(error))
        self.peer.set_reachable(False)
        self.close(str(error))
