"""Assembles and starts the services that a node has with any engine."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from typing import NamedTuple, Protocol

from stickymoe.api.entry_group import EntryGroup, NodeState
from stickymoe.dialogues.home.cache_copies import CacheCopier, LocalCaches
from stickymoe.dialogues.layer import DialogueLayer
from stickymoe.engine.interface import InferenceEngine
from stickymoe.model.registry import Model
from stickymoe.placement.planning.forecast import Forecast
from stickymoe.tasks import TaskSet
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog


class Service(Protocol):
    async def start(self) -> None: ...

    async def close(self) -> None: ...


class Inference(NamedTuple):
    """What computes the replies, and keeps their caches."""

    engine: InferenceEngine
    get_forecast: Callable[[], Forecast | None]
    copier: CacheCopier
    caches: LocalCaches


class NodeCore:
    """`clock` returns this machine's Unix time. `is_joining` is passed to `TurnLog`."""

    def __init__(
        self,
        model: Model,
        transport: Transport,
        create_inference: Callable[[Membership], Inference],
        state: NodeState,
        clock: Callable[[], float],
        is_joining: bool,
    ) -> None:
        self.membership = membership = Membership(transport)
        self.turn_log = TurnLog(transport.config, transport, membership, is_joining=is_joining)
        inference = create_inference(membership)
        self.dialogues = DialogueLayer(
            model, transport, membership, self.turn_log, *inference, clock
        )
        self.entries = EntryGroup(transport, self.dialogues, state)

    async def start_services(
        self,
        services: Iterable[Service],
        stack: contextlib.AsyncExitStack,
        stop_event: asyncio.Event,
    ) -> bool:
        """Start `services`, which include the transport, the membership and the log, in order.

        Returns False if `stop_event` interrupted the start. A failed background task sets it.
        """
        stack.push_async_callback(self.turn_log.close)  # Serves peers until the transport closes.
        for service in services:
            if service is not self.turn_log:
                await service.start()
                stack.push_async_callback(service.close)
            elif not await run_until_stopped(service.start(), stop_event):
                return False
            if service is self.membership:  # The node already has caches, and peers send more.
                tasks = TaskSet()
                stack.push_async_callback(tasks.cancel_tasks)
                tasks.spawn_essential_task(self.dialogues.purger.purge_deleted_caches())
        self._background_task = asyncio.create_task(self.dialogues.run_background_tasks())
        self._background_task.add_done_callback(lambda _task: stop_event.set())
        stack.callback(self._background_task.cancel)
        return True

    def raise_background_error(self) -> None:
        if self._background_task.done():
            self._background_task.result()


async def run_until_stopped(step: Awaitable[None], stop_event: asyncio.Event) -> bool:
    """Return whether `step` has finished. Opening a large log can take minutes."""
    step_task = asyncio.ensure_future(step)
    stop_task = asyncio.create_task(stop_event.wait())
    try:
        await asyncio.wait([step_task, stop_task], return_when=asyncio.FIRST_COMPLETED)
        if step_task.done():
            step_task.result()
        return step_task.done()
    finally:
        step_task.cancel()
        stop_task.cancel()
