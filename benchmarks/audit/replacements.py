"""Replaces a partitioned node under its name, and then reconnects its old process to some sites."""

import asyncio
import contextlib
import itertools
import random
import shutil
from collections.abc import AsyncIterator, Iterator, Sequence

from msgspec.structs import replace

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.record import Fault
from benchmarks.audit.rounds import MAX_FAULT_DURATION_S
from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.addresses import LOOPBACK_HOST, PORTS_PER_NODE
from stickymoe.cluster.process import build_command, start_child
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.config.files import write_json_file
from stickymoe.config.node_config import NodeAddress, load_node_config
from stickymoe.errors import ServiceError
from stickymoe.schema import TurnRequest
from tests.support.ports import lease_ports

REPLACEMENT_ACTION = "replace_node"
# These hit the site that the old process will reach, after the successor has caught up.
PEER_ACTIONS = ("kill", "wipe", "old_disk")
SUCCESSOR_NAME = "successor"
PROBE_COUNT = 48
CATCH_UP_TIMEOUT_S = 60.0


def plan_replacement_rounds(rng: random.Random) -> list[list[Fault]]:
    rounds = [[Fault(REPLACEMENT_ACTION, "replica", "load")] for _ in range(len(PEER_ACTIONS) + 2)]
    for faults, action in zip(rounds, PEER_ACTIONS, strict=False):
        faults.append(Fault(action, "other", "load"))
    rng.shuffle(rounds)
    return rounds


class ReplacementRound(ProbeRound):
    """The successor has ports of its own. The proxy decides which process a site reaches."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        fault, *peer_faults = faults
        cluster, nodes = self.injector.cluster, self.list_nodes()
        old = self.rng.choice(
            [node for node in nodes if len(cluster.local.get_node_names(node.site)) == 1]
        )
        others = self.list_nodes(old.site)
        peer_site = self.rng.choice(
            [node for node in others if node.zone != old.zone] or others
        ).site
        probes = await self.start_probes(PROBE_COUNT)
        if any(item.action == "old_disk" for item in peer_faults):
            await self.injector.save_snapshot(peer_site)
        partition = self.inject_fault("partition", old.site)
        with self.record_fault(fault, old.site), self._run_successor(old) as successor:
            await self._check_successor_votes(successor, "its start")
            for item in peer_faults:
                await self.injector.revert_fault(self.inject_fault(item.action, peer_site))
                await cluster.wait_until_caught_up(peer_site)
            # The old process needs its zone's experts, and a replica in another zone for a quorum.
            zone_sites = {node.site for node in others if node.zone == old.zone}
            old_sites = {peer_site} if peer_site in zone_sites else {peer_site, *zone_sites}
            async with self._split_cluster(successor, old_sites):
                await self.injector.revert_fault(partition)
                await asyncio.sleep(2 * MAX_FAULT_DURATION_S)
                requests = await asyncio.gather(
                    *(self._send_to_both(probe, old) for probe in probes)
                )
            await asyncio.sleep(MAX_FAULT_DURATION_S)  # Both processes can now reach every site.
            cluster.kill(old.site)
            await self._check_successor_votes(successor, "its predecessor's exit")
            await asyncio.gather(
                *(probe.run_turn(*pair) for probe, pair in zip(probes, requests, strict=True))
            )
        shutil.rmtree(old.data_dir)
        shutil.move(successor.data_dir, old.data_dir)
        await cluster.restart(old.site)
        await self.check_nodes_are_ready("after a replacement")

    @contextlib.contextmanager
    def _run_successor(self, old: ClusterNode) -> Iterator[ClusterNode]:
        """Start the node of `old` on an empty disk. Its outgoing connections bypass the proxy."""
        directory, description = self.injector.cluster.local.directory, self.recorder.cluster
        config_file = directory.get_config_file(old.name)
        config = load_node_config(config_file)
        with (
            lease_ports(PORTS_PER_NODE) as port,
            directory.get_log_file(old.name).open("ab") as log,
        ):
            address = replace(
                config.address, http_port=port, peer_port=port + 1, expert_port=port + 2
            )
            self._addresses: tuple[NodeAddress, NodeAddress] = config.address, address
            addresses = tuple(
                address
                if node.name == old.name
                else load_node_config(directory.get_config_file(node.name)).address
                for node in config.nodes
            )
            config = replace(
                config, nodes=addresses, data_dir=config.data_dir.with_name(SUCCESSOR_NAME)
            )
            config_file = config_file.with_stem(SUCCESSOR_NAME)
            write_json_file(config_file, config)
            url = f"http://{LOOPBACK_HOST}:{port}"
            successor = replace(old, name=SUCCESSOR_NAME, url=url, data_dir=str(config.data_dir))
            with start_child(build_command("serve", str(config_file)), log, log) as process:
                try:
                    self._redirect_to_successor(self.injector.cluster.sites)
                    self.recorder.set_cluster(
                        replace(description, nodes=(*description.nodes, successor))
                    )
                    yield successor
                finally:
                    process.kill()
                    self.recorder.set_cluster(description)
                    self._redirect_to_successor(())

    def _redirect_to_successor(self, sites: Sequence[str]) -> None:
        old, new = self._addresses
        self.injector.proxy.set_redirects(
            {
                ((site, old.site), getattr(old, name)): ((site, SUCCESSOR_NAME), getattr(new, name))
                for site in sites
                for name in ("peer_port", "expert_port")
            }
        )

    @contextlib.asynccontextmanager
    async def _split_cluster(
        self, successor: ClusterNode, old_sites: set[str]
    ) -> AsyncIterator[None]:
        """Connect `old_sites` only to the old process, and the others only to its successor."""
        old_side = {successor.site, *old_sites}
        new_side = [site for site in self.injector.cluster.sites if site not in old_side]
        directions = [
            *itertools.product(old_side, new_side),
            *itertools.product(new_side, old_side),
        ]
        async with create_session() as session:
            client = NodeClient(session, successor.url, self.injector.cluster.admin_key)
            await client.set_blocked_sites(old_sites)
            self._redirect_to_successor(new_side)
            self.injector.proxy.block_directions(directions)
            yield
            self._redirect_to_successor(self.injector.cluster.sites)
            self.injector.proxy.unblock_directions(directions)
            await client.set_blocked_sites(())

    async def _send_to_both(self, probe: DialogueClient, old: ClusterNode) -> list[TurnRequest]:
        """Send a different turn 1 to each process, and read the dialogue at both after each."""
        requests, names = (
            [probe.create_request(), probe.create_request()],
            (SUCCESSOR_NAME, old.name),
        )
        for name, request in zip(names, requests, strict=True):
            put = await self.recorder.put_turn(name, probe.tenant, probe.dialogue_id, 1, request)
            role = SUCCESSOR_NAME if name == SUCCESSOR_NAME else "predecessor"
            self.coverage[f"turns through a {role}: {put.outcome}"] += 1
            await asyncio.gather(
                *(
                    self.recorder.get_dialogue(node, probe.tenant, probe.dialogue_id)
                    for node in names
                )
            )
        return requests

    async def _check_successor_votes(self, successor: ClusterNode, context: str) -> None:
        async def is_caught_up() -> bool:
            with contextlib.suppress(ServiceError, ConnectionFailedError):
                status = await client.get_status()
                return bool(status["ready"] and not status["catching_up_shards"])
            return False

        async with create_session() as session:
            client = NodeClient(session, successor.url, self.injector.cluster.admin_key)
            if not await wait_until(is_caught_up, CATCH_UP_TIMEOUT_S):
                detail = f"the successor does not vote {CATCH_UP_TIMEOUT_S:g} s after {context}"
                self.add_finding("stalled", successor.site, detail)
