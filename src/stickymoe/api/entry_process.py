"""The main function of an entry process, and the state that it shares with its node."""

import asyncio
import gc
import multiprocessing
import socket
from dataclasses import dataclass, field

import msgspec

from stickymoe.api.admin.forwarding import Route
from stickymoe.api.entry import SET_CONDITION, Entry
from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.entry.shedding import NodeCondition, TurnShedder
from stickymoe.dialogues.entry.tenant_usage import TenantUsageTable
from stickymoe.dialogues.relay.channel import HandlerTable, SocketChannel
from stickymoe.model.registry import load_pinned_model
from stickymoe.native.scheduling import configure_event_loop_thread
from stickymoe.tasks import stop_on_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.emulation.site_link import SharedLinkStates
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

# A collection pauses every stream for tens of milliseconds, and turns leave few cycles.
GC_ALLOCATION_THRESHOLD = 50_000
# A turn must not wait for a handshake, and only turns would use an entry process's connections.
CONNECTED_PEER_COUNT = 256
PING_INTERVAL_S, PING_SPACING_S = 20.0, 0.0625


class EntrySetup(msgspec.Struct, frozen=True):
    """What the node learns only after the fork."""

    peer_fingerprint: str
    admin_routes: list[Route]
    has_batch_policy: bool
    """Whether the node's event loop leaves the CPU to a worker until its task ends."""


SET_UP_ENTRY: Method[EntrySetup, None] = Method("entry.set_up", EntrySetup, type(None))


@dataclass
class EntryProcesses:
    """Construct it before the forks, and add the node's end of each process's socket pair."""

    link_states: SharedLinkStates
    """All of a node's frames to a site share one emulated link."""
    usage_table: TenantUsageTable
    sockets: list[socket.socket] = field(default_factory=list)

    @classmethod
    def allocate_shared_state(cls, config: NodeConfig) -> "EntryProcesses":
        lock = multiprocessing.get_context("fork").Lock()
        return cls(SharedLinkStates(config), TenantUsageTable(lock))


class EntryProcess:
    def __init__(self, config: NodeConfig, shared: EntryProcesses) -> None:
        self._config = config
        self._shared = shared
        self._condition = NodeCondition()
        self._shedder = TurnShedder(config.name, lambda: self._condition)
        self._handlers = HandlerTable()
        self._handlers.register(SET_UP_ENTRY, self._set_up)
        self._handlers.register_notification(SET_CONDITION, self._set_condition)

    async def run_until_closed(self, node_socket: socket.socket) -> None:
        """Return when the node closes its socket. Raises the exception of an essential task."""
        self._node = await SocketChannel.attach_socket(node_socket, self._handlers)
        with stop_on_failure(self._node.closed_event, is_ready=lambda: True):
            await self._node.closed_event.wait()

    async def _set_up(self, setup: EntrySetup) -> None:
        config = self._config
        model = load_pinned_model(
            config.topology.model, config.model_revision or None, config.model_fingerprint or None
        )
        transport = Transport(config, setup.peer_fingerprint, self._shared.link_states)
        dialogues = EntryLayer(
            model, transport, self._node, self._shedder, self._shared.usage_table
        )
        Entry(dialogues, transport, setup.admin_routes, self._handlers)
        await transport.start(is_listening=False)
        dialogues.tasks.spawn_essential_task(_keep_peers_connected(transport))
        if setup.has_batch_policy:
            configure_event_loop_thread()
        gc.freeze()
        gc.set_threshold(GC_ALLOCATION_THRESHOLD)

    def _set_condition(self, condition: NodeCondition) -> None:
        self._condition = condition
        self._shedder.shed_turns_if_slow()


async def _keep_peers_connected(transport: Transport) -> None:
    config = transport.config
    peers = (node.name for node in config.nodes if node.name != config.name)
    nearest_peers = sorted(peers, key=transport.get_rtt_s)[:CONNECTED_PEER_COUNT]
    while True:
        for peer in nearest_peers:
            await asyncio.sleep(get_aligned_delay_s(PING_SPACING_S))
            transport.send_ping(peer)
        await asyncio.sleep(PING_INTERVAL_S)
