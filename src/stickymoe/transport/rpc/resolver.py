"""Resolves the `hosts` of a topology: to connect to peers, and to listen on this machine."""

import asyncio
import concurrent.futures
import contextlib
import functools
import ipaddress
import logging
import math
import socket
import ssl
import threading
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")

# The minimum time from the end of a lookup to the next one of that name.
LOOKUP_INTERVAL_S = 1.0
# A connection uses the last known addresses once a lookup has run for this long.
STALE_ANSWER_DELAY_S = 0.1
PREFETCH_INTERVAL_S = 0.02

logger = logging.getLogger(__name__)


class Resolver:
    """A lookup delays only connections to its own name, and only until that has resolved once."""

    def __init__(self, host_names: Iterable[str]) -> None:
        self._hosts = {name: _Host(name) for name in host_names}

    async def prefetch_addresses(self) -> None:
        """Look up every name, so that the first connection to a peer survives a DNS outage."""
        for host in self._hosts.values():
            if not host.address_ranks:
                host.request_lookup()
                await asyncio.sleep(PREFETCH_INTERVAL_S)

    async def connect_to_host(self, name: str, connect: Callable[[str], Awaitable[T]]) -> T:
        """Return the first successful `connect(ip_address)`, or raise OSError.

        An address whose attempt fails or is cancelled is tried last by the next call, so the
        caller's timeout also skips an address that drops packets.
        """
        host = self._hosts[name]
        failures = []
        for address in await host.list_addresses():
            rank_sign = 1
            try:
                connection = await connect(address)
                rank_sign = -1
                return connection
            except ssl.SSLError:
                raise
            except OSError as error:
                failures.append(f"{address}: {error}")
            finally:
                if address in host.address_ranks:
                    host.address_ranks[address] = rank_sign * time.monotonic()
        raise ConnectionError("; ".join(failures) or f"cannot resolve {name}: {host.lookup_error}")


class _Host:
    """`address_ranks` holds the last successful answer. The lowest rank is tried first."""

    def __init__(self, name: str) -> None:
        self.address_ranks: dict[str, float] = {}
        self.lookup_error = ""
        self._name = name
        self._lookup: asyncio.Future[list[str]] | None = None
        self._stale_answer_time = 0.0
        self._next_lookup_time = -math.inf
        with contextlib.suppress(ValueError):
            self.address_ranks[str(ipaddress.ip_address(name))] = 0.0
            self._next_lookup_time = math.inf

    async def list_addresses(self) -> list[str]:
        self.request_lookup()
        if self._lookup is not None:
            timeout_s = max(0, self._stale_answer_time - time.monotonic())
            has_answer = self.address_ranks or self.lookup_error
            await asyncio.wait([self._lookup], timeout=timeout_s if has_answer else None)
        return sorted(self.address_ranks, key=self.address_ranks.__getitem__)

    def request_lookup(self) -> None:
        if self._lookup is None and time.monotonic() >= self._next_lookup_time:
            self._stale_answer_time = time.monotonic() + STALE_ANSWER_DELAY_S
            self._lookup = asyncio.wrap_future(_start_lookup_thread(self._name))
            self._lookup.add_done_callback(self._store_answer)

    def _store_answer(self, lookup: asyncio.Future[list[str]]) -> None:
        self._lookup, self._next_lookup_time = None, time.monotonic() + LOOKUP_INTERVAL_S
        if (error := lookup.exception()) is None:
            ranks = self.address_ranks
            self.address_ranks = {address: ranks.get(address, 0.0) for address in lookup.result()}
        elif not self.lookup_error:
            logger.warning("DNS lookup failed", extra={"host": self._name, "reason": str(error)})
        self.lookup_error = "" if error is None else str(error)


def get_address_family(ip_address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


@functools.cache
def list_local_addresses(host: str) -> tuple[str, ...]:
    """Return the addresses of `host` that this machine has. Raises OSError if there is none.

    Only the first successful call blocks on DNS.
    """
    addresses, local_addresses = _look_up_addresses(host), []
    for address in addresses:
        with contextlib.suppress(OSError), socket.socket(get_address_family(address)) as probe:
            probe.bind((address, 0))
            local_addresses.append(address)
    if not local_addresses:
        raise OSError(f"this machine does not have the address {' or '.join(addresses)}")
    return tuple(local_addresses)


def create_listeners(host: str, port: int, reuse_port: bool = False) -> list[socket.socket]:
    """Return a non-blocking listener for each local address of `host`. Raises OSError."""
    listeners = []
    with contextlib.ExitStack() as stack:
        for address in list_local_addresses(host):
            family = get_address_family(address)
            listener = socket.create_server((address, port), family=family, reuse_port=reuse_port)
            listeners.append(stack.enter_context(listener))
            listener.setblocking(False)
        stack.pop_all()
    return listeners


def _look_up_addresses(name: str) -> list[str]:
    try:
        records = socket.getaddrinfo(name.encode("idna"), None, type=socket.SOCK_STREAM)
    except UnicodeError as error:
        raise OSError(f"invalid host name: {error}") from None
    return list(dict.fromkeys(str(record[4][0]) for record in records))


def _start_lookup_thread(name: str) -> concurrent.futures.Future[list[str]]:
    """`getaddrinfo` cannot be cancelled. In a pool it would delay other names, and the exit."""
    future: concurrent.futures.Future[list[str]] = concurrent.futures.Future()

    def run_lookup() -> None:
        try:
            future.set_result(_look_up_addresses(name))
        except OSError as error:
            future.set_exception(error)

    threading.Thread(target=run_lookup, name="dns-lookup", daemon=True).start()
    return future
