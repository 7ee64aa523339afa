"""The state and the probe dialogues that scripted rounds have in common."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.injector import FaultInjector
from benchmarks.audit.record import Fault, Finding
from benchmarks.audit.recorder import Recorder

PROBE_MESSAGE_CHARACTERS = 300
POLL_INTERVAL_S = 0.2
SECOND_FAULT_DURATIONS_S = (2.0, 6.0)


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
        self.injector.findings.append(Finding(kind, subject, detail))
