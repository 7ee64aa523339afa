"""Chooses among the connections to a peer on a lossy link (journal/lossy-links.md).

A lost packet delays its frame, and those behind it on the same connection, by two round trips.
"""

from stickymoe.experts.calls.node_choice import FRAME_COST_NS
from stickymoe.experts.exchange.channel import Channel
from stickymoe.experts.exchange.state import NEVER_NS, PEER_SLOT_COUNT, Exchange
from stickymoe.native.compiler import kernel
from stickymoe.transport.emulation.link_emulator import PACKET_BYTES

MIN_LOSSY_LINK_PROBABILITY = 0.0025
"""Links with a lower probability of packet loss have one connection per peer."""


@kernel
def choose_channel(exchange: Exchange, peer_index: int) -> Channel:
    """Use the peer's connections in rotation, so that a lost packet delays few other requests.

    Requests that can share a socket write stay on one connection.
    """
    peer = exchange.peers[peer_index]
    channel: Channel = exchange.channels[peer.channel_index]
    if channel.flush_ns == NEVER_NS or not channel.is_open:
        peer.channel_index += PEER_SLOT_COUNT
        peer.channel_index %= PEER_SLOT_COUNT * peer.connection_count
        if not exchange.channels[peer.channel_index].is_open:
            peer.channel_index = peer_index
        channel = exchange.channels[peer.channel_index]
    return channel


@kernel
def choose_duplicate_channel(exchange: Exchange, channel: Channel, byte_count: int) -> Channel:
    """Return the peer's least recently used other connection, for a second copy of a response.

    Return `channel` if there is none, or if a copy of `byte_count` bytes costs more than the
    expected delay from loss.
    """
    link, best_channel, oldest_flush_ns = channel.link, channel, NEVER_NS
    delay_ns = byte_count / PACKET_BYTES * link.loss_probability * 2 * link.rtt_ns
    cost_ns = FRAME_COST_NS + byte_count * link.ns_per_byte * link.sender_count
    if link.loss_probability < MIN_LOSSY_LINK_PROBABILITY or delay_ns < cost_ns:
        return channel
    for position in range(exchange.open_channels.count):
        other = exchange.channels[exchange.open_channels.values[position]]
        is_candidate = other.is_inbound and other.node_index == channel.node_index
        if is_candidate and other.index != channel.index and other.last_flush_ns < oldest_flush_ns:
            best_channel, oldest_flush_ns = other, other.last_flush_ns
    return best_channel
