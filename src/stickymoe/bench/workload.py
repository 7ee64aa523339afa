"""Workload files: a TOML description of synthetic load, or a JSON Lines trace."""

import math
from pathlib import Path
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from stickymoe.config.files import load_file, read_text_file
from stickymoe.config.packaged_files import resolve_scenario
from stickymoe.documents import parse_json_lines
from stickymoe.errors import UsageError

SCHEDULED_SECONDS_PER_TOKEN = 0.05
_POPULATION_FIELDS = (
    "turn_count",
    "message_tokens",
    "reply_tokens",
    "think_time_s",
    "site_zipf",
    "dialogues",
    "text",
    "temperature",
    "system_prompt_count",
    "system_prompt_tokens",
)

NonNegative = Annotated[float, Meta(ge=0, le=1e7)]
Positive = Annotated[float, Meta(gt=0, le=1e7)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
Exponent = Annotated[float, Meta(ge=0, le=20)]
Count = Annotated[int, Meta(ge=1, le=1_000_000)]
FaultAction = Literal["kill", "pause", "partition", "slow", "wipe"]


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class LogNormal(_Table, frozen=True):
    """`mean` is the arithmetic mean before clipping at `max`; `sigma` is that of the logarithm."""

    mean: NonNegative
    sigma: Annotated[float, Meta(ge=0, le=5)]
    max: NonNegative

    def sample_floats(self, rng: np.random.Generator, count: int) -> NDArray[np.float64]:
        factors = rng.lognormal(-(self.sigma**2) / 2, self.sigma, count)
        return np.minimum(self.mean * factors, self.max)

    def sample_integers(self, rng: np.random.Generator, count: int) -> NDArray[np.int64]:
        return np.maximum(np.rint(self.sample_floats(rng, count)), 1).astype(np.int64)

    @property
    def upper_bound(self) -> float:
        """`max`, or the six-sigma quantile if that is lower."""
        return min(self.max, self.mean * math.exp(6 * self.sigma - self.sigma**2 / 2))


class Burst(_Table, frozen=True):
    at_s: NonNegative
    duration_s: Positive
    load_factor: Annotated[float, Meta(gt=0, le=1000)]
    site_fraction: Fraction


class Fault(_Table, frozen=True):
    at_s: NonNegative
    duration_s: NonNegative
    action: FaultAction
    target: Literal["busiest-edge", "random-edge", "random-cloud"]


class TurnShape(_Table, frozen=True):
    message_tokens: Count
    reply_tokens: Count
    think_s: NonNegative = 0.0

    @property
    def interval_s(self) -> float:
        """The time from when this turn is due until the next one is due, outside bursts."""
        return self.reply_tokens * SCHEDULED_SECONDS_PER_TOKEN + self.think_s


class TraceDialogue(_Table, frozen=True):
    start_s: NonNegative
    turns: Annotated[list[TurnShape], Meta(min_length=1)]

    @property
    def end_s(self) -> float:
        return self.start_s + sum(turn.interval_s for turn in self.turns) - self.turns[-1].think_s


class _WorkloadBase(_Table, frozen=True, kw_only=True, tag=True):
    """`at_s` of bursts and faults counts from the start of the measured window."""

    duration_s: Positive
    seed: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] = 1
    text: Literal["topics", "english"] = "topics"
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    system_prompt_count: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    """Each dialogue draws one of these system prompts uniformly."""
    system_prompt_tokens: Count = 2000
    site_zipf: Exponent = 0.65
    topic_count: Annotated[int, Meta(ge=1, le=10_000)] = 16
    topic_zipf: Exponent = 1.0
    topic_shift_s: NonNegative = 0.0
    topic_shift_at_s: Annotated[float, Meta(ge=-1e7, le=1e7)] | None = None
    """One reshuffle, which may precede the lead-in or follow the window."""
    roam_fraction: Fraction = 0.0
    retry_fraction: Fraction = 0.0
    disconnect_fraction: Fraction = 0.0
    bursts: tuple[Burst, ...] = ()
    faults: tuple[Fault, ...] = ()


class SyntheticWorkload(_WorkloadBase, frozen=True, kw_only=True):
    turn_count: LogNormal
    message_tokens: LogNormal
    reply_tokens: LogNormal
    think_time_s: LogNormal
    busy_timeout_s: NonNegative | None = None
    """A turn that is still refused this long after it was due is due again after a think time."""


class TraceWorkload(_WorkloadBase, frozen=True, kw_only=True):
    dialogues: list[TraceDialogue]


Workload = SyntheticWorkload | TraceWorkload


def check_same_population(expected: Workload, workload: Workload) -> None:
    """Raise UsageError unless `workload` can continue the dialogues of `expected`."""
    for name in _POPULATION_FIELDS:
        if (value := getattr(workload, name, None)) != getattr(expected, name, None):
            raise UsageError(f"{name}={value!r:.80} differs from that of the loaded dialogues")


def load_workload(path: Path) -> Workload:
    """Load a trace if `path` ends in `.jsonl`, and otherwise a TOML workload."""
    if path.suffix.lower() != ".jsonl":
        return load_file(resolve_scenario(path), SyntheticWorkload, "toml")
    lines = read_text_file(path).encode().splitlines()
    try:
        dialogues = [dialogue for _, _, dialogue in parse_json_lines(lines, TraceDialogue)]
    except UsageError as error:
        raise UsageError(f"{path}, {error}") from None
    if not dialogues:
        raise UsageError(f"{path} contains no dialogue")
    duration_s = max(dialogue.end_s for dialogue in dialogues)
    return TraceWorkload(dialogues=dialogues, duration_s=duration_s)
