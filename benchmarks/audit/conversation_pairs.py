"""Scripted races between two conversations with the same text."""

import asyncio
import itertools
import random
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.audit.end_users import (
    MODES,
    REPLY_TOKENS,
    Conversation,
    create_id,
    create_shared_requests,
)
from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import Fault
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.schema import TurnRequest

PAIR_ACTIONS = ("long_reply", "stopped_reply")
USER_ROLES = ("no_user", "one_user", "two_users")
LONG_REPLY_TOKENS = 1000


def plan_conversation_rounds(rng: random.Random) -> list[list[Fault]]:
    """A second fault hits the entry site of the stopped reply, on its last token."""
    rounds = [[Fault(*fields)] for fields in itertools.product(PAIR_ACTIONS, USER_ROLES, MODES)]
    rounds += [
        [Fault("stopped_reply", "no_user", "chat"), Fault(action, "entry", "commit")]
        for action in ("kill", "pause", "partition")
    ]
    rng.shuffle(rounds)
    return rounds


class ConversationPairRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        fault, *entry_faults = faults
        name = create_id(self.rng)
        users = {"no_user": ("", ""), "one_user": (name, name), "two_users": (name, f"{name}-2")}
        first, second = (
            Conversation(self.recorder, self.rng, DEFAULT_TENANT, user, [fault.phase])
            for user in users[fault.role]
        )
        request = replace(create_shared_requests(self.rng)[0], message=f"<{name}>")
        with self.record_fault(fault):
            await first.run_turn(first.create_post(request))
            if fault.action == "long_reply":
                await self._send_during_long_reply(first, second, request)
            else:
                await self._continue_stopped_reply(second, request, entry_faults)
            await first.read_dialogues()

    async def _send_during_long_reply(
        self, first: Conversation, second: Conversation, request: TurnRequest
    ) -> None:
        await second.run_turn(second.create_post(request))
        long_post = first.create_post(first.create_private_request(request))
        long_post.request = replace(long_post.request, max_tokens=LONG_REPLY_TOKENS, stream=True)
        has_started = asyncio.Event()
        long_turn = asyncio.create_task(first.send_post(long_post, lambda _: has_started.set()))
        await has_started.wait()
        await second.run_turn(second.create_post(second.create_private_request(request)))
        if not long_turn.cancel():
            detail = (
                f"its {LONG_REPLY_TOKENS} tokens ended before another conversation's short turn"
            )
            self.add_finding("not_isolated", long_post.conversation, detail)
        await asyncio.wait([long_turn])

    async def _continue_stopped_reply(
        self, conversation: Conversation, request: TurnRequest, entry_faults: Sequence[Fault]
    ) -> None:
        node = self.rng.choice(self.list_nodes())

        def inject_faults() -> None:
            for fault in entry_faults:
                fault.sites, fault.observed_phase = (node.site,), fault.phase
                self.injector.inject_fault(fault)

        while not conversation.history:
            await conversation.stop_reply(
                conversation.create_post(request), node.name, REPLY_TOKENS, inject_faults
            )
        await conversation.run_turn(
            conversation.create_post(conversation.create_private_request(request))
        )
        await asyncio.gather(
            *(self.injector.revert_fault(item) for item in entry_faults if item.sites)
        )
