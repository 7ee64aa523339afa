"""Asynchronous client of the dialogue API.

`NodeClient` makes one attempt at one node. `ClusterClient` retries across nodes, which is safe
because every operation of the API is idempotent.
"""

from stickymoe.client.cluster_client import RECONNECT_DELAY_S, ClusterClient, RetryCallback
from stickymoe.client.event_parser import EventCursor, TokenCallback, TurnEventParser, decode_error
from stickymoe.client.node_client import (
    CONNECT_TIMEOUT_S,
    DEFAULT_SILENCE_TIMEOUT_S,
    ConnectionFailedError,
    NodeClient,
    SilenceTimeoutError,
    create_session,
    get_turn_path,
)

__all__ = [
    "CONNECT_TIMEOUT_S",
    "DEFAULT_SILENCE_TIMEOUT_S",
    "RECONNECT_DELAY_S",
    "ClusterClient",
    "ConnectionFailedError",
    "EventCursor",
    "NodeClient",
    "RetryCallback",
    "SilenceTimeoutError",
    "TokenCallback",
    "TurnEventParser",
    "create_session",
    "decode_error",
    "get_turn_path",
]
