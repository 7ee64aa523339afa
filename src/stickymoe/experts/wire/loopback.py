"""An exchange that is its own peer, so that one thread runs both sides of the wire protocol."""

import contextlib
import os
import select
import socket
from collections.abc import Iterator

import numpy as np
from OpenSSL import SSL

from stickymoe.config.node_config import NodeConfig
from stickymoe.experts.exchange.allocation import PoolSizes, create_exchange
from stickymoe.experts.exchange.channel import ByteQueue, Channel
from stickymoe.experts.exchange.state import LOCAL_PEER, WAKEUP_KEY, Exchange
from stickymoe.experts.wire.sockets import attach_channel
from stickymoe.kernels.structs import Decoder
from stickymoe.native.atomic import create_lock
from stickymoe.native.poller import create_poller, register_reader
from stickymoe.transport.emulation.link_emulator import LinkState
from stickymoe.transport.sessions.openssl import get_session_address

PEER_INDICES = (1, 2)


@contextlib.contextmanager
def open_loopback_exchange(
    config: NodeConfig, decoder: Decoder, pool_sizes: PoolSizes
) -> Iterator[Exchange]:
    """Yield an exchange that splits its calls over two TLS socket pairs, and serves them."""
    exchange = create_exchange(decoder, config.topology.policies, 1, pool_sizes)
    peer_masks = [1 << peer_index for peer_index in PEER_INDICES]
    holders = np.resize(peer_masks, decoder.num_layers * decoder.num_experts) | 1 << LOCAL_PEER
    for index in range(pool_sizes.home_batch_count):
        exchange.batches[index].allowed_peers = sum(peer_masks)
    with contextlib.ExitStack() as stack:
        poller = create_poller(stack.enter_context(select.epoll()).fileno())
        exchange.set_fields(
            holders=holders,
            routing_counts=np.zeros_like(holders),
            peer_count=max(PEER_INDICES) + 1,
            poller=poller,
            urgent_poller=poller,
            wakeup_fd=os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC),
        )
        stack.callback(os.close, exchange.wakeup_fd)
        register_reader(poller, exchange.wakeup_fd, WAKEUP_KEY)
        queue_bytes = 8 * pool_sizes.home_batch_count * exchange.max_row_count * decoder.hidden_size
        for index in PEER_INDICES:
            exchange.peers[index].set_fields(connection_count=1, channel_index=index)
            channels = exchange.channels[index], exchange.channels[index + len(PEER_INDICES)]
            channels[1].is_inbound = True
            sessions = stack.enter_context(_open_session_pair(config))
            for channel, session in zip(channels, sessions, strict=True):
                _attach_session(exchange, channel, session, queue_bytes)
        yield exchange


@contextlib.contextmanager
def _open_session_pair(config: NodeConfig) -> Iterator[list[SSL.Connection]]:
    context = SSL.Context(SSL.TLS_METHOD)
    context.use_certificate_chain_file(config.certificate_file)
    context.use_privatekey_file(config.key_file)
    sockets = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with sockets[0], sockets[1]:
        sessions = [SSL.Connection(context, unix_socket) for unix_socket in sockets]
        sessions[0].set_connect_state()
        sessions[1].set_accept_state()
        pending_sessions = sessions.copy()
        while pending_sessions:
            session = pending_sessions.pop(0)
            try:
                session.do_handshake()
            except SSL.WantReadError:
                pending_sessions.append(session)
        yield sessions


def _attach_session(
    exchange: Exchange, channel: Channel, session: SSL.Connection, queue_bytes: int
) -> None:
    channel.set_fields(
        fd=session.fileno(),
        session_address=get_session_address(session),
        session_lock=create_lock(),
        link=LinkState(),
        input=ByteQueue(data=np.empty(queue_bytes, np.uint8), capacity=queue_bytes),
        output=ByteQueue(data=np.empty(queue_bytes, np.uint8), capacity=queue_bytes),
    )
    attach_channel(exchange, channel)
