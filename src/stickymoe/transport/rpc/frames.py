"""The wire format: a fixed header followed by a MessagePack array of messages."""

import struct

import msgspec

PROTOCOL_VERSIONS = range(5, 6)
"""The versions that this release speaks. Two peers need one in common."""
MAX_FRAME_BYTES = 2 << 20
MAX_ITEM_BYTES = 1 << 20
MAX_PAYLOAD_BYTES = 64 << 20
MAX_UNFRAGMENTED_BYTES = 16 << 10

_HEADER = struct.Struct("<Iqqq")


class ProtocolError(Exception):
    """The peer sent data that violates the wire format."""


class _Message(msgspec.Struct, array_like=True, gc=False):
    pass


class Hello(_Message, tag=0):
    """The first message in each direction."""

    max_version: int
    fingerprint: str
    min_version: int | None = None
    """Absent if the peer speaks only `max_version`."""

    @property
    def versions(self) -> range:
        return range(self.min_version or self.max_version, self.max_version + 1)


class Ping(_Message, tag=1):
    loop_delay_s: float = 0.0


class Pong(_Message, tag=2):
    """`needs_clock_bound` requests another ping, because the first carries no clock bound."""

    ping_sent_ns: int
    needs_clock_bound: bool
    loop_delay_s: float = 0.0


class Fragment(_Message, tag=3):
    """A leading part of the payload of the next `Request` or `Response` with this `call_id`."""

    call_id: int
    payload: memoryview


class Request(_Message, tag=4):
    call_id: int
    method: str
    payload: bytes


class Item(_Message, tag=5):
    call_id: int
    payload: bytes


class Response(_Message, tag=6):
    call_id: int
    payload: bytes


class Failure(_Message, tag=7):
    """A handler's exception. `code` is None unless it is a `ServiceError`."""

    call_id: int
    code: str | None
    message: str
    retry_after_s: float = 1.0


class Cancel(_Message, tag=8):
    call_id: int


class Notification(_Message, tag=9):
    """A one-way message."""

    method: str
    payload: bytes


Message = (
    Hello | Ping | Pong | Fragment | Request | Item | Response | Failure | Cancel | Notification
)


class Frame(msgspec.Struct, gc=False):
    """Messages with the sender's timestamps.

    The receiver holds them until `delay_ns` after `sent_ns`. `clock_bound_ns` is the sender's
    `ClockOffset.lower_bound_ns`.
    """

    sent_ns: int
    delay_ns: int
    clock_bound_ns: int
    messages: list[Message]


encode_value = msgspec.msgpack.Encoder().encode
_decode_messages = msgspec.msgpack.Decoder(list[Message]).decode


def create_hello(fingerprint: str, versions: range | None = None) -> Hello:
    versions = versions or PROTOCOL_VERSIONS
    return Hello(versions[-1], fingerprint, versions[0])


def check_hello(local: Hello, peer: Hello) -> None:
    """Raises ProtocolError unless both have a version in common, and the same fingerprint."""
    if max(local.versions.start, peer.versions.start) > min(local.max_version, peer.max_version):
        raise ProtocolError(
            f"the peer speaks protocol versions {peer.versions.start} to {peer.max_version}, "
            f"but this node {local.versions.start} to {local.max_version}"
        )
    if peer.fingerprint != local.fingerprint:
        raise ProtocolError(
            f"the peer has fingerprint={peer.fingerprint!r}, but this node {local.fingerprint!r}"
        )


def encode_payload(value: object, max_bytes: int = MAX_PAYLOAD_BYTES) -> bytes:
    payload = encode_value(value)
    if len(payload) > max_bytes:
        raise ValueError(f"payload of {len(payload)} bytes exceeds the limit of {max_bytes}")
    return payload


def encode_frame(sent_ns: int, delay_ns: int, clock_bound_ns: int, body: bytes) -> bytes:
    return _HEADER.pack(len(body), sent_ns, delay_ns, clock_bound_ns) + body


class FrameParser:
    """Splits a byte stream into frames."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def parse_frames(self, data: bytes) -> list[Frame]:
        """Return the frames that `data` completes. Raises ProtocolError."""
        buffer = self._buffer
        buffer += data
        frames = []
        while len(buffer) >= _HEADER.size:
            body_bytes, sent_ns, delay_ns, clock_bound_ns = _HEADER.unpack_from(buffer)
            if body_bytes > MAX_FRAME_BYTES:
                raise ProtocolError(f"frame of {body_bytes} bytes exceeds {MAX_FRAME_BYTES}")
            end = _HEADER.size + body_bytes
            if len(buffer) < end:
                break
            try:
                messages = _decode_messages(buffer[_HEADER.size : end])
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise ProtocolError(f"malformed frame: {error}") from None
            frames.append(Frame(sent_ns, delay_ns, clock_bound_ns, messages))
            del buffer[:end]
        return frames


class FragmentBuffer:
    """Reassembles the fragmented payloads of one connection, up to `max_bytes` in total."""

    def __init__(self, max_bytes: int = 4 * MAX_PAYLOAD_BYTES) -> None:
        self._max_bytes = max_bytes
        self._byte_count = 0
        self._parts: dict[int, list[memoryview]] = {}

    def add_fragment(self, fragment: Fragment) -> None:
        self._byte_count += len(fragment.payload)
        if self._byte_count > self._max_bytes:
            raise ProtocolError(f"incomplete payloads exceed {self._max_bytes} bytes")
        self._parts.setdefault(fragment.call_id, []).append(fragment.payload)

    def pop_payload(self, call_id: int, last_part: bytes = b"") -> bytes:
        parts = self._parts.pop(call_id, None)
        if parts is None:
            return last_part
        self._byte_count -= sum(map(len, parts))
        return b"".join([*parts, last_part])
