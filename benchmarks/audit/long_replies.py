"""Checks that a conversation does not wait for the long reply of another with the same history."""

import asyncio
import itertools
import random
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.audit.end_users import MODES, Conversation, create_id, create_shared_requests
from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import Fault
from stickymoe.cluster.keys import DEFAULT_TENANT

LONG_REPLY_ACTION = "long_reply"
USER_ROLES = ("no_user", "one_user", "two_users")
LONG_REPLY_TOKENS = 1000


def plan_long_reply_rounds(rng: random.Random) -> list[list[Fault]]:
    rounds = [
        [Fault(LONG_REPLY_ACTION, *fields)] for fields in itertools.product(USER_ROLES, MODES)
    ]
    rng.shuffle(rounds)
    return rounds


class LongReplyRound(ProbeRound):
    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        name = create_id(self.rng)
        users = {"no_user": ("", ""), "one_user": (name, name), "two_users": (name, f"{name}-2")}
        first, second = (
            Conversation(self.recorder, self.rng, DEFAULT_TENANT, user, [fault.phase])
            for user in users[fault.role]
        )
        request = create_shared_requests(self.rng)[0]
        for conversation in (first, second):
            await conversation.run_turn(conversation.create_post(request))
        long_post = first.create_post(first.create_private_request(request))
        long_post.request = replace(long_post.request, max_tokens=LONG_REPLY_TOKENS, stream=True)
        short_post = second.create_post(second.create_private_request(request))
        has_started = asyncio.Event()
        with self.record_fault(fault):
            long_turn = asyncio.create_task(first.send_post(long_post, lambda _: has_started.set()))
            await has_started.wait()
            await second.run_turn(short_post)
            has_waited = not long_turn.cancel()
            await asyncio.wait([long_turn])
        if has_waited:
            detail = (
                f"its {LONG_REPLY_TOKENS} tokens ended before another conversation's short turn"
            )
            self.add_finding("not_isolated", long_post.conversation, detail)
