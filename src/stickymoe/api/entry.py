"""An entry: serves a node's clients, in the node's process or in one of its own.

It does everything per client byte and per emitted token: TLS, HTTP, parsing, the call to each
turn's home, pacing and detokenizing. See journal/entry-process.md.
"""

import asyncio
from collections.abc import Iterable

from stickymoe.api.admin.entry_reports import EntryReport
from stickymoe.api.admin.forwarding import ForwardingRoutes, Route
from stickymoe.api.admin.process_status import read_process_usage
from stickymoe.api.page_routes import list_page_routes
from stickymoe.api.reloader import Reloader
from stickymoe.api.server import HttpServer
from stickymoe.config.api_keys import KeyStore
from stickymoe.dialogues.entry.layer import EntryLayer
from stickymoe.dialogues.entry.shedding import NodeCondition
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.relay.channel import HandlerTable
from stickymoe.stderr import count_dropped_lines
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

START_LISTENING: Method[bool, None] = Method("entry.start_listening", bool, type(None))
"""Takes whether other entries share the port."""
STOP_LISTENING: Method[None, None] = Method("entry.stop_listening", type(None), type(None))
GET_ENTRY_REPORT = Method("entry.get_report", bool, EntryReport)
"""Takes whether the entry has a process of its own."""
SET_BLOCKED_SITES: Method[list[str], None] = Method(
    "entry.set_blocked_sites", list[str], type(None)
)
PING: Method[None, None] = Method("entry.ping", type(None), type(None))
RELOAD_FILES: Method[None, None] = Method("entry.reload_files", type(None), type(None))
SET_CONDITION: Method[NodeCondition, None] = Method(
    "entry.set_condition", NodeCondition, type(None)
)
LIST_ROUTED_CALLS = Method("entry.list_routed_calls", tuple[DialogueKey, int], list[TurnCall])


class Entry:
    """Adds its handlers for the node's calls to `handlers`."""

    def __init__(
        self,
        dialogues: EntryLayer,
        transport: Transport,
        admin_routes: Iterable[Route],
        handlers: HandlerTable,
    ) -> None:
        self.dialogues = dialogues
        self.key_store = KeyStore(transport.config.api_keys_file)
        self._transport = transport
        forwarding = ForwardingRoutes(dialogues.node, self.key_store, admin_routes)
        routes = [*forwarding.list_routes(), *list_page_routes(transport.config)]
        self.server = HttpServer(
            transport.config, transport.timeouts, self.key_store, dialogues, routes
        )
        tasks = dialogues.tasks
        self._key_reloader = Reloader("API keys", self.key_store.reload_keys_in_thread, tasks)
        self._certificate_reloader = Reloader("certificate", self.server.reload_certificate, tasks)
        handlers.register(START_LISTENING, self.server.start)
        handlers.register(STOP_LISTENING, lambda _: self.server.close())
        handlers.register(PING, lambda _: asyncio.sleep(0))
        handlers.register(GET_ENTRY_REPORT, self._create_report)
        handlers.register(LIST_ROUTED_CALLS, dialogues.routed_turns.list_calls)
        handlers.register(SET_BLOCKED_SITES, self._set_blocked_sites)
        handlers.register_notification(RELOAD_FILES, self._reload_files)

    async def _create_report(self, has_own_process: bool) -> EntryReport:
        certificate = self.server.certificate
        return EntryReport(
            self.dialogues.service.statistics.export_values(),
            self._key_reloader.error,
            self._certificate_reloader.error,
            certificate.leaf.not_valid_after_utc.timestamp() if certificate else None,
            count_dropped_lines() if has_own_process else 0,
            read_process_usage() if has_own_process else None,
        )

    async def _set_blocked_sites(self, sites: list[str]) -> None:
        self._transport.set_blocked_sites(sites)

    def _reload_files(self, _request: None) -> None:
        self._key_reloader.request_reload()
        if self.server.certificate is not None:
            self._certificate_reloader.request_reload()
