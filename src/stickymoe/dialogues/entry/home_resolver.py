"""Selects the node for each attempt at a turn.

That is the dialogue's home, else the home of the history that its turn 0 imports, else a new one.
A home's mirror replaces it if that is lost or slower.
"""

import asyncio
from collections import Counter

from msgspec.structs import replace

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.home_hints import HomeHints
from stickymoe.dialogues.entry.node_methods import FallbackRequest, RoutedTurn, RouteRequest
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.messages import HistoryHint, TurnCall
from stickymoe.dialogues.storage.history_digests import ImportedHistory, hash_imported_history
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog


class HomeResolver:
    """Runs in the node, for all of its entries."""

    def __init__(
        self,
        transport: Transport,
        home: Home,
        balancer: HomeBalancer,
        hints: HomeHints,
        log: TurnLog,
    ) -> None:
        self.counters = Counter(
            local_turns=0,
            relayed_turns=0,
            mirror_turns=0,
            redirects=0,
            home_failures=0,
            home_refusals=0,
            fallback_attempts=0,
            fallback_turns=0,
        )
        self._node_name = transport.config.name
        self._transport = transport
        self._home = home
        self._balancer = balancer
        self._site_hints = hints
        self._history_hints = home.hints
        self._turn_log = log

    async def select_route(self, request: RouteRequest) -> tuple[str, TurnCall]:
        call, hint = request.call, request.redirect_home
        if request.is_first_attempt:
            is_home = self._home.is_home_of(call.key)
            hint = self._node_name if is_home else self._site_hints.get_home(call.key)
        else:
            self.counters["redirects"] += 1
            if hint is not None and not self._balancer.can_follow_hint(hint, call.excluded_nodes):
                call = call.exclude_node(hint)  # The callee has another `home_selection` policy.
        node, call = await self._resolve_home(
            call, hint, request.failed_nodes, request.is_first_attempt
        )
        return node, call.remove_messages()

    async def select_fallback(self, request: FallbackRequest) -> str | None:
        call, key = request.call, str(request.call.key)
        if call.history_hint:
            history = hash_imported_history(call.key, call.origin, call.turn_input.messages)
            key = history.placement.mirror_key
        node = self._balancer.select_fallback(key, request.busy_home, request.declined_node)
        self.counters.update(home_refusals=1, fallback_attempts=int(node is not None))
        return node

    def record_route(self, route: RoutedTurn) -> None:
        self._balancer.record_entered_turn()
        for key in route.hint_keys:
            self._site_hints.record_home(key, route.home, route.is_mirrored)
        self.counters["local_turns" if route.home == self._node_name else "relayed_turns"] += 1
        if route.has_replaced_home:
            self.counters["fallback_turns" if route.was_refused else "mirror_turns"] += 1

    def record_failure(self, home: str) -> None:
        """An entry process has its own connections, so the membership may not know of it yet."""
        self.counters["home_failures"] += 1
        if home != self._node_name:
            self._transport.send_ping(home)

    async def _resolve_home(
        self, call: TurnCall, hint: str | None, failed_nodes: list[str], is_first_attempt: bool
    ) -> tuple[str, TurnCall]:
        """Return the node for the next attempt, and the call to send there.

        `hint` is the cached one, or the previous attempt's redirect.
        """
        balancer, kind = self._balancer, HistoryHint.FETCHED
        messages = () if call.index else call.turn_input.messages
        history = hash_imported_history(call.key, call.origin, messages)
        if call.history_hint and hint is not None:
            call, hint = replace(call, history_home=hint), None
        else:
            call = self._exclude_if_unavailable(call, hint)
            if not balancer.can_follow_hint(hint, call.excluded_nodes):
                hint, history_home, kind = await self._find_homes(call, history)
                call = replace(self._exclude_if_unavailable(call, hint), history_home=history_home)
        call = replace(
            call,
            is_new_dialogue=False,
            history_hint=HistoryHint.NONE,
            replaced_home=None,
            may_fetch_cache=False,
        )
        if hint and call.index:
            may_switch = is_first_attempt and self._can_mirror_serve(call.key, hint)
            if route := self._route_to_mirror(call, hint, call.key, call.index, may_switch):
                return route
        if hint is not None and balancer.can_follow_hint(hint, call.excluded_nodes):
            return hint, call
        call = replace(call, is_new_dialogue=call.index == 0 and hint is None)
        if (home := call.history_home) is None:
            return balancer.select_home(call.key, call.index, call.excluded_nodes), call
        call = self._exclude_if_unavailable(call, home)
        hinted_call = replace(call, history_hint=kind)
        if history.digests:
            turn = history.placement.mirror_key, len(history.digests)
            may_switch = is_first_attempt and self._can_mirror_serve(history.digests[-1], home)
            if route := self._route_to_mirror(hinted_call, home, *turn, may_switch):
                return route
        if balancer.can_follow_hint(home, call.excluded_nodes):
            return home, hinted_call
        # A lost home's conversations scatter, as the later turns of its dialogues do.
        is_displaced = home in failed_nodes or not balancer.is_available(home)
        return balancer.select_home(call.waiter_key, int(is_displaced), call.excluded_nodes), call

    def _can_mirror_serve(self, hint_key: str, home: str) -> bool:
        """A mirror without the last turn redirects the next one, unless it may fetch the cache."""
        return self._site_hints.is_mirrored(hint_key) or self._balancer.is_too_slow(home)

    def _route_to_mirror(
        self, call: TurnCall, home: str, mirror_key: str, turn_index: int, may_switch: bool
    ) -> tuple[str, TurnCall] | None:
        is_excluded = home in call.excluded_nodes
        if not (may_switch or is_excluded):
            return None
        node = self._balancer.find_better_mirror(mirror_key, turn_index, home, call.excluded_nodes)
        if node is None:
            return None
        if is_excluded:
            return node, replace(call, history_hint=min(call.history_hint, HistoryHint.FETCHED))
        may_fetch_cache = self._balancer.is_too_slow(home)
        return node, replace(call, replaced_home=home, may_fetch_cache=may_fetch_cache)

    async def _find_homes(
        self, call: TurnCall, history: ImportedHistory
    ) -> tuple[str | None, str | None, HistoryHint]:
        """Return the log's hint for the dialogue, the hint for its history, and that one's kind."""
        hints, digests = self._history_hints, history.digests
        known_home = call.history_home
        if known_home is None and digests:
            known_home = hints.get_home(digests[-1]) or self._site_hints.get_home(digests[-1])
        if known_home and not call.excluded_nodes and self._balancer.is_available(known_home):
            return None, known_home, HistoryHint.CACHED  # It redirects a retry to the log's home.
        if call.has_random_id:
            home, history_home = None, await hints.fetch_home(digests, call.get_long_retry_key())
        elif not digests:
            home, history_home = await self._turn_log.find_home(call.key), None
        else:
            home, history_home = await asyncio.gather(
                self._turn_log.find_home(call.key), hints.fetch_home(digests)
            )
        return home, history_home or known_home, HistoryHint.FETCHED

    def _exclude_if_unavailable(self, call: TurnCall, node: str | None) -> TurnCall:
        if node is None or self._balancer.is_available(node):
            return call
        return call.exclude_node(node)
