"""The node's end of `RUN_TURN`, for its own entries and for those of its peers."""

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.home_hints import HomeHints
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.events import EventSink, Tokens, TurnEvent, TurnOutcome
from stickymoe.dialogues.home.turn_finder import RunningTurnFinder
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.dialogues.migration.mirror_switch import MirrorSwitch
from stickymoe.dialogues.relay.reply_backups import ReplyBackups
from stickymoe.dialogues.relay.rpc import REJOIN_TIMEOUT_S, RUN_TURN
from stickymoe.errors import UnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog


class TurnServer:
    def __init__(
        self,
        balancer: HomeBalancer,
        hints: HomeHints,
        mirror_switch: MirrorSwitch,
        shedder: TurnShedder,
        finder: RunningTurnFinder,
        turn_log: TurnLog,
        transport: Transport,
    ) -> None:
        self._balancer = balancer
        self._home_hints = hints
        self._mirror_switch = mirror_switch
        self._shedder = shedder
        self._finder = finder
        self._turn_log = turn_log
        self._site = transport.config.address.site
        self._backups = ReplyBackups(transport, balancer.is_available)
        transport.register_stream(RUN_TURN, self._serve_relayed_turn, REJOIN_TIMEOUT_S)

    async def serve_local_turn(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        """Serve a turn that entered at this site, so that no other site has its tokens yet."""
        token_ids = list(call.sent_token_ids)

        def record_event(event: TurnEvent) -> None:
            if isinstance(event, Tokens):
                token_ids.extend(event.token_ids[len(token_ids) - event.offset :])
            sink(event)

        with self._backups.back_up_reply(call, token_ids):
            return await self._serve_turn(call, record_event)

    async def _serve_relayed_turn(self, _peer: str, call: TurnCall, sink: EventSink) -> TurnOutcome:
        serve_turn = self.serve_local_turn if call.entry_site == self._site else self._serve_turn
        return await serve_turn(call, sink)

    async def _serve_turn(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        def send_event(event: TurnEvent) -> None:
            """A keep-alive commits the HTTP status, which must be 503 if an expert is missing."""
            if isinstance(event, Tokens) or self._balancer.report.has_expert_coverage:
                sink(event)

        if self._turn_log.is_fenced:  # It cannot gossip that: its successor has the same name.
            return Redirect(None)
        self._home_hints.record_entry_site(call.key, call.entry_site)
        return await self._finder.track_served_turn(call.key, self._run_at_home(call, send_event))

    async def _run_at_home(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        async with self._shedder.guard_turn():
            if call.kept_token_count == 0 and call.excluded_nodes:  # They may have sent more.
                call = await self._finder.add_sent_tokens(call)
            restored_call = await self._backups.restore_tokens(call)
            try:
                return await self._mirror_switch.run_turn(restored_call, sink)
            except UnavailableError:
                if restored_call.sent_token_ids != call.sent_token_ids:
                    self._backups.discard_tokens(call)
                raise
