"""What a node's entries add to its status and its metrics."""

from collections.abc import Sequence

import msgspec

from stickymoe.api.admin.process_status import ProcessUsage
from stickymoe.dialogues.entry.turn_statistics import ExportedStatistics, TurnStatistics


class EntryReport(msgspec.Struct, frozen=True):
    statistics: ExportedStatistics
    key_reload_error: str | None
    certificate_reload_error: str | None
    certificate_expiry_s: float | None
    """The Unix time at which the HTTPS certificate in use expires."""
    dropped_line_count: int
    """0 for an entry in the node's own process."""
    process_usage: ProcessUsage | None
    """None for an entry in the node's own process."""


class EntryTotals:
    def __init__(self, reports: Sequence[EntryReport]) -> None:
        self.statistics = TurnStatistics()
        for report in reports:
            self.statistics.add_values(report.statistics)
        self.key_reload_error = next(
            filter(None, (item.key_reload_error for item in reports)), None
        )
        self.certificate_reload_error = next(
            filter(None, (item.certificate_reload_error for item in reports)), None
        )
        self.certificate_expiry_s = min(
            filter(None, (item.certificate_expiry_s for item in reports)), default=None
        )
        self.dropped_line_count = sum(item.dropped_line_count for item in reports)
        self.process_usages = [item.process_usage for item in reports if item.process_usage]
