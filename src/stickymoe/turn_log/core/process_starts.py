"""Remembers when each node's latest process started, for when that process no longer answers."""

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.messages import ProcessAge, Registration
from stickymoe.turn_log.core.shard_state import Role


class ProcessStarts:
    """Times are on the local clock. Every sync pass renews them, so drift does not accumulate."""

    def __init__(self) -> None:
        self._earliest_starts: dict[str, tuple[ProcessAge, float]] = {}

    def is_replaced(self, node: str, process: ProcessAge, now_s: float) -> bool:
        """A delay only makes `process` appear younger.

        A pause of the local clock makes it appear older, so the processes' wall clocks must agree.
        """
        latest, start_s = self._earliest_starts.get(node, (process, 0.0))
        return (
            latest.process_id != process.process_id
            and now_s - process.uptime_s < start_s
            and process.start_time_s <= latest.start_time_s
        )

    def check_response(
        self, node: str, response: Registration, request_time_s: float, now_s: float
    ) -> None:
        """Record the sender, or raise UnavailableError if it could fence its successor."""
        process = response.process
        if not self.is_replaced(node, process, now_s):
            self._earliest_starts[node] = process, request_time_s - process.uptime_s
        elif any(report.role is Role.CATCHING_UP for report in response.reports.values()):
            raise UnavailableError(f"a replaced process answers at the address of node {node}")
