"""Formats of values that may not have been measured."""

from stickymoe.bench.report.statistics import Percentiles


def format_number(value: float | None, format_spec: str = ".0f") -> str:
    return "-" if value is None else format(value, format_spec)


def format_percent(fraction: float | None) -> str:
    return format_number(fraction, ".1%")


def format_percentiles(values: Percentiles) -> str:
    return "/".join(map(format_number, (values.p50, values.p95, values.p99)))
