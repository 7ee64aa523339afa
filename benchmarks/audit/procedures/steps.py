"""The procedures. Each runs while the clients do, and returns a check for after their end."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from benchmarks.audit.checker import find_history, group_by_dialogue
from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.conversation_checker import convert_user_deletions
from benchmarks.audit.openai_checker import convert_posts
from benchmarks.audit.procedures.deployment import Deployment
from benchmarks.audit.record import Finding, Operation
from benchmarks.audit.recorder import Recorder, open_recorder
from benchmarks.audit.replies import check_replies
from stickymoe.bench.concurrency import run_bounded
from stickymoe.config.topology import Site, Topology
from stickymoe.turn_log.service import SECONDS_PER_DAY

TURNS_PER_STEP = 100
READ_CONCURRENCY = 32
RESTORED_SITE_COUNT = 3

FinalCheck = Callable[[], Awaitable[list[Finding]]]


@dataclass
class Procedures:
    topology: Topology
    deployment: Deployment
    recorder: Recorder
    rng: random.Random
    create_deployment: Callable[[str], Deployment]

    async def wait_for_turns(self) -> None:
        turns = self.recorder.completed_turns
        expected_count = len(turns) + TURNS_PER_STEP

        async def has_turns() -> bool:
            return len(turns) >= expected_count

        await self.deployment.wait_for_state(f"{expected_count} turns are saved", has_turns)

    async def lose_four_sites(self) -> None:
        """Wipe two sites, wait for healing, wipe two more, and start all four on empty disks."""
        deployment, cluster = self.deployment, self.deployment.cluster
        sites = self.rng.sample(cluster.sites, len(cluster.sites))
        for start_index in (0, 2):
            deployment.print_step(f"wipe {', '.join(sites[start_index : start_index + 2])}")
            await asyncio.to_thread(cluster.wipe, *sites[start_index : start_index + 2])
            if not start_index:
                await deployment.wait_for_holders(sites[2:])
            await self.wait_for_turns()
        await cluster.restart(*sites[:4])
        await deployment.wait_for_holders(sites)

    async def change_site(self) -> None:
        """Add a site, and then retire and remove one of the first ones."""
        deployment, (retired, *others) = self.deployment, self.topology.sites
        added = replace(others[-1], name="added")
        await self._change_topology(retired, *others, added)
        await deployment.restart_sites(deployment.cluster.sites)
        await deployment.run_command("rebalance")
        await deployment.wait_for_holders(deployment.cluster.sites)
        await self._retire_nodes(
            retired.name, deployment.cluster.local.get_node_names(retired.name)
        )
        await self._change_topology(*others, added)
        await deployment.restart_sites(deployment.cluster.sites)
        await deployment.wait_for_holders(deployment.cluster.sites)

    async def change_node(self) -> None:
        """Add a node to a site, and then retire and remove it."""
        deployment, (*others, site) = self.deployment, self.topology.sites
        await self._change_topology(*others, replace(site, node_count=site.node_count + 1))
        await deployment.restart_sites(deployment.cluster.sites)
        await deployment.run_command("rebalance")
        await deployment.wait_for_holders(deployment.cluster.sites)
        await self._retire_nodes(name := f"{site.name}-{site.node_count}", [name])
        await self._change_topology(*others, site)
        await deployment.restart_sites(deployment.cluster.sites)
        await deployment.wait_for_holders(deployment.cluster.sites)

    async def _change_topology(self, *sites: Site) -> None:
        await self.deployment.write_files(replace(self.topology, sites=sites), "--change-sites")
        self.recorder.set_cluster(self.deployment.cluster.local.description)

    async def _retire_nodes(self, name: str, node_names: list[str]) -> None:
        await self.wait_for_turns()
        await self.deployment.run_command("rebalance", f"--retire={name}")
        await self.deployment.drain_nodes(name)
        await asyncio.to_thread(self.deployment.cluster.local.stop_nodes, node_names, 60)

    async def expire_tombstones(self) -> FinalCheck:
        """Use an end user's id again after its erasure, and erase that end user again."""
        async with open_recorder(self.recorder.cluster) as recorder:
            client = DialogueClient(recorder, self.rng, dialogue_id="reused-0")
            assert client.user is not None
            node, tenant, key, findings = client.entry_node, client.tenant, client.dialogue_id, []
            lifetime_s = self.topology.tombstone_days * SECONDS_PER_DAY

            async def is_saved() -> bool:
                request = client.create_request()
                return (await client.send_request(request)).event is not None

            await self.deployment.wait_for_state("the id is used", is_saved)
            for _ in range(2):
                start_s = time.monotonic()
                await recorder.delete_user(tenant, client.user, node)
                if (await recorder.get_dialogue(node, tenant, key)).outcome != "not_found":
                    findings.append(Finding("not_erased", key, "GET finds it after the erasure"))
                await self.deployment.wait_for_state("the id is used again", is_saved)
                if (elapsed_s := time.monotonic() - start_s) < lifetime_s:
                    findings.append(Finding("expired_early", key, f"after {elapsed_s:.1f} s"))
                turns = (await recorder.get_dialogue(node, tenant, key)).turns or []
                listing = await recorder.list_dialogues(tenant, client.user, 10, node)
                if (len(turns), listing.listed_ids) != (1, (key,)):
                    findings.append(Finding("wrong", key, f"{turns=}, {listing.listed_ids=}"))

        async def get_findings() -> list[Finding]:
            return findings

        return get_findings

    async def back_up(self) -> FinalCheck:
        """Back up under load. Afterwards, restore into fewer sites, and compare every dialogue."""
        await self.wait_for_turns()
        path, start_s = str(self.deployment.root / "dialogues.backup"), time.monotonic()
        await self.deployment.run_command("backup", path)
        end_s = time.monotonic()

        async def check_restore() -> list[Finding]:
            sites, restored = (
                self.topology.sites[:RESTORED_SITE_COUNT],
                self.create_deployment("new"),
            )
            names = {name for site in sites for name in (site.name, site.zone)}
            links = tuple(link for link in self.topology.links if names.issuperset(link.between))
            await restored.start_cluster(
                replace(self.topology, sites=sites, links=links, log_shards=16)
            )
            await restored.run_command("restore", path)
            operations, _ = convert_posts(convert_user_deletions(self.recorder.operations))
            dialogues = group_by_dialogue(operations)
            async with open_recorder(restored.cluster.local.description) as recorder:

                async def read_dialogue(key: str) -> None:
                    await DialogueClient(recorder, self.rng, *key.split("/")).read_dialogue()

                await run_bounded(read_dialogue, sorted(dialogues), READ_CONCURRENCY)
            reads = group_by_dialogue(recorder.operations)
            turn_count = sum(len(items[-1].turns or ()) for items in reads.values())
            restored.print_step(f"{turn_count} restored turns are compared and recomputed")
            return check_replies(self.topology.model, list(reads.values())) + [
                Finding(kind, key, "in the restored cluster")
                for key, items in dialogues.items()
                for kind in _check_restored_dialogue(items, reads[key][-1], start_s, end_s)
            ]

        return check_restore


def _check_restored_dialogue(
    operations: list[Operation], read: Operation, start_s: float, end_s: float
) -> Iterator[str]:
    """The backup ran from `start_s` to `end_s`."""
    turns, history = read.turns or [], find_history(operations)
    deletions = [item for item in operations if item.method == "DELETE"]
    saved = [item.index + 1 for item in operations if item.event and item.end_s < start_s]
    may_be_deleted = not turns and any(item.start_s < end_s for item in deletions)
    if len(turns) < max(saved, default=0) and not may_be_deleted:
        yield "lost"
    if turns and any(item.outcome == "ok" and item.end_s < start_s for item in deletions):
        yield "not_deleted"
    if any(turn.reply != original.reply for turn, original in zip(turns, history, strict=False)):
        yield "changed"
    if len(turns) > len(history) and not deletions:
        yield "invented"
