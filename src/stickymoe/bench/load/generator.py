"""One process's share of the load, and the commands that the coordinator sends to it."""

import asyncio
import gc
import pickle
import random
from collections import Counter
from pathlib import Path

import aiohttp
from msgspec import Struct, field

from stickymoe.bench.concurrency import run_bounded
from stickymoe.bench.conversations import Api
from stickymoe.bench.load.messages import RequestFactory, count_framing_tokens
from stickymoe.bench.load.read_back import audit_dialogues
from stickymoe.bench.load.recorder import StepRecorder, Window
from stickymoe.bench.load.schedule import Schedule
from stickymoe.bench.load.sender import LiveDialogue, TurnSender
from stickymoe.bench.load.slot import DialogueSlot, SlotContext, SlotState
from stickymoe.bench.results import Audit, ProcessResult, Totals
from stickymoe.bench.workload import Workload
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import ServiceError, UsageError
from stickymoe.model.registry import load_model
from stickymoe.slo import Outcome

LONG_HISTORY_TOKENS = 6000
LONG_HISTORY_PHASE_FRACTION = 0.8
"""Long histories start within this share of a load, so that the short ones hide their tail."""


class GeneratorConfig(Struct, frozen=True):
    cluster: ClusterFile
    workload: Workload
    run_id: str
    context_limit: int
    judge_partial_turns: bool
    request_concurrency: int
    """The limit on this process's untimed requests: history loads and the final reads."""
    history_templates: bool = False
    shortens_interrupted_turns: bool = False
    api: Api = "dialogue"
    resumes_streams: bool = True
    first_slot: int = 0
    slot_stride: int = 1

    def create_schedule(self) -> Schedule:
        """Entry sites are the edge sites, or all sites of a cluster that has no edge site."""
        nodes = [node for node in self.cluster.nodes if node.kind == "edge"] or self.cluster.nodes
        framing_tokens = count_framing_tokens(load_model(self.cluster.model).tokenizer)
        sites = {node.site for node in nodes}
        return Schedule(self.workload, sites, self.context_limit, framing_tokens)


class SetWorkload(Struct, tag=True):
    """Run later steps with `workload`, on the dialogues of the first one."""

    workload: Workload
    judge_partial_turns: bool


class LoadHistory(Struct, tag=True):
    """Activate the slots below `dialogue_count` and load their history. Returns home counts."""

    dialogue_count: int


class StartStep(Struct, tag=True):
    window: Window


class StopStep(Struct, tag=True):
    """Returns a ProcessResult."""


class CheckHistories(Struct, tag=True):
    """Returns an Audit, and writes the dialogues to verify into `output_directory`."""

    verify_fraction: float
    output_directory: str


class SaveState(Struct, tag=True):
    """End a running step or history load, and write the slots for a later `RestoreState`."""

    directory: str


class RestoreState(Struct, tag=True):
    """Continue the slots that a process with the same `first_slot` saved, and delete its file."""

    directory: str


class GetProgress(Struct, tag=True):
    """Returns a Progress, also while another command runs."""


Command = (
    SetWorkload
    | LoadHistory
    | StartStep
    | StopStep
    | CheckHistories
    | SaveState
    | RestoreState
    | GetProgress
)


class Progress(Totals):
    loaded_slots: int = 0
    open_requests: int = 0
    retries: int = 0
    ended_turns: int = 0
    good_turns: int = 0
    pending_slots: int = 0
    """Slots with a turn that is due before the window's end and has not ended."""
    failing_slots: int = 0
    """The pending slots whose turns can no longer be good."""
    last_errors: list[str] = field(default_factory=list)


class LoadGenerator:
    def __init__(
        self, config: GeneratorConfig, session: aiohttp.ClientSession, tasks: asyncio.TaskGroup
    ) -> None:
        self._config = config
        self._session = session
        self._tasks = tasks
        schedule = config.create_schedule()
        self._context = SlotContext(
            config.run_id,
            schedule,
            RequestFactory(load_model(config.cluster.model).tokenizer, config.workload),
            TurnSender(
                session, config.cluster, schedule.entry_sites, config.api, config.resumes_streams
            ),
            config.judge_partial_turns,
            config.history_templates,
            config.shortens_interrupted_turns,
        )
        self._slots: list[DialogueSlot] = []
        self._active_slots: list[DialogueSlot] = []
        self._loaded_count = 0
        self._history_load: asyncio.Task[object] | None = None
        self._step: tuple[StepRecorder, asyncio.Task[None]] | None = None

    async def execute_command(self, command: Command) -> object:
        match command:
            case SetWorkload():
                self._context.schedule.set_workload(command.workload)
                self._context.judge_partial_turns = command.judge_partial_turns
                for slot in self._slots:
                    slot.restore_entry_site()
                return None
            case LoadHistory():
                self._history_load = asyncio.current_task()
                return await self._load_history(command.dialogue_count)
            case StartStep():
                recorder = StepRecorder(command.window)
                self._step = recorder, self._tasks.create_task(self._run_slots(recorder))
                return None
            case StopStep():
                return await self._stop_step()
            case CheckHistories():
                return await self._check_histories(command)
            case SaveState():
                await self._save_state(self._get_state_path(command.directory))
                return None
            case RestoreState():
                self._restore_state(self._get_state_path(command.directory))
                return None
            case GetProgress():
                return self._get_progress()

    def _get_state_path(self, directory: str) -> Path:
        return Path(directory, f"{self._config.first_slot}-of-{self._config.slot_stride}.pickle")

    async def _save_state(self, path: Path) -> None:
        if self._history_load is not None:
            self._history_load.cancel()
            await asyncio.wait([self._history_load])
        if self._step is not None:
            await self._stop_step()
        path.write_bytes(pickle.dumps([slot.state for slot in self._slots]))

    def _restore_state(self, path: Path) -> None:
        """A state that is older than the cluster's histories would fail the audit."""
        states: list[SlotState] = pickle.loads(path.read_bytes()) if path.exists() else []
        path.unlink(missing_ok=True)
        first_slot, stride = self._config.first_slot, self._config.slot_stride
        self._slots = [
            DialogueSlot(first_slot + position * stride, self._context, state)
            for position, state in enumerate(states)
        ]

    async def _load_history(self, dialogue_count: int) -> dict[str, int]:
        async def load_slot(slot: DialogueSlot) -> None:
            try:
                await slot.load_history()
            except ServiceError as error:
                if not self._loaded_count or (dialogue := slot.get_live_dialogue()) is None:
                    raise
                dialogue.record.add_rejection(dialogue.next_index, f"{error.code}: {error}")
            self._loaded_count += 1

        self._loaded_count = self._context.sender.retry_count = 0
        indices = range(self._config.first_slot, dialogue_count, self._config.slot_stride)
        self._slots += [DialogueSlot(index, self._context) for index in indices[len(self._slots) :]]
        self._active_slots = self._slots[: len(indices)]
        slots = sorted(self._active_slots, key=_draw_load_position)
        try:
            await run_bounded(load_slot, slots, self._config.request_concurrency)
        except ServiceError as error:
            raise UsageError(f"the cluster rejected a history: {error.code}: {error}") from None
        # Collect only between steps: a pause would count as a gap in every stream.
        gc.collect()
        gc.disable()
        return self._count_homes()

    async def _run_slots(self, recorder: StepRecorder) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(recorder.monitor_process())
            for slot in self._active_slots:
                task_group.create_task(slot.run(recorder, task_group))

    async def _stop_step(self) -> ProcessResult:
        assert self._step is not None
        (recorder, task), self._step = self._step, None
        task.cancel()
        await asyncio.wait([task])
        context_tokens = sum(dialogue.context_tokens for dialogue in self._list_live_dialogues())
        return recorder.get_result(self._count_homes(), context_tokens)

    async def _check_histories(self, command: CheckHistories) -> Audit:
        return await audit_dialogues(
            self._session,
            self._config.cluster,
            [dialogue for slot in self._slots for dialogue in slot.dialogues.values()],
            command.verify_fraction,
            Path(command.output_directory) / f"{self._config.first_slot}.jsonl",
            self._config.request_concurrency,
        )

    def _list_live_dialogues(self) -> list[LiveDialogue]:
        return [dialogue for slot in self._active_slots if (dialogue := slot.get_live_dialogue())]

    def _count_homes(self) -> dict[str, int]:
        """A dialogue whose home is unknown counts for its entry site."""
        dialogues = (item for item in self._list_live_dialogues() if item.next_index)
        return dict(Counter(item.home or item.entry_site for item in dialogues))

    def _get_progress(self) -> Progress:
        sender = self._context.sender
        progress = Progress(self._loaded_count, sender.open_request_count, sender.retry_count)
        progress.last_errors = [sender.last_error] if sender.last_error else []
        if self._step is not None:
            recorder = self._step[0]
            end_s = recorder.clock.window.duration_s
            progress.ended_turns = recorder.outcome_counts.total()
            progress.good_turns = recorder.outcome_counts[Outcome.GOOD]
            pending = [slot for slot in self._active_slots if slot.has_turn_due_before(end_s)]
            progress.pending_slots = len(pending)
            progress.failing_slots = sum(slot.is_failing() for slot in pending)
        return progress


def _draw_load_position(slot: DialogueSlot) -> float:
    turn = slot.state.skipped_turn
    is_long = turn is not None and turn.prompt_tokens > LONG_HISTORY_TOKENS
    return random.uniform(0, LONG_HISTORY_PHASE_FRACTION if is_long else 1)
