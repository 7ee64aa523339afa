"""Sends requests to several nodes, in stages, until their responses suffice."""

import asyncio
from collections.abc import Callable, Iterable
from functools import partial
from typing import Generic

from stickymoe.transport.rpc.methods import OutcomeCallback
from stickymoe.turn_log.core.messages import ResponseT


class Broadcast(Generic[ResponseT]):
    """It uses callbacks, so that a call costs no task. Failed calls have no response."""

    def __init__(
        self,
        start_call: Callable[[str, OutcomeCallback[ResponseT]], None],
        is_finished: Callable[[list[ResponseT], Iterable[str]], bool],
    ) -> None:
        """`is_finished` gets the responses so far, and the nodes that may still respond."""
        self.deferred_nodes: list[str] = []
        """Those that have not been called."""
        self._pending_nodes: set[str] = set()
        self._start_call = start_call
        self._is_finished = is_finished
        self._responses: list[ResponseT] = []
        self._result: asyncio.Future[list[ResponseT]] = asyncio.get_running_loop().create_future()

    async def collect_responses(
        self, nodes: list[str], deferred_nodes: list[str], delay_s: float
    ) -> list[ResponseT]:
        """Call `deferred_nodes` only after `delay_s`, or once `nodes` have failed to suffice."""
        self.deferred_nodes = deferred_nodes
        self._start_calls(nodes)
        if not nodes:
            self._check_progress()
        if not self.deferred_nodes:
            return await self._result
        timer = self._result.get_loop().call_later(delay_s, self._start_deferred_calls)
        try:
            return await self._result
        finally:
            timer.cancel()

    def _start_calls(self, nodes: list[str]) -> None:
        self._pending_nodes.update(nodes)
        for node in nodes:
            self._start_call(node, partial(self._record_outcome, node))

    def _start_deferred_calls(self) -> None:
        if not self._result.done():
            nodes, self.deferred_nodes = self.deferred_nodes, []
            self._start_calls(nodes)

    def _record_outcome(self, node: str, outcome: ResponseT | Exception) -> None:
        self._pending_nodes.remove(node)
        if not self._result.done():
            if not isinstance(outcome, Exception):
                self._responses.append(outcome)
            self._check_progress()

    def _check_progress(self) -> None:
        is_exhausted = not (self._pending_nodes or self.deferred_nodes)
        if is_exhausted or self._is_finished(
            self._responses, (*self._pending_nodes, *self.deferred_nodes)
        ):
            self._result.set_result(self._responses)
        elif not self._pending_nodes:
            self._start_deferred_calls()
