"""Ranks refused requests by their first refusal, so that none is refused without end."""

from dataclasses import dataclass

MIN_RETRY_AFTER_S, MAX_RETRY_AFTER_S = 1.0, 25.0
_MAX_RANKED_REQUESTS = 4096


@dataclass(slots=True)
class _Refusal:
    rank: int
    """The number of older refusals, as of the last `update_ranks`."""
    expiry_s: float = 0.0


class RefusalQueue:
    """Each ordinary admission earns `credit_per_admission`, and an exemption costs 1.

    A request is exempt only if a credit remains for each older one, so the oldest always finds its
    own, and one that never returns delays nobody for long.
    """

    def __init__(self, credit_per_admission: float) -> None:
        self._credit_per_admission = credit_per_admission
        self._credit = 0.0
        self._refusals: dict[str, _Refusal] = {}

    def __len__(self) -> int:
        return len(self._refusals)

    def __contains__(self, key: str) -> bool:
        return key in self._refusals

    def is_exempt(self, key: str) -> bool:
        return key in self._refusals and self._refusals[key].rank + 1 <= self._credit

    def record_admission(self, key: str, was_exempted: bool) -> None:
        self._refusals.pop(key, None)
        credit = self._credit + (-1 if was_exempted else self._credit_per_admission)
        self._credit = min(credit, len(self._refusals))

    def record_refusal(self, key: str, wait_s: float, interval_s: float, now_s: float) -> float:
        """Return `Retry-After`, if a request fits after `wait_s`, then one per `interval_s`."""
        refusal = self._refusals.get(key) or _Refusal(len(self._refusals))
        delay_s = min(max(wait_s + refusal.rank * interval_s, MIN_RETRY_AFTER_S), MAX_RETRY_AFTER_S)
        # A request without a home may try another node before it returns.
        refusal.expiry_s = now_s + delay_s + MAX_RETRY_AFTER_S
        if refusal.rank < _MAX_RANKED_REQUESTS:
            self._refusals[key] = refusal
        return delay_s

    def update_ranks(self, now_s: float) -> None:
        self._refusals = {
            key: refusal for key, refusal in self._refusals.items() if refusal.expiry_s > now_s
        }
        for rank, refusal in enumerate(self._refusals.values()):
            refusal.rank = rank
