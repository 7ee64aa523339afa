"""Workloads for the benchmark's tests."""

from pathlib import Path

import msgspec

from stickymoe.bench.workload import LogNormal, SyntheticWorkload, load_workload

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"


def load_standard_workload(**overrides):
    workload = load_workload(SCENARIO_DIRECTORY / "standard-workload.toml")
    return msgspec.structs.replace(workload, **overrides)


def create_constant(value):
    return LogNormal(mean=value, sigma=0, max=value)


def create_short_workload(**overrides):
    """Each slot has a turn due every 0.5 s, so exactly four in the window."""
    fields = {
        "duration_s": 2.0,
        "turn_count": create_constant(6),
        "message_tokens": LogNormal(mean=30, sigma=1, max=200),
        "reply_tokens": create_constant(4),
        "think_time_s": create_constant(0.3),
    }
    return SyntheticWorkload(**fields | overrides)
