"""Sends concurrent requests that all read one key of the turn log, without any fault."""

import asyncio
import random
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from benchmarks.audit.end_users import Conversation, create_shared_requests
from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import Fault, Finding, Operation
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.schema import Exchange

BURST_ACTIONS = ("shared_greeting", "keyed_replays", "turn_replays")
GREETING = Exchange("", "Welcome. What do you need?")
# At one round trip of 40 ms each, these requests take longer than the turn log's timeout of 5 s.
BURST_REQUEST_COUNT = 200
KEYED_REPLAYS_PER_NODE = 2
KEYED_BURST_COUNT = 15


def plan_burst_rounds(rng: random.Random) -> list[list[Fault]]:
    """The phase names the endpoint."""
    rounds = [
        [Fault(action, "entry", mode)]
        for action in ("shared_greeting", "keyed_replays")
        for mode in ("chat", "responses")
    ]
    rounds.append([Fault("turn_replays", "home", "dialogues")])
    rng.shuffle(rounds)
    return rounds


def check_burst(action: str, operations: Sequence[Operation]) -> Iterator[Finding]:
    """Every attempt must complete or get `busy`. `check_dialogue` reports `busy` for a replay."""
    if failed := [item for item in operations if item.outcome not in ("ok", "busy")]:
        detail = f"{len(failed)} of {len(operations)} attempts failed without a fault"
        yield Finding("unavailable", action, f"{detail}: {failed[0].error_message}")


class BurstRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        with self.record_fault(fault):
            match fault.action:
                case "shared_greeting":
                    operations = await self._send_greetings(fault.phase)
                case "keyed_replays":
                    operations = await self._send_keyed_replays(fault.phase)
                case _:
                    operations = await self._send_turn_replays()
        self.coverage.update(f"{fault.action}: {item.outcome}" for item in operations)
        self.injector.findings += check_burst(fault.action, operations)

    async def _send_greetings(self, mode: str) -> list[Operation]:
        node = self.recorder.choose_node(self.rng)
        request = replace(create_shared_requests(self.rng)[0], max_tokens=1)

        async def start_conversation() -> Operation:
            conversation = Conversation(self.recorder, self.rng, DEFAULT_TENANT, "", [mode])
            conversation.history = (GREETING,)
            post = conversation.create_post(conversation.create_private_request(request))
            return await self.recorder.post_turn(post, node)

        return await asyncio.gather(*(start_conversation() for _ in range(BURST_REQUEST_COUNT)))

    async def _send_keyed_replays(self, mode: str) -> list[Operation]:
        conversation = Conversation(
            self.recorder, self.rng, DEFAULT_TENANT, "", [mode], key_fraction=1
        )
        request, operations = create_shared_requests(self.rng)[0], []
        nodes = self.list_nodes() * KEYED_REPLAYS_PER_NODE
        for _ in range(KEYED_BURST_COUNT):
            post = conversation.create_post(conversation.create_private_request(request))
            await conversation.run_turn(post)
            operations += await asyncio.gather(
                *(self.recorder.post_turn(post, node.name) for node in nodes)
            )
        return operations

    async def _send_turn_replays(self) -> list[Operation]:
        """The replays of turn 0 reach the home together with turn 1."""
        probe, home = await self.start_probe()
        node = self.injector.cluster.get_node(home).name
        replays = (
            self.recorder.put_turn(node, probe.tenant, probe.dialogue_id, 0, probe.requests[0])
            for _ in range(BURST_REQUEST_COUNT)
        )
        return await asyncio.gather(probe.send_request(probe.create_request()), *replays)
