"""Sends requests to several nodes, in stages, until their responses suffice."""

import asyncio
from collections.abc import Callable, Iterable
from typing import Generic

from stickymoe.turn_log.core.messages import ResponseT


class Broadcast(Generic[ResponseT]):
    """`start_call(node)` returns a task whose result is None if the call fails.

    It uses callbacks, so that a response costs no task switch of the caller.
    """

    def __init__(
        self,
        start_call: Callable[[str], "asyncio.Task[ResponseT | None]"],
        is_finished: Callable[[list[ResponseT], Iterable[str]], bool],
    ) -> None:
        """`is_finished` gets the responses so far, and the nodes that may still respond."""
        self.pending: dict[asyncio.Task[ResponseT | None], str] = {}
        self._start_call = start_call
        self._is_finished = is_finished
        self._responses: list[ResponseT] = []
        self._deferred_nodes: list[str] = []
        self._result: asyncio.Future[list[ResponseT]] = asyncio.get_running_loop().create_future()

    async def collect_responses(
        self, nodes: Iterable[str], deferred_nodes: list[str], delay_s: float
    ) -> list[ResponseT]:
        """Call `deferred_nodes` only after `delay_s`, or once `nodes` have failed to suffice."""
        self._deferred_nodes = deferred_nodes
        self._start_calls(nodes)
        self._check_progress()
        if not self._deferred_nodes:
            return await self._result
        timer = self._result.get_loop().call_later(delay_s, self._start_deferred_calls)
        try:
            return await self._result
        finally:
            timer.cancel()

    def _start_calls(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            task = self._start_call(node)
            self.pending[task] = node
            task.add_done_callback(self._record_outcome)

    def _start_deferred_calls(self) -> None:
        nodes, self._deferred_nodes = self._deferred_nodes, []
        if not self._result.done():
            self._start_calls(nodes)

    def _record_outcome(self, task: "asyncio.Task[ResponseT | None]") -> None:
        del self.pending[task]
        if self._result.done():
            return
        if task.cancelled():  # The log is closing.
            self._deferred_nodes = []
        elif task.exception() is None and (response := task.result()) is not None:
            self._responses.append(response)
        self._check_progress()

    def _check_progress(self) -> None:
        if not self._is_finished(self._responses, [*self.pending.values(), *self._deferred_nodes]):
            if not self.pending:
                self._start_deferred_calls()
            if self.pending:
                return
        self._result.set_result(self._responses)
