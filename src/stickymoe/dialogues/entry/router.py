"""Routes a turn from its entry node to its home, and replaces a home that cannot serve it."""

from msgspec.structs import replace

from stickymoe.dialogues.entry.node_methods import (
    HAS_ADMITTING_NODE,
    HAS_EXPERT_COVERAGE,
    RECORD_ROUTE,
    REPORT_FAILED_HOME,
    SELECT_FALLBACK,
    SELECT_ROUTE,
    FallbackRequest,
    RoutedTurn,
    RouteRequest,
)
from stickymoe.dialogues.entry.routed_turns import RoutedTurns
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.entry.tracing import RequestTracer
from stickymoe.dialogues.events import Saved
from stickymoe.dialogues.messages import Redirect, TextSink, TurnCall
from stickymoe.dialogues.relay.channel import Channel
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from stickymoe.dialogues.relay.rpc import TurnRelay
from stickymoe.dialogues.storage.history_digests import HistoryHash
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.model.tokenizer import ChatTokenizer
from stickymoe.schema import CompleteEvent
from stickymoe.transport.rpc.methods import PeerUnavailableError
from stickymoe.transport.transport import Transport

MAX_ROUTING_ATTEMPTS = 6


class TurnRouter:
    def __init__(
        self, node: Channel, shedder: TurnShedder, transport: Transport, tokenizer: ChatTokenizer
    ) -> None:
        self.routed_turns = RoutedTurns()
        self._config = transport.config
        self._node = node
        self._shedder = shedder
        self._relay = TurnRelay(transport, node, tokenizer)

    async def run_turn(self, call: TurnCall, sink: TextSink) -> CompleteEvent:
        with (
            self._relay.open_stream(call, sink) as stream,
            self.routed_turns.track_turn(call, stream.token_ids),
            RequestTracer(call) as tracer,
        ):
            return tracer.create_event(await self._stream_turn(call, stream, tracer.failed_nodes))

    async def _stream_turn(
        self, call: TurnCall, stream: ReplyStream, failed_nodes: list[str]
    ) -> Saved:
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
        return saved

    async def _try_homes(
        self, call: TurnCall, stream: ReplyStream, failed_nodes: list[str]
    ) -> Saved:
        redirect_home, has_replaced_site = None, False
        declined_node = fallback = refusal = None
        call = replace(call, entry_site=self._config.address.site)
        for attempt_index in range(MAX_ROUTING_ATTEMPTS):
            if fallback is None:
                request = RouteRequest(
                    _create_query(call), attempt_index == 0, redirect_home, failed_nodes
                )
                node, routed_call = await self._node.call(SELECT_ROUTE, request)
                call = replace(routed_call, turn_input=call.turn_input)
            else:
                call = replace(call, replaced_home=node, may_fetch_cache=True)
                node, fallback = fallback, None
            try:
                outcome = await self._relay.call_home(node, call, stream)
            except BusyError as error:
                if await self._can_start_elsewhere(call, node):
                    outcome = Redirect(None)
                elif refusal is None and (
                    fallback := await self._select_fallback(call, node, declined_node)
                ):
                    refusal = error.message, error.retry_after_s
                    continue
                else:
                    raise
            except UnavailableError as error:
                if not await self._has_home_failed(node, error):
                    # Only an attempt at another site shows whether the error recurs at any home.
                    call = self._exclude_site(call, node)
                    can_move = await self._node.call(HAS_ADMITTING_NODE, call.excluded_nodes)
                    if has_replaced_site or not can_move:
                        raise
                    has_replaced_site = True
                self._node.send_notification(REPORT_FAILED_HOME, node)
                failed_nodes.append(node)
                outcome = Redirect(None)
            if isinstance(outcome, Saved):
                self._record_route(call, node, outcome, refusal is not None)
                return outcome
            if call.replaced_home is not None and outcome.home == call.replaced_home:
                if refusal is not None:
                    raise BusyError(*refusal)
                declined_node = node
            if (redirect_home := outcome.home) is None:
                call = call.exclude_node(node)
        raise UnavailableError(f"no home accepted the turn in {MAX_ROUTING_ATTEMPTS} attempts")

    def _record_route(self, call: TurnCall, node: str, saved: Saved, was_refused: bool) -> None:
        hint_keys: list[str] = [] if call.has_random_id else [call.key]
        # A call that may not start lacks the messages of its previous response.
        if call.origin.request_id and call.may_start:
            history = HistoryHash().add_turn(call.turn_input.messages, saved.complete.reply)
            hint_keys.append(history.compute_digest(call.key, call.origin))
        has_replaced_home = call.replaced_home is not None
        route = RoutedTurn(node, hint_keys, has_replaced_home, was_refused, saved.is_mirrored)
        self._node.send_notification(RECORD_ROUTE, route)

    async def _select_fallback(
        self, call: TurnCall, busy_home: str, declined_node: str | None
    ) -> str | None:
        """A lost home's replacement has no cache to give, and ranks the turn's retries."""
        if call.excluded_nodes or not (call.index or call.history_hint):
            return None
        request = FallbackRequest(_create_query(call), busy_home, declined_node)
        return await self._node.call(SELECT_FALLBACK, request)

    async def _has_home_failed(self, node: str, error: UnavailableError) -> bool:
        """Return whether `error` is known to be specific to `node`."""
        return isinstance(error, PeerUnavailableError) or (
            not await self._node.call(HAS_EXPERT_COVERAGE, node)
            and await self._node.call(HAS_ADMITTING_NODE, frozenset([node]))
        )

    def _exclude_site(self, call: TurnCall, node: str) -> TurnCall:
        """The nodes of one site share its links, and so its partitions."""
        site = self._config.get_node(node).site
        names = {address.name for address in self._config.nodes if address.site == site}
        return replace(call, excluded_nodes=call.excluded_nodes | names)

    async def _can_start_elsewhere(self, call: TurnCall, busy_node: str) -> bool:
        """A new dialogue has no cache to wait for, so it tries one more node."""
        is_first_refusal = call.is_new_dialogue and not (call.history_hint or call.excluded_nodes)
        return is_first_refusal and await self._node.call(
            HAS_ADMITTING_NODE, frozenset([busy_node])
        )


def _create_query(call: TurnCall) -> TurnCall:
    return call.remove_messages() if call.index else call
