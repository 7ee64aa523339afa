"""Runs the schedule of one slot: one live dialogue at a time, across the steps of a run."""

import asyncio
import contextlib
import itertools
import time
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from stickymoe.bench.history import DialogueRecord
from stickymoe.bench.load import turn_classifier as judge
from stickymoe.bench.load.messages import RequestFactory
from stickymoe.bench.load.recorder import StepRecorder
from stickymoe.bench.load.schedule import PlannedTurn, Schedule
from stickymoe.bench.load.sender import LiveDialogue, TurnCall, TurnSender
from stickymoe.bench.load.templates import TEMPLATE_COUNT, generate_template_text
from stickymoe.bench.results import TurnRecord
from stickymoe.bench.workload import SCHEDULED_SECONDS_PER_TOKEN
from stickymoe.errors import BusyError, ServiceError, TurnConflictError
from stickymoe.schema import TurnRequest
from stickymoe.slo import Outcome

HISTORY_SILENCE_TIMEOUT_S = 120.0


@dataclass
class SlotContext:
    run_id: str
    schedule: Schedule
    requests: RequestFactory
    sender: TurnSender
    judge_partial_turns: bool
    """Whether turns that are running when a step stops are judged so far, or as unfinished."""
    history_templates: bool = False
    shortens_interrupted_turns: bool = False


@dataclass
class SlotState:
    """What a later process needs to continue a slot between steps."""

    skipped_turn: PlannedTurn | None
    """The last turn that was due and is not saved. `load_history` replaces it."""
    start_delay_s: float
    finished_count: int = 0
    postponed_count: int = 0
    dialogues: dict[int, LiveDialogue] = field(default_factory=dict)


class DialogueSlot:
    def __init__(
        self, slot_index: int, context: SlotContext, state: SlotState | None = None
    ) -> None:
        self._slot_index = slot_index
        self._context = context
        plan = context.schedule.plan_slot(slot_index)
        self.state = state or SlotState(plan.previous_turn, plan.first_delay_s)
        self.dialogues = self.state.dialogues
        self._turns = itertools.islice(plan.turns, self.state.finished_count, None)
        self._next_turn = next(self._turns, None)
        self._due_s = 0.0
        self._is_held_up = False
        self._call: TurnCall | None = None

    def get_live_dialogue(self) -> LiveDialogue | None:
        return self.dialogues[max(self.dialogues)] if self.dialogues else None

    def restore_entry_site(self) -> None:
        """Undo the move to another entry site that followed a failure."""
        if self._next_turn is not None and (dialogue := self.get_live_dialogue()):
            dialogue.entry_site = self._next_turn.dialogue.entry_site

    def has_turn_due_before(self, time_s: float) -> bool:
        return self._next_turn is not None and self._due_s < time_s

    def is_failing(self) -> bool:
        """Return whether neither the running turn nor those that it holds up can be good."""
        return self._is_held_up or (
            self._call is not None and judge.was_refused(self._call.attempts)
        )

    async def load_history(self) -> None:
        """Replace the turns that were due before this step, and not saved, by one long turn."""
        if (turn := self.state.skipped_turn) and not self._get_dialogue(turn).record.rejections:
            await self._send_history(turn, self._get_dialogue(turn))
        self.state.skipped_turn = None

    async def _send_history(self, turn: PlannedTurn, dialogue: LiveDialogue) -> None:
        loaded_tokens = dialogue.context_tokens or self._context.schedule.system_tokens
        missing_tokens = turn.prompt_tokens + turn.shape.reply_tokens - loaded_tokens
        if self._context.shortens_interrupted_turns and dialogue.next_index:
            missing_tokens = 0
        request = self._context.requests.create_request(
            self._context.schedule.get_topic_index(turn.dialogue.topic_quantile, -1),
            message_tokens=max(1, missing_tokens - self._context.schedule.framing_tokens - 1),
            reply_tokens=1,
            rng=np.random.default_rng(turn.seed + 1),
            system_prompt_index=_get_system_prompt_index(turn, dialogue),
        )
        if self._context.history_templates and dialogue.next_index == 0:
            text = generate_template_text(self._slot_index % TEMPLATE_COUNT)
            request = replace(request, message=text[: len(request.message)])
        # A conflict is valid only if one of the interrupted requests is saved.
        interrupted_requests = [other for other in dialogue.undecided_requests if other != request]
        *requests, last_request = request, *interrupted_requests
        for candidate in requests:
            with contextlib.suppress(TurnConflictError):
                return await self._send_untimed(dialogue, candidate)
        await self._send_untimed(dialogue, last_request)

    async def run(self, recorder: StepRecorder, task_group: asyncio.TaskGroup) -> None:
        """Send turns until cancelled. A later call resumes the schedule where it was stopped."""
        clock = recorder.clock
        if self._next_turn is None:
            return
        self._is_held_up = False
        self._due_s = self._context.schedule.advance_time(
            -clock.window.lead_in_s, self.state.start_delay_s, self._next_turn.dialogue.entry_site
        )
        try:
            while self._next_turn is not None:
                start_s = max(self._due_s, clock.get_time())
                await clock.sleep_until(start_s)
                # The event loop's timers have millisecond resolution, and can fire early.
                start_s = min(start_s, clock.get_time())
                await self._run_turn(self._next_turn, start_s, recorder, task_group)
        finally:
            self._skip_overdue_turns(recorder)

    async def _run_turn(
        self,
        turn: PlannedTurn,
        start_s: float,
        recorder: StepRecorder,
        task_group: asyncio.TaskGroup,
    ) -> None:
        rng = np.random.default_rng(turn.seed)
        call = self._call = self._create_call(turn, recorder, rng)
        if rng.random() < self._context.schedule.workload.retry_fraction:
            delay_s = rng.uniform(0, 2 * turn.shape.reply_tokens * SCHEDULED_SECONDS_PER_TOKEN)
            task_group.create_task(self._context.sender.send_duplicate(call, delay_s))
        record = self._create_record(turn, call.roaming_site)
        record.send_delay_s = start_s - self._due_s
        history_tokens = call.dialogue.context_tokens
        is_unfinished = is_postponed = False
        try:
            usage = await self._context.sender.complete_turn(call)
            record.home, record.end_s = call.dialogue.home, call.attempts[-1].end_s
            record.home_node = call.dialogue.home_node
            record.prompt_tokens = usage.prompt_tokens
            record.is_rebuilt = usage.cached_tokens < history_tokens / 2
        except BusyError:
            is_postponed = True
        except ServiceError as error:
            call.dialogue.record.add_rejection(call.index, f"{error.code}: {error}")
        except asyncio.CancelledError:
            is_unfinished = not self._context.judge_partial_turns
            raise
        finally:
            self._record_turn(call, record, start_s, recorder, is_unfinished)
            if is_postponed:
                self._postpone_turn(turn, recorder.clock.get_time())
            else:
                self._finish_turn(turn, call, start_s, recorder.clock.get_time())

    def _create_call(
        self, turn: PlannedTurn, recorder: StepRecorder, rng: np.random.Generator
    ) -> TurnCall:
        schedule, shape, dialogue = self._context.schedule, turn.shape, self._get_dialogue(turn)
        topic_index = schedule.get_topic_index(turn.dialogue.topic_quantile, self._due_s)
        request = self._context.requests.create_request(
            topic_index,
            shape.message_tokens,
            shape.reply_tokens,
            rng,
            _get_system_prompt_index(turn, dialogue),
        )
        if dialogue.undecided_requests and not dialogue.record.rejections:
            request = dialogue.undecided_requests[-1]
        call = TurnCall(dialogue, dialogue.next_index, request, recorder.clock.get_time)
        call.busy_deadline_s = self._due_s + schedule.get_busy_timeout_s()
        if rng.random() < schedule.workload.roam_fraction:
            call.roaming_site = schedule.draw_other_site(dialogue.entry_site, rng)
        if rng.random() < schedule.workload.disconnect_fraction:
            call.disconnect_after_tokens = int(rng.integers(1, max(2, shape.reply_tokens)))
        return call

    def _record_turn(
        self,
        call: TurnCall,
        record: TurnRecord,
        start_s: float,
        recorder: StepRecorder,
        is_unfinished: bool,
    ) -> None:
        record.outcome = judge.judge_turn(call.attempts, start_s, self._is_held_up, is_unfinished)
        judge.set_latencies(record, call.attempts, start_s)
        recorder.add_turn(record, call.attempts[0].token_times)
        recorder.add_tokens(judge.collect_first_deliveries(call.attempts))
        self._call = None

    def _postpone_turn(self, turn: PlannedTurn, now_s: float) -> None:
        """Make `turn` due again, as a new offer of the same request."""
        self.state.postponed_count += 1
        self._due_s = self._context.schedule.draw_resend_time(
            turn, self.state.postponed_count, now_s
        )
        self._is_held_up = False

    def _finish_turn(self, turn: PlannedTurn, call: TurnCall, start_s: float, now_s: float) -> None:
        invalidates_successor = (
            self._is_held_up
            or judge.was_refused(call.attempts)
            or judge.was_silent(call.attempts, start_s)
        )
        self._advance_schedule(turn)
        self._is_held_up = invalidates_successor and now_s > self._due_s

    def _skip_overdue_turns(self, recorder: StepRecorder) -> None:
        """Record the turns that were due but never sent, and leave them to `load_history`."""
        stop_s = recorder.clock.get_time()
        while (turn := self._next_turn) is not None and self._due_s < stop_s:
            record = self._create_record(turn, None)
            record.outcome = Outcome.HELD_UP if self._is_held_up else Outcome.UNFINISHED
            if self._is_held_up or not self._context.judge_partial_turns:
                recorder.add_turn(record)
            self.state.skipped_turn = turn
            self._advance_schedule(turn)
        self.state.start_delay_s = self._due_s - stop_s

    def _advance_schedule(self, turn: PlannedTurn) -> None:
        if self._get_dialogue(turn).undecided_requests:
            self.state.skipped_turn = turn
        self._next_turn = next(self._turns, None)
        self.state.finished_count += 1
        self._due_s = self._context.schedule.advance_time(
            self._due_s, turn.shape.interval_s, turn.dialogue.entry_site
        )

    def _create_record(self, turn: PlannedTurn, roaming_site: str | None) -> TurnRecord:
        dialogue = self._get_dialogue(turn)
        return TurnRecord(
            dialogue.record.dialogue_id,
            self._due_s,
            turn.shape.message_tokens,
            turn.prompt_tokens,
            entry_site=roaming_site or dialogue.entry_site,
            previous_home=dialogue.home,
            previous_home_node=dialogue.home_node,
            is_roaming=roaming_site is not None,
            reply_tokens=turn.shape.reply_tokens,
        )

    def _get_dialogue(self, turn: PlannedTurn) -> LiveDialogue:
        number = turn.dialogue.sequence_number
        if number not in self.dialogues:
            record = DialogueRecord(f"bench-{self._context.run_id}-{self._slot_index}-{number}")
            self.dialogues[number] = LiveDialogue(record, turn.dialogue.entry_site)
        return self.dialogues[number]

    async def _send_untimed(self, dialogue: LiveDialogue, request: TurnRequest) -> None:
        call = TurnCall(dialogue, dialogue.next_index, request, time.monotonic)
        call.silence_timeout_s = HISTORY_SILENCE_TIMEOUT_S
        await self._context.sender.complete_turn(call)


def _get_system_prompt_index(turn: PlannedTurn, dialogue: LiveDialogue) -> int | None:
    return None if dialogue.next_index else turn.dialogue.system_prompt_index
