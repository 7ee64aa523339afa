"""The interface through which placement controls a node's expert dispatcher."""

from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

ExpertMask: TypeAlias = NDArray[np.bool_]
"""A set of experts, with shape [layer, expert]. A mask is not modified after it is passed on."""

MAX_PEER_COUNT = 62


class Dispatcher(Protocol):
    """Routes a node's expert calls. Every method is called on the event loop and must not block."""

    def set_local_experts(self, mask: ExpertMask) -> None:
        """Compute exactly the experts in `mask`, and refuse calls for any other."""

    def set_peer_experts(self, node_name: str, mask: ExpertMask | None) -> None:
        """Record the experts that may be called on `node_name`; None stops using that node.

        At most `MAX_PEER_COUNT` peers have a mask at any time. Each request goes to the best of
        the site's nodes that have one.
        """

    def set_relay(self, target_node: str, via_node: str | None) -> None:
        """Send calls for `target_node`'s experts to `via_node`, which gathers their outputs.

        None restores direct calls. Both nodes have a mask while the relay is set.
        """

    def get_unconnected_peers(self) -> int:
        """Return the bit mask of the peers with no open connection, direct or through a relay."""

    def get_peer_index(self, node_name: str) -> int:
        """Return the bit of a peer that has a mask. A peer with an empty mask stays connected."""

    def get_routing_counts(self) -> NDArray[np.int64]:
        """Return the cumulative calls of this home's rows, with shape [layer, expert]."""

    def get_peer_latency_s(self, node_name: str) -> float | None:
        """Return the mean latency of an empty call, queueing included, or None before the first."""

    def pop_peer_min_latency_s(self, node_name: str) -> float | None:
        """Return the latency of the fastest call since this method's last use, if there was one."""
