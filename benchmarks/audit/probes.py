"""The probe dialogues, commands and checks that scripted rounds have in common."""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from subprocess import PIPE, STDOUT

from benchmarks.audit.clients import RETRY_TIMEOUT_S, RETRYABLE_OUTCOMES, DialogueClient, Sender
from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.nodes import fetch_statuses
from benchmarks.audit.purge import check_purge
from benchmarks.audit.record import Fault, Finding, Operation
from benchmarks.audit.recorder import Recorder
from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.process import build_command
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.schema import DrainStatus

PROBE_MESSAGE_CHARACTERS = 300
POLL_INTERVAL_S = 0.2
SECOND_FAULT_DURATIONS_S = (2.0, 6.0)
AVAILABILITY_TIMEOUT_S = 30.0
COMMAND_TIMEOUT_S = 180.0
READY_TIMEOUT_S = 60.0
READ_SAMPLE_SIZE = 200
MAX_OUTPUT_CHARACTERS = 1000


async def wait_until(condition: Callable[[], Awaitable[bool]], timeout_s: float) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not await condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(POLL_INTERVAL_S)
    return True


@dataclass
class ProbeRound:
    """A round whose target is the home of a probe dialogue."""

    injector: FaultInjector
    recorder: Recorder
    rng: random.Random
    coverage: Counter[str]

    async def start_probe(self) -> tuple[DialogueClient, str]:
        """Return a dialogue with one turn, and its home's site. It enters at another site."""
        probe = DialogueClient(self.recorder, self.rng)
        event = (await probe.run_turn(probe.create_request(PROBE_MESSAGE_CHARACTERS, 1))).event
        assert event is not None, f"turn 0 of probe {probe.dialogue_id} was rejected"
        probe.entry_node = self.injector.cluster.get_node(self.choose_other_site(event.home)).name
        return probe, event.home

    def choose_other_site(self, site: str) -> str:
        sites: list[str] = self.injector.cluster.sites
        return self.rng.choice([other for other in sites if other != site])

    async def run_second_fault(self, fault: Fault, home: str) -> None:
        fault.sites = (home if fault.role == "home" else self.choose_other_site(home),)
        self.injector.inject_fault(fault)
        await asyncio.sleep(self.rng.uniform(*SECOND_FAULT_DURATIONS_S))
        await self.injector.revert_fault(fault)

    def add_finding(self, kind: str, subject: str, detail: str) -> None:
        print(f"{kind} {subject}: {detail}", flush=True)
        self.injector.findings.append(Finding(kind, subject, detail))

    @contextlib.contextmanager
    def record_fault(self, fault: Fault, *sites: str) -> Iterator[None]:
        """Record the duration of a fault that the round applies itself."""
        fault.sites, fault.observed_phase, fault.start_s = sites, fault.phase, time.monotonic()
        self.injector.faults.append(fault)
        try:
            yield
        finally:
            fault.end_s = time.monotonic()

    def inject_fault(self, action: str, *sites: str) -> Fault:
        fault = Fault(action, "other", "load", sites, observed_phase="load")
        self.injector.inject_fault(fault)
        return fault

    def list_nodes(self, *excluded_sites: str) -> list[ClusterNode]:
        return [node for node in self.injector.cluster.nodes if node.site not in excluded_sites]

    async def start_probes(
        self, probe_count: int, character_count: int = 0
    ) -> list[DialogueClient]:
        probes = [DialogueClient(self.recorder, self.rng) for _ in range(probe_count)]
        await asyncio.gather(
            *(probe.run_turn(probe.create_request(character_count, 1)) for probe in probes)
        )
        return probes

    async def prepare_next_turns(self, site: str, probe_count: int) -> list[Sender]:
        """Start dialogues at `site`, their likeliest home, and return the senders of turn 1."""
        senders: list[Sender] = []
        for _ in range(probe_count):
            probe = DialogueClient(self.recorder, self.rng)
            probe.entry_node = self.injector.cluster.get_node(site).name
            event = (await probe.run_turn(probe.create_request(PROBE_MESSAGE_CHARACTERS, 1))).event
            assert event is not None, f"turn 0 of probe {probe.dialogue_id} was rejected"
            self.coverage["probes with their home at the target site"] += event.home == site
            senders.append(
                partial(
                    self.recorder.put_turn,
                    tenant=probe.tenant,
                    dialogue_id=probe.dialogue_id,
                    index=1,
                    request=probe.create_request(),
                )
            )
        return senders

    async def check_requests_end(
        self, senders: Sequence[Sender], nodes: Sequence[ClusterNode], context: str
    ) -> None:
        """`RETRY_TIMEOUT_S` also limits an attempt that keep-alives hold open."""
        tasks = [
            asyncio.create_task(self.check_requests_succeed([send], nodes, context, math.inf))
            for send in senders
        ]
        try:
            await asyncio.wait_for(asyncio.gather(*tasks), RETRY_TIMEOUT_S)
        except TimeoutError:
            stalled_count = sum(task.cancelling() > 0 for task in tasks)
            detail = f"{stalled_count} of {len(tasks)} have no result after {RETRY_TIMEOUT_S:g} s"
            self.add_finding("stalled", context, detail)

    async def check_requests_succeed(
        self,
        senders: Sequence[Sender],
        nodes: Sequence[ClusterNode],
        context: str,
        timeout_s: float = AVAILABILITY_TIMEOUT_S,
    ) -> None:
        """Each of `senders` must get a definite response from one of `nodes`."""
        deadline = time.monotonic() + timeout_s

        async def send_until_deadline(send: Sender) -> Operation:
            while True:
                operation = await send(self.rng.choice(nodes).name)
                if operation.outcome not in RETRYABLE_OUTCOMES or time.monotonic() > deadline:
                    return operation
                await asyncio.sleep(POLL_INTERVAL_S)

        operations = await asyncio.gather(*map(send_until_deadline, senders))
        self.coverage[f"{context}: requests"] += len(operations)
        if failed := [item for item in operations if item.outcome in RETRYABLE_OUTCOMES]:
            detail = f"{len(failed)} of {len(operations)} still fail after {timeout_s:g} s"
            self.add_finding("unavailable", context, f"{detail}: {failed[0].error_message}")

    async def check_dialogues_are_readable(self, context: str, *failed_sites: str) -> None:
        keys = sorted({key for key, _ in self.recorder.completed_turns})
        senders = [
            partial(self.recorder.get_dialogue, tenant=tenant, dialogue_id=dialogue_id)
            for key in self.rng.sample(keys, min(len(keys), READ_SAMPLE_SIZE))
            for tenant, dialogue_id in [key.split("/")]
        ]
        await self.check_requests_succeed(senders, self.list_nodes(*failed_sites), f"GET {context}")

    async def check_nodes_are_ready(self, context: str) -> None:
        states = {}

        async def are_ready() -> bool:
            for status in await fetch_statuses(self.injector.cluster):
                states[status["name"]] = status["state"]
            return set(states.values()) == {"ready"}

        if not await wait_until(are_ready, READY_TIMEOUT_S):
            self.add_finding("stalled", "cluster", f"{states} {READY_TIMEOUT_S:g} s {context}")

    async def check_deletions(self, context: str, *failed_sites: str) -> None:
        nodes = self.list_nodes(*failed_sites)
        for finding in await check_purge(nodes, self.recorder.operations, context):
            self.add_finding(finding.kind, finding.subject, finding.detail)

    async def run_command(
        self, *arguments: str, timeout_s: float = COMMAND_TIMEOUT_S
    ) -> int | None:
        """Return the exit status of a `stickymoe` command, or None if killed at `timeout_s`."""
        fault = Fault(f"{arguments[0]} command", "operator", "load")
        command = build_command(*arguments, f"--cluster={self.injector.cluster.cluster_file}")
        with self.record_fault(fault):
            process = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=STDOUT)
            output = asyncio.create_task(process.communicate())
            try:
                await asyncio.wait([output], timeout=timeout_s)
            finally:
                if (exit_status := process.returncode) is None:
                    process.kill()
            text = (await output)[0].decode()[-MAX_OUTPUT_CHARACTERS:]
        fault.detail = f"{' '.join(arguments)}: {exit_status=}: {text}"
        self.coverage[f"{arguments[0]} commands with {exit_status=}"] += 1
        return exit_status

    async def check_command_succeeds(self, *arguments: str) -> bool:
        if (exit_status := await self.run_command(*arguments)) != 0:
            self.add_finding("command_failed", " ".join(arguments), f"{exit_status=}")
        return exit_status == 0

    async def set_draining(self, site: str, is_draining: bool = True) -> list[DrainStatus]:
        cluster = self.injector.cluster
        async with create_session() as session:
            return [
                await NodeClient(session, node.url, cluster.admin_key).request_json(
                    "PUT", "/admin/drain", DrainStatus, {"draining": is_draining}
                )
                for node in cluster.nodes
                if node.site == site
            ]
