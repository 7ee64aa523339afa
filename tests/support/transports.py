"""Several transports in one process, connected by real TLS sockets on loopback."""

import contextlib

from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs
from tests.support.waiting import wait_until

FINGERPRINT = "test-fingerprint"


@contextlib.asynccontextmanager
async def start_services(services):
    """Start `services` and close them on exit. A test may close one earlier."""
    async with contextlib.AsyncExitStack() as stack:
        for service in services:
            await service.start()
            stack.push_async_callback(service.close)
        yield services


def start_transports(root, topology=None, fingerprint=FINGERPRINT):
    """Return a context manager of one transport per node. `transport.config` is its NodeConfig."""
    configs = create_node_configs(root, topology)
    return start_services([Transport(config, fingerprint) for config in configs])


@contextlib.asynccontextmanager
async def start_memberships(transports):
    """Yield one membership per transport, once each reports all of them alive."""
    names = [transport.config.name for transport in transports]
    async with start_services([Membership(transport) for transport in transports]) as memberships:
        await wait_until(lambda: all(view.is_alive(name) for view in memberships for name in names))
        yield memberships
