"""Policies that select the cache to discard when memory and disk are both full."""

import math
from collections.abc import Callable

# Maps a cache's token count to a weight. The victim has the largest weighted idle time.
EvictionPolicy = Callable[[int], float]

# Costs are in units of one token's prefill at an empty context.
_MISSED_SLO_COST = 20_000
_ATTENTION_PARITY_TOKENS = 8_000


def get_cost_aware_weight(token_count: int) -> float:
    """Weigh the space that a cache frees against the cost of a miss: a late turn and a rebuild.

    The probability of reuse falls roughly with the square of the idle time, hence the root.
    """
    rebuild_cost = token_count * (1 + token_count / _ATTENTION_PARITY_TOKENS)
    return math.sqrt(token_count / (_MISSED_SLO_COST + rebuild_cost))
