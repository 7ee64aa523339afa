"""Partitions a home from some sites, and continues its dialogues through the others."""

import asyncio
import random
from collections.abc import Sequence
from functools import partial

from benchmarks.audit.clients import Sender
from benchmarks.audit.end_users import Conversation, create_id, create_shared_requests
from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import Fault
from stickymoe.cluster.keys import DEFAULT_TENANT

HOME_PARTITION_ACTION = "partition_home"
PROBES_PER_API = 32
# A restarted home does not vote on the shards of a blocked site, so one suffices to end its quorum.
BLOCKED_SITE_COUNTS = {"load": 2, "restart": 1}


def plan_partial_partition_rounds(rng: random.Random) -> list[list[Fault]]:
    """In the phase "restart", the home restarts during the partition."""
    rounds = [[Fault(HOME_PARTITION_ACTION, "home", phase)] for phase in BLOCKED_SITE_COUNTS]
    rng.shuffle(rounds)
    return rounds


class PartialPartitionRound(ProbeRound):
    """No probe enters at a blocked site, which would replace the home for being unreachable."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        cluster = self.injector.cluster
        home, *blocked_sites = self._choose_sites(1 + BLOCKED_SITE_COUNTS[fault.phase])
        senders = await self.prepare_next_turns(home, PROBES_PER_API)
        senders += await asyncio.gather(*(self._prepare_post(home) for _ in range(PROBES_PER_API)))
        fault.blocked_directions = tuple(
            direction for site in blocked_sites for direction in ((home, site), (site, home))
        )
        with self.record_fault(fault, home):
            self.injector.proxy.block_directions(fault.blocked_directions)
            if fault.phase == "restart":
                await cluster.restart(home)
            nodes = self.list_nodes(home, *blocked_sites)
            await self.check_requests_end(senders, nodes, f"{fault.action} in {fault.phase}")
            self.injector.proxy.unblock_directions(fault.blocked_directions)

    def _choose_sites(self, site_count: int) -> list[str]:
        """Return sites of distinct zones, as the replicas of a shard are."""
        nodes = self.list_nodes()
        sites_by_zone = {node.zone: node.site for node in self.rng.sample(nodes, len(nodes))}
        return self.rng.sample(list(sites_by_zone.values()), site_count)

    async def _prepare_post(self, site: str) -> Sender:
        """Start a conversation at `site`, and return the sender of its second turn."""
        user, request = (
            self.rng.choice(["", create_id(self.rng)]),
            create_shared_requests(self.rng)[0],
        )
        conversation = Conversation(self.recorder, self.rng, DEFAULT_TENANT, user, key_fraction=0.5)
        request = conversation.create_private_request(request)
        conversation.entry_node = self.injector.cluster.get_node(site).name
        await conversation.run_turn(conversation.create_post(request))
        return partial(self.recorder.post_turn, conversation.create_post(request))
