"""Plans rounds of concurrent faults, and aims each fault at a probe turn."""

import asyncio
import itertools
import random
from collections.abc import Collection, Sequence

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.injector import (
    DATA_LOSS_ACTIONS,
    KILL_ACTIONS,
    PARTIAL_PARTITION_ACTIONS,
    SITE_ACTIONS,
    FaultInjector,
)
from benchmarks.audit.record import Fault
from benchmarks.audit.recorder import Recorder
from stickymoe.config.topology import Topology
from stickymoe.schema import CompleteEvent, TokenEvent

ROLES = ("entry", "home", "expert", "replica")
PHASES = ("prefill", "decode", "commit")
# A prefill that other nodes compute parts of. The nearest expert site is the likeliest of them.
LONG_PREFILL = "long_prefill"
LONG_PREFILL_ROLES = ("home", "expert")
LONG_PREFILL_ACTIONS = (
    "kill",
    "pause",
    "block_inbound",
    "block_outbound",
    *PARTIAL_PARTITION_ACTIONS,
)
LONG_PROBE_MESSAGE_CHARACTERS = 2250
MAX_LONG_PREFILL_TRIGGER_DELAY_S = 0.3
# Homes are lost with a context over 10,000 tokens, which has a standby copy, or is being copied.
STANDBY_ACTIONS = ("kill", "pause", "partition", "wipe")
STANDBY_PROBE_MESSAGE_CHARACTERS = 8200
STANDBY_MIN_CONTEXT_LIMIT = 16_384
MAX_STANDBY_DELAY_S = 2.0
TWO_SITE_ACTIONS = (*DATA_LOSS_ACTIONS, "kill", "partition")
ROUND_SIZES = (1, 2, 3)
PROBE_MESSAGE_CHARACTERS = 500
PROBE_REPLY_TOKENS = 12
MAX_PROBE_ATTEMPTS = 20
PROBE_RETRY_DELAY_S = 0.1
PREFILL_TRIGGER_DELAY_S = 0.04
TRIGGER_TOKEN_COUNTS = {"prefill": 0, LONG_PREFILL: 0, "decode": 5, "commit": PROBE_REPLY_TOKENS}
# Exceeds the failure detector's 1.2-1.6 s and the transport's 3 s of silence.
MAX_FAULT_DURATION_S = 4.0
# A node's start adds several seconds to its outage.
MAX_RESTART_DELAY_S = 1.0
PAUSED_ENTRY_TIMEOUT_S = 2.0


def plan_rounds(rng: random.Random, max_context_tokens: int = 0) -> list[list[Fault]]:
    """Return every combination of action, role and phase once, and a cluster restart per phase.

    A round has at most one fault that loses writes, which is the limit with three replicas.
    A `max_context_tokens` of at least `STANDBY_MIN_CONTEXT_LIMIT` adds rounds for standby copies.
    """
    faults = list(itertools.starmap(Fault, itertools.product(SITE_ACTIONS, ROLES, PHASES)))
    faults += itertools.starmap(
        Fault, itertools.product(LONG_PREFILL_ACTIONS, LONG_PREFILL_ROLES, [LONG_PREFILL])
    )
    rng.shuffle(faults)
    faults.sort(key=lambda fault: fault.action in DATA_LOSS_ACTIONS)
    sizes = list(ROUND_SIZES) * (len(faults) // sum(ROUND_SIZES))
    rounds = [[faults.pop()] for _ in sizes]
    for round_faults, size in zip(rounds, sizes, strict=True):
        round_faults.extend(faults.pop() for _ in range(size - 1))
    rounds += [[Fault("cluster_restart", "all", phase)] for phase in PHASES]
    if max_context_tokens >= STANDBY_MIN_CONTEXT_LIMIT:
        rounds += [
            [Fault(action, "home", phase, has_standby_history=True)]
            for action, phase in itertools.product(STANDBY_ACTIONS, PHASES)
        ]
    rng.shuffle(rounds)
    return rounds


def plan_two_site_rounds(rng: random.Random) -> list[list[Fault]]:
    """Fail two sites that have saved a turn, in every pair of ways. Needs five replicas."""
    rounds = [
        [Fault(action, "replica", rng.choice(PHASES)) for action in actions]
        for actions in itertools.combinations_with_replacement(TWO_SITE_ACTIONS, 2)
    ]
    rng.shuffle(rounds)
    return rounds


class RoundRunner:
    def __init__(
        self, topology: Topology, injector: FaultInjector, recorder: Recorder, rng: random.Random
    ) -> None:
        self._topology = topology
        self._injector = injector
        self._cluster = injector.cluster
        self._recorder = recorder
        self._rng = rng

    async def run_round(self, faults: Sequence[Fault]) -> None:
        """A fault on a single site lasts until its probe turn has completed without that site."""
        clients: list[DialogueClient] = []
        for fault in faults:
            used_sites = {site for other in faults for site in other.sites}
            clients.append(await self._prepare_probe(fault, used_sites))
        is_single_site = sum(len(fault.sites) for fault in faults) == 1
        async with asyncio.TaskGroup() as tasks:
            for fault, client in zip(faults, clients, strict=True):
                injected = asyncio.Event()
                probe = tasks.create_task(self._run_probe(fault, client, injected))
                tasks.create_task(
                    self._end_fault(fault, injected, probe if is_single_site else None)
                )

    async def _prepare_probe(self, fault: Fault, used_sites: Collection[str]) -> DialogueClient:
        """Start dialogues until the site with `fault.role` is not another fault's target."""
        character_count = LONG_PROBE_MESSAGE_CHARACTERS if fault.phase == LONG_PREFILL else 0
        if fault.has_standby_history:
            character_count = STANDBY_PROBE_MESSAGE_CHARACTERS
        while not fault.sites or fault.sites[0] in used_sites:
            client = DialogueClient(self._recorder, self._rng)
            event = (
                await client.run_turn(client.create_request(character_count, max_tokens=1))
            ).event
            assert event is not None, f"turn 0 of probe {client.dialogue_id} was rejected"
            entry = self._rng.choice([n for n in self._cluster.nodes if n.site != event.home])
            client.entry_node, fault.dialogue_id = entry.name, client.dialogue_id
            fault.sites = await self._find_sites(fault.role, entry.site, event)
            fault.probe_home = event.home
        if fault.has_standby_history:
            await asyncio.sleep(self._rng.uniform(0, MAX_STANDBY_DELAY_S))
        if fault.action == "old_disk":
            await self._injector.save_snapshot(fault.sites[0])
            await client.run_turn()
            client.entry_node = entry.name
        return client

    async def _find_sites(
        self, role: str, entry_site: str, event: CompleteEvent
    ) -> tuple[str, ...]:
        match role:
            case "entry":
                return (entry_site,)
            case "home":
                return (event.home,)
            case "replica":
                return (self._rng.choice([site for site in event.saved_on if site != event.home]),)
            case "expert":
                return (await self._find_expert_site(event.home),)
        return tuple(self._cluster.sites)

    async def _find_expert_site(self, home: str) -> str:
        """Return the nearest site that holds an expert which `home` lacks."""
        local_experts = (await self._cluster.get_status(home))["experts"]
        sites: list[str] = self._cluster.sites
        for site in sorted(sites, key=lambda site: self._topology.get_link(home, site).rtt_ms):
            experts = (await self._cluster.get_status(site))["experts"]
            if any(set(ids) - set(local_experts[layer]) for layer, ids in experts.items()):
                return site
        raise ValueError(f"home={home} holds every expert, so it has no expert site")

    async def _run_probe(
        self, fault: Fault, client: DialogueClient, injected: asyncio.Event
    ) -> None:
        def inject_once(observed_phase: str) -> None:
            if not injected.is_set():
                self._injector.inject_fault(fault)
                fault.observed_phase = observed_phase
                injected.set()
                if (fault.action, fault.role) == ("pause", "entry"):
                    loop.call_later(PAUSED_ENTRY_TIMEOUT_S, attempt.cancel)

        def inject_at_trigger(progress: TokenEvent) -> None:
            if progress.token_count >= TRIGGER_TOKEN_COUNTS[fault.phase]:
                inject_once("commit" if progress.token_count == PROBE_REPLY_TOKENS else "decode")

        loop = asyncio.get_running_loop()
        character_count, trigger_delay_s = PROBE_MESSAGE_CHARACTERS, PREFILL_TRIGGER_DELAY_S
        if fault.phase == LONG_PREFILL:
            character_count = LONG_PROBE_MESSAGE_CHARACTERS
            trigger_delay_s = self._rng.uniform(trigger_delay_s, MAX_LONG_PREFILL_TRIGGER_DELAY_S)
        request = client.create_request(character_count, PROBE_REPLY_TOKENS)
        for _ in range(MAX_PROBE_ATTEMPTS):
            attempt = asyncio.create_task(client.send_request(request, inject_at_trigger))
            await asyncio.wait([attempt], timeout=trigger_delay_s)
            if TRIGGER_TOKEN_COUNTS[fault.phase] == 0 and not attempt.done():
                inject_once(fault.phase)
            await asyncio.wait([attempt])
            if injected.is_set() or attempt.result().outcome != "busy":
                break
            await asyncio.sleep(PROBE_RETRY_DELAY_S)
        inject_once("retry")
        nodes = [node for node in self._cluster.nodes if node.site not in fault.sites]
        client.entry_node = self._rng.choice(nodes or self._cluster.nodes).name
        await client.run_turn(request)

    async def _end_fault(
        self, fault: Fault, injected: asyncio.Event, probe: asyncio.Task[None] | None
    ) -> None:
        await injected.wait()
        limit_s = MAX_RESTART_DELAY_S if fault.action in KILL_ACTIONS else MAX_FAULT_DURATION_S
        await asyncio.sleep(self._rng.uniform(0, limit_s))
        if probe is not None:
            await asyncio.wait([probe])
        await self._injector.revert_fault(fault)
