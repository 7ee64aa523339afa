"""Sends a starved first turn back to the node that first refused it.

Each home measures a wait from its own first refusal. A turn without a home follows the load
reports from node to node, and might otherwise gain priority at none.
"""

import time
from typing import NamedTuple

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.messages import TurnCall
from stickymoe.engine.load_control.starvation import MIN_WAIT_S, WAITER_TTL_S
from stickymoe.lru import LruCache

MAX_REFUSED_TURNS = 10_000


class _Wait(NamedTuple):
    node: str
    first_refusal_s: float
    last_refusal_s: float


class RefusedTurns:
    def __init__(self, balancer: HomeBalancer) -> None:
        self._balancer = balancer
        self._waits = LruCache[_Wait](MAX_REFUSED_TURNS)

    def record_refusal(self, call: TurnCall, node: str) -> None:
        """Ignores a branch's attempt at its parent's home, which every retry repeats anyway."""
        if call.is_new_dialogue and call.parent_key is None:
            now_s = time.monotonic()
            wait = self._get_wait(call) or _Wait(node, now_s, now_s)
            self._waits.put(call.waiter_key, wait._replace(last_refusal_s=now_s))

    def record_completion(self, call: TurnCall) -> None:
        self._waits.discard(call.waiter_key)

    def find_home(self, call: TurnCall) -> str | None:
        wait = self._get_wait(call)
        if wait is None or wait.node in call.excluded_nodes:
            return None
        return wait.node if time.monotonic() - wait.first_refusal_s >= MIN_WAIT_S else None

    def _get_wait(self, call: TurnCall) -> _Wait | None:
        """Returns None if the wait has expired, or if its node takes no new dialogues."""
        wait, balancer = self._waits.get(call.waiter_key), self._balancer
        if wait is None or time.monotonic() - wait.last_refusal_s > WAITER_TTL_S:
            return None
        can_serve = balancer.is_available(wait.node) and balancer.has_expert_coverage(wait.node)
        return wait if can_serve and not balancer.is_draining(wait.node) else None
