"""Mutual TLS 1.3 handshakes for the expert port.

These use pyOpenSSL because kernels must be able to call the session's library, which the standard
`ssl` module does not expose. Each ALPN protocol name carries a service, a wire version and the
model fingerprint, so nodes that would compute different bits cannot connect.
"""

import asyncio
import socket
from collections.abc import Collection, Sequence

from OpenSSL import SSL

from stickymoe.config.node_config import NodeConfig
from stickymoe.transport.rpc.tls import authenticate_certificate


async def _wait_for_socket(fd: int, is_write: bool) -> None:
    loop = asyncio.get_running_loop()
    is_ready = asyncio.Event()
    (loop.add_writer if is_write else loop.add_reader)(fd, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_writer if is_write else loop.remove_reader)(fd)


class Handshaker:
    """Accepts the ALPN names that `protocols` then holds, and prefers the first."""

    def __init__(self, config: NodeConfig, protocols: Collection[bytes]) -> None:
        self._config = config
        self._protocols = protocols
        context = self._context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.load_verify_locations(config.ca_file)
        context.use_certificate_chain_file(config.certificate_file)
        context.use_privatekey_file(config.key_file)
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        context.set_alpn_select_callback(
            lambda _connection, offered: next(
                filter(offered.__contains__, self._protocols), SSL.NO_OVERLAPPING_PROTOCOLS
            )
        )

    async def perform_handshake(
        self, tcp_socket: socket.socket, offered_protocols: Sequence[bytes] = ()
    ) -> tuple[SSL.Connection, str]:
        """Return the session and the name in the peer's certificate, or raise `OSError`.

        The side that dialled gives `offered_protocols`.
        """
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Detect a peer that vanished without closing, so that its channel is freed and redialled.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 5000)
        session = SSL.Connection(self._context, tcp_socket)
        if offered_protocols:
            session.set_alpn_protos(list(offered_protocols))
            session.set_connect_state()
        else:
            session.set_accept_state()
        while True:
            try:
                session.do_handshake()
                break
            except (SSL.WantReadError, SSL.WantWriteError) as error:
                await _wait_for_socket(tcp_socket.fileno(), isinstance(error, SSL.WantWriteError))
            except SSL.Error as error:
                raise ConnectionError(f"TLS handshake failed: {error}") from error
        certificate = session.get_peer_certificate(as_cryptography=True)
        protocols = offered_protocols or self._protocols
        if certificate is None or session.get_alpn_proto_negotiated() not in protocols:
            names = b", ".join(protocols).decode()
            raise ConnectionError(f"the peer has another wire version or model than {names}")
        return session, authenticate_certificate(self._config, certificate)
