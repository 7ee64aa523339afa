"""Typed descriptions of remote methods, and the error of a call that got no answer."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec

from stickymoe.errors import UnavailableError

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")

ItemCallback = Callable[[Any], None]
OutcomeCallback = Callable[[ResponseT | Exception], None]
"""Gets a response or an error, exactly once. It may be called before its caller returns."""


class PeerUnavailableError(UnavailableError):
    """The peer gave no valid response. Its handler may or may not have run."""


class ConnectionLostError(PeerUnavailableError):
    """A working connection was closed while the peer was reachable, so a new one may succeed."""


class Method(Generic[RequestT, ResponseT]):
    """A remote method. The types are anything that msgspec can encode as MessagePack.

    `item_type` is the type of a streaming method's items. Methods with `is_bulk` use a separate
    connection, so that their packet losses do not delay other calls.
    """

    def __init__(
        self,
        name: str,
        request_type: type[RequestT],
        response_type: type[ResponseT],
        item_type: Any = Any,
        *,
        is_bulk: bool = False,
    ) -> None:
        self.name = name
        self.is_bulk = is_bulk
        self.request_decoder = msgspec.msgpack.Decoder(request_type)
        self.response_decoder = msgspec.msgpack.Decoder(response_type)
        self.item_decoder = msgspec.msgpack.Decoder(item_type)


@dataclass(frozen=True)
class Registration:
    """A method and its handler. Only the handlers of streams are cancelled with their caller."""

    method: Method[Any, Any]
    handler: Callable[..., Any]
    is_stream: bool
    cancel_delay_s: float = 0.0
    """How long the handler of a stream outlives its connection."""
    uses_callback: bool = False
