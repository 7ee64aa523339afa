"""Routes a turn from its entry node to its home, and replaces a home that cannot serve it."""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.home_hints import HomeHints
from stickymoe.dialogues.entry.home_resolver import HomeResolver
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.events import EventSink, Saved, TurnOutcome
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.turn_finder import RunningTurnFinder
from stickymoe.dialogues.messages import Redirect, TextSink, TurnCall
from stickymoe.dialogues.migration.mirror_switch import MirrorSwitch
from stickymoe.dialogues.relay.reply_backups import ReplyBackups
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.dialogues.relay.rpc import TurnRelay
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.schema import CompleteEvent
from stickymoe.transport.rpc.methods import PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

MAX_ROUTING_ATTEMPTS = 6


class TurnRouter:
    def __init__(
        self,
        home: Home,
        balancer: HomeBalancer,
        hints: HomeHints,
        mirror_switch: MirrorSwitch,
        shedder: TurnShedder,
        finder: RunningTurnFinder,
        turn_log: TurnLog,
        transport: Transport,
    ) -> None:
        self.counters = Counter(
            local_turns=0, relayed_turns=0, mirror_turns=0, redirects=0, home_failures=0
        )
        self._node_name = transport.config.name
        self._resolver = HomeResolver(self._node_name, home, balancer, hints, turn_log)
        self._balancer = balancer
        self._mirror_switch = mirror_switch
        self._shedder = shedder
        self._finder = finder
        self._turn_log = turn_log
        self._transport = transport
        self._home_hints = hints
        backups = ReplyBackups(transport, partial(balancer.get_mirror, home=self._node_name))
        self._relay = TurnRelay(transport, home.codec.tokenizer, self._serve_turn, backups)

    async def run_turn(self, call: TurnCall, sink: TextSink) -> CompleteEvent:
        with (
            self._relay.open_stream(call, sink) as stream,
            self._finder.track_routed_turn(call, stream.token_ids),
        ):
            return await self._stream_turn(call, stream)

    async def _stream_turn(self, call: TurnCall, stream: ReplyStream) -> CompleteEvent:
        failed_nodes: list[str] = []
        try:
            async with self._shedder.guard_turn():
                saved = await self._try_homes(call, stream, failed_nodes)
        except BusyError as error:
            if not failed_nodes:
                raise
            # `busy` promises that nothing was applied, but a failed home may have saved the turn.
            message = f"home {failed_nodes[0]} failed, and its replacement is busy: {error}"
            raise UnavailableError(message, error.retry_after_s) from error
        stream.finish(saved)
        return saved.complete

    async def _try_homes(
        self, call: TurnCall, stream: ReplyStream, failed_nodes: list[str]
    ) -> Saved:
        hint = self._resolver.get_cached_hint(call.key)
        has_replaced_site = False
        call = replace(call, entry_site=self._transport.config.address.site)
        for attempt_index in range(MAX_ROUTING_ATTEMPTS):
            node, call = await self._resolver.resolve_home(
                call, hint, failed_nodes, attempt_index == 0
            )
            try:
                outcome = await self._call_home(node, call, stream)
            except BusyError:
                if not self._can_start_elsewhere(call, node):
                    raise
                outcome = Redirect(None)
            except UnavailableError as error:
                if not self._has_home_failed(node, error):
                    # Only an attempt at another site shows whether the error recurs at any home.
                    call = self._exclude_site(call, node)
                    can_move = self._balancer.has_admitting_node(call.excluded_nodes)
                    if has_replaced_site or not can_move:
                        raise
                    has_replaced_site = True
                self.counters["home_failures"] += 1
                failed_nodes.append(node)
                outcome = Redirect(None)
            if isinstance(outcome, Saved):
                self._resolver.record_home(call, node, outcome.complete.reply)
                self.counters["local_turns" if node == self._node_name else "relayed_turns"] += 1
                self.counters["mirror_turns"] += call.replaced_home is not None
                return outcome
            self.counters["redirects"] += 1
            hint = outcome.home
            if hint is None:
                call = call.exclude_node(node)
            elif not self._balancer.can_follow_hint(hint, call.excluded_nodes):
                call = call.exclude_node(hint)  # `node` has another `home_selection` policy.
        raise UnavailableError(f"no home accepted the turn in {MAX_ROUTING_ATTEMPTS} attempts")

    def _has_home_failed(self, node: str, error: UnavailableError) -> bool:
        """Return whether `error` is known to be specific to `node`."""
        return isinstance(error, PeerUnavailableError) or (
            not self._balancer.has_expert_coverage(node)
            and self._balancer.has_admitting_node({node})
        )

    def _exclude_site(self, call: TurnCall, node: str) -> TurnCall:
        """The nodes of one site share its links, and so its partitions."""
        config = self._transport.config
        site = config.get_node(node).site
        names = {address.name for address in config.nodes if address.site == site}
        return replace(call, excluded_nodes=call.excluded_nodes | names)

    def _can_start_elsewhere(self, call: TurnCall, busy_node: str) -> bool:
        """A new dialogue has no cache to wait for, so it tries one more node."""
        is_first_refusal = call.is_new_dialogue and not (call.history_hint or call.excluded_nodes)
        return is_first_refusal and self._balancer.has_admitting_node({busy_node})

    async def _call_home(self, node: str, call: TurnCall, stream: ReplyStream) -> TurnOutcome:
        stream.start_attempt(partial(self._balancer.has_expert_coverage, node))
        return await self._relay.call_home(node, call, stream)

    async def _serve_turn(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        if self._turn_log.is_fenced:  # It cannot gossip that: its successor has the same name.
            return Redirect(None)
        self._home_hints.record_entry_site(call.key, call.entry_site)
        return await self._finder.track_served_turn(call.key, self._run_at_home(call, sink))

    async def _run_at_home(self, call: TurnCall, sink: EventSink) -> TurnOutcome:
        async with self._shedder.guard_turn():
            if call.kept_token_count == 0 and call.excluded_nodes:  # They may have sent more.
                call = await self._finder.add_sent_tokens(call)
            return await self._mirror_switch.run_turn(call, sink)
