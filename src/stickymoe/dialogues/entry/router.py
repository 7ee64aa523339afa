"""Routes a turn from its entry node to its home, and replaces a home that cannot serve it."""

import io
from collections import Counter
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.entry.refused_turns import RefusedTurns
from stickymoe.dialogues.entry.shedding import TurnShedder
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.messages import (
    DELETED_DURING_TURN,
    RUNNING_OTHER_REQUEST,
    TURN_STARTED,
    Redirect,
    TextSink,
    TurnCall,
    TurnOutcome,
)
from stickymoe.errors import BusyError, NotFoundError, TurnConflictError, UnavailableError
from stickymoe.lru import LruCache
from stickymoe.schema import CompleteEvent
from stickymoe.transport.rpc.methods import ItemCallback, Method, PeerUnavailableError
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog

HOME_HINT_CAPACITY = 50_000
MAX_ROUTING_ATTEMPTS = 6


class RelayResponse(msgspec.Struct, array_like=True):
    """A TurnOutcome on the wire: a saved turn, or else a redirect."""

    event: CompleteEvent | None = None
    redirect_home: str | None = None


RUN_TURN = Method("dialogues.run_turn", TurnCall, RelayResponse, tuple[str, int])


class ResumableSink:
    """Delivers a reply exactly once, although each home that is tried streams it from its start.

    A home streams only on a confirmed history, so every attempt produces the same tokens, unless
    faulty hardware changed one. The stream then sends no more text, and `finish` raises.
    A keep-alive commits the HTTP status, so it is dropped while the home cannot reach an expert.
    """

    def __init__(self, sink: TextSink, has_expert_coverage: Callable[[str], bool]) -> None:
        self.has_started_turn = False
        self._home = ""
        self._sink = sink
        self._has_expert_coverage = has_expert_coverage
        self._sent_text = io.StringIO(newline="")
        self._has_diverged = False
        self._sent_characters = self._sent_tokens = 0
        self._received_characters = self._received_tokens = 0

    def start_attempt(self, home: str) -> None:
        """Expect the next `write` to come from `home`, and to begin at the start of the reply."""
        self._home = home
        self._received_characters = self._received_tokens = 0

    def write(self, text: str, token_count: int) -> None:
        """Text that a replacement home repeats becomes a keep-alive too."""
        if token_count == TURN_STARTED:
            self.has_started_turn = True
            self._sink(text, token_count)
        elif not self._send_unsent(text, token_count) and self._has_expert_coverage(self._home):
            self._sink("", 0)

    def finish(self, event: CompleteEvent) -> None:
        """Send a replayed reply, or the replacement character of a truncated one."""
        if not event.reply.startswith(self._sent_text.getvalue()):
            raise UnavailableError(
                "the streamed text differs from the saved reply: retry to get it"
            )
        self._has_diverged = False
        self._received_characters = self._received_tokens = 0
        self._send_unsent(event.reply, event.usage.completion_tokens)

    def _send_unsent(self, text: str, token_count: int) -> bool:
        self._sent_text.seek(self._received_characters)
        self._has_diverged |= not text.startswith(self._sent_text.read(len(text)))
        if self._has_diverged:
            return False
        unsent_text = text[self._sent_characters - self._received_characters :]
        self._received_characters += len(text)
        self._received_tokens += token_count
        unsent_tokens = self._received_tokens - self._sent_tokens
        if unsent_text or unsent_tokens > 0:
            self._sent_text.write(unsent_text)
            self._sent_characters += len(unsent_text)
            self._sent_tokens = self._received_tokens
            self._sink(unsent_text, unsent_tokens)
            return True
        return False


def _select_sink(call: TurnCall, sink: TextSink) -> TextSink | None:
    if call.is_streamed:
        return sink

    def forward_start(text: str, token_count: int) -> None:
        if token_count == TURN_STARTED:
            sink(text, token_count)

    return forward_start if call.origin.request_id else None


class TurnRouter:
    def __init__(
        self,
        home: Home,
        balancer: HomeBalancer,
        shedder: TurnShedder,
        turn_log: TurnLog,
        transport: Transport,
    ) -> None:
        self.counters = Counter(local_turns=0, relayed_turns=0, redirects=0, home_failures=0)
        self._node_name = transport.config.name
        self._home = home
        self._balancer = balancer
        self._shedder = shedder
        self._turn_log = turn_log
        self._transport = transport
        self._home_hints = LruCache[str](HOME_HINT_CAPACITY)
        self._refused_turns = RefusedTurns(balancer)
        transport.register_stream(RUN_TURN, self._serve_relayed_turn)

    async def run_turn(self, call: TurnCall, sink: TextSink) -> CompleteEvent:
        stream = ResumableSink(sink, self._balancer.has_expert_coverage)
        failed_nodes: list[str] = []
        try:
            async with self._shedder.guard_turn():
                event = await self._try_homes(call, stream, failed_nodes)
        except BusyError as error:
            if not failed_nodes:
                raise
            # `busy` promises that nothing was applied, but a failed home may have saved the turn.
            message = f"home {failed_nodes[0]} failed, and its replacement is busy: {error}"
            raise UnavailableError(message, error.retry_after_s) from error
        except NotFoundError:
            if stream.has_started_turn:  # A replacement home cannot know that.
                raise NotFoundError(DELETED_DURING_TURN) from None
            raise
        except TurnConflictError as error:
            # Only a claim can show that the failed home's turn will never be saved.
            may_be_saved = failed_nodes and call.origin.claim_key is None
            if may_be_saved and error.message.endswith(RUNNING_OTHER_REQUEST):
                raise UnavailableError(f"home {failed_nodes[0]} failed, and {error}") from error
            raise
        stream.finish(event)
        return event

    async def _try_homes(
        self, call: TurnCall, stream: ResumableSink, failed_nodes: list[str]
    ) -> CompleteEvent:
        hint = self._get_cached_hint(call.key)
        has_replaced_site = False
        for _ in range(MAX_ROUTING_ATTEMPTS):
            node, call = await self._resolve_home(call, hint)
            call = replace(call, is_source_confirmed=stream.has_started_turn)
            try:
                outcome = await self._call_home(node, call, stream)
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
            except BusyError:
                self._refused_turns.record_refusal(call, node)
                if not self._can_start_elsewhere(call, node):
                    raise
                outcome = Redirect(None)
            if isinstance(outcome, CompleteEvent):
                self._home_hints.put(call.key, node)
                self._refused_turns.record_completion(call)
                self.counters["local_turns" if node == self._node_name else "relayed_turns"] += 1
                return outcome
            self.counters["redirects"] += 1
            hint = outcome.home
            if hint is None:
                call = call.exclude_node(node)
            elif not self._balancer.can_follow_hint(hint, call.excluded_nodes):
                call = call.exclude_node(hint)  # `node` has another `home_selection` policy.
        raise UnavailableError(f"no home accepted the turn in {MAX_ROUTING_ATTEMPTS} attempts")

    def _get_cached_hint(self, key: str) -> str | None:
        return self._node_name if self._home.is_home_of(key) else self._home_hints.get(key)

    async def _find_parent_home(self, call: TurnCall) -> str | None:
        if (key := call.parent_key) is None or call.excluded_nodes:
            return None
        node = self._get_cached_hint(key) or await self._turn_log.find_home(key)
        return node if node is not None and self._balancer.is_available(node) else None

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
        is_first_refusal = call.is_new_dialogue and not call.excluded_nodes
        return is_first_refusal and self._balancer.has_admitting_node({busy_node})

    async def _resolve_home(self, call: TurnCall, hint: str | None) -> tuple[str, TurnCall]:
        """Return the cached hint, the log's hint or a new home, and the call to send there."""
        call = self._exclude_if_unavailable(replace(call, is_new_dialogue=False), hint)
        if not self._balancer.can_follow_hint(hint, call.excluded_nodes):
            hint = await self._turn_log.find_home(call.key)
            call = self._exclude_if_unavailable(call, hint)
        if hint is not None and self._balancer.can_follow_hint(hint, call.excluded_nodes):
            return hint, call
        if node := self._balancer.find_reserving_node(call.waiter_key, call.excluded_nodes):
            call = replace(call, parent_key=None)
        elif (node := await self._find_parent_home(call)) is None:
            call = replace(call, parent_key=None)
            node = self._refused_turns.find_home(call) or self._balancer.select_home(
                call.key, call.index, call.excluded_nodes
            )
        return node, replace(call, is_new_dialogue=call.index == 0 and hint is None)

    def _exclude_if_unavailable(self, call: TurnCall, node: str | None) -> TurnCall:
        return (
            call if node is None or self._balancer.is_available(node) else call.exclude_node(node)
        )

    async def _call_home(self, node: str, call: TurnCall, stream: ResumableSink) -> TurnOutcome:
        stream.start_attempt(node)
        if node == self._node_name:
            return await self._home.run_turn(call, _select_sink(call, stream.write))
        response = await self._transport.call_stream(
            node, RUN_TURN, call, lambda item: stream.write(*item)
        )
        return response.event or Redirect(response.redirect_home)

    async def _serve_relayed_turn(
        self, _peer: str, call: TurnCall, send_item: ItemCallback
    ) -> RelayResponse:
        def relay_text(text: str, token_count: int) -> None:
            send_item((text, token_count))

        sink = _select_sink(call, relay_text)
        if self._turn_log.is_fenced:  # It cannot gossip that: its successor has the same name.
            return RelayResponse()
        async with self._shedder.guard_turn():
            outcome = await self._home.run_turn(call, sink)
        if isinstance(outcome, Redirect):
            return RelayResponse(redirect_home=outcome.home)
        return RelayResponse(event=outcome)
