"""Accounts for the use of one resource by owner."""

from collections.abc import Hashable


class Shares:
    """An owner is active while it has a turn, and all active owners have equal shares."""

    def __init__(self) -> None:
        self.total = 0.0
        self.turn_count = 0
        self._usages: dict[Hashable, tuple[float, int]] = {}

    @property
    def owner_count(self) -> int:
        return len(self._usages)

    def add_usage(self, owner: Hashable, amount: float, turn_count: int) -> None:
        old_amount, old_turn_count = self._usages.pop(owner, (0.0, 0))
        if old_turn_count + turn_count:
            self._usages[owner] = old_amount + amount, old_turn_count + turn_count
        self.turn_count += turn_count
        self.total = self.total + amount if self.turn_count else 0.0

    def get_usage(self, owner: Hashable) -> float:
        return self._usages.get(owner, (0.0, 0))[0]

    def is_under_share(self, owner: Hashable) -> bool:
        """Whether `owner` would stay within its share of the total with one more mean turn."""
        owner_count = self.owner_count + (owner not in self._usages)
        mean_amount = self.total / max(self.turn_count, 1)
        return self.get_usage(owner) + mean_amount < self.total / owner_count

    def is_over_share(self, owner: Hashable) -> bool:
        """Whether `owner` has several turns, and more of them than the mean owner."""
        turn_count = self._usages.get(owner, (0.0, 0))[1]
        return turn_count * self.owner_count > self.turn_count
