"""Spreads each integrity failure to every node, which discards the KV that it can have touched.

Wrong expert sums reach the KV of other homes, and from there their copies on any node.
`kv_cache/provenance.py` follows them.
"""

import asyncio
import contextlib
import logging
import threading
import time
from collections import Counter

import msgspec
from msgspec.structs import replace

from stickymoe.config.files import load_file, write_json_file
from stickymoe.engine.engine import Engine
from stickymoe.errors import UsageError
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership, Topic
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

FILE_NAME = "integrity-failures.json"
POLL_INTERVAL_S = 0.25
REPORT_TIMEOUT_S = 3.0
MAX_REPORT_PEERS = 64

logger = logging.getLogger(__name__)


class Failures(msgspec.Struct, frozen=True):
    times_ns: dict[str, int] = {}
    """The Unix time of each node's latest failure. It increases even if the clock does not."""


_TOPIC = Topic("integrity.failures", Failures)
_REPORT = Method("integrity.report_failures", Failures, type(None))


class FailureRegistry:
    """Start it before the KV cache, which needs the failures to check its spill files."""

    def __init__(
        self, transport: Transport, peer_fingerprint: str, membership: Membership, engine: Engine
    ) -> None:
        self._config = transport.config
        self._peer_fingerprint = peer_fingerprint
        self._membership = membership
        self._engine = engine
        self._path = transport.config.data_dir / FILE_NAME
        self._failures = Failures()
        self._save_lock = asyncio.Lock()
        self._tasks = TaskSet()
        transport.register(_REPORT, self._receive_report)
        membership.subscribe_liveness(lambda node, _is_alive: self._read_gossip(node))

    async def start(self) -> None:
        with contextlib.suppress(UsageError):  # Gossip replaces a missing or damaged file.
            self._set_failures(load_file(self._path, Failures, "json"))
        self._tasks.spawn_essential_task(self._poll_gossip())

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    def report_failure(self) -> None:
        """Save this node's failure and send it to its peers, within `REPORT_TIMEOUT_S`.

        The node's event loop must not run again, so another thread does both.
        """
        name, times_ns = self._config.name, self._failures.times_ns
        failures = Failures(times_ns | {name: max(time.time_ns(), times_ns.get(name, 0) + 1)})
        thread = threading.Thread(target=asyncio.run, args=[self._send_report(failures)])
        thread.start()
        thread.join(REPORT_TIMEOUT_S)

    async def _send_report(self, failures: Failures) -> None:
        config, membership = self._config, self._membership
        save = asyncio.get_running_loop().run_in_executor(
            None, write_json_file, self._path, failures
        )
        peers = [node for node in config.nodes if node.name != config.name]
        nodes = replace(config.address, peer_port=0), *peers  # The node's transport has the port.
        transport = Transport(replace(config, nodes=nodes), self._peer_fingerprint)
        await transport.start()
        names = sorted(
            (peer.name for peer in peers),
            key=lambda name: (not membership.is_alive(name), membership.get_rtt_s(name)),
        )
        calls = (
            transport.call(name, _REPORT, failures, REPORT_TIMEOUT_S)
            for name in names[:MAX_REPORT_PEERS]
        )
        await asyncio.gather(save, *calls, return_exceptions=True)
        await transport.close()

    async def _receive_report(self, _peer: str, failures: Failures) -> None:
        self._merge_failures(failures)

    async def _poll_gossip(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(POLL_INTERVAL_S))
            for node in self._config.nodes:
                self._read_gossip(node.name)

    def _read_gossip(self, node: str) -> None:
        if (failures := self._membership.get_value(_TOPIC, node)) is not None:
            self._merge_failures(failures)

    def _merge_failures(self, failures: Failures) -> None:
        known_times_ns = self._failures.times_ns
        new_times_ns = {
            node: time_ns
            for node, time_ns in failures.times_ns.items()
            if time_ns > known_times_ns.get(node, 0)
        }
        if new_times_ns:
            cache_count = self._set_failures(Failures(known_times_ns | new_times_ns))
            fields = {"faulty_nodes": list(new_times_ns), "cache_count": cache_count}
            logger.warning("suspect caches discarded", extra=fields)
            self._tasks.spawn_task(self._save_failures())

    def _set_failures(self, failures: Failures) -> int:
        """Return the number of discarded caches."""
        self._failures = failures
        site_values = Counter[str]()
        for node, time_ns in failures.times_ns.items():
            site = node.rpartition("-")[0]  # The node may have left the topology.
            site_values[site] = (site_values[site] + time_ns) % (1 << 63)
        self._membership.publish(_TOPIC, failures, is_urgent=True)
        return self._engine.discard_suspect_caches(site_values)

    async def _save_failures(self) -> None:
        async with contain_failure("save integrity failures"), self._save_lock:
            await asyncio.to_thread(write_json_file, self._path, self._failures)
