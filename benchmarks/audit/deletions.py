"""Deletes dialogues whose caches have moved, while a site that has them is down or cut off."""

import asyncio
import itertools
import random
import statistics
import time
from collections.abc import Sequence

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.purge import Residue, find_kv_chunks, find_residue, read_kv_chunks
from benchmarks.audit.record import Fault
from benchmarks.audit.rounds import (
    MAX_FAULT_DURATION_S,
    STANDBY_MIN_CONTEXT_LIMIT,
    STANDBY_PROBE_MESSAGE_CHARACTERS,
)

DELETION_ACTION = "delete_dialogues"
# What moves the caches before the deletion.
PHASES = ("load", "drain", "failover", "drain_and_failover")
ACTIONS_DURING_DELETION = (
    "kill",
    "pause",
    "partition",
    "partial_partition",
    "block_inbound",
    "old_disk",
)
PROBE_COUNT = 12
PROBE_MESSAGE_CHARACTERS = 140  # Nearly one KV block.
SPILL_TIMEOUT_S = 5.0
# Equal system messages and marker prefixes give dialogues up to a tenth of a probe's KV in common.
MAX_COMMON_KV_FRACTION = 0.2


def plan_deletion_rounds(rng: random.Random) -> list[list[Fault]]:
    actions = rng.sample(ACTIONS_DURING_DELETION, len(ACTIONS_DURING_DELETION))
    rounds = [[Fault(DELETION_ACTION, "home", phase)] for phase in PHASES]
    rounds += [
        [Fault(DELETION_ACTION, "home", phase), Fault(action, "home", "deletion")]
        for phase, action in zip(itertools.cycle(PHASES), actions)
    ]
    rng.shuffle(rounds)
    return rounds


class DeletionRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        fault, *second_faults = faults
        start_time_s = time.time()
        with self.record_fault(fault):
            long_count = int(self.recorder.max_context_tokens >= STANDBY_MIN_CONTEXT_LIMIT)
            probes = await self.start_probes(long_count, STANDBY_PROBE_MESSAGE_CHARACTERS)
            probes += await self.start_probes(PROBE_COUNT, PROBE_MESSAGE_CHARACTERS)
            chunks = {
                item.key: read_kv_chunks(item.path) for item in await self._wait_for_spills(probes)
            }
            await self._move_caches(probes, fault.phase)
            self.coverage["spill files of deleted probes"] += len(
                await self._wait_for_spills(probes)
            )
            if second_faults:
                await self._delete_during_fault(probes, second_faults[0])
            else:
                await self._delete_probes(probes, self.rng.choice(self.injector.cluster.sites))
            await self.check_deletions(f"after a deletion in {fault.phase}")
            await self._check_kv_is_purged(chunks, start_time_s)

    async def _wait_for_spills(self, probes: Sequence[DialogueClient]) -> list[Residue]:
        keys = {f"{probe.tenant}/{probe.dialogue_id}" for probe in probes}
        files: list[Residue] = []

        async def are_spilled() -> bool:
            files[:] = await find_residue(self.list_nodes(), keys, "*.kv")
            return keys == {item.key for item in files}

        await wait_until(are_spilled, SPILL_TIMEOUT_S)
        return files

    async def _find_cache_site(self, probes: Sequence[DialogueClient]) -> str:
        sites = [item.node.site for item in await self._wait_for_spills(probes)]
        return statistics.mode(sites or self.injector.cluster.sites)

    async def _move_caches(self, probes: Sequence[DialogueClient], phase: str) -> None:
        if "drain" in phase:
            site = await self._find_cache_site(probes)
            await self.check_command_succeeds("drain", site)
            await self.set_draining(site, False)
        if "failover" in phase:
            site = await self._find_cache_site(probes)
            partition = self.inject_fault("partition", site)
            for probe in probes:
                probe.entry_node = self.rng.choice(self.list_nodes(site)).name
            await asyncio.gather(*(probe.run_turn() for probe in probes))
            await self.injector.revert_fault(partition)

    async def _delete_during_fault(self, probes: Sequence[DialogueClient], fault: Fault) -> None:
        """The entry site crashes before the fault ends, so it cannot retry a purge."""
        site = await self._find_cache_site(probes)
        entry_site = self.choose_other_site(site)
        fault.sites, fault.probe_home, fault.observed_phase = (site,), entry_site, fault.phase
        if fault.action == "old_disk":  # The site first purges, and then gets the data back.
            await self.injector.save_snapshot(site)
            await self._delete_probes(probes, entry_site)
        self.injector.inject_fault(fault)
        await asyncio.sleep(self.rng.uniform(0, MAX_FAULT_DURATION_S))
        await self._delete_probes(probes, entry_site)
        await self.check_deletions(f"after a deletion during {fault.action} of {site}", site)
        crash = self.inject_fault("kill", entry_site)
        await asyncio.gather(*map(self.injector.revert_fault, (fault, crash)))

    async def _delete_probes(self, probes: Sequence[DialogueClient], entry_site: str) -> None:
        senders = [probe.send_deletion for probe in probes]
        await self.check_requests_succeed(
            senders, [self.injector.cluster.get_node(entry_site)], "DELETE"
        )

    async def _check_kv_is_purged(self, chunks: dict[str, set[int]], start_time_s: float) -> None:
        """New short dialogues reuse the blocks of the deleted ones, and spill them."""
        await self._wait_for_spills(await self.start_probes(2 * PROBE_COUNT))
        found_chunks = await asyncio.to_thread(
            find_kv_chunks, self.list_nodes(), set().union(*chunks.values()), start_time_s
        )
        self.coverage["deleted caches searched for in other spill files"] += len(chunks)
        for key, own_chunks in chunks.items():
            if (count := len(own_chunks & found_chunks)) > MAX_COMMON_KV_FRACTION * len(own_chunks):
                self.add_finding(
                    "not_purged", key, f"{count} of {len(own_chunks)} KV chunks are on disk"
                )
