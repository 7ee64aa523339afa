"""The seeded, open-loop schedule: which turns are sent, where, and when they are due. No I/O.

A run has one slot per live dialogue. A slot runs dialogues back to back, and its turns depend only
on the seed and the slot index, so the load is the same however slots are divided among processes.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from stickymoe.bench.load.topics import compute_zipf_weights
from stickymoe.bench.workload import Burst, SyntheticWorkload, TraceWorkload, TurnShape, Workload
from stickymoe.errors import UsageError

MAX_DRAW_ATTEMPTS = 10_000


class RandomStream(IntEnum):
    SITE_ORDER = 1
    BURST_SITES = 2
    TOPIC_ORDER = 3
    SLOT = 4
    FAULT_TARGET = 5
    RESEND_TIME = 6
    SYSTEM_PROMPT = 7


def create_rng(seed: int, stream: RandomStream, index: int = 0) -> np.random.Generator:
    return np.random.default_rng(np.random.SeedSequence(seed, spawn_key=(stream, index % 2**32)))


@dataclass(frozen=True, slots=True)
class DialoguePlan:
    sequence_number: int
    entry_site: str
    topic_quantile: float
    system_prompt_index: int | None = None


@dataclass(frozen=True, slots=True)
class PlannedTurn:
    dialogue: DialoguePlan
    shape: TurnShape
    prompt_tokens: int
    """The whole context before the reply."""
    seed: int


@dataclass(frozen=True, slots=True)
class SlotPlan:
    previous_turn: PlannedTurn | None
    """The last turn due before the run. Its dialogue's history is loaded through this turn."""
    first_delay_s: float
    turns: Iterator[PlannedTurn]


class Schedule:
    """`framing_tokens` is what a turn adds to the context besides its message and its reply."""

    def __init__(
        self,
        workload: Workload,
        entry_sites: Iterable[str],
        context_limit: int,
        framing_tokens: int,
    ) -> None:
        self._population = workload
        self.framing_tokens = framing_tokens
        self.entry_sites = sorted(entry_sites)
        create_rng(workload.seed, RandomStream.SITE_ORDER).shuffle(self.entry_sites)
        self._context_limit = context_limit
        self.system_tokens = workload.system_prompt_tokens if workload.system_prompt_count else 0
        self._site_weights = compute_zipf_weights(len(self.entry_sites), workload.site_zipf)
        self.set_workload(workload)

    def set_workload(self, workload: Workload) -> None:
        """Use the topics, bursts and client behaviour of `workload`. Slots keep their turns."""
        self.workload = workload
        weights = compute_zipf_weights(workload.topic_count, workload.topic_zipf)
        self._topic_boundaries = np.cumsum(weights)[:-1]
        self._bursts_by_site: dict[str, list[Burst]] = {site: [] for site in self.entry_sites}
        for index, burst in enumerate(workload.bursts):
            rng = create_rng(workload.seed, RandomStream.BURST_SITES, index)
            site_count = math.ceil(round(burst.site_fraction * len(self.entry_sites), 9))
            for site in rng.permutation(self.entry_sites)[:site_count]:
                self._bursts_by_site[site].append(burst)

    def plan_slot(self, slot_index: int) -> SlotPlan:
        population = self._population
        rng = create_rng(population.seed, RandomStream.SLOT, slot_index)
        # Replacements keep the site: a burst ends dialogues sooner, and would deplete its sites.
        site = self.entry_sites[rng.choice(len(self.entry_sites), p=self._site_weights)]
        if isinstance(population, TraceWorkload):
            dialogue = population.dialogues[slot_index]
            turns = self._plan_dialogue(0, site, self.truncate_dialogue(dialogue.turns), rng)
            return SlotPlan(None, dialogue.start_s, turns)
        shapes, turn_index, delay_s = self._draw_steady_state(population, rng)
        turns = itertools.chain(
            itertools.islice(self._plan_dialogue(0, site, shapes, rng), turn_index, None),
            self._plan_replacement_dialogues(population, site, rng),
        )
        return SlotPlan(next(turns), delay_s, turns)

    def advance_time(self, start_s: float, interval_s: float, entry_site: str) -> float:
        """Return when `interval_s` has elapsed. A burst speeds that up by `load_factor`."""
        bursts = self._bursts_by_site[entry_site]
        boundaries = {burst.at_s + offset for burst in bursts for offset in (0, burst.duration_s)}
        for boundary_s in sorted(time_s for time_s in boundaries if time_s > start_s):
            rate = math.prod(
                burst.load_factor
                for burst in bursts
                if burst.at_s <= start_s < burst.at_s + burst.duration_s
            )
            if interval_s <= (boundary_s - start_s) * rate:
                return start_s + interval_s / rate
            interval_s -= (boundary_s - start_s) * rate
            start_s = boundary_s
        return start_s + interval_s

    def get_busy_timeout_s(self) -> float:
        if isinstance(self.workload, TraceWorkload) or self.workload.busy_timeout_s is None:
            return math.inf
        return self.workload.busy_timeout_s

    def draw_resend_time(self, turn: PlannedTurn, postponed_count: int, now_s: float) -> float:
        """Return when a turn whose `busy_timeout_s` has expired is due again."""
        assert isinstance(self.workload, SyntheticWorkload)
        rng = create_rng(turn.seed, RandomStream.RESEND_TIME, postponed_count)
        think_s = float(self.workload.think_time_s.sample_floats(rng, 1)[0])
        return self.advance_time(now_s, think_s, turn.dialogue.entry_site)

    def get_topic_index(self, topic_quantile: float, time_s: float) -> int:
        """Return the topic at `topic_quantile` of the popularity distribution at `time_s`."""
        topic_rank = int(self._topic_boundaries.searchsorted(topic_quantile, side="right"))
        period_s, shift_at_s = self.workload.topic_shift_s, self.workload.topic_shift_at_s
        is_shifted = shift_at_s is not None and time_s >= shift_at_s
        if not (period_s or is_shifted):
            return topic_rank
        period_index = is_shifted + (math.floor(time_s / period_s) if period_s else 0)
        rng = create_rng(self.workload.seed, RandomStream.TOPIC_ORDER, period_index)
        return int(rng.permutation(self.workload.topic_count)[topic_rank])

    def draw_other_site(self, site: str, rng: np.random.Generator) -> str:
        """Return a uniformly drawn entry site other than `site`, if there is one."""
        other_sites = [other for other in self.entry_sites if other != site] or [site]
        return other_sites[rng.integers(len(other_sites))]

    def truncate_dialogue(self, shapes: Iterable[TurnShape]) -> list[TurnShape]:
        """Return the turns before the first one that would exceed the context limit."""
        accepted, context_tokens = [], self.system_tokens
        for shape in shapes:
            context_tokens += self.framing_tokens + shape.message_tokens + shape.reply_tokens
            if context_tokens > self._context_limit:
                break
            accepted.append(shape)
        return accepted

    def _plan_dialogue(
        self, sequence_number: int, site: str, shapes: Sequence[TurnShape], rng: np.random.Generator
    ) -> Iterator[PlannedTurn]:
        prompt_count = self._population.system_prompt_count
        prompt_index = int(rng.integers(prompt_count)) if prompt_count else None
        dialogue = DialoguePlan(sequence_number, site, rng.random(), prompt_index)
        context_tokens = self.system_tokens
        for shape in shapes:
            context_tokens += self.framing_tokens + shape.message_tokens
            yield PlannedTurn(dialogue, shape, context_tokens, int(rng.integers(1 << 53)))
            context_tokens += shape.reply_tokens

    def _plan_replacement_dialogues(
        self, workload: SyntheticWorkload, site: str, rng: np.random.Generator
    ) -> Iterator[PlannedTurn]:
        for sequence_number in itertools.count(1):
            turn_count = int(workload.turn_count.sample_integers(rng, 1)[0])
            shapes = self._draw_shapes(workload, turn_count, rng)
            yield from self._plan_dialogue(sequence_number, site, shapes, rng)

    def _draw_shapes(
        self, workload: SyntheticWorkload, turn_count: int, rng: np.random.Generator
    ) -> list[TurnShape]:
        message_tokens = workload.message_tokens.sample_integers(rng, turn_count).tolist()
        reply_tokens = workload.reply_tokens.sample_integers(rng, turn_count).tolist()
        think_times = workload.think_time_s.sample_floats(rng, turn_count).tolist()
        return self.truncate_dialogue(map(TurnShape, message_tokens, reply_tokens, think_times))

    def _draw_steady_state(
        self, workload: SyntheticWorkload, rng: np.random.Generator
    ) -> tuple[list[TurnShape], int, float]:
        """Return a dialogue, the index of its last due turn, and the delay until the next turn.

        Rejection sampling makes every instant of every dialogue equally likely, which is the
        stationary distribution: long dialogues and long intervals are weighted by their length.
        """
        max_turn_count = max(1, math.ceil(workload.turn_count.upper_bound))
        max_reply_tokens = max(1, math.ceil(workload.reply_tokens.upper_bound))
        longest_turn = TurnShape(1, max_reply_tokens, workload.think_time_s.upper_bound)
        batch_size = 16
        empty_count = 0
        while empty_count < MAX_DRAW_ATTEMPTS:
            turn_counts = workload.turn_count.sample_integers(rng, batch_size)
            turn_indices = rng.integers(max_turn_count, size=batch_size)
            for draw in np.flatnonzero(turn_indices < turn_counts):
                shapes = self._draw_shapes(workload, turn_counts[draw], rng)
                empty_count = 0 if shapes else empty_count + 1
                turn_index = int(turn_indices[draw])
                elapsed_s = rng.uniform(0, longest_turn.interval_s)
                if turn_index < len(shapes) and elapsed_s < shapes[turn_index].interval_s:
                    return shapes, turn_index, shapes[turn_index].interval_s - elapsed_s
        raise UsageError(
            f"no turn fits the context limit of {self._context_limit} tokens: lower "
            f"message_tokens.mean={workload.message_tokens.mean:g} or "
            f"reply_tokens.mean={workload.reply_tokens.mean:g}"
        )
