"""Drains, stops and restarts a home, and deletes dialogues while it is down."""

import asyncio
import random
import time
from collections.abc import Sequence

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.disks import list_deleted_keys
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.purge import find_residue
from benchmarks.audit.record import Fault

RESTART_ACTIONS = ("rolling_restart", "stop_and_drain", "kill_and_drain", "delete_while_down")
FAULTS_DURING_DRAIN = (
    ("kill", "home"),
    ("partition", "home"),
    ("kill", "other"),
    ("pause", "other"),
    ("wipe", "other"),
)
ROUNDS_PER_ACTION = 2
PROBE_REPLY_TOKENS = 60
MAX_FAULT_DELAY_S = 1.0
DRAIN_TIMEOUT_S = 180.0


def plan_restart_rounds(rng: random.Random) -> list[list[Fault]]:
    rounds = [[Fault(action, "home", "load")] for action in RESTART_ACTIONS * ROUNDS_PER_ACTION]
    rounds += [
        [Fault("rolling_restart", "home", "load"), Fault(*fields, "drain")]
        for fields in FAULTS_DURING_DRAIN
    ]
    rng.shuffle(rounds)
    return rounds


class RestartRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        fault, *second_faults = faults
        probe, site = await self.start_probe()
        fault.sites, fault.dialogue_id = (site,), probe.dialogue_id
        fault.observed_phase, fault.start_s = fault.phase, time.monotonic()
        self.injector.faults.append(fault)
        match fault.action:
            case "rolling_restart":
                await self._drain_site(probe, site, second_faults)
                await self.injector.cluster.stop(site)
                await self._restart_sites(site)
            case "stop_and_drain":
                await self._stop_during_turn(probe, site)
                await self._restart_and_drain(probe, site)
            case "kill_and_drain":
                await self._restart_and_drain(probe, site)
            case "delete_while_down":
                await self._delete_while_down(probe, site)
        fault.end_s = time.monotonic()

    async def _stop_during_turn(self, probe: DialogueClient, site: str) -> None:
        request = probe.create_request(max_tokens=PROBE_REPLY_TOKENS)
        turn = asyncio.create_task(probe.run_turn(request))
        await asyncio.sleep(self.rng.uniform(0, MAX_FAULT_DELAY_S))
        await asyncio.gather(turn, self.injector.cluster.stop(site))

    async def _restart_and_drain(self, probe: DialogueClient, site: str) -> None:
        await self._restart_sites(site)
        await self._drain_site(probe, site, ())
        await self.set_draining(site, False)

    async def _delete_while_down(self, probe: DialogueClient, site: str) -> None:
        """The entry node restarts too, which loses its pending purge."""
        cluster = self.injector.cluster
        await cluster.stop(site)
        await self.recorder.delete_dialogue(probe.entry_node, probe.tenant, probe.dialogue_id)
        nodes = [node for node in cluster.nodes if node.site == site]
        caches = await find_residue(nodes, list_deleted_keys(self.recorder.operations), "*.kv")
        self.coverage["caches of deleted dialogues at a stopped node"] += len(caches)
        await self._restart_sites(site, cluster.local.nodes[probe.entry_node].site)
        await self.check_deletions("after a restart")

    async def _restart_sites(self, *sites: str) -> None:
        await self.injector.revert_fault(Fault("kill", "", "", sites))

    async def _drain_site(
        self, probe: DialogueClient, site: str, second_faults: Sequence[Fault]
    ) -> None:
        """A drain ends, and no turn that is first sent afterwards has its home at `site`."""

        async def is_drained() -> bool:
            return not any(item.remaining_dialogues for item in await self.set_draining(site))

        for fault in second_faults:
            await self.set_draining(site)
            await asyncio.sleep(self.rng.uniform(0, MAX_FAULT_DELAY_S))
            fault.observed_phase = "load" if await is_drained() else fault.phase
            await self.run_second_fault(fault, site)
        if not await wait_until(is_drained, DRAIN_TIMEOUT_S):
            self.add_finding("stalled", site, f"dialogues remain after {DRAIN_TIMEOUT_S:g} s")
            return
        first_index = len(self.recorder.operations)
        statuses = await self.set_draining(site)
        self.coverage["drained dialogues"] += sum(item.moved_dialogues for item in statuses)
        event = (await probe.run_turn()).event
        source = "a cache" if event and event.usage.cached_tokens else "a rebuild"
        self.coverage[f"drained probes resumed from {source}"] += 1
        await self.injector.cluster.wait_until_caught_up()
        self._check_homes(site, first_index)

    def _check_homes(self, site: str, first_index: int) -> None:
        operations = self.recorder.operations
        earlier_turns = {(item.dialogue_key, item.index) for item in operations[:first_index]}
        for item in operations[first_index:]:
            is_new = item.method == "PUT" and (item.dialogue_key, item.index) not in earlier_turns
            if is_new and item.event and item.event.home == site:
                detail = f"index={item.index} has the drained home {site}"
                self.add_finding("not_drained", item.dialogue_key, detail)
