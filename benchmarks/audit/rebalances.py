"""Runs `stickymoe rebalance` in interrupted, concurrent and mistaken sequences, and with crashes.

No round but `accept_data_loss` loses more than one disk. Each ends with a plain rebalance, which
returns every site to the shard map.
"""

import asyncio
import math
import random
import time
from collections.abc import Sequence
from functools import partial

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.disks import check_copy_counts, list_completions
from benchmarks.audit.probes import COMMAND_TIMEOUT_S, ProbeRound, wait_until
from benchmarks.audit.purge import find_residue
from benchmarks.audit.record import Fault
from benchmarks.audit.rounds import MAX_FAULT_DURATION_S

REBALANCE_ACTIONS = (
    "retire",
    "add_site",
    "random_commands",
    "kill_all_sites",
    "lose_site",
    "lose_two_sites",
    "accept_data_loss",
)
FAULTS_DURING_REBALANCE = (
    ("kill", "other", "rebalance"),
    ("kill", "other", "interruption"),
    ("kill", "target", "rebalance"),
    ("wipe", "other", "rebalance"),
    ("partition", "target", "interruption"),
)
PROBE_COUNT = 48
RANDOM_COMMAND_COUNT = 6
MAX_RANDOM_COMMAND_S = 5.0
STALLED_COMMAND_TIMEOUT_S = 12.0
# Exceeds the time for which a replica can lag behind its connected peers.
REPAIR_DELAY_S = 15.0


def plan_rebalance_rounds(action: str, rng: random.Random) -> list[list[Fault]]:
    """A second fault hits the site that moves ("target") or another, at a new map version."""
    names = "retire", "kill_all_sites", "random_commands", "random_commands"
    rounds = [[Fault(name, "target", "load")] for name in names]
    rounds += [
        [Fault(action, "target", "load"), Fault(*fields)] for fields in FAULTS_DURING_REBALANCE
    ]
    rng.shuffle(rounds)
    return rounds


def plan_lost_site_rounds(rng: random.Random) -> list[list[Fault]]:
    """The second fault is what really happened to the sites that the operator declares lost."""
    causes = {
        "lose_site": ("partition", "pause", "kill", "wipe"),
        "lose_two_sites": ("partition", "kill", "kill"),
        "accept_data_loss": ("wipe",),
    }
    rounds = [
        [Fault(action, "target", "load"), Fault(cause, "target", "load")]
        for action in causes
        for cause in causes[action]
    ]
    rng.shuffle(rounds)
    return rounds


class RebalanceRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        fault, second_fault = faults[0], faults[-1]
        self.injector.rebalance_end_s = math.inf
        sites = self._choose_replica_sites()
        probes = await self.start_probes(PROBE_COUNT)
        with self.record_fault(fault, sites[0]):
            match fault.action:
                case "retire" if len(faults) == 1:
                    await self._retire_site(sites[0])
                case "retire":
                    await self._fail_during_rebalance(
                        second_fault, sites[0], f"--retire={sites[0]}"
                    )
                case "add_site":
                    await self.check_command_succeeds("rebalance", f"--retire={sites[0]}")
                    await self._fail_during_rebalance(second_fault, sites[0])
                case "random_commands":
                    await asyncio.gather(self._run_random_commands(), self._run_random_commands())
                    await self.check_dialogues_are_readable("after interrupted commands")
                case "kill_all_sites":
                    await self._kill_all_sites_during_rebalance(sites[0])
                case "lose_site":
                    await self._lose_site(second_fault.action, sites[0])
                case "lose_two_sites":
                    await self._lose_two_sites(second_fault.action, sites, probes)
                case "accept_data_loss":
                    await self._accept_data_loss(sites[:2])
            await self.check_command_succeeds("rebalance")
            for site in self.injector.cluster.sites:
                await self.set_draining(site, False)
            await self.check_dialogues_are_readable("after a rebalance")
            await self.check_nodes_are_ready("after a rebalance")
            await self.check_deletions(f"after {fault.action}")
        self.injector.rebalance_end_s = time.monotonic()

    def _choose_replica_sites(self) -> list[str]:
        """Return three sites that are likely to share shards: those of distinct zones first."""
        zones = {node.site: node.zone for node in self.list_nodes()}
        sites = self.rng.sample(list(zones), len(zones))
        return list(dict.fromkeys([*{zones[site]: site for site in sites}.values(), *sites]))[:3]

    async def _retire_site(self, site: str) -> None:
        if await self.check_command_succeeds("rebalance", f"--retire={site}"):
            crash = self.inject_fault("kill", site)
            residue = await find_residue([node for node in self.list_nodes() if node.site == site])
            self.coverage["retired disks searched for text"] += 1
            for suffix in {item.path.suffix for item in residue}:
                keys = {item.key for item in residue if item.path.suffix == suffix}
                self.add_finding(
                    "not_erased", site, f"{len(keys)} dialogues remain in {suffix} files"
                )
            await self.check_dialogues_are_readable("without a retired site", site)
            await self.injector.revert_fault(crash)

    async def _fail_during_rebalance(self, fault: Fault, target: str, *options: str) -> None:
        async def get_map_version() -> int:
            return int((await self.injector.cluster.get_status(target))["shard_map_version"])

        async def is_triggered() -> bool:
            return command.done() or await get_map_version() >= trigger_version

        step_count = 1 if fault.phase == "interruption" else self.rng.randint(1, 2)
        trigger_version = await get_map_version() + step_count
        run_rebalance = partial(self.check_command_succeeds, "rebalance", *options)
        command = asyncio.create_task(run_rebalance())
        await wait_until(is_triggered, COMMAND_TIMEOUT_S)
        fault.observed_phase = "load" if command.done() else fault.phase
        if fault.phase == "interruption":  # The next command finds every copy complete.
            command.cancel()
            await asyncio.sleep(REPAIR_DELAY_S)
            command = asyncio.create_task(run_rebalance())
        fault.sites = (target if fault.role == "target" else self.choose_other_site(target),)
        self.injector.inject_fault(fault)
        await asyncio.wait([command], timeout=STALLED_COMMAND_TIMEOUT_S)
        await self.check_dialogues_are_readable(
            "with one site down during a rebalance", *fault.sites
        )
        await self.injector.revert_fault(fault)
        await command

    async def _kill_all_sites_during_rebalance(self, site: str) -> None:
        """Count each turn's copies before any catch-up can add one."""
        injector = self.injector
        timeout_s = self.rng.uniform(2, MAX_RANDOM_COMMAND_S)
        await self.run_command("rebalance", f"--retire={site}", timeout_s=timeout_s)
        crash = self.inject_fault("kill", *injector.cluster.sites)
        await asyncio.to_thread(injector.cluster.kill, *crash.sites)
        completions = list_completions(self.recorder.operations)
        disks = {
            name: await asyncio.to_thread(injector.read_disk, name, completions)
            for name in crash.sites
        }
        injector.findings += check_copy_counts(disks, completions)
        self.coverage["turns counted on disks during a rebalance"] += len(completions)
        await injector.revert_fault(crash)

    async def _run_random_commands(self) -> None:
        """Any exit status is valid. The sites that `--lost` names are in fact running."""
        for _ in range(RANDOM_COMMAND_COUNT):
            sites = self.rng.sample(self.injector.cluster.sites, self.rng.choice([0, 1, 1, 2]))
            options = [f"--{self.rng.choice(['retire', 'lost'])}={site}" for site in sites]
            await self.run_command(
                "rebalance", *options, timeout_s=self.rng.uniform(0.5, MAX_RANDOM_COMMAND_S)
            )

    async def _lose_site(self, action: str, site: str) -> None:
        fault = self.inject_fault(action, site)
        await self.check_command_succeeds("rebalance", f"--lost={site}")
        await self.check_dialogues_are_readable("without a lost site", site)
        await self.injector.revert_fault(fault)
        await self.check_dialogues_are_readable("after a lost site returned")
        await asyncio.sleep(MAX_FAULT_DURATION_S)
        await self.check_deletions("after a lost site returned")

    async def _lose_two_sites(
        self, action: str, sites: Sequence[str], probes: Sequence[DialogueClient]
    ) -> None:
        """Save turns at the first two of `sites` only, and then declare those lost in sequence."""
        *lost_sites, lagging_site = sites
        partition = self.inject_fault("partition", lagging_site)
        await asyncio.sleep(MAX_FAULT_DURATION_S)
        for probe in probes:
            probe.entry_node = self.rng.choice(self.list_nodes(lagging_site)).name
        await asyncio.gather(*(probe.run_turn() for probe in probes))
        fault = self.inject_fault(action, *lost_sites)
        await asyncio.sleep(2 * MAX_FAULT_DURATION_S)  # Pending writes to `lagging_site` time out.
        await self.injector.revert_fault(partition)
        options = [f"--lost={site}" for site in lost_sites]
        for selected in (options[:1], options):
            await self.run_command("rebalance", *selected, timeout_s=STALLED_COMMAND_TIMEOUT_S)
        node = self.injector.cluster.get_node(lagging_site).name
        await asyncio.gather(
            *(self.recorder.get_dialogue(node, item.tenant, item.dialogue_id) for item in probes)
        )
        await self.injector.revert_fault(fault)

    async def _accept_data_loss(self, sites: Sequence[str]) -> None:
        """The second disk fails after each third replica has caught up, so no turn may be lost."""
        faults = [self.inject_fault("wipe", sites[0])]
        await asyncio.sleep(REPAIR_DELAY_S)
        faults.append(self.inject_fault("wipe", sites[1]))
        options = [f"--lost={site}" for site in sites]
        for name in ("rebalance", "recover"):
            if await self.run_command(name, *options, timeout_s=STALLED_COMMAND_TIMEOUT_S) == 0:
                self.add_finding("not_refused", name, "succeeded without --accept-data-loss")
        if await self.check_command_succeeds("recover", *options, "--accept-data-loss"):
            await self.check_dialogues_are_readable("after --accept-data-loss", *sites)
        await asyncio.gather(*map(self.injector.revert_fault, faults))
