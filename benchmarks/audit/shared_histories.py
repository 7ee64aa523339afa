"""Gives two conversations one history through stopped streams, regenerations and response ids."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Sequence

from msgspec.structs import replace

from benchmarks.audit.conversation_pairs import LONG_REPLY_TOKENS
from benchmarks.audit.end_users import REPLY_TOKENS, Conversation, create_id, create_shared_requests
from benchmarks.audit.probes import ProbeRound
from benchmarks.audit.record import FRESH_SEED, Fault
from stickymoe.cluster.keys import DEFAULT_TENANT
from stickymoe.schema import TokenEvent, TurnRequest

STREAM_ACTIONS = ("late_disconnect", "regenerated_reply")
SHARED_HISTORY_ACTIONS = (*STREAM_ACTIONS, "shared_response_id")
PAIR_COUNT = 20
# The pairs' delays span the commit that follows a reply's last token.
DISCONNECT_DELAY_STEP_S = 0.05
# Lets the home cancel the stopped turn, so that the regeneration takes its cache over.
REGENERATION_DELAY_S = 1.0


def plan_shared_history_rounds(rng: random.Random) -> list[list[Fault]]:
    """The phase is the conversations' mode."""
    cases = [*itertools.product(STREAM_ACTIONS, ("chat", "responses"))]
    cases.append(("shared_response_id", "chain"))
    rng.shuffle(cases)
    return [[Fault(action, "no_user", mode)] for action, mode in cases]


class SharedHistoryRound(ProbeRound):
    """`check_conversations` finds a shared dialogue or a leaked cache in the record."""

    async def run_faults(self, faults: Sequence[Fault]) -> None:
        (fault,) = faults
        with self.record_fault(fault):
            await asyncio.gather(*(self._run_pair(fault, index) for index in range(PAIR_COUNT)))

    async def _run_pair(self, fault: Fault, pair_index: int) -> None:
        first, second = (
            Conversation(self.recorder, self.rng, DEFAULT_TENANT, "", [fault.phase])
            for _ in range(2)
        )
        request = replace(create_shared_requests(self.rng)[0], message=f"<{create_id(self.rng)}>")
        match fault.action:
            case "late_disconnect":
                delay_s = pair_index * DISCONNECT_DELAY_STEP_S
                await self._disconnect_after_last_token(first, second, request, delay_s)
            case "regenerated_reply":
                await self._regenerate_stopped_reply(first, second, request)
            case "shared_response_id":
                await self._share_response_id(first, second, request)
        self.coverage[f"{fault.action}: equal histories"] += first.history == second.history
        await second.run_turn(second.create_post(second.create_private_request(request)))
        await second.read_dialogues()
        await second.delete_dialogues()
        await first.read_dialogues()

    async def _disconnect_after_last_token(
        self, first: Conversation, second: Conversation, request: TurnRequest, delay_s: float
    ) -> None:
        def schedule_disconnect(progress: TokenEvent) -> None:
            if len(progress.text) >= REPLY_TOKENS and timeout.when() is None:
                timeout.reschedule(asyncio.get_running_loop().time() + delay_s)

        await first.run_turn(first.create_post(request))
        post = second.create_post(request)
        post.request = replace(post.request, stream=True)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                await second.send_post(post, schedule_disconnect)
        self.coverage["streams closed between their last token and their end"] += timeout.expired()
        second.history = first.history

    async def _regenerate_stopped_reply(
        self, first: Conversation, second: Conversation, request: TurnRequest
    ) -> None:
        """`second` keeps its stopped variant, which `first` then receives as a whole reply."""
        await second.run_turn(second.create_post(request))
        regeneration = second.create_post(replace(request, seed=FRESH_SEED))
        stopped_post = second.create_post(replace(request, max_tokens=LONG_REPLY_TOKENS))
        while len(second.history) == 1:
            await second.stop_reply(stopped_post, self.recorder.choose_node(self.rng), REPLY_TOKENS)
        await asyncio.sleep(REGENERATION_DELAY_S)
        await second.send_post(regeneration)
        for max_tokens in (request.max_tokens, len(second.history[-1].reply)):
            await first.run_turn(first.create_post(replace(request, max_tokens=max_tokens)))

    async def _share_response_id(
        self, first: Conversation, second: Conversation, request: TurnRequest
    ) -> None:
        """`second` guesses the message with which `first` has continued that response."""
        first.entry_node = second.entry_node = self.recorder.choose_node(self.rng)
        for conversation in (first, second):
            await conversation.run_turn(conversation.create_post(request))
        post, guess = first.create_post(request), second.create_post(request)
        guess.previous_response_id = post.previous_response_id
        await first.run_turn(post)
        await second.run_turn(guess)
