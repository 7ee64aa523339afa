"""A node's side of its entries: starts and stops them, and answers for the node as a whole."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

import msgspec

from stickymoe.api import entry
from stickymoe.api.admin.entry_reports import EntryReport, EntryTotals
from stickymoe.api.admin.forwarding import (
    CHECK_HEALTH,
    GET_METRICS,
    RUN_ADMIN_REQUEST,
    AdminHandlers,
    AdminRequest,
)
from stickymoe.api.admin.node_routes import AdminRoutes
from stickymoe.api.entry_process import SET_UP_ENTRY, EntrySetup
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.entry.shedding import NodeCondition
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.layer import DialogueLayer
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.relay.channel import Channel, DirectChannel, HandlerTable, SocketChannel
from stickymoe.errors import UnavailableError
from stickymoe.model.registry import Model
from stickymoe.native.scheduling import has_batch_policy
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.rpc.methods import Method, RequestT
from stickymoe.transport.transport import Transport

CONDITION_INTERVAL_S = 0.25
REPORT_TIMEOUT_S = 1.0
STOP_TIMEOUT_MARGIN_S = 3.0


class NodeState(Protocol):
    def is_ready(self) -> bool: ...

    def get_status(self, includes_routing_counts: bool, entries: EntryTotals) -> object: ...


class EntryGroup:
    """Add the admin handlers first, and then either the local entry or the processes."""

    def __init__(self, transport: Transport, dialogues: DialogueLayer, node: NodeState) -> None:
        self._transport = transport
        self._timeouts = transport.timeouts.http
        self._dialogues = dialogues
        self._node = node
        self._channels: list[Channel] = []
        self._last_reports: dict[Channel, EntryReport] = {}
        self._tasks = TaskSet()
        self._exit_stack = contextlib.AsyncExitStack()
        self._handlers = dialogues.entry_handlers
        self._handlers.register(RUN_ADMIN_REQUEST, self._run_admin_request)
        self._handlers.register(CHECK_HEALTH, self._check_health)
        topology = transport.config.topology
        self.admin_handlers: AdminHandlers = AdminRoutes(
            topology, dialogues.drainer, self._fetch_status, self.set_blocked_sites
        ).list_handlers()

    def serve_metrics(self, get_metrics: Callable[[bool], Awaitable[bytes]]) -> None:
        self._handlers.register(GET_METRICS, get_metrics)

    def add_local_entry(
        self, model: Model, channel_type: type[DirectChannel] = DirectChannel
    ) -> entry.Entry:
        """Create an entry in this process, which shares the node's transport and shedder."""
        node, handlers = channel_type(self._handlers), HandlerTable()
        shedder = self._dialogues.shedder
        layer = EntryLayer(model, self._transport, node, shedder, TenantUsageTable())
        self._add_channel(channel_type(handlers))
        self._exit_stack.push_async_callback(layer.tasks.cancel_tasks)
        return entry.Entry(layer, self._transport, list(self.admin_handlers), handlers)

    async def add_processes(self, sockets: Sequence[socket.socket], peer_fingerprint: str) -> None:
        """Set up an `EntryProcess` at each socket. The exit of one stops the node."""
        channels = []
        for connected_socket in sockets:
            channel = await SocketChannel.attach_socket(connected_socket, self._handlers)
            channels.append(channel)
            self._exit_stack.callback(channel.close)
            self._tasks.spawn_essential_task(self._update_process(channel))
        setup = EntrySetup(peer_fingerprint, list(self.admin_handlers), has_batch_policy())
        await asyncio.gather(*(channel.call(SET_UP_ENTRY, setup) for channel in channels))
        for channel in channels:
            self._add_channel(channel)

    async def start_listening(self) -> None:
        await self._call_entries(entry.START_LISTENING, len(self._channels) > 1)

    async def finish_turns(self) -> None:
        """Stop listening, and give running turns `shutdown_s` to finish."""
        await asyncio.gather(
            self._stop_listening(),
            self._dialogues.home.finish_running_turns(self._timeouts.shutdown_s),
        )

    async def close(self) -> None:
        """End the remaining background turns, and the processes."""
        await self._tasks.cancel_tasks()
        await self._exit_stack.aclose()

    def reload_files(self) -> None:
        """Has no effect before the entries are set up, which then read the files."""
        for channel in self._channels:
            channel.send_notification(entry.RELOAD_FILES, None)

    async def set_blocked_sites(self, sites: list[str]) -> None:
        self._transport.set_blocked_sites(sites)
        await self._call_entries(entry.SET_BLOCKED_SITES, sites)

    async def fetch_totals(self) -> EntryTotals:
        """An entry that answers late counts with its last report, so that no counter falls."""
        await asyncio.gather(*map(self._refresh_report, self._channels))
        return EntryTotals(list(filter(None, map(self._last_reports.get, self._channels))))

    def _add_channel(self, channel: Channel) -> None:
        async def list_routed_calls(key: DialogueKey, index: int) -> list[TurnCall]:
            """An exited process routes nothing. Its error would fail a request at another node."""
            with contextlib.suppress(UnavailableError):
                return await channel.call(entry.LIST_ROUTED_CALLS, (key, index))
            return []

        self._channels.append(channel)
        self._dialogues.finder.routed_call_sources.append(list_routed_calls)

    async def _refresh_report(self, channel: Channel) -> None:
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(REPORT_TIMEOUT_S):
                is_process = isinstance(channel, SocketChannel)
                self._last_reports[channel] = await channel.call(entry.GET_ENTRY_REPORT, is_process)

    async def _call_entries(self, method: Method[RequestT, None], request: RequestT) -> None:
        await asyncio.gather(*(channel.call(method, request) for channel in self._channels))

    async def _stop_listening(self) -> None:
        """A process may have exited, or be stopped."""
        calls = (channel.call(entry.STOP_LISTENING, None) for channel in self._channels)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._timeouts.shutdown_s + STOP_TIMEOUT_MARGIN_S):
                await asyncio.gather(*calls, return_exceptions=True)

    async def _update_process(self, channel: SocketChannel) -> None:
        sent_condition = NodeCondition()
        while not channel.closed_event.is_set():
            if (condition := self._dialogues.get_condition()) != sent_condition:
                channel.send_notification(entry.SET_CONDITION, sent_condition := condition)
            await asyncio.sleep(get_aligned_delay_s(CONDITION_INTERVAL_S))
        raise ChildProcessError("an entry process of this node has exited")

    async def _fetch_status(self, includes_routing_counts: bool) -> object:
        return self._node.get_status(includes_routing_counts, await self.fetch_totals())

    async def _run_admin_request(self, request: AdminRequest) -> bytes:
        return msgspec.json.encode(await self.admin_handlers[request.route](request))

    async def _check_health(self, _request: None) -> None:
        if not self._node.is_ready():
            name = self._transport.config.name
            raise UnavailableError(f"node {name} has not yet reached every expert")
        self._dialogues.raise_if_unable_to_serve()
        await self._call_entries(entry.PING, None)  # A client's connection may reach any of them.
