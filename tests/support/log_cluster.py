"""Real turn logs, with TLS transports and SQLite files, in one event loop."""

import asyncio
import shutil
from contextlib import suppress

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.messages import GetProgress
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.service import TurnLog
from tests.support.disks import read_file_bytes
from tests.support.transports import FINGERPRINT

WAIT_TIMEOUT_S = 60


class LogNode:
    def __init__(self, config, timeouts):
        self.config, self.timeouts = config, timeouts
        self.name = config.name
        self.site = config.address.site
        self.log = None

    async def start(self, fingerprint=FINGERPRINT, **options):
        self.transport = Transport(self.config, fingerprint, timeouts=self.timeouts)
        self.membership = Membership(self.transport)
        self.log = TurnLog(self.config, self.transport, self.membership, **options)
        await self.transport.start()
        await self.membership.start()
        await self.log.start()

    async def stop(self):
        if self.log is not None:
            await self.membership.close()
            await self.transport.close()
            await self.log.close()
            self.log = None

    def release_address(self):
        """Let another process listen there. This one can still open connections."""
        self.transport._server.close()
        for connection in list(self.transport._context.connections):
            connection.close("the address was released")

    async def wipe_disk(self):
        await self.stop()
        shutil.rmtree(self.config.data_dir)

    async def run_on_store(self, function):
        return await self.log._worker.run_job(lambda replica: function(replica.store))

    async def get_stored_payloads(self, key):
        entries = await self.run_on_store(lambda store: store.get_entries(key, 0))
        return [entry.payload for entry in entries]

    async def wait_until_stored(self, key, payloads):
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while True:
                with suppress(UnavailableError):
                    if await self.get_stored_payloads(key) == payloads:
                        return
                await asyncio.sleep(0.01)

    async def append_payloads(self, key, payloads):
        dialogue = self.log.open_dialogue(key)
        await dialogue.take_over()
        for payload in payloads:
            assert await dialogue.append(len(dialogue.payloads), payload)
        self.log._environment._spare_accepts._send_accepts()  # A partition may end right after.
        await asyncio.sleep(0)
        return dialogue

    async def read_dialogue(self, key):
        dialogue = self.log.open_dialogue(key)
        await dialogue.read()
        return dialogue

    def read_disk_bytes(self):
        return read_file_bytes(self.config.data_dir)


class LogCluster:
    def __init__(self, configs, timeouts=None):
        self.nodes = [LogNode(config, timeouts) for config in configs]

    async def start(self):
        await asyncio.gather(*(node.start() for node in self.nodes))

    async def stop(self):
        await asyncio.gather(*(node.stop() for node in self.nodes))

    def get_replicas(self, key):
        log = next(node.log for node in self.nodes if node.log)
        return [node for node in self.nodes if node.name in log.shard_map.get_members(key)]

    def isolate_node(self, node):
        node.transport.set_blocked_sites(other.site for other in self.nodes if other is not node)

    async def replace_process(self, node, data_directory):
        """Isolate `node`, which keeps running, and return its caught-up successor."""
        self.isolate_node(node)
        node.release_address()
        successor = LogNode(replace(node.config, data_dir=data_directory), node.timeouts)
        self.nodes.append(successor)
        await successor.start()
        await self.wait_until_caught_up()
        return successor

    async def wait_until_caught_up(self, timeout_s=WAIT_TIMEOUT_S):
        async with asyncio.timeout(timeout_s):
            while any(node.log and node.log.catching_up_shards for node in self.nodes):
                await asyncio.sleep(0.01)

    def retry_progress_requests(self, monkeypatch):
        """A start skips its waits after a failed `GetProgress`, as on a busy event loop."""
        call = NodeEnvironment.call

        async def call_with_retries(environment, name, request):
            while isinstance(request, GetProgress) and any(
                node.name == name and node.log for node in self.nodes
            ):
                with suppress(UnavailableError):
                    return await call(environment, name, request)
                await asyncio.sleep(0.01)
            return await call(environment, name, request)

        monkeypatch.setattr(NodeEnvironment, "call", call_with_retries)
