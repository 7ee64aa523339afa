"""A replacement for `socket.getaddrinfo` that serves the names under `.test`."""

import os
import socket
import threading
from collections import Counter

import pytest

from stickymoe.transport.rpc import resolver

TIMEOUT = "timeout"


class FakeDns:
    """`records` maps a name to its addresses, or to TIMEOUT, which blocks until the test ends."""

    def __init__(self):
        self.records = {}
        self.lookup_counts = Counter()
        self.timeout_event = threading.Event()
        self._getaddrinfo = socket.getaddrinfo

    def getaddrinfo(self, host, *arguments, **options):
        name = os.fsdecode(host)
        addresses = self.records.get(name) if name.endswith(".test") else [host]
        self.lookup_counts[name] += 1
        if addresses == TIMEOUT:
            self.timeout_event.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        if addresses is None:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        answers = [self._getaddrinfo(address, *arguments, **options) for address in addresses]
        return [record for answer in answers for record in answer]


@pytest.fixture
def dns(monkeypatch):
    fake_dns = FakeDns()
    monkeypatch.setattr(socket, "getaddrinfo", fake_dns.getaddrinfo)
    monkeypatch.setattr(resolver, "LOOKUP_INTERVAL_S", 0)
    yield fake_dns
    fake_dns.timeout_event.set()
    resolver.list_local_addresses.cache_clear()
