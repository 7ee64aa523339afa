"""The turns that one entry is routing. Between two homes, nothing else knows of them."""

import contextlib
from collections import defaultdict
from collections.abc import Iterator

from stickymoe.dialogues.home.turn_finder import create_duplicate
from stickymoe.dialogues.keys import DialogueKey
from stickymoe.dialogues.messages import TurnCall


class RoutedTurns:
    def __init__(self) -> None:
        self._turns = defaultdict[DialogueKey, dict[object, tuple[TurnCall, list[int]]]](dict)

    @contextlib.contextmanager
    def track_turn(self, call: TurnCall, token_ids: list[int]) -> Iterator[None]:
        """Report `call`, with the `token_ids` that are appended in the block."""
        turns, handle = self._turns[call.key], object()
        turns[handle] = call, token_ids
        try:
            yield
        finally:
            del turns[handle]
            if not turns:
                del self._turns[call.key]

    async def list_calls(self, position: tuple[DialogueKey, int]) -> list[TurnCall]:
        """Return a duplicate of each request for that turn, with its `sent_token_ids`."""
        key, index = position
        # Without tokens, a foreground call may not be admitted. Without `may_start`, a call lacks
        # the messages of its previous response.
        return [
            create_duplicate(call, token_ids)
            for call, token_ids in self._turns.get(key, {}).values()
            if call.index == index and call.may_start and (token_ids or call.is_background)
        ]
