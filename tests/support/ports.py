"""Loopback port ranges that no other test process on this machine uses."""

import contextlib
import random
import socket
from pathlib import Path

FIRST_PORT = 12_000
# Below the ephemeral range if possible, so no outgoing connection takes a stopped node's port.
_FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
LAST_PORT = max(16_000, min(32_000, _FIRST_EPHEMERAL_PORT))
BLOCK_SIZE = 8

_scopes = [contextlib.ExitStack()]


@contextlib.contextmanager
def open_port_scope():
    """On exit, release what `reserve_ports` reserved inside the context."""
    _scopes.append(contextlib.ExitStack())
    try:
        yield
    finally:
        _scopes.pop().close()


def reserve_ports(port_count):
    """Return the first of `port_count` consecutive free ports, reserved in the current scope."""
    return _scopes[-1].enter_context(lease_ports(port_count))


@contextlib.contextmanager
def lease_ports(port_count):
    """Yield the first of `port_count` consecutive free ports, reserved inside the context."""
    base_ports = list(range(FIRST_PORT, LAST_PORT - port_count, BLOCK_SIZE))
    random.SystemRandom().shuffle(base_ports)
    for base_port in base_ports:
        with contextlib.ExitStack() as locks:
            try:
                _lock_ports(locks, base_port, port_count)
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"no {port_count} consecutive free ports in {FIRST_PORT}-{LAST_PORT}")


def _lock_ports(locks, base_port, port_count):
    # An abstract Unix socket is a machine-wide lock that the kernel releases at process exit.
    for block_port in range(base_port, base_port + port_count, BLOCK_SIZE):
        lock = locks.enter_context(socket.socket(socket.AF_UNIX))
        lock.bind(f"\0stickymoe-test-ports-{block_port}")
    for port in range(base_port, base_port + port_count):
        socket.create_server(("127.0.0.1", port)).close()
