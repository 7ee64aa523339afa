"""Starves a home until it is slow, and checks that it sheds its turns and then returns."""

import asyncio
import random
from collections.abc import Sequence
from functools import partial
from http import HTTPStatus

import aiohttp

from benchmarks.audit.clients import DialogueClient
from benchmarks.audit.probes import ProbeRound, wait_until
from benchmarks.audit.record import Fault, Operation
from benchmarks.audit.throttling import throttle_sites

SHEDDING_FAULTS = (("starve", "home", "decode"), ("suspend", "home", "decode"))
SECOND_FAULTS = (
    (),
    ("kill", "home"),
    ("wipe", "home"),
    ("partition", "home"),
    ("kill", "other"),
    ("pause", "other"),
    ("partition", "other"),
)
# The reply outlasts the detection.
PROBE_REPLY_TOKENS = 400
DETECTION_TIMEOUT_S = 30.0
RECOVERY_TIMEOUT_S = 60.0
OVERLOAD_MESSAGE = "its replacement is busy"


def plan_shedding_rounds(rng: random.Random) -> list[list[Fault]]:
    return [
        [Fault(*slowdown)] + ([Fault(*fields, "shedding")] if fields else [])
        for fields in rng.sample(SECOND_FAULTS, len(SECOND_FAULTS))
        for slowdown in SHEDDING_FAULTS
    ]


class SheddingRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        slowdown, *second_faults = faults
        probe, site = await self.start_probe()
        slowdown.sites, slowdown.dialogue_id = (site,), probe.dialogue_id
        request = probe.create_request(max_tokens=PROBE_REPLY_TOKENS)
        attempt = asyncio.create_task(probe.send_request(request))
        async with throttle_sites(self.injector, slowdown):
            slowdown.observed_phase = "load" if attempt.done() else slowdown.phase
            has_failed = partial(self._has_health_status, site, HTTPStatus.SERVICE_UNAVAILABLE)
            if not await wait_until(has_failed, DETECTION_TIMEOUT_S):
                detail = f"/health is not 503 after {DETECTION_TIMEOUT_S:g} s of starvation"
                self.add_finding("not_shed", site, detail)
            must_shed = slowdown.action == "suspend"
            if must_shed and not await wait_until(
                partial(self._is_slow, site), DETECTION_TIMEOUT_S
            ):
                self.add_finding("not_shed", site, "the node has a backlog, but is not slow")
            is_slow = await self._is_slow(site)
            self.coverage[f"{slowdown.action}: homes {'slow' if is_slow else 'not slow'}"] += 1
            if is_slow:
                await self._check_slow_entry(probe, site)
            self._check_relayed_stream(await attempt, site)
            await probe.run_turn(request)
            event = (await probe.run_turn()).event
            if is_slow and event and event.home == site:
                self.add_finding("not_shed", site, f"the slow site is the home of {event}")
            for fault in second_faults:
                fault.observed_phase = fault.phase if is_slow else "load"
                await self.run_second_fault(fault, site)
        await self._check_recovery(probe, site)

    async def _check_slow_entry(self, probe: DialogueClient, site: str) -> None:
        """A slow node refuses a new turn, and serves replays and other requests."""
        client = DialogueClient(self.recorder, self.rng)
        client.entry_node = node = self.injector.cluster.get_node(site).name
        put = await client.send_request(client.create_request())
        if put.outcome != "unavailable":
            self.add_finding("not_shed", node, f"a new turn has outcome={put.outcome}")
        replay = await self.recorder.put_turn(
            node, probe.tenant, probe.dialogue_id, 0, probe.requests[0]
        )
        if replay.outcome != "ok":
            detail = f"a replay has outcome={replay.outcome}: {replay.error_message}"
            self.add_finding("rejected", node, detail)
        self.coverage[f"replay at a slow node: {replay.outcome}"] += 1
        get = await self.recorder.get_dialogue(node, probe.tenant, probe.dialogue_id)
        self.coverage[f"GET at a slow node: {get.outcome}"] += 1

    def _check_relayed_stream(self, attempt: Operation, site: str) -> None:
        """A stream that entered elsewhere continues, unless the cluster is overloaded."""
        is_refused = attempt.outcome == "busy" or OVERLOAD_MESSAGE in attempt.error_message
        if attempt.event and attempt.event.home != site:
            self.coverage["relayed streams that continued at a new home"] += 1
        elif not attempt.event and not is_refused:
            detail = f"a relayed stream ended with {attempt.outcome}: {attempt.error_message}"
            self.add_finding("interrupted", attempt.dialogue_key, detail)

    async def _check_recovery(self, probe: DialogueClient, site: str) -> None:
        is_healthy = partial(self._has_health_status, site, HTTPStatus.OK)
        if await wait_until(is_healthy, RECOVERY_TIMEOUT_S):
            probe.entry_node = self.injector.cluster.get_node(site).name
            operation = await probe.run_turn()
            self.coverage["recovered nodes that served a turn"] += operation.node.startswith(site)
        else:
            detail = f"/health is not 200 {RECOVERY_TIMEOUT_S:g} s after the slowdown ended"
            self.add_finding("stalled", site, detail)

    async def _is_slow(self, site: str) -> bool:
        return bool((await self.injector.cluster.get_status(site))["state"] == "slow")

    async def _has_health_status(self, site: str, expected: HTTPStatus) -> bool:
        urls = [node.url for node in self.injector.cluster.nodes if node.site == site]
        async with aiohttp.ClientSession() as session:
            responses = await asyncio.gather(*(session.get(f"{url}/health") for url in urls))
            return all(response.status == expected for response in responses)
