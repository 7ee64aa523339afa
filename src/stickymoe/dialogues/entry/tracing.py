"""Completes a home's account of a turn with what only the request's entry node knows."""

import logging
import time
from types import TracebackType
from typing import Self

from msgspec import UNSET
from msgspec.structs import asdict, replace

from stickymoe.dialogues.events import Saved
from stickymoe.dialogues.messages import TurnCall
from stickymoe.schema import CompleteEvent

logger = logging.getLogger(__name__)


class RequestTracer:
    """A context manager around the routing of one request. Logs a traced one's outcome."""

    def __init__(self, call: TurnCall) -> None:
        self.failed_nodes: list[str] = []
        self._call = call
        self._start_s = time.monotonic()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        _error: object,
        _traceback: TracebackType | None,
    ) -> None:
        if (ids := self._call.trace_ids) is not None:
            outcome = (
                "saved" if error_type is None else getattr(error_type, "code", error_type.__name__)
            )
            fields = {
                "outcome": outcome,
                "total_ms": self._get_elapsed_ms(),
                "failed_homes": self.failed_nodes,
            }
            logger.info("traced turn ended", extra=asdict(ids) | fields)

    def create_event(self, saved: Saved) -> CompleteEvent:
        trace = saved.trace and replace(
            saved.trace, total_ms=self._get_elapsed_ms(), failed_homes=tuple(self.failed_nodes)
        )
        is_replay = saved.attempt_id != self._call.origin.attempt_id
        return replace(saved.complete, replayed=is_replay, trace=trace or UNSET)

    def _get_elapsed_ms(self) -> float:
        return round(1000 * (time.monotonic() - self._start_s), 1)
